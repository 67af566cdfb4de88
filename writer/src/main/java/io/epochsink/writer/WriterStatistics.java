package io.epochsink.writer;

/**
 * A writer's gauges, and its counters since it was started.
 *
 * @param isMember whether the writer is in a round
 * @param sliceCount the number of slice writers that are not revoked
 * @param savedEpoch the highest epoch known to be saved, or 0
 * @param logBytes the size of the log
 * @param maxLogBytes the size limit of the log
 * @param appendedRecordCount records accepted by slice writers
 * @param appendedBytes the payload bytes of those records
 * @param logFullCount appends that found no space in the log
 * @param savedRecordCount records in this writer's saved epochs, including dead letters
 * @param deadLetterCount dead letters in this writer's saved epochs
 * @param stagedFileCount files that were reported
 * @param stagedBytes the size of those files
 * @param joinCount Join messages that were sent
 * @param roundCount assignments that were received
 * @param refusalCount refusals that were received
 */
public record WriterStatistics(
        boolean isMember,
        int sliceCount,
        long savedEpoch,
        long logBytes,
        long maxLogBytes,
        long appendedRecordCount,
        long appendedBytes,
        long logFullCount,
        long savedRecordCount,
        long deadLetterCount,
        long stagedFileCount,
        long stagedBytes,
        long joinCount,
        long roundCount,
        long refusalCount) {}
