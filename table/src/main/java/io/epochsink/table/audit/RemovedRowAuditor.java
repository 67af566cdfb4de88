package io.epochsink.table.audit;

import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.Summaries;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * Checks that other clients' snapshots account for the saved rows that a table lacks.
 *
 * <p>The lineage attributes every change between two of epochsink's commits to other clients, including rows that were lost
 * to a truncated manifest list or a replaced {@code main}. But epochsink never expires another client's snapshot, so a
 * deletion stays on record until another client expires snapshots.
 */
final class RemovedRowAuditor {
    private RemovedRowAuditor() {}

    /**
     * Returns how many of {@code missingRowCount} rows no retained snapshot removes. Throws {@link DiscrepancyException}
     * if they exceed {@code maxCount}, which is 0 by default, unless the table shows that its record is incomplete.
     */
    static long auditRemovedRows(LoadedTable table, long missingRowCount, OptionalLong maxCount) {
        long unexplainedCount = missingRowCount
                - Lineage.readPurgedRowCount(table.getMetadata())
                - table.getMetadata().snapshots().stream()
                        .filter(snapshot -> !Summaries.isOwnSnapshot(snapshot))
                        .mapToLong(snapshot -> Math.max(
                                0,
                                getCount(snapshot, SnapshotSummary.DELETED_RECORDS_PROP)
                                        - getCount(snapshot, SnapshotSummary.ADDED_RECORDS_PROP)))
                        .sum();
        if (unexplainedCount > 0
                && unexplainedCount > maxCount.orElseGet(() -> isHistoryCut(table) ? Long.MAX_VALUE : 0)) {
            throw new DiscrepancyException(
                    "table %s lacks %d saved rows that no retained snapshot removes. If they were deleted on purpose by snapshots that have expired, pass --deleted-rows %d"
                            .formatted(table.getName(), unexplainedCount, unexplainedCount));
        }
        return Math.max(0, unexplainedCount);
    }

    /** Returns whether an operator has accepted a rollback, or another client has expired snapshots that epochsink retains. */
    private static boolean isHistoryCut(LoadedTable table) {
        TableMetadata metadata = table.getMetadata();
        Set<Long> taggedIds = metadata.refs().values().stream()
                .filter(SnapshotRef::isTag)
                .map(SnapshotRef::snapshotId)
                .collect(Collectors.toSet());
        LongSummaryStatistics commitMillis = metadata.snapshots().stream()
                .filter(snapshot -> Summaries.isOwnSnapshot(snapshot) && !taggedIds.contains(snapshot.snapshotId()))
                .mapToLong(Snapshot::timestampMillis)
                .summaryStatistics();
        long firstCommitMillis = table.getLineage().firstCommitUnixMs();
        if (commitMillis.getCount() == 0 || firstCommitMillis == 0 || commitMillis.getMin() < firstCommitMillis) {
            return true;
        }
        MaintenanceSettings.Expiry expiry =
                MaintenanceSettings.parseProperties(metadata.properties()).expiry();
        long retainedMillis =
                expiry.historyRetention().minus(expiry.historyInterval()).toMillis();
        return commitMillis.getMin() > Math.max(firstCommitMillis, commitMillis.getMax() - retainedMillis);
    }

    private static long getCount(Snapshot snapshot, String key) {
        return Summaries.findCount(snapshot, key).orElse(0L);
    }
}
