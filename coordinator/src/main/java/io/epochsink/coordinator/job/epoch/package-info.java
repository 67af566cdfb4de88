/** When an epoch closes, and its way from the reports to its PREPARED record. */
package io.epochsink.coordinator.job.epoch;
