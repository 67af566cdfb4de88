package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.Map;

/**
 * Stored files that together hold the first records of each slice of a request, once each.
 *
 * @param maxEventTimeMicros by slice, the highest value of the job's event time column; empty if it has none
 * @param recordCounts by slice, how many of its first records are staged, as rows or dead letters; absent means 0
 * @param deadLetterCounts by slice, how many of those are dead letters; absent means 0
 */
public record StagedEpoch(
        List<StagedFile> files,
        List<StagedFile> deadLetterFiles,
        Map<Integer, Long> maxEventTimeMicros,
        Map<Integer, Long> recordCounts,
        Map<Integer, Long> deadLetterCounts) {
    /** The result for a request without records. */
    public static final StagedEpoch EMPTY = new StagedEpoch(List.of(), List.of(), Map.of(), Map.of(), Map.of());
}
