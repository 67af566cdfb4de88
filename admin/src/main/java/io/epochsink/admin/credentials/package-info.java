/** A minimal certificate authority, for clusters that have no other. */
package io.epochsink.admin.credentials;
