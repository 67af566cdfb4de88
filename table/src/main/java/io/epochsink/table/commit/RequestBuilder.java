package io.epochsink.table.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.table.format.JobWatermark;
import io.epochsink.table.format.Lineage;
import io.epochsink.table.format.ManifestLists;
import io.epochsink.table.format.Manifests;
import io.epochsink.table.format.MetadataUploader;
import io.epochsink.table.format.Summaries;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefType;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Builds a chain of snapshots on a base, as one request that asserts the table's UUID and the head of {@code main}.
 * The request holds changes and not the resulting metadata, so other clients' changes of schema, partition spec and
 * properties survive it.
 */
public final class RequestBuilder {
    private final LoadedTable base;
    private final ManifestLists manifestLists;
    private final long timestampMillis;
    private final String operationId = UUID.randomUUID().toString();
    private final List<ManifestInfo> baseManifests;
    private final Map<Snapshot, List<ManifestInfo>> snapshots = new LinkedHashMap<>();
    private final Map<String, JobWatermark> watermarks = new TreeMap<>();
    private Set<Long> expiredSnapshotIds = Set.of();
    private @Nullable String headTag;
    private @Nullable Runnable onRefusal;
    private @Nullable Snapshot head;
    private List<ManifestInfo> headManifests;
    private long dataSequenceNumber;

    RequestBuilder(LoadedTable base, ManifestLists manifestLists, long nowMillis) {
        this.base = base;
        this.manifestLists = manifestLists;
        head = base.getMetadata().currentSnapshot();
        baseManifests = manifestLists.readList(head);
        headManifests = baseManifests;
        dataSequenceNumber = Math.min(base.getLineage().dataSequenceNumber(), base.getMainSequenceNumber());
        // Iceberg refuses a snapshot log that goes backwards, which a clock behind another client's would cause.
        List<HistoryEntry> log = base.getMetadata().snapshotLog();
        timestampMillis = log.isEmpty()
                ? nowMillis
                : Math.max(nowMillis, log.get(log.size() - 1).timestampMillis() + 1);
    }

    public LoadedTable getBase() {
        return base;
    }

    public List<ManifestInfo> getBaseManifests() {
        return baseManifests;
    }

    public long getTimestampMillis() {
        return timestampMillis;
    }

    public int getSnapshotCount() {
        return snapshots.size();
    }

    /** Adds a snapshot to the end of the chain. */
    public Snapshot addSnapshot(SnapshotChange change) {
        long snapshotId = UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
        long sequenceNumber = base.getMetadata().lastSequenceNumber() + snapshots.size() + 1;
        List<ManifestInfo> manifests = new ArrayList<>();
        for (ManifestInfo manifest : change.added()) {
            manifests.add(manifest.toBuilder()
                    .setSnapshotId(snapshotId)
                    .setSequenceNumber(sequenceNumber)
                    .setMinSequenceNumber(
                            manifest.hasMinSequenceNumber() ? manifest.getMinSequenceNumber() : sequenceNumber)
                    .build());
        }
        for (ManifestInfo manifest : headManifests) {
            // A manifest without live files only records what its own snapshot removed.
            if (Manifests.countLiveFiles(manifest) > 0 && !change.removed().contains(manifest.getLocation())) {
                manifests.add(manifest);
            }
        }
        if (change.operation().equals(DataOperations.APPEND) && !change.added().isEmpty()) {
            dataSequenceNumber = sequenceNumber;
        }
        Snapshot snapshot = createSnapshot(snapshotId, sequenceNumber, change.computeSummary(head, manifests));
        snapshots.put(snapshot, manifests);
        head = snapshot;
        headManifests = manifests;
        return snapshot;
    }

    public void setWatermark(String job, JobWatermark watermark) {
        watermarks.put(job, watermark);
    }

    public void expireSnapshots(Set<Long> snapshotIds) {
        expiredSnapshotIds = snapshotIds;
    }

    /** Creates or moves a tag, which never expires, to the last snapshot of the chain. */
    public void tagHead(String name) {
        headTag = name;
    }

    /**
     * Sets what to call when the catalog answers with an error that may mean that it refuses the request's form. Only
     * the first listener is called, so that optional forms are given up one at a time.
     */
    public void setRefusalListenerIfAbsent(Runnable listener) {
        if (onRefusal == null) {
            onRefusal = listener;
        }
    }

    /** Blocks until the manifest lists are stored. */
    public PinnedRequest buildRequest(MetadataUploader uploader) {
        // A request that does not move main would not be invalidated by a later fence.
        checkState(!snapshots.isEmpty(), "Cannot build a request without a snapshot");
        Snapshot last = requireNonNull(head);
        Map<String, byte[]> lists = new HashMap<>();
        snapshots.forEach((snapshot, manifests) ->
                lists.put(snapshot.manifestListLocation(), manifestLists.encodeList(snapshot, manifests)));
        uploader.storeObjects(lists);

        SnapshotRef main = base.getMetadata().ref(SnapshotRef.MAIN_BRANCH);
        SnapshotRef newMain = (main == null
                        ? SnapshotRef.branchBuilder(last.snapshotId())
                        : SnapshotRef.builderFrom(main, last.snapshotId()))
                .build();
        List<MetadataUpdate> updates = new ArrayList<>();
        snapshots.keySet().forEach(snapshot -> updates.add(new MetadataUpdate.AddSnapshot(snapshot)));
        updates.add(new MetadataUpdate.SetSnapshotRef(
                SnapshotRef.MAIN_BRANCH,
                newMain.snapshotId(),
                SnapshotRefType.BRANCH,
                newMain.minSnapshotsToKeep(),
                newMain.maxSnapshotAgeMs(),
                newMain.maxRefAgeMs()));
        if (headTag != null) {
            updates.add(new MetadataUpdate.SetSnapshotRef(
                    headTag, last.snapshotId(), SnapshotRefType.TAG, null, null, Long.MAX_VALUE));
        }
        updates.add(new MetadataUpdate.SetProperties(createProperties(last)));
        // One id in each update, because older catalogs accept no more.
        expiredSnapshotIds.forEach(id -> updates.add(new MetadataUpdate.RemoveSnapshots(id)));
        List<UpdateRequirement> requirements = List.of(
                new UpdateRequirement.AssertTableUUID(base.getMetadata().uuid()),
                new UpdateRequirement.AssertRefSnapshotID(
                        SnapshotRef.MAIN_BRANCH, main == null ? null : main.snapshotId()));
        return new PinnedRequest(
                new UpdateTableRequest(requirements, updates), onRefusal == null ? () -> {} : onRefusal);
    }

    private Snapshot createSnapshot(long snapshotId, long sequenceNumber, Map<String, String> summary) {
        TableMetadata metadata = base.getMetadata();
        ObjectNode json = JsonUtil.mapper()
                .createObjectNode()
                .put("snapshot-id", snapshotId)
                .put("sequence-number", sequenceNumber)
                .put("timestamp-ms", timestampMillis + snapshots.size())
                .put("schema-id", metadata.currentSchemaId())
                .put("manifest-list", base.getLocations().createManifestListLocation(metadata.lastSequenceNumber()));
        if (head != null) {
            json.put("parent-snapshot-id", head.snapshotId());
        }
        ObjectNode summaryJson = json.putObject("summary").put(Summaries.OPERATION_ID, operationId);
        summary.forEach(summaryJson::put);
        return SnapshotParser.fromJson(json.toString());
    }

    private Map<String, String> createProperties(Snapshot last) {
        Map<String, String> properties = new TreeMap<>();
        watermarks.forEach((job, watermark) -> properties.put(JobWatermark.PROPERTY_PREFIX + job, watermark.toJson()));
        properties.put(Lineage.PROPERTY, createLineage(last).toJson());
        return properties;
    }

    private Lineage createLineage(Snapshot last) {
        Lineage previous = base.getLineage();
        List<Lineage.Fork> forks = new ArrayList<>(previous.forks());
        if (base.getMainSequenceNumber() < previous.sequenceNumber()) {
            forks.add(new Lineage.Fork(base.getMetadata().lastSequenceNumber() + 1, base.getMainSequenceNumber()));
        }
        Map<String, JobWatermark> allWatermarks = new TreeMap<>(base.getWatermarks());
        allWatermarks.putAll(watermarks);
        return new Lineage(
                last.snapshotId(),
                last.sequenceNumber(),
                dataSequenceNumber,
                Manifests.sumDataManifests(headManifests, Manifests::countLiveRows),
                sumRowCounts(allWatermarks),
                previous.computeExternalRowCount(
                        Manifests.sumDataManifests(baseManifests, Manifests::countLiveRows),
                        sumRowCounts(base.getWatermarks())),
                previous.equals(Lineage.EMPTY) ? timestampMillis : previous.firstCommitUnixMs(),
                forks);
    }

    private static long sumRowCounts(Map<String, JobWatermark> watermarks) {
        return watermarks.values().stream().mapToLong(JobWatermark::rowCount).sum();
    }
}
