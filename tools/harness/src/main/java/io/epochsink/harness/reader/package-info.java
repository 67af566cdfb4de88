/** Reads tables with Iceberg's own reader, and compares each row with the regenerated event. */
package io.epochsink.harness.reader;
