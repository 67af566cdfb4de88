/** Measures how many events a writer process saves per CPU second, by source type and record size. */
package io.epochsink.harness.throughput;
