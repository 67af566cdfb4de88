/**
 * The coordinator of one job: it registers sessions, aligns writers, collects their reports and prepares epochs. It
 * performs no I/O.
 */
package io.epochsink.coordinator.job;
