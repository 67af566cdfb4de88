package io.epochsink.table.maintenance;

import com.google.common.collect.ImmutableList;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.definition.MaintenanceSettings.Expiry;
import io.epochsink.table.metadata.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets expiry leave a gap in the ancestry of {@code main} only in a table that has a guard tag, so that other clients'
 * snapshot expiry deletes no live file.
 *
 * <p>If {@code main} is the only reference, Iceberg up to 1.9 takes every snapshot before a gap for rolled back, and
 * deletes the data files that it added. With a second reference it deletes only what no snapshot reaches.
 */
final class HistoryGuard {
    static final String TAG = "epochsink-history-guard";
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);
    /** For how many snapshots a table can lack the tag before it loses its older history, relative to the limit. */
    private static final long UNTAGGED_SNAPSHOT_FACTOR = 8;

    private static final long NOT_MISSING = Long.MAX_VALUE;

    private final Suspension tagging;
    /** The table's last sequence number when the tag was first needed and absent. */
    private long missingSinceSequenceNumber = NOT_MISSING;

    HistoryGuard(String table) {
        tagging = new Suspension(
                Suspension.CONSTANT,
                duration -> LOG.warn(
                        "Table {}: the catalog refused a request that sets tag {}; it is set again in {} min. Without the tag the table loses its sparse history, and its metadata grows until other clients' snapshots are expired",
                        table,
                        TAG,
                        duration.toMinutes()));
    }

    /** Creates the tag before the first gap, and moves it to the head when its snapshot expires. */
    synchronized void expireSnapshots(RequestBuilder request, Expiry settings) {
        SnapshotExpiry expiry = new SnapshotExpiry(request.getBase(), settings, request.getTimestampMillis());
        List<Snapshot> expired = new ArrayList<>(expiry.selectExpiredSnapshots());
        TableMetadata base = request.getBase().getMetadata();
        SnapshotRef tag = base.ref(TAG);
        if (tag == null) {
            request.expireSnapshots(selectWithoutGap(request, expiry, expired, settings));
            return;
        }
        missingSinceSequenceNumber = NOT_MISSING;
        Snapshot tagged = base.snapshot(tag.snapshotId());
        if (expired.contains(tagged) && !tryTagHead(request)) {
            expired.remove(tagged);
        }
        request.expireSnapshots(expired);
    }

    /**
     * Expires ancestors from the oldest up to the first one that is retained. If the catalog does not store the tag, the
     * sparse history expires too, because it would let the metadata grow. Another client's snapshot is never expired.
     */
    private List<Snapshot> selectWithoutGap(
            RequestBuilder request, SnapshotExpiry expiry, List<Snapshot> expired, Expiry settings) {
        TableMetadata base = request.getBase().getMetadata();
        List<Snapshot> ancestors = listAncestors(base);
        Set<Snapshot> expiredSet = Set.copyOf(expired);
        List<Snapshot> prefix =
                ancestors.stream().takeWhile(expiredSet::contains).toList();
        List<Snapshot> unreachable = new ArrayList<>(expired);
        unreachable.removeAll(Set.copyOf(ancestors));
        boolean leavesGap = prefix.size() + unreachable.size() < expired.size()
                || ancestors.size() + unreachable.size() < base.snapshots().size();
        if (!leavesGap) {
            missingSinceSequenceNumber = NOT_MISSING;
            return expired;
        }
        tryTagHead(request);
        missingSinceSequenceNumber = Math.min(missingSinceSequenceNumber, base.lastSequenceNumber());
        if (base.lastSequenceNumber() - missingSinceSequenceNumber
                >= UNTAGGED_SNAPSHOT_FACTOR * settings.maxSnapshotCount()) {
            prefix = ancestors.subList(0, findLastIndex(ancestors, expiredSet::contains) + 1).stream()
                    .takeWhile(snapshot -> expiredSet.contains(snapshot)
                            || (Summaries.isOwnSnapshot(snapshot) && !expiry.isReferenced(snapshot)))
                    .toList();
        }
        return Stream.concat(unreachable.stream(), prefix.stream()).toList();
    }

    private boolean tryTagHead(RequestBuilder request) {
        if (tagging.isActive()) {
            return false;
        }
        request.tagHead(TAG);
        request.setRefusalListenerIfAbsent(status -> tagging.recordRefusal());
        return true;
    }

    /** Returns the head of {@code main} and the ancestors that it reaches, oldest first. */
    private static List<Snapshot> listAncestors(TableMetadata base) {
        Snapshot head = base.currentSnapshot();
        return head == null
                ? List.of()
                : ImmutableList.copyOf(SnapshotUtil.ancestorsOf(head.snapshotId(), base::snapshot))
                        .reverse();
    }

    private static int findLastIndex(List<Snapshot> snapshots, Predicate<Snapshot> condition) {
        int index = snapshots.size() - 1;
        while (index >= 0 && !condition.test(snapshots.get(index))) {
            index--;
        }
        return index;
    }
}
