package io.epochsink.table.metadata;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.epochsink.table.api.InvalidJobException;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** The table property that lists the snapshots of other clients which an operator has accepted although they lack files. */
public final class AcceptedSnapshots {
    public static final String PROPERTY = "epochsink.accepted-snapshots";

    private AcceptedSnapshots() {}

    /** Omits the snapshots that have expired. */
    public static Set<Long> readIds(TableMetadata table) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(table.property(PROPERTY, ""))
                .map(Longs::tryParse)
                .filter(id -> id != null && table.snapshot(id) != null)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the ids of {@code table} and {@code snapshotId}. Throws {@link InvalidJobException} if it cannot be accepted. */
    public static Set<Long> addId(TableMetadata table, long snapshotId) {
        Snapshot snapshot = table.snapshot(snapshotId);
        if (snapshot == null || Summaries.isOwnSnapshot(snapshot)) {
            throw new InvalidJobException("The table has no snapshot %d of another client".formatted(snapshotId));
        }
        return Sets.union(readIds(table), Set.of(snapshotId));
    }

    public static String formatIds(Set<Long> ids) {
        return ids.stream().map(Object::toString).collect(Collectors.joining(","));
    }
}
