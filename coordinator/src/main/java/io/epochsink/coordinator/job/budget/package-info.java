/** How much of a node's memory the reports of an epoch may use. */
package io.epochsink.coordinator.job.budget;
