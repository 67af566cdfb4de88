package io.epochsink.harness.part;

import io.epochsink.harness.history.CommitCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends the catalog's history where the recording of snapshots ended.
 *
 * <p>Jobs keep committing while the history is read, page by page. Its tail can therefore show a call as pending and
 * its successor as applied, and has commits that the final scan will not see.
 */
final class HistoryCut {
    private HistoryCut() {}

    /** Removes the calls that were applied after both {@code endMicros} and their table's last recorded snapshot. */
    static List<CommitCall> removeLaterCommits(List<CommitCall> calls, Set<Long> recordedSnapshotIds, long endMicros) {
        Map<String, Long> lastRecordedMicrosByTable = new HashMap<>();
        for (CommitCall call : calls) {
            if (call.isApplied() && recordedSnapshotIds.contains(call.mainSnapshotId())) {
                lastRecordedMicrosByTable.merge(call.table(), call.appliedMicros(), Math::max);
            }
        }
        return calls.stream()
                .filter(call -> !call.isApplied()
                        || call.appliedMicros() <= endMicros
                        || call.appliedMicros() <= lastRecordedMicrosByTable.getOrDefault(call.table(), endMicros))
                .toList();
    }
}
