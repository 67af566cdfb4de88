package io.epochsink.table.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.metadata.PortableSummaries;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntConsumer;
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
 * properties are never undone by it.
 */
public final class RequestBuilder {
    /** A catalog scans all snapshots for each removal, so one request for a long history would time out at every attempt. */
    private static final int MAX_REMOVALS = 256;

    private final LoadedTable base;
    private final ManifestLists manifestLists;
    private final long timestampMillis;
    private final String operationId = UUID.randomUUID().toString();
    private final List<ManifestInfo> baseManifests;
    private final TableSourceTime sourceTime;
    private final Map<Snapshot, List<ManifestInfo>> snapshots = new LinkedHashMap<>();
    private final Map<String, JobWatermark> watermarks = new TreeMap<>();
    private final Map<String, SnapshotRef> restoredReferences = new TreeMap<>();
    private List<Snapshot> expiredSnapshots = List.of();
    private @Nullable String headTag;
    private @Nullable IntConsumer onRefusal;
    private @Nullable Snapshot head;
    private List<ManifestInfo> headManifests;
    private long dataSequenceNumber;
    private boolean requiresBaseSchema;

    RequestBuilder(LoadedTable base, ManifestLists manifestLists, long nowMillis) {
        this.base = base;
        this.manifestLists = manifestLists;
        sourceTime = new TableSourceTime(base);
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
        long snapshotId = createSnapshotId();
        long sequenceNumber = getNextSequenceNumber();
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
        Map<String, String> summary = change.computeSummary(head, manifests);
        summary.put(Summaries.OPERATION_ID, operationId);
        sourceTime.addToSummary(summary);
        Snapshot snapshot = appendSnapshot(snapshotId, head, summary, manifests);
        head = snapshot;
        headManifests = manifests;
        return snapshot;
    }

    /** Makes the catalog refuse the request if the table's current schema is no longer that of the base. */
    void requireBaseSchema() {
        requiresBaseSchema = true;
    }

    /** Changes to the result apply to the snapshots that are added afterwards. */
    TableSourceTime getSourceTime() {
        return sourceTime;
    }

    public void setWatermark(String job, JobWatermark watermark) {
        watermarks.put(job, watermark);
    }

    /** Removes the first {@value #MAX_REMOVALS} of {@code expired}. */
    public void expireSnapshots(List<Snapshot> expired) {
        expiredSnapshots = expired.subList(0, Math.min(expired.size(), MAX_REMOVALS));
    }

    public boolean hasExpiredSnapshots() {
        return !expiredSnapshots.isEmpty();
    }

    /**
     * Creates the reference on a copy of its snapshot, beside the chain. A catalog accepts only new sequence numbers, so
     * the original cannot be added again; the manifests keep theirs, so the copy has the same rows.
     */
    public void restoreReference(RemovedReference removed) {
        Snapshot original = removed.snapshot();
        Map<String, String> summary = new SnapshotChange(DataOperations.REPLACE, List.of(), Set.of(), 0, 0, Map.of())
                .computeSummary(original, removed.manifests());
        summary.put(
                Summaries.RESTORED_SEQUENCE_NUMBER,
                Long.toString(Summaries.findRestoredSequenceNumber(original).orElse(original.sequenceNumber())));
        Snapshot copy = appendSnapshot(createSnapshotId(), original, summary, removed.manifests());
        restoredReferences.put(
                removed.name(),
                SnapshotRef.builderFrom(removed.reference(), copy.snapshotId()).build());
    }

    /** Creates or moves a tag, which never expires, to the last snapshot of the chain. */
    public void tagHead(String name) {
        headTag = name;
    }

    /**
     * Sets what to call with the HTTP status of an error that may mean that the catalog refuses the request's form. Only
     * the first listener is called, so that optional forms are given up one at a time.
     */
    public void setRefusalListenerIfAbsent(IntConsumer listener) {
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
        updates.add(createReferenceUpdate(SnapshotRef.MAIN_BRANCH, newMain));
        restoredReferences.forEach((name, reference) -> updates.add(createReferenceUpdate(name, reference)));
        if (headTag != null) {
            updates.add(new MetadataUpdate.SetSnapshotRef(
                    headTag, last.snapshotId(), SnapshotRefType.TAG, null, null, Long.MAX_VALUE));
        }
        updates.add(new MetadataUpdate.SetProperties(createProperties(last)));
        sourceTime.findPropertyRemoval().ifPresent(updates::add);
        // One id in each update, because older catalogs accept no more.
        expiredSnapshots.forEach(snapshot -> updates.add(new MetadataUpdate.RemoveSnapshots(snapshot.snapshotId())));
        List<UpdateRequirement> requirements = Lists.newArrayList(
                new UpdateRequirement.AssertTableUUID(base.getMetadata().uuid()),
                new UpdateRequirement.AssertRefSnapshotID(
                        SnapshotRef.MAIN_BRANCH, main == null ? null : main.snapshotId()));
        if (requiresBaseSchema) {
            requirements.add(new UpdateRequirement.AssertCurrentSchemaID(
                    base.getMetadata().currentSchemaId()));
        }
        restoredReferences
                .keySet()
                .forEach(name -> requirements.add(new UpdateRequirement.AssertRefSnapshotID(name, null)));
        return new PinnedRequest(
                new UpdateTableRequest(requirements, updates), onRefusal == null ? status -> {} : onRefusal);
    }

    private static MetadataUpdate createReferenceUpdate(String name, SnapshotRef reference) {
        return new MetadataUpdate.SetSnapshotRef(
                name,
                reference.snapshotId(),
                reference.type(),
                reference.minSnapshotsToKeep(),
                reference.maxSnapshotAgeMs(),
                reference.maxRefAgeMs());
    }

    private static long createSnapshotId() {
        return UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
    }

    private long getNextSequenceNumber() {
        return base.getMetadata().lastSequenceNumber() + snapshots.size() + 1;
    }

    private Snapshot appendSnapshot(
            long snapshotId, @Nullable Snapshot parent, Map<String, String> summary, List<ManifestInfo> manifests) {
        TableMetadata metadata = base.getMetadata();
        ObjectNode json = JsonUtil.mapper()
                .createObjectNode()
                .put("snapshot-id", snapshotId)
                .put("sequence-number", getNextSequenceNumber())
                .put("timestamp-ms", timestampMillis + snapshots.size())
                .put("schema-id", metadata.currentSchemaId())
                .put("manifest-list", base.getLocations().createManifestListLocation(metadata.lastSequenceNumber()));
        if (parent != null) {
            json.put("parent-snapshot-id", parent.snapshotId());
        }
        summary.forEach(json.putObject("summary")::put);
        Snapshot snapshot = SnapshotParser.fromJson(json.toString());
        // Also other clients' manifests, into which they may have merged our files.
        snapshots.put(
                snapshot,
                manifests.stream()
                        .map(manifest ->
                                PortableSummaries.removeUuidRanges(manifest, metadata.spec(manifest.getSpecId())))
                        .toList());
        return snapshot;
    }

    private Map<String, String> createProperties(Snapshot last) {
        Map<String, String> properties = new TreeMap<>(TableDefinition.RETRY_PROPERTIES);
        properties.keySet().removeAll(base.getMetadata().properties().keySet());
        watermarks.forEach((job, watermark) -> properties.put(JobWatermark.PROPERTY_PREFIX + job, watermark.toJson()));
        sourceTime.addToProperties(properties);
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
