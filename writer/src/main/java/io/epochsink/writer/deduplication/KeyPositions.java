package io.epochsink.writer.deduplication;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.RecordSelection;
import io.epochsink.protocol.v1.SliceRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The deduplication state at which the staging of an epoch starts.
 *
 * @param histories by slice; a slice without keys has no entry
 * @param slicesWithRecords those whose keys are loaded before the staging. An early part has none, and never waits for a load.
 */
public record KeyPositions(Map<Integer, KeyHistory> histories, List<Integer> slicesWithRecords) {
    public static final KeyPositions NONE = new KeyPositions(Map.of(), List.of());

    /** Returns the state at the start of a round. */
    public static KeyPositions readFrom(Align align) {
        Map<Integer, KeyHistory> histories = new HashMap<>();
        align.getAssignmentsList().forEach(assignment -> histories.putAll(assignment.getResumeKeyHistoriesMap()));
        return new KeyPositions(histories, List.of());
    }

    /** Returns the state after an epoch with {@code selection}. */
    public KeyPositions applyUpdates(RecordSelection selection) {
        if (selection.getKeyUpdatesCount() == 0) {
            return this;
        }
        Map<Integer, KeyHistory> updated = new HashMap<>(histories);
        selection.getKeyUpdatesList().forEach(update -> updated.put(update.getSlice(), update.getCurrent()));
        return new KeyPositions(updated, List.of());
    }

    public KeyPositions withRanges(Stream<SliceRange> ranges) {
        return new KeyPositions(
                histories,
                ranges.filter(range -> range.getRecordCount() > 0)
                        .map(SliceRange::getSlice)
                        .toList());
    }

    KeyHistory getHistory(int slice) {
        return histories.getOrDefault(slice, KeyHistory.getDefaultInstance());
    }
}
