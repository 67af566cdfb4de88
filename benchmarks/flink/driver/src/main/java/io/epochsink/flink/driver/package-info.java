/** Runs a scenario on a Flink cluster, checks its table, and compares the result with that of epochsink. */
package io.epochsink.flink.driver;
