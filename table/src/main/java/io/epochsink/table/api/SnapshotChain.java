package io.epochsink.table.api;

import com.google.common.collect.Sets;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The snapshots and other updates of one request, and what it asserts of its base. It is independent of Iceberg's formats. */
public final class SnapshotChain {
    public static final String MAIN = "main";

    /** A value of the base that the catalog must still find. */
    public enum Assertion {
        SCHEMA_ID,
        LAST_FIELD_ID,
        SORT_ORDER_ID
    }

    public record NewSnapshot(long id, long sequenceNumber, List<ManifestInfo> manifests) {}

    private final long baseSequenceNumber;
    private final Map<String, Long> snapshotIdsByReference = new TreeMap<>();
    private final Map<String, String> properties = new TreeMap<>();
    private final Set<String> droppedReferences = new TreeSet<>();
    private final Set<Assertion> assertions = EnumSet.noneOf(Assertion.class);
    private final List<ManifestInfo> baseManifests;
    private List<ManifestInfo> headManifests;
    private List<Long> expiredSnapshotIds = List.of();
    private Optional<TableVersion.Reference> mainRetention = Optional.empty();
    private int snapshotCount;
    private long lastSnapshotId;

    public SnapshotChain(long baseSequenceNumber, List<ManifestInfo> baseManifests) {
        this.baseSequenceNumber = baseSequenceNumber;
        this.baseManifests = baseManifests;
        headManifests = baseManifests;
    }

    /** Moves {@code main} to a new child, which has {@code added} and lacks the manifests at {@code removedLocations}. */
    public NewSnapshot extendMain(long snapshotId, List<ManifestInfo> added, Set<String> removedLocations) {
        long sequenceNumber = getNextSequenceNumber();
        List<ManifestInfo> manifests = new ArrayList<>();
        for (ManifestInfo manifest : added) {
            if (wasCommitted(manifest)) {
                manifests.add(manifest);
                continue;
            }
            manifests.add(manifest.toBuilder()
                    .setSnapshotId(snapshotId)
                    .setSequenceNumber(sequenceNumber)
                    .setMinSequenceNumber(
                            manifest.hasMinSequenceNumber() ? manifest.getMinSequenceNumber() : sequenceNumber)
                    .build());
        }
        for (ManifestInfo manifest : headManifests) {
            // A manifest without live files only records what its own snapshot removed.
            if (ManifestCounts.countLiveFiles(manifest) > 0 && !removedLocations.contains(manifest.getLocation())) {
                manifests.add(manifest);
            }
        }
        // A spec fence stays until its spec has files. Otherwise each epoch would remove the fence that a replay needs.
        for (ManifestInfo manifest : headManifests) {
            if (ManifestCounts.countLiveFiles(manifest) == 0
                    && manifest.getDeletedFileCount() == 0
                    && !removedLocations.contains(manifest.getLocation())
                    && manifests.stream().noneMatch(other -> other.getSpecId() == manifest.getSpecId())) {
                manifests.add(manifest);
            }
        }
        headManifests = manifests;
        return setReference(MAIN, snapshotId, manifests);
    }

    /** Creates or moves the tag or branch {@code name}, on a new snapshot. */
    public NewSnapshot setReference(String name, long snapshotId, List<ManifestInfo> manifests) {
        NewSnapshot snapshot = new NewSnapshot(snapshotId, getNextSequenceNumber(), manifests);
        snapshotIdsByReference.put(name, snapshotId);
        lastSnapshotId = snapshotId;
        snapshotCount++;
        return snapshot;
    }

    public void addAssertion(Assertion assertion) {
        assertions.add(assertion);
    }

    public void setProperty(String key, String value) {
        properties.put(key, value);
    }

    void dropReferences(Set<String> names) {
        droppedReferences.addAll(names);
    }

    public Set<String> getDroppedReferences() {
        return movesMain() ? Collections.unmodifiableSet(droppedReferences) : Set.of();
    }

    void expireSnapshots(List<Long> snapshotIds) {
        expiredSnapshotIds = snapshotIds;
    }

    void setMainRetention(TableVersion.Reference reference) {
        mainRetention = Optional.of(reference);
    }

    /** Returns nothing if {@code main} keeps the retention that it has in the base. */
    public Optional<TableVersion.Reference> findMainRetention() {
        return mainRetention;
    }

    public int getSnapshotCount() {
        return snapshotCount;
    }

    public boolean movesMain() {
        return snapshotIdsByReference.containsKey(MAIN);
    }

    /** Returns whether an earlier snapshot has assigned the id and sequence number that the entries of {@code manifest} inherit. */
    private static boolean wasCommitted(ManifestInfo manifest) {
        return manifest.getSnapshotId() != 0 || manifest.getSequenceNumber() != 0;
    }

    List<ManifestInfo> getBaseManifests() {
        return baseManifests;
    }

    public List<ManifestInfo> getHeadManifests() {
        return headManifests;
    }

    /** Returns the value for {@link BuildResult.Built#snapshotId}. */
    public long getResultSnapshotId() {
        return snapshotIdsByReference.getOrDefault(MAIN, lastSnapshotId);
    }

    /** Returns the references that must be as in the base, or absent if the base lacks them. */
    public Set<String> getAssertedReferences() {
        return Sets.union(Set.of(MAIN), Sets.union(snapshotIdsByReference.keySet(), getDroppedReferences()));
    }

    public Set<Assertion> getAssertions() {
        return Collections.unmodifiableSet(assertions);
    }

    /** Returns none unless the request moves {@code main}, because only that fences the requests that were planned without them. */
    public Map<String, String> getProperties() {
        return movesMain() ? Collections.unmodifiableMap(properties) : Map.of();
    }

    public List<Long> getExpiredSnapshotIds() {
        return movesMain() ? expiredSnapshotIds : List.of();
    }

    private long getNextSequenceNumber() {
        return baseSequenceNumber + snapshotCount + 1;
    }
}
