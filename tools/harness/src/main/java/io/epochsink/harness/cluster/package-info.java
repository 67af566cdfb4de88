/** A cluster of real processes on one machine. */
package io.epochsink.harness.cluster;
