/** A log-structured object store. */
package io.epochsink.tablesim.store;
