/**
 * Places the writers of jobs on pools of processes, without I/O. Nothing here is replicated: processes report what they
 * run, and a node that takes over continues from those reports.
 */
package io.epochsink.coordinator.pool;
