package io.epochsink.table.maintenance;

import io.epochsink.table.commit.RequestBuilder;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a tag in a table whose ancestry has gaps, so that other clients' snapshot expiry deletes no live file.
 *
 * <p>If {@code main} is the only reference, Iceberg up to 1.9 takes every snapshot before a gap for rolled back, and
 * deletes the data files that it added. With a second reference it deletes only what no snapshot reaches.
 */
final class HistoryGuard {
    static final String TAG = "epochsink-history-guard";
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

    private final Suspension tagging;

    HistoryGuard(String table) {
        tagging = new Suspension(duration -> LOG.warn(
                "Table {}: the catalog refused a request that sets tag {}; it is set again in {} min. Without that tag, do not run the snapshot expiry of Iceberg 1.9 or earlier on the table",
                table,
                TAG,
                duration.toMinutes()));
    }

    /** Creates the tag at the first gap, and moves it to the head when its snapshot is among {@code expiredIds}. */
    void expireSnapshots(RequestBuilder request, Set<Long> expiredIds) {
        TableMetadata base = request.getBase().getMetadata();
        SnapshotRef tag = base.ref(TAG);
        boolean isDue = tag == null ? leavesGap(base, expiredIds) : expiredIds.contains(tag.snapshotId());
        if (isDue && !tagging.isActive()) {
            request.tagHead(TAG);
            request.setRefusalListenerIfAbsent(tagging::recordRefusal);
        } else if (tag != null) {
            expiredIds.remove(tag.snapshotId());
        }
        request.expireSnapshots(expiredIds);
    }

    /** Returns whether a retained snapshot cannot be reached from the head through retained parents. */
    private static boolean leavesGap(TableMetadata base, Set<Long> expiredIds) {
        int reachableCount = 0;
        Snapshot ancestor = base.currentSnapshot();
        while (ancestor != null && !expiredIds.contains(ancestor.snapshotId())) {
            reachableCount++;
            ancestor = ancestor.parentId() == null ? null : base.snapshot(ancestor.parentId());
        }
        return reachableCount + expiredIds.size() < base.snapshots().size();
    }
}
