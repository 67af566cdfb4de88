package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.storage.UploadItem;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.SnapshotChain;
import io.epochsink.table.api.SnapshotChain.Assertion;
import io.epochsink.table.api.SnapshotChain.NewSnapshot;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.definition.SortByParser;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.metadata.Acceptances;
import io.epochsink.table.metadata.DeadLetterEpochs;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.metadata.OtherClientRows;
import io.epochsink.table.metadata.ParentCounts;
import io.epochsink.table.metadata.PortableSummaries;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.table.metadata.Rollbacks;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.Witnesses;
import io.epochsink.table.v1.ManifestInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a chain of snapshots on a base, as one request that asserts the table's UUID and the head of {@code main}.
 * The request holds changes and not the resulting metadata, so other clients' changes of schema, partition spec and
 * properties are never undone by it.
 */
public final class RequestBuilder {
    private static final Logger LOG = LoggerFactory.getLogger(RequestBuilder.class);
    private static final int LAST_ADDED_SCHEMA_ID = -1;

    private final LoadedTable base;
    private final ManifestLists manifestLists;
    private final long timestampMillis;
    private final String operationId = UUID.randomUUID().toString();
    private final List<ManifestInfo> baseManifests;
    private final TableSourceTime sourceTime;
    private final OpenDeadLetters openDeadLetters;
    private final ClientMarkers clientMarkers;
    private final Map<Snapshot, List<ManifestInfo>> snapshots = new LinkedHashMap<>();
    private final Map<String, JobWatermark> watermarks = new TreeMap<>();
    private final Map<String, SnapshotRef> otherReferences = new TreeMap<>();
    private final SnapshotChain chain;
    private List<MetadataUpdate> sortOrderUpdates = List.of();

    private @Nullable Schema newSchema;
    private @Nullable Snapshot head;

    /** That of the request's last snapshot that adds rows, or 0. */
    private long appendSequenceNumber;

    private long otherClientRowCount;
    private @Nullable List<MissingEpochs> acceptedEpochs;
    private boolean confirmsReplays;
    private boolean recordsDeadLetterEpochs;
    private long purgedRowCount;
    private long replayedRowCount;
    private long releasedRowCount;

    /** Null except in a dead-letter table. */
    private @Nullable Map<String, Long> publishedEpochs;

    RequestBuilder(
            LoadedTable base,
            List<ManifestInfo> baseManifests,
            ManifestLists manifestLists,
            ClientMarkers clientMarkers,
            long nowMillis) {
        this.base = base;
        this.manifestLists = manifestLists;
        sourceTime = new TableSourceTime(base);
        openDeadLetters = new OpenDeadLetters(base);
        this.clientMarkers = clientMarkers;
        head = base.getMetadata().currentSnapshot();
        this.baseManifests = baseManifests;
        chain = new SnapshotChain(base.getMetadata().lastSequenceNumber(), baseManifests);
        // Nessie makes the schema of each added snapshot the current one, which would undo another client's change.
        chain.addAssertion(Assertion.SCHEMA_ID);
        publishedEpochs = base.isDeadLetterTable()
                ? base.getPublishedEpochs().findSummary().orElse(null)
                : null;
        otherClientRowCount = base.countOtherClientRows(
                Manifests.sumDataManifests(baseManifests, ManifestCounts::countLiveRows), manifestLists);
        // Iceberg refuses a snapshot log that goes backwards, which a clock behind another client's would cause.
        List<HistoryEntry> log = base.getMetadata().snapshotLog();
        timestampMillis = log.isEmpty()
                ? nowMillis
                : Math.max(nowMillis, log.get(log.size() - 1).timestampMillis() + 1);
    }

    public LoadedTable getBase() {
        return base;
    }

    public SnapshotChain getChain() {
        return chain;
    }

    public List<ManifestInfo> getBaseManifests() {
        return baseManifests;
    }

    /** Adds a snapshot to the end of the chain. */
    public Snapshot addSnapshot(SnapshotChange change) {
        NewSnapshot next = chain.extendMain(createSnapshotId(), change.added(), change.removed());
        if (change.operation().equals(DataOperations.APPEND)
                && change.added().stream().anyMatch(manifest -> manifest.getAddedFileCount() > 0)) {
            appendSequenceNumber = next.sequenceNumber();
        }
        Map<String, String> summary = change.computeSummary(head, next.manifests());
        summary.put(Summaries.OPERATION_ID, operationId);
        summary.put(OtherClientRows.SUMMARY_KEY, Long.toString(otherClientRowCount - purgedRowCount));
        sourceTime.addToSummary(summary);
        if (summary.containsKey(Summaries.TABLE_SOURCE_TIME)) {
            summary.put(TableVersion.OPEN_DEAD_LETTERS_KEY, Long.toString(openDeadLetters.countDeadLetters()));
        }
        clientMarkers.addToSummary(summary);
        if (publishedEpochs != null) {
            summary.put(Summaries.PUBLISHED_EPOCHS, Summaries.formatPublishedEpochs(publishedEpochs));
        }
        head = appendSnapshot(next, head, summary);
        return head;
    }

    /** Changes to the result apply to the snapshots that are added afterwards. */
    TableSourceTime getSourceTime() {
        return sourceTime;
    }

    /** Changes to the result apply to the snapshots that are added afterwards. */
    OpenDeadLetters getOpenDeadLetters() {
        return openDeadLetters;
    }

    /** Subtracts {@code countsByUuid} from the open dead letters of the snapshots that are added afterwards. */
    public void setDeletedDeadLetters(Map<String, Long> countsByUuid) {
        openDeadLetters.setDeletedCounts(countsByUuid);
    }

    /** Attributes to other clients the rows that the request removes from data files because those clients deleted them. */
    public void addPurgedRows(long rowCount) {
        purgedRowCount += rowCount;
    }

    void addReplayedRows(long rowCount) {
        replayedRowCount += rowCount;
    }

    /** Attributes to other clients the rows that a watermark of the base counts and its replacement does not. */
    public void addReleasedRows(long rowCount) {
        releasedRowCount += rowCount;
    }

    /** Takes rows of a removed watermark, which a new one counts again, from those of other clients in the snapshots that are added afterwards. */
    public void reclaimRows(long rowCount) {
        otherClientRowCount -= rowCount;
    }

    /** Sets the value of {@link Summaries#PUBLISHED_EPOCHS} in the snapshots that are added afterwards. */
    public void setPublishedEpochs(Map<String, Long> epochsByJob) {
        publishedEpochs = epochsByJob;
    }

    /** Makes the request's first snapshot accept that {@code main} lacks {@code lostEpochs}, and any other earlier snapshot. */
    void acceptRollback(List<MissingEpochs> lostEpochs) {
        acceptedEpochs = lostEpochs;
    }

    /**
     * Makes the request's first snapshot confirm the earlier replays.
     *
     * @throws InvalidJobException if {@code main} may have been moved since {@code checkedSequenceNumber}, at which the operator
     *     has checked the rows
     */
    void confirmReplays(long checkedSequenceNumber) {
        LongStream rollbackSequenceNumbers = LongStream.concat(
                Rollbacks.readFrom(base.getMetadata()).forks().stream().mapToLong(Lineage.Fork::sequenceNumber),
                base.getHistory().acceptances().rollbacks().stream().mapToLong(Acceptances.Rollback::sequenceNumber));
        if (mayBeRolledBack()
                || !base.getHistory().position().isLocated()
                || rollbackSequenceNumbers.anyMatch(sequenceNumber -> sequenceNumber > checkedSequenceNumber)) {
            throw new InvalidJobException(
                    "Table %s may have been rolled back since the command started; check the rows of the unverified replays, and repeat the command"
                            .formatted(base.getName()));
        }
        confirmsReplays = true;
    }

    public void setWatermark(String job, JobWatermark watermark) {
        watermarks.put(job, watermark);
    }

    /** Takes the schema and the name mapping of {@code evolved}, whose new field ids follow the base's last. */
    public void setSchema(TableMetadata evolved) {
        newSchema = evolved.schema();
        String mapping = evolved.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (mapping != null) {
            setProperty(TableProperties.DEFAULT_NAME_MAPPING, mapping);
        }
    }

    /** It takes effect only in a request that moves {@code main}. */
    public void setProperty(String key, String value) {
        chain.setProperty(key, value);
    }

    /** Another client's changes since the job was validated take precedence over {@code settings}. */
    public void applySettings(TableSettings settings) {
        TableMetadata table = base.getMetadata();
        Maps.filterKeys(
                        settings.getDefaultPropertiesMap(),
                        key -> !table.properties().containsKey(key))
                .forEach(chain::setProperty);
        if (!settings.getDeadLetterLocations().isEmpty()) {
            setProperty(TableLocations.DEAD_LETTER_PROPERTY, settings.getDeadLetterLocations());
        }
        if (settings.getSortByCount() > 0 && table.sortOrder().isUnsorted()) {
            try {
                sortOrderUpdates = table.replaceSortOrder(
                                SortByParser.parseOrder(table.schema(), settings.getSortByList()))
                        .changes();
                chain.addAssertion(Assertion.SORT_ORDER_ID);
            } catch (InvalidJobException e) {
                LOG.warn("Table {} stays unsorted: {}", base.getName(), e.getMessage());
            }
        }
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
        Summaries.findPublishedEpochs(original)
                .ifPresent(epochs -> summary.put(Summaries.PUBLISHED_EPOCHS, Summaries.formatPublishedEpochs(epochs)));
        // Readers of a tag use its snapshot's schema. Another client's expiry may have removed that.
        Integer schemaId = original.schemaId();
        Snapshot copy = appendSnapshot(
                chain.setReference(removed.name(), createSnapshotId(), removed.manifests()),
                original,
                summary,
                schemaId != null && base.getMetadata().schemasById().containsKey(schemaId)
                        ? schemaId
                        : base.getMetadata().currentSchemaId());
        otherReferences.put(
                removed.name(),
                SnapshotRef.builderFrom(removed.reference(), copy.snapshotId()).build());
    }

    /** Creates or moves the guard tag, on a new snapshot beside the chain that has no parent and no files. */
    public void addGuardTag() {
        Map<String, String> summary = SnapshotChange.createAppend(List.of(), Map.of(Summaries.HISTORY_GUARD, "true"))
                .computeSummary(null, List.of());
        Snapshot empty = appendSnapshot(
                chain.setReference(CommitIntent.GuardTag.TAG, createSnapshotId(), List.of()), null, summary);
        otherReferences.put(
                CommitIntent.GuardTag.TAG,
                SnapshotRef.tagBuilder(empty.snapshotId())
                        .maxRefAgeMs(Long.MAX_VALUE)
                        .build());
    }

    /** Updates the {@link DeadLetterEpochs} of each job, even if the table has none yet. */
    public void recordDeadLetterEpochs() {
        recordsDeadLetterEpochs = true;
    }

    /** Blocks until the manifest lists are stored. */
    public BuildResult buildRequest(MetadataUploader uploader) {

        List<UploadItem> lists = new ArrayList<>();
        Map<String, Long> epochsByJob = getBaseEpochs();
        snapshots.forEach((snapshot, manifests) -> {
            watermarks
                    .keySet()
                    .forEach(job -> Summaries.findEpoch(snapshot, job).ifPresent(epoch -> epochsByJob.put(job, epoch)));
            lists.add(UploadItem.createRelocatable(
                    snapshot.manifestListLocation(),
                    manifestLists.encodeList(
                            snapshot, manifests, Summaries.isOwnSnapshot(snapshot) ? epochsByJob : Map.of()),
                    this::createListLocation));
        });
        Stopwatch upload = Stopwatch.createStarted();
        // The list of a single job is usually stored beside its data. That of several jobs delays them all.
        Map<String, String> relocations =
                watermarks.size() > 1 ? uploader.storeUrgentObjects(lists) : uploader.storeObjects(lists);
        upload.stop();

        List<MetadataUpdate> updates = new ArrayList<>();
        updates.addAll(sortOrderUpdates);
        snapshots
                .keySet()
                .forEach(snapshot -> updates.add(new MetadataUpdate.AddSnapshot(relocateList(snapshot, relocations))));
        // After the snapshots, which name the base's schema.
        updates.addAll(createSchemaUpdates());
        otherReferences.forEach((name, reference) -> updates.add(createReferenceUpdate(name, reference)));
        chain.getDroppedReferences().forEach(name -> updates.add(new MetadataUpdate.RemoveSnapshotRef(name)));
        if (chain.movesMain()) {
            addMainUpdates(requireNonNull(head), updates);
        }
        return new BuildResult.Built(
                new PinnedRequest(new UpdateTableRequest(createRequirements(), updates), base.getMetadata()),
                chain.getResultSnapshotId(),
                upload.elapsed());
    }

    private String createListLocation() {
        return base.getLocations().createManifestListLocation(base.getMetadata().lastSequenceNumber());
    }

    /** Returns {@code snapshot} with the location at which its manifest list was stored. */
    private Snapshot relocateList(Snapshot snapshot, Map<String, String> relocations) {
        String location = relocations.get(snapshot.manifestListLocation());
        if (location == null) {
            return snapshot;
        }
        Snapshot relocated = SnapshotParser.fromJson(JsonUtil.parse(
                SnapshotParser.toJson(snapshot),
                json -> ((ObjectNode) json).put("manifest-list", location).toString()));
        manifestLists.cacheList(relocated, requireNonNull(snapshots.get(snapshot)));
        return relocated;
    }

    /** Returns the last epoch of each job that the base has or the request accepts, if that is known. */
    private Map<String, Long> getBaseEpochs() {
        Map<String, Long> epochsByJob = new TreeMap<>(Maps.transformValues(base.getWatermarks(), JobWatermark::epoch));
        if (acceptedEpochs == null) {
            for (MissingEpochs range : base.listMissingEpochs()) {
                epochsByJob.remove(range.job());
                if (range.evidence() == MissingEpochs.Evidence.EXACT) {
                    epochsByJob.put(range.job(), range.firstEpoch() - 1);
                }
            }
        }
        return epochsByJob;
    }

    /** Nessie refuses to add a schema under an id that the table has, even an equal one. */
    private List<MetadataUpdate> createSchemaUpdates() {
        if (newSchema == null) {
            return List.of();
        }
        return base.getMetadata().schemasById().containsKey(newSchema.schemaId())
                ? List.of(new MetadataUpdate.SetCurrentSchema(newSchema.schemaId()))
                : List.of(
                        new MetadataUpdate.AddSchema(newSchema),
                        new MetadataUpdate.SetCurrentSchema(LAST_ADDED_SCHEMA_ID));
    }

    private List<UpdateRequirement> createRequirements() {
        TableMetadata table = base.getMetadata();
        List<UpdateRequirement> requirements = Lists.newArrayList(new UpdateRequirement.AssertTableUUID(table.uuid()));
        chain.getAssertedReferences().forEach(name -> requirements.add(createReferenceAssertion(name)));
        for (Assertion assertion : chain.getAssertions()) {
            requirements.add(
                    switch (assertion) {
                        case SCHEMA_ID -> new UpdateRequirement.AssertCurrentSchemaID(table.currentSchemaId());
                        case LAST_FIELD_ID -> new UpdateRequirement.AssertLastAssignedFieldId(table.lastColumnId());
                        case SORT_ORDER_ID ->
                            new UpdateRequirement.AssertDefaultSortOrderID(table.defaultSortOrderId());
                    });
        }
        if (addsFirstManifestOfASpec()) {
            // The default spec cannot be removed. SpecFences covers one that takes its id without a new field.
            requirements.add(new UpdateRequirement.AssertDefaultSpecID(table.defaultSpecId()));
            requirements.add(new UpdateRequirement.AssertLastAssignedPartitionId(table.lastAssignedPartitionId()));
        }
        return requirements;
    }

    /** Other clients may remove a partition spec for as long as no snapshot uses it. */
    private boolean addsFirstManifestOfASpec() {
        Set<Integer> usedSpecIds =
                baseManifests.stream().map(ManifestInfo::getSpecId).collect(Collectors.toSet());
        return chain.getHeadManifests().stream().anyMatch(manifest -> !usedSpecIds.contains(manifest.getSpecId()));
    }

    private void addMainUpdates(Snapshot last, List<MetadataUpdate> updates) {
        SnapshotRef main = base.getMetadata().ref(SnapshotRef.MAIN_BRANCH);
        SnapshotRef.Builder newMain = main == null
                ? SnapshotRef.branchBuilder(last.snapshotId())
                : SnapshotRef.builderFrom(main, last.snapshotId());
        chain.findMainRetention()
                .ifPresent(retention -> newMain.minSnapshotsToKeep(retention.minSnapshotCount())
                        .maxSnapshotAgeMs(toMillis(retention.maxSnapshotAge()))
                        .maxRefAgeMs(toMillis(retention.maxReferenceAge())));
        updates.add(createReferenceUpdate(SnapshotRef.MAIN_BRANCH, newMain.build()));
        updates.add(new MetadataUpdate.SetProperties(createProperties(last)));
        sourceTime.findPropertyRemoval().ifPresent(updates::add);
        // One id in each update, because older catalogs accept no more.
        chain.getExpiredSnapshotIds()
                .forEach(snapshotId -> updates.add(new MetadataUpdate.RemoveSnapshots(snapshotId)));
    }

    private static @Nullable Long toMillis(@Nullable Duration age) {
        return age == null ? null : age.toMillis();
    }

    /** Asserts that the reference is as in the base, or absent if the base lacks it. */
    private UpdateRequirement createReferenceAssertion(String name) {
        SnapshotRef reference = base.getMetadata().ref(name);
        return new UpdateRequirement.AssertRefSnapshotID(name, reference == null ? null : reference.snapshotId());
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

    private Snapshot appendSnapshot(NewSnapshot next, @Nullable Snapshot parent, Map<String, String> summary) {
        return appendSnapshot(next, parent, summary, base.getMetadata().currentSchemaId());
    }

    private Snapshot appendSnapshot(
            NewSnapshot next, @Nullable Snapshot parent, Map<String, String> summary, int schemaId) {
        TableMetadata metadata = base.getMetadata();
        ObjectNode json = JsonUtil.mapper()
                .createObjectNode()
                .put("snapshot-id", next.id())
                .put("sequence-number", next.sequenceNumber())
                .put("timestamp-ms", timestampMillis + snapshots.size())
                .put("schema-id", schemaId)
                .put("manifest-list", createListLocation());
        if (parent != null) {
            json.put("parent-snapshot-id", parent.snapshotId());
        }
        summary.forEach(json.putObject("summary")::put);
        Snapshot snapshot = SnapshotParser.fromJson(json.toString());
        // Also other clients' manifests, into which they may have merged our files.
        snapshots.put(
                snapshot,
                next.manifests().stream()
                        .map(manifest ->
                                PortableSummaries.removeUuidRanges(manifest, metadata.spec(manifest.getSpecId())))
                        .toList());
        return snapshot;
    }

    private Map<String, String> createProperties(Snapshot last) {
        Map<String, String> properties = new TreeMap<>(TableDefinition.RETRY_PROPERTIES);
        properties.keySet().removeAll(base.getMetadata().properties().keySet());
        watermarks.forEach((job, watermark) -> properties.put(JobWatermark.PROPERTY_PREFIX + job, watermark.toJson()));
        properties.putAll(chain.getProperties());
        sourceTime.addToProperties(properties);
        if (purgedRowCount != 0) {
            properties.put(
                    Lineage.PURGED_ROW_COUNT_PROPERTY,
                    Long.toString(Lineage.readPurgedRowCount(base.getMetadata()) + purgedRowCount));
        }
        Rollbacks.findNextValue(base.getHistory(), mayBeRolledBack())
                .ifPresent(value -> properties.put(Rollbacks.PROPERTY, value));
        RegisteredJobs.findNextValue(
                        base.getMetadata(),
                        Stream.concat(base.getWatermarks().values().stream(), watermarks.values().stream())
                                .map(JobWatermark::jobUuid)
                                .toList())
                .ifPresent(value -> properties.put(RegisteredJobs.PROPERTY, value));
        if ((recordsDeadLetterEpochs || DeadLetterEpochs.isPresentIn(base.getMetadata()))
                && !base.isDeadLetterTable()) {
            getResultWatermarks()
                    .forEach((job, watermark) -> DeadLetterEpochs.findNextValue(base.getMetadata(), job, watermark)
                            .ifPresent(value -> properties.put(DeadLetterEpochs.PROPERTY_PREFIX + job, value)));
        }
        ParentCounts.findNextValue(base.getMetadata()).ifPresent(value -> properties.put(ParentCounts.PROPERTY, value));
        Acceptances.findNextValue(base.getMetadata(), acceptedEpochs, confirmsReplays)
                .ifPresent(value -> properties.put(Acceptances.PROPERTY, value));
        properties.put(Lineage.PROPERTY, createLineage(last).toJson());
        return properties;
    }

    /** Returns whether another client may have moved {@code main} since epochsink's last commit. */
    private boolean mayBeRolledBack() {
        return base.getLineage().equals(Lineage.EMPTY)
                ? !base.getJobNames().isEmpty()
                : base.getHistory().position().sequenceNumber()
                        < base.getLineage().head().sequenceNumber();
    }

    private Lineage createLineage(Snapshot last) {
        Lineage previous = base.getLineage();
        List<Lineage.Fork> forks = new ArrayList<>(previous.forks());
        if (base.getHistory().getLowerBound() < previous.head().sequenceNumber()) {
            forks.add(new Lineage.Fork(
                    base.getMetadata().lastSequenceNumber() + 1,
                    base.getHistory().getLowerBound(),
                    base.getHeadSnapshotId()));
        }
        long baseWatermarkRowCount = base.countWatermarkRows();
        Lineage.RowCounts rowCounts = new Lineage.RowCounts(
                Manifests.sumDataManifests(chain.getHeadManifests(), ManifestCounts::countLiveRows),
                baseWatermarkRowCount
                        + sumRowCounts(getResultWatermarks())
                        - sumRowCounts(base.getWatermarks())
                        + replayedRowCount,
                previous.rowCounts()
                                .computeExternalRowCount(
                                        Manifests.sumDataManifests(baseManifests, ManifestCounts::countLiveRows),
                                        baseWatermarkRowCount)
                        + releasedRowCount
                        - purgedRowCount);
        long dataSequenceNumber = Math.max(previous.dataSequenceNumber(), appendSequenceNumber);
        if (dataSequenceNumber == 0 && sumRowCounts(base.getWatermarks()) > 0) {
            dataSequenceNumber = base.getMetadata().lastSequenceNumber();
        }
        return new Lineage(
                SnapshotPosition.of(last),
                dataSequenceNumber,
                rowCounts,
                previous.equals(Lineage.EMPTY) ? timestampMillis : previous.firstCommitUnixMs(),
                forks,
                otherClientRowCount - purgedRowCount,
                Witnesses.computeNext(base.getHistory(), chain.getHeadManifests(), appendSequenceNumber)
                        .snapshots());
    }

    private Map<String, JobWatermark> getResultWatermarks() {
        Map<String, JobWatermark> result = new TreeMap<>(base.getWatermarks());
        result.putAll(watermarks);
        return result;
    }

    private static long sumRowCounts(Map<String, JobWatermark> watermarks) {
        return watermarks.values().stream().mapToLong(JobWatermark::rowCount).sum();
    }
}
