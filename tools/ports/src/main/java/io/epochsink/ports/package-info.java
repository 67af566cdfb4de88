/** Loopback ports for local clusters and for tests. */
package io.epochsink.ports;
