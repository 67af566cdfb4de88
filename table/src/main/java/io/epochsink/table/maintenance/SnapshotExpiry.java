package io.epochsink.table.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.definition.MaintenanceSettings.Expiry;
import io.epochsink.table.metadata.Summaries;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Selects the snapshots that a request removes from the metadata. The number retained is constant, so the cost of a
 * commit is too: one for each interval of the recent past, and the latest ones up to the limit.
 */
final class SnapshotExpiry {
    /** Keeps metadata.json under 1 MB when many jobs share a table, and each summary names them all. */
    private static final long MAX_SUMMARY_BYTES = 512 << 10;

    private static final long BYTES_PER_SUMMARY_ENTRY = 48;
    /** Other clients validate their commits against consecutive snapshots, so the history never displaces these. */
    private static final long MIN_CONSECUTIVE_COUNT = 30;

    private final LoadedTable table;
    private final Expiry settings;
    private final long nowMillis;
    private final Set<Long> referencedIds = new HashSet<>();
    private final Set<Long> retainedIds = new HashSet<>();

    SnapshotExpiry(LoadedTable table, Expiry settings, long nowMillis) {
        this.table = table;
        this.settings = settings;
        this.nowMillis = nowMillis;
        Maps.filterKeys(table.getMetadata().refs(), name -> !name.equals(HistoryGuard.TAG))
                .values()
                .forEach(this::retainReference);
    }

    /** Returns them oldest first. Never selects another client's snapshot, or one that a reference retains. */
    List<Snapshot> selectExpiredSnapshots() {
        List<Snapshot> oldestFirst = table.getMetadata().snapshots().stream()
                .filter(snapshot -> Summaries.isOwnSnapshot(snapshot)
                        || Summaries.findRestoredSequenceNumber(snapshot).isPresent())
                .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                .toList();
        List<Snapshot> own =
                oldestFirst.stream().filter(Summaries::isOwnSnapshot).toList();
        retainLatest(own, retainHistory(own));
        return oldestFirst.stream()
                .filter(snapshot -> !retainedIds.contains(snapshot.snapshotId()) && !isReferenced(snapshot))
                .toList();
    }

    /** Returns whether a user's tag or the retention of a branch covers {@code snapshot}. */
    boolean isReferenced(Snapshot snapshot) {
        return referencedIds.contains(snapshot.snapshotId());
    }

    /** Also retains the snapshots that a rollback left, so that an operator can undo it. Returns those on main. */
    private List<Snapshot> retainHistory(List<Snapshot> oldestFirst) {
        Map<Long, Snapshot> byInterval = new HashMap<>();
        for (Snapshot snapshot : oldestFirst) {
            if (!table.isOnMain(snapshot.sequenceNumber())) {
                if (isYoungerThan(snapshot, Comparators.max(settings.historyRetention(), settings.maxSnapshotAge()))) {
                    retainedIds.add(snapshot.snapshotId());
                }
            } else if (isYoungerThan(snapshot, settings.maxSnapshotAge())) {
                retainedIds.add(snapshot.snapshotId());
            } else if (isYoungerThan(snapshot, settings.historyRetention())) {
                byInterval.putIfAbsent(
                        snapshot.timestampMillis() / settings.historyInterval().toMillis(), snapshot);
            }
        }
        byInterval.values().forEach(snapshot -> retainedIds.add(snapshot.snapshotId()));
        return List.copyOf(byInterval.values());
    }

    private void retainLatest(List<Snapshot> oldestFirst, List<Snapshot> history) {
        long bytes = history.stream().mapToLong(SnapshotExpiry::estimateBytes).sum();
        long minCount =
                Math.max(settings.minSnapshotCount(), Math.min(MIN_CONSECUTIVE_COUNT, settings.maxSnapshotCount()));
        long count = 0;
        for (Snapshot snapshot : Lists.reverse(oldestFirst)) {
            if (!table.isOnMain(snapshot.sequenceNumber())) {
                continue;
            }
            bytes += estimateBytes(snapshot);
            if (count >= minCount
                    && (count + history.size() >= settings.maxSnapshotCount() || bytes > MAX_SUMMARY_BYTES)) {
                return;
            }
            retainedIds.add(snapshot.snapshotId());
            count++;
        }
    }

    private void retainReference(SnapshotRef reference) {
        referencedIds.add(reference.snapshotId());
        if (reference.isTag()) {
            return;
        }
        long minCount =
                reference.minSnapshotsToKeep() == null ? settings.minSnapshotCount() : reference.minSnapshotsToKeep();
        Duration maxAge = reference.maxSnapshotAgeMs() == null
                ? settings.maxSnapshotAge()
                : Duration.ofMillis(reference.maxSnapshotAgeMs());
        long count = 0;
        for (Snapshot ancestor : SnapshotUtil.ancestorsOf(reference.snapshotId(), table.getMetadata()::snapshot)) {
            if (count++ >= minCount && !isYoungerThan(ancestor, maxAge)) {
                return;
            }
            referencedIds.add(ancestor.snapshotId());
        }
    }

    private boolean isYoungerThan(Snapshot snapshot, Duration age) {
        return !age.isZero() && nowMillis - snapshot.timestampMillis() < age.toMillis();
    }

    private static long estimateBytes(Snapshot snapshot) {
        return snapshot.summary().size() * BYTES_PER_SUMMARY_ENTRY;
    }
}
