/** The events of a scenario, and their delivery through Kafka. */
package io.epochsink.harness.load;
