/** The environment, the replicated state and the history that all parts of a job coordinator use. */
package io.epochsink.coordinator.job.context;
