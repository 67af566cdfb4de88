package io.epochsink.writer.staging;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Stored files, and rows for the coordinator to store, that together hold the first records of each slice of a request, once each.
 *
 * @param eventTimes by slice, a summary of the job's event time column; empty if it has none
 * @param recordCounts by slice, how many of its first records are staged, as rows or dead letters; absent means 0
 * @param deadLetterCounts by slice, how many of those are dead letters; absent means 0
 * @param limit why records were omitted, if any were
 * @param unmatchedKeys the only names under which an added column would change a row; empty if they are unknown
 * @param matchedMappings the value of {@code Report.matched_mappings}
 * @param foundMappings the value of {@code Report.found_mappings}
 */
public record StagedEpoch(
        List<StagedFile> files,
        List<StagedFile> deadLetterFiles,
        Map<Integer, SliceEventTime> eventTimes,
        Map<Integer, Long> recordCounts,
        Map<Integer, Long> deadLetterCounts,
        List<InlineRows> inlineRows,
        EpochLimit limit,
        Optional<Set<String>> unmatchedKeys,
        ByteString matchedMappings,
        ByteString foundMappings,
        RowTimes rowTimes) {
    /** The result for a request without records. */
    public static final StagedEpoch EMPTY = new StagedEpoch(
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            EpochLimit.EPOCH_LIMIT_FILES,
            Optional.of(Set.of()),
            ByteString.EMPTY,
            ByteString.EMPTY,
            RowTimes.EMPTY);

    public StagedEpoch(
            List<StagedFile> files,
            List<StagedFile> deadLetterFiles,
            Map<Integer, SliceEventTime> eventTimes,
            Map<Integer, Long> recordCounts,
            Map<Integer, Long> deadLetterCounts) {
        this(files, deadLetterFiles, eventTimes, recordCounts, deadLetterCounts, List.of());
    }

    public StagedEpoch(
            List<StagedFile> files,
            List<StagedFile> deadLetterFiles,
            Map<Integer, SliceEventTime> eventTimes,
            Map<Integer, Long> recordCounts,
            Map<Integer, Long> deadLetterCounts,
            List<InlineRows> inlineRows) {
        this(
                files,
                deadLetterFiles,
                eventTimes,
                recordCounts,
                deadLetterCounts,
                inlineRows,
                EpochLimit.EPOCH_LIMIT_FILES,
                Optional.empty(),
                ByteString.EMPTY,
                ByteString.EMPTY,
                RowTimes.EMPTY);
    }

    StagedEpoch withFiles(List<StagedFile> newFiles, List<StagedFile> newDeadLetterFiles) {
        return new StagedEpoch(
                newFiles,
                newDeadLetterFiles,
                eventTimes,
                recordCounts,
                deadLetterCounts,
                inlineRows,
                limit,
                unmatchedKeys,
                matchedMappings,
                foundMappings,
                rowTimes);
    }

    public boolean isMemoryExhausted() {
        return limit == EpochLimit.EPOCH_LIMIT_STAGING_MEMORY;
    }

    /** Returns what counts against {@link StagingLimits#maxFileCount}. */
    public int countDataFiles() {
        return files.size() + inlineRows.size();
    }

    /** Returns only the counts and event times. */
    public StagedEpoch withoutRows() {
        return new StagedEpoch(List.of(), List.of(), eventTimes, recordCounts, deadLetterCounts);
    }
}
