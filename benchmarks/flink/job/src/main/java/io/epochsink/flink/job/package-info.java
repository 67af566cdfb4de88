/** The Flink job of the comparison: generated events into the stock Iceberg sink. */
package io.epochsink.flink.job;
