package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.Map;

/**
 * Stored files that together hold each record of a request once.
 *
 * @param maxEventTimeMicros by slice, the highest value of the job's event time column; empty if it has none
 */
public record StagedEpoch(
        List<StagedFile> files, List<StagedFile> deadLetterFiles, Map<Integer, Long> maxEventTimeMicros) {}
