package io.epochsink.table.metadata;

import org.apache.iceberg.Snapshot;

/** The id and sequence number of one snapshot. Table properties store them, so they outlive the snapshot. */
public record SnapshotPosition(long snapshotId, long sequenceNumber) {
    /** Precedes every snapshot. */
    public static final SnapshotPosition NONE = new SnapshotPosition(-1, 0);

    public static SnapshotPosition of(Snapshot snapshot) {
        return new SnapshotPosition(snapshot.snapshotId(), snapshot.sequenceNumber());
    }
}
