package io.epochsink.table.api;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What planners know of one version of a table's metadata. Every map has a deterministic order.
 *
 * @param headSnapshotId the head of {@code main}; -1 if it has none
 * @param snapshots by id, in the order of their sequence numbers
 * @param references the tags and branches by name, {@code main} included
 * @param watermarks the readable watermarks, by job name
 * @param watermarkErrors by job name, why a watermark is unreadable
 * @param metadataLog the locations of the earlier metadata files that the table lists, oldest first, and then that of
 *     this version; empty if the catalog names no file
 * @param firstCommitUnixMillis the time of epochsink's first commit to the table; 0 if there was none
 * @param locations an opaque description of the table's directories. A main table is linked to its dead-letter table
 *     if its property {@link #DEAD_LETTER_PROPERTY} has the value that the dead-letter table has here.
 * @param rollbackSequenceNumber no snapshot of epochsink with a higher sequence number was rolled back; 0 if none was
 * @param oldestMarkerSequenceNumber how far back other clients must search the ancestry of {@code main} for their last commits
 */
public record TableVersion(
        String uuid,
        SequenceNumber lastSequenceNumber,
        long headSnapshotId,
        Map<Long, SnapshotInfo> snapshots,
        Map<String, Reference> references,
        Map<String, String> properties,
        Map<String, Watermark> watermarks,
        Map<String, String> watermarkErrors,
        List<String> metadataLog,
        long firstCommitUnixMillis,
        String locations,
        long rollbackSequenceNumber,
        long oldestMarkerSequenceNumber) {
    public static final String DEAD_LETTER_PROPERTY = "epochsink.dead-letter-locations";

    /** A job's name follows it. The dead-letter table has it once a restore of the main table has superseded published epochs. */
    public static final String SUPERSEDED_EPOCHS_PREFIX = "epochsink.superseded-epochs.";

    public static final String OWNER_CATALOG_PROPERTY = "epochsink.owner.catalog";

    /** The ids of the catalogs that have owned the table or committed to it, separated by commas. */
    public static final String CATALOGS_PROPERTY = "epochsink.catalogs";

    public static final String OWNER_TABLE_PROPERTY = "epochsink.owner.table";
    public static final String SOURCE_TIME_PROPERTY = "epochsink.table-source-time";
    public static final String SAVED_THROUGH_PROPERTY = "epochsink.table-saved-through";
    /** The key of a snapshot's summary that accompanies {@link #SOURCE_TIME_PROPERTY}. */
    public static final String OPEN_DEAD_LETTERS_KEY = "epochsink.table-open-dead-letters";

    public static final Set<String> TIME_PROPERTIES = ImmutableSet.of(SOURCE_TIME_PROPERTY, SAVED_THROUGH_PROPERTY);

    /** Describes a version whose only known rollbacks are those of its retained {@code snapshots}. */
    public TableVersion(
            String uuid,
            SequenceNumber lastSequenceNumber,
            long headSnapshotId,
            Map<Long, SnapshotInfo> snapshots,
            Map<String, Reference> references,
            Map<String, String> properties,
            Map<String, Watermark> watermarks,
            Map<String, String> watermarkErrors,
            List<String> metadataLog,
            long firstCommitUnixMillis,
            String locations) {
        this(
                uuid,
                lastSequenceNumber,
                headSnapshotId,
                snapshots,
                references,
                properties,
                watermarks,
                watermarkErrors,
                metadataLog,
                firstCommitUnixMillis,
                locations,
                findLastRolledBackSequenceNumber(snapshots),
                Long.MAX_VALUE);
    }

    /** Returns 0 if none of {@code snapshots} was rolled back. */
    public static long findLastRolledBackSequenceNumber(Map<Long, SnapshotInfo> snapshots) {
        return snapshots.values().stream()
                .filter(snapshot -> snapshot.origin() == SnapshotInfo.Origin.ROLLED_BACK)
                .mapToLong(snapshot -> snapshot.sequenceNumber().value())
                .max()
                .orElse(0);
    }

    /** A tag or a branch. A retention value is null if the reference does not set it. */
    public record Reference(
            long snapshotId,
            boolean isTag,
            @Nullable Integer minSnapshotCount,
            @Nullable Duration maxSnapshotAge,
            @Nullable Duration maxReferenceAge) {
        public boolean hasSameRetention(Reference other) {
            return Objects.equals(minSnapshotCount, other.minSnapshotCount)
                    && Objects.equals(maxSnapshotAge, other.maxSnapshotAge)
                    && Objects.equals(maxReferenceAge, other.maxReferenceAge);
        }
    }

    /** Returns the ids of the catalogs in which a table with {@code properties} has been, including {@code catalogId}. */
    public static NavigableSet<String> listCatalogs(Map<String, String> properties, String catalogId) {
        return Sets.newTreeSet(Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .split(String.join(
                        ",",
                        catalogId,
                        properties.getOrDefault(OWNER_CATALOG_PROPERTY, ""),
                        properties.getOrDefault(CATALOGS_PROPERTY, ""))));
    }

    public static boolean isUpsertEnabled(Map<String, String> properties) {
        return Boolean.parseBoolean(
                properties.getOrDefault("write.upsert.enabled", "").strip());
    }

    /** Returns 0 if the property is absent or not a number. */
    public long getLongProperty(String key) {
        return Objects.requireNonNullElse(Longs.tryParse(properties.getOrDefault(key, "")), 0L);
    }

    /** Returns when the retention of a tag ends, which Iceberg counts from its snapshot; {@link Long#MAX_VALUE} if never, and for a branch. */
    public long getExpiryUnixMillis(Reference reference) {
        SnapshotInfo snapshot = snapshots.get(reference.snapshotId());
        return reference.isTag() && reference.maxReferenceAge() != null && snapshot != null
                ? LongMath.saturatedAdd(
                        snapshot.timestampMillis(), reference.maxReferenceAge().toMillis())
                : Long.MAX_VALUE;
    }

    public Optional<SnapshotInfo> findHead() {
        return Optional.ofNullable(snapshots.get(headSnapshotId));
    }

    /**
     * Every request moves {@code main}, and the operator undoes a rollback by the last entries of the table's history.
     * A table to which an unaffected job has committed since the rollback is changed as usual.
     */
    public boolean awaitsRollbackRepair() {
        return watermarks().values().stream().anyMatch(Watermark::isRolledBack)
                && findHead()
                        .filter(head ->
                                head.isOwnCommit() && head.sequenceNumber().equals(lastSequenceNumber))
                        .isEmpty();
    }

    /** Returns the snapshot and its ancestors up to the first that has expired, newest first. */
    public List<SnapshotInfo> listAncestors(long snapshotId) {
        return Stream.iterate(snapshots.get(snapshotId), Objects::nonNull, child -> snapshots.get(child.parentId()))
                .limit(snapshots.size())
                .toList();
    }
}
