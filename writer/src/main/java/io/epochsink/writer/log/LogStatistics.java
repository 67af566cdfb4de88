package io.epochsink.writer.log;

/** A log's gauges, and its counters since it was opened. */
public record LogStatistics(
        int sliceCount, long bytes, long maxBytes, long appendedRecordCount, long appendedBytes, long fullCount) {}
