/** Fault schedules and their injection into a local cluster. */
package io.epochsink.harness.fault;
