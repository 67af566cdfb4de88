/** Reads a Kafka topic. A partition is a slice, whose identity is the topic id. */
package io.epochsink.sources.kafka;
