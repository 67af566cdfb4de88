/** Kafka for tests and benchmarks, started from its Maven artifacts. */
package io.epochsink.kafkabroker;
