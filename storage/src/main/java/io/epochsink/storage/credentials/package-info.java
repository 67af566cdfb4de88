/** The storage credentials that a catalog vends for a table. They exist only in memory and on connections to coordinators. */
package io.epochsink.storage.credentials;
