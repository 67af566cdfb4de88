package io.epochsink.table.metadata;

import io.epochsink.table.api.InvalidJobException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The value of the table property {@code epochsink.rollbacks}: the rollbacks that the ancestry of {@code main} has proven.
 * It outlives their snapshots, and also the {@link Lineage}, which an operator removes to accept a rollback.
 *
 * @param forks in increasing order
 */
public record Rollbacks(List<Lineage.Fork> forks) {
    public static final String PROPERTY = "epochsink.rollbacks";

    public Rollbacks {
        forks = List.copyOf(forks);
    }

    public static Rollbacks readFrom(TableMetadata table) {
        String json = table.properties().get(PROPERTY);
        return json == null ? new Rollbacks(List.of()) : JsonProperties.parseValue(PROPERTY, json, Rollbacks.class);
    }

    /** Returns epochsink's newest snapshot among the retained ancestors of {@code main}, or else the oldest of those. */
    public static Optional<Snapshot> findLastOwnAncestor(TableMetadata table) {
        Snapshot snapshot = table.currentSnapshot();
        while (snapshot != null
                && !Summaries.isOwnSnapshot(snapshot)
                && Summaries.findRestoredSequenceNumber(snapshot).isEmpty()) {
            Snapshot parent = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
            if (parent == null || parent.sequenceNumber() >= snapshot.sequenceNumber()) {
                break;
            }
            snapshot = parent;
        }
        return Optional.ofNullable(snapshot);
    }

    /** Returns a sequence number above which {@code main} certainly descends from no snapshot of epochsink. */
    public static long findAncestorBound(TableMetadata table) {
        return findLastOwnAncestor(table)
                .map(snapshot -> Summaries.findRestoredSequenceNumber(snapshot).orElse(snapshot.sequenceNumber()))
                .orElse(0L);
    }

    /** Returns whether {@code main} is proven not to descend from epochsink's snapshot with {@code sequenceNumber}. */
    public static boolean isRolledBack(TableMetadata table, long sequenceNumber) {
        return !Lineage.isAncestor(readFrom(table).forks, sequenceNumber, findAncestorBound(table));
    }

    /**
     * Returns the value for the commit that adds the next snapshot to {@code base}. An unreadable value is kept, so that it stops
     * replays and the publication of dead letters, and no epoch.
     */
    public static String recordFork(TableMetadata base) {
        try {
            List<Lineage.Fork> forks = new ArrayList<>(readFrom(base).forks);
            forks.add(new Lineage.Fork(base.nextSequenceNumber(), findAncestorBound(base)));
            return JsonProperties.formatValue(new Rollbacks(forks));
        } catch (InvalidJobException e) {
            return base.property(PROPERTY, "");
        }
    }
}
