package io.epochsink.coordinator.table.plan;

import com.google.common.base.Splitter;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The table property that lists the snapshots at which the latest markers were taken. After those snapshots have expired,
 * it still proves that the table descends from them, which it does not after a restore of the catalog to an earlier version.
 */
final class MarkedSnapshots {
    static final String PROPERTY = "epochsink.marked-snapshots";

    static final String RESTORATION_PROPERTY = "epochsink.last-restoration";

    /** Three times the markers of one grace period. */
    private static final int MAX_COUNT = 15;

    private MarkedSnapshots() {}

    static boolean descendsFrom(TableVersion version, long snapshotId) {
        return version.snapshots().containsKey(snapshotId) || listIds(version).contains(Long.toString(snapshotId));
    }

    /** Returns the property with {@code snapshotId}, from which {@code base} must descend; nothing if it is listed. */
    static Map<String, String> addSnapshot(TableVersion base, long snapshotId) {
        List<String> ids = listIds(base);
        String id = Long.toString(snapshotId);
        return ids.contains(id)
                ? Map.of()
                : Map.of(
                        PROPERTY,
                        Stream.concat(Stream.of(id), ids.stream())
                                .limit(MAX_COUNT)
                                .collect(Collectors.joining(",")));
    }

    /** Returns the sequence number of the latest restored reference, whose files an earlier marker may lack; 0 if there was none. */
    static long findLastRestoration(TableVersion version) {
        return version.snapshots().values().stream()
                .filter(snapshot -> snapshot.origin() == SnapshotInfo.Origin.RESTORED_COPY)
                .mapToLong(info -> info.sequenceNumber().value())
                .reduce(version.getLongProperty(RESTORATION_PROPERTY), Math::max);
    }

    /** Returns the property that keeps that number after the reference's snapshot has expired. */
    static Map<String, String> recordRestoration(TableVersion base) {
        long sequenceNumber = findLastRestoration(base);
        return sequenceNumber == 0 ? Map.of() : Map.of(RESTORATION_PROPERTY, Long.toString(sequenceNumber));
    }

    private static List<String> listIds(TableVersion version) {
        return Splitter.on(',')
                .omitEmptyStrings()
                .splitToList(version.properties().getOrDefault(PROPERTY, ""));
    }
}
