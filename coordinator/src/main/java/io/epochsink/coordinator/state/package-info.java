/** The replicated state, as a pure function of the log's records. Every node computes the same result. */
package io.epochsink.coordinator.state;
