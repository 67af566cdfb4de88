package io.epochsink.table.commit;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.StorageConfig;
import io.epochsink.table.definition.EventTimeColumn;
import io.epochsink.table.definition.SchemaEvolution;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.DeadLetterEpochs;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.MainHistory;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.metadata.OtherClientRows;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.ReplayedCounts;
import io.epochsink.table.metadata.SourceTimeEdits;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.migration.UnrecordedEarlierJobs;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;

/** The view of a table that exists. */
public final class LoadedTable implements TableView {
    private final String name;
    private final TableMetadata metadata;
    private final List<Schema> earlierSchemas;
    private final StorageConfig storageConfig;
    private final Lineage lineage;
    private final MainHistory history;
    private final Map<String, MissingEpochs> missingEpochs;
    private final PublishedEpochs publishedEpochs;
    private final Map<String, JobWatermark> watermarks = new TreeMap<>();
    private final Map<String, String> watermarkErrors = new TreeMap<>();
    private final Map<String, Optional<Set<String>>> addedNamesBySchema = new ConcurrentHashMap<>();
    private final Supplier<TableLocations> locations;
    private final Supplier<SharedUnits> sharedUnits;
    private final Supplier<Predicate<String>> registeredJobs;
    private final Supplier<TableVersion> version =
            Suppliers.memoize(() -> TableVersions.describeTable(this, watermarkErrors))::get;
    private final Supplier<Boolean> lacksTableTimes =
            Suppliers.memoize(() -> new TableSourceTime(this).hasOmittedProperty())::get;
    private final Supplier<Map<String, List<Watermark>>> removedWatermarks =
            Suppliers.memoize(this::readRemovedWatermarks)::get;
    private final Supplier<Map<String, RangeSet<Long>>> absentEpochsByUuid =
            Suppliers.memoize(this::listAbsentEpochs)::get;
    private final Supplier<TableLayout> layout = Suppliers.memoize(this::createLayout)::get;
    private final Supplier<TableLayout> layoutWithDeadLetters =
            Suppliers.memoize(this::createLayoutWithDeadLetters)::get;

    LoadedTable(
            String name,
            TableMetadata metadata,
            List<Schema> earlierSchemas,
            StorageConfig storageConfig,
            ObjectStorage storage,
            MainHistory history) {
        this.name = name;
        this.metadata = metadata;
        this.earlierSchemas = earlierSchemas;
        this.storageConfig = storageConfig;
        registeredJobs = Suppliers.memoize(() -> RegisteredJobs.readFrom(metadata))::get;
        lineage = history.lineage();
        this.history = history;
        publishedEpochs = new PublishedEpochs(
                history,
                watermarks,
                isDeadLetterTable() ? PublishedEpochs.readAncestorEpochs(storage, history) : Optional.empty());
        locations = Suppliers.memoize(() -> TableLocations.readFrom(metadata))::get;
        sharedUnits = Suppliers.memoize(() -> FieldIdentities.readUnits(metadata))::get;
        PropertyUtil.propertiesWithPrefix(metadata.properties(), JobWatermark.PROPERTY_PREFIX)
                .forEach((job, json) -> {
                    try {
                        watermarks.put(job, JobWatermark.parseJson(job, json));
                    } catch (InvalidJobException e) {
                        watermarkErrors.put(job, String.valueOf(e.getMessage()));
                    }
                });
        missingEpochs = new EpochLocator(storage, history).findMissingEpochs(watermarks);
    }

    @Override
    public long getHeadSnapshotId() {
        return metadata.currentSnapshot() == null
                ? -1
                : metadata.currentSnapshot().snapshotId();
    }

    @Override
    public int getSchemaId() {
        return metadata.currentSchemaId();
    }

    @Override
    public boolean revertsSchemaOf(TableView earlier) {
        return earlier instanceof LoadedTable other && !SchemaEvolution.isReachable(other.metadata, metadata);
    }

    /** Throws {@link InvalidJobException} if the property is unreadable, because to ignore it would restart the job. */
    @Override
    public Optional<Watermark> findWatermark(String job) {
        String error = watermarkErrors.get(job);
        if (error != null) {
            throw new InvalidJobException(error);
        }
        return Optional.ofNullable(watermarks.get(job))
                .map(watermark -> new Watermark(
                        watermark.jobUuid(),
                        watermark.epoch(),
                        watermark.decodeDigest(),
                        watermark.ledger(),
                        findLastEpochOnMain(job, watermark),
                        watermark.deadLetterCount(),
                        mayHaveEpochsOnMain(watermark),
                        findLastEpochBeforeLoss(watermark)));
    }

    @Override
    public boolean hasEpochSince(String job, String otherJob) {
        JobWatermark own = watermarks.get(job);
        JobWatermark other = watermarks.get(otherJob);
        return own != null
                && other != null
                && own.epoch() > 0
                && own.snapshot().sequenceNumber() >= other.snapshot().sequenceNumber()
                && other.snapshot().sequenceNumber() > getVersion().rollbackSequenceNumber();
    }

    @Override
    public TableLayout getLayout(JobSpec spec) {
        String eventTimeColumn = EventTimeColumn.resolveName(spec, metadata);
        TableLayout jobLayout = createJobLayout(spec);
        return eventTimeColumn.equals(spec.getEventTimeColumn())
                ? jobLayout
                : jobLayout.toBuilder()
                        .setRenamedEventTimeColumn(eventTimeColumn)
                        .build();
    }

    private TableLayout createJobLayout(JobSpec spec) {
        TableLayout shared = spec.getBadRecordPolicy() == BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER
                ? layoutWithDeadLetters.get()
                : layout.get();
        long generation = SourceTimeEdits.readFrom(metadata, spec.getName()).generation();
        String identities = FieldIdentities.resolveIdentities(metadata, spec, sharedUnits);
        return generation == 0 && identities.isEmpty()
                ? shared
                : shared.toBuilder()
                        .setSourceTimeGeneration(generation)
                        .setFieldIdentities(identities)
                        .build();
    }

    @Override
    public Optional<JobSourceTime> findSourceTime(String job) {
        return Optional.ofNullable(watermarks.get(job)).map(watermark -> {
            SourceTimeEdits edits = SourceTimeEdits.readFrom(metadata, job);
            return new JobSourceTime(
                    watermark.parseSourceTime(),
                    edits.isRetiredAt(watermark.epoch()),
                    edits.generation(),
                    edits.isClosedAt(watermark.epoch()));
        });
    }

    @Override
    public boolean lacksTableTimes() {
        return lacksTableTimes.get();
    }

    /** Requires that {@code job} has a readable watermark. */
    public JobRecord.Identity identifyJob(String job, String catalogId) {
        JobWatermark watermark = Objects.requireNonNull(watermarks.get(job));
        String ledgerDirectory = watermark.epoch() == 0
                ? getLocations().getLedgerDirectory(watermark.jobUuid())
                : watermark.ledger().substring(0, watermark.ledger().lastIndexOf('/') + 1);
        return new JobRecord.Identity(job, watermark.jobUuid(), metadata.uuid(), catalogId, ledgerDirectory);
    }

    @Override
    public OptionalLong findReplayedCount(String job, String jobUuid) {
        return ReplayedCounts.findReplayedCount(history, job, jobUuid);
    }

    @Override
    public String describeReplayState(String job) {
        return ReplayedCounts.describeState(history, job);
    }

    @Override
    public long countSurplusOpenDeadLetters(Map<String, Long> deletedCountsByUuid) {
        OpenDeadLetters open = new OpenDeadLetters(this);
        open.setDeletedCounts(deletedCountsByUuid);
        return Optional.ofNullable(metadata.currentSnapshot())
                .map(Snapshot::summary)
                .map(summary -> summary.get(TableVersion.OPEN_DEAD_LETTERS_KEY))
                .map(Longs::tryParse)
                .map(count -> count - open.countDeadLetters())
                .orElse(0L);
    }

    @Override
    public Optional<String> findDeletionState() {
        return OtherClientRows.findChangeState(metadata);
    }

    @Override
    public long countLostDeadLetters(String job) {
        JobWatermark published = watermarks.get(job);
        return published == null ? 0 : Math.max(0, published.deadLetterCount() - published.rowCount());
    }

    @Override
    public boolean hasSavedThroughTime(String job) {
        return Optional.ofNullable(watermarks.get(job))
                .flatMap(JobWatermark::parseSavedThrough)
                .isPresent();
    }

    @Override
    public OptionalLong findPublishedEpoch(String job) {
        Optional.ofNullable(watermarks.get(job))
                .ifPresent(watermark -> UnrecordedEarlierJobs.checkRollback(name, history, job, watermark));
        return publishedEpochs.findEpoch(job);
    }

    @Override
    public Optional<CommitIntent.JobDeadLetters> findEarlierJob(String job, String currentJobUuid) {
        return publishedEpochs.findEarlierJob(job, currentJobUuid);
    }

    @Override
    public boolean hasReplacedJob(String job, String jobUuid) {
        return SupersededEpochs.readFrom(metadata, job).listEarlierJobs().stream()
                .anyMatch(earlier -> earlier.watermark().jobUuid().equals(jobUuid));
    }

    @Override
    public Map<String, List<Watermark>> listRemovedWatermarks() {
        return removedWatermarks.get();
    }

    private Map<String, List<Watermark>> readRemovedWatermarks() {
        return DeadLetterEpochs.listRemovedWatermarks(metadata, watermarks);
    }

    @Override
    public Optional<Set<String>> findAddedNames(String schemaJson) {
        return addedNamesBySchema.computeIfAbsent(
                schemaJson, json -> SchemaEvolution.findAddedNames(SchemaParser.fromJson(json), metadata.schema()));
    }

    @Override
    public boolean hasHadColumns(Collection<String> names) {
        ColumnHistory columns = ColumnHistory.readFrom(metadata, earlierSchemas);
        return names.stream()
                .noneMatch(column ->
                        columns.listFieldIds(ColumnHistory.ROOT_ID, column).isEmpty());
    }

    @Override
    public RequestLog getRequestLog() {
        String json = metadata.properties().get(RequestLog.PROPERTY);
        return json == null ? RequestLog.EMPTY : JsonProperties.parseValue(RequestLog.PROPERTY, json, RequestLog.class);
    }

    @Override
    public Optional<TableVersion> findVersion() {
        return Optional.of(version.get());
    }

    /** Returns the layout without the dead-letter table. Throws {@link InvalidJobException} if it is not writable. */
    public TableLayout getDataLayout() {
        return layout.get();
    }

    /** Returns the new value of {@link ColumnHistory#PROPERTY}; empty if the property has every name, or is unreadable. */
    public Optional<String> findChangedColumnHistory() {
        try {
            return Optional.of(JsonProperties.formatValue(ColumnHistory.readFrom(metadata, earlierSchemas)))
                    .filter(json -> !json.equals(metadata.properties().get(ColumnHistory.PROPERTY)));
        } catch (InvalidJobException unreadable) {
            // The layout reports it, which stops the jobs. It must not fail fences, or be overwritten.
            return Optional.empty();
        }
    }

    public String getName() {
        return name;
    }

    public TableMetadata getMetadata() {
        return metadata;
    }

    /** Returns nothing if the catalog keeps the metadata in a database, or in a location that other clients may be unable to read. */
    public Optional<String> findMetadataFile() {
        return Optional.ofNullable(metadata.metadataFileLocation())
                .filter(location -> location.endsWith(".metadata.json")
                        && location.startsWith(getLocations().metadata()));
    }

    public Lineage getLineage() {
        return lineage;
    }

    public TableLocations getLocations() {
        return locations.get();
    }

    /** Returns the readable watermarks, by job name. */
    public Map<String, JobWatermark> getWatermarks() {
        return Collections.unmodifiableMap(watermarks);
    }

    /** Returns the rows that the jobs with a readable watermark have added, in epochs and by replays. */
    public long countWatermarkRows() {
        return watermarks.entrySet().stream()
                .mapToLong(job -> job.getValue().rowCount()
                        + countReplayedRows(job.getKey(), job.getValue().jobUuid()))
                .sum();
    }

    /** Returns the net rows of the head, which has {@code headRowCount}, that are on record as no job's. It may block. */
    public long countOtherClientRows(long headRowCount, ManifestLists lists) {
        if (lineage.equals(Lineage.EMPTY)) {
            return getJobNames().isEmpty()
                    ? headRowCount
                    : OtherClientRows.countRows(metadata, lineage, false, headRowCount, lists);
        }
        long removedWatermarkRowCount = lineage.rowCounts().watermarkRowCount() - countWatermarkRows();
        boolean hasLineageHead = history.getLowerBound() >= lineage.head().sequenceNumber();
        long rowCount = OtherClientRows.countRows(metadata, lineage, hasLineageHead, headRowCount, lists);
        boolean isRollbackOnlyOfRemovedWatermarks = removedWatermarkRowCount > 0
                && !(hasLineageHead && lineage.forks().isEmpty())
                && watermarks.values().stream()
                        .allMatch(watermark -> isOnMain(watermark.snapshot().sequenceNumber()));
        if (isRollbackOnlyOfRemovedWatermarks) {
            // The head lacks the rolled-back part of their rows.
            long unattributedCount = Math.max(0, headRowCount - countWatermarkRows() - rowCount);
            return rowCount + Math.min(removedWatermarkRowCount, unattributedCount);
        }
        return rowCount + removedWatermarkRowCount;
    }

    /** Returns the names of the jobs that have a watermark, readable or not. */
    public Set<String> getJobNames() {
        return new TreeSet<>(Sets.union(watermarks.keySet(), watermarkErrors.keySet()));
    }

    @Override
    public boolean isOlderThan(TableView view) {
        if (!(view instanceof LoadedTable other) || !metadata.uuid().equals(other.metadata.uuid())) {
            return false;
        }
        // Update times come from several clocks, so only the metadata log orders versions with the same snapshots.
        String location = metadata.metadataFileLocation();
        return metadata.lastSequenceNumber() == other.metadata.lastSequenceNumber()
                ? !Objects.equals(location, other.metadata.metadataFileLocation())
                        && other.metadata.previousFiles().stream()
                                .anyMatch(entry -> entry.file().equals(location))
                : metadata.lastSequenceNumber() < other.metadata.lastSequenceNumber();
    }

    @Override
    public String describeRollback(String table, String job) {
        MissingEpochs range = Objects.requireNonNull(missingEpochs.get(job));
        String cause = range.evidence() == MissingEpochs.Evidence.UNVERIFIED
                ? "may have been rolled back or replaced, and its ancestry cannot be verified"
                : "was rolled back";
        return "Table %s %s: its main branch %s. To continue with the rows that it has, run: epochsink table accept-rollback %s %d"
                .formatted(table, cause, range.describeRange(), table, history.getRollbackTargetId());
    }

    @Override
    public boolean isAcceptedAsLost(String jobUuid, long epoch) {
        // The next commit records the ranges that the removal of the lineage has accepted.
        return Stream.concat(
                        history.listLostEpochs().stream(),
                        listMissingEpochs().stream().filter(range -> lineage.equals(Lineage.EMPTY)))
                .anyMatch(range ->
                        range.jobUuid().equals(jobUuid) && range.firstEpoch() <= epoch && epoch <= range.lastEpoch());
    }

    @Override
    public long countLostRows(String jobUuid, long epoch) {
        return history.listLostEpochs().stream()
                .filter(range -> range.jobUuid().equals(jobUuid) && range.lastEpoch() > epoch)
                .mapToLong(range -> Objects.requireNonNullElse(range.rowCount(), 0L))
                .sum();
    }

    /** Returns the ranges that no committed acceptance covers. */
    Collection<MissingEpochs> listMissingEpochs() {
        return missingEpochs.values();
    }

    @Override
    public boolean isRegistered(String jobUuid) {
        return registeredJobs.get().test(jobUuid);
    }

    public MainHistory getHistory() {
        return history;
    }

    /** See {@link MainHistory#isOnMain}. */
    public boolean isOnMain(long sequenceNumber) {
        return history.isOnMain(sequenceNumber);
    }

    /** See {@link MainHistory#isRolledBack}. */
    public boolean isRolledBack(long sequenceNumber) {
        return history.isRolledBack(sequenceNumber);
    }

    @Override
    public long getRollbackTargetId() {
        return history.getRollbackTargetId();
    }

    public PublishedEpochs getPublishedEpochs() {
        return publishedEpochs;
    }

    /** The watermarks of a dead-letter table do not count the rows of replaced jobs and superseded epochs. */
    public long countSupersededRows() {
        return getJobNames().stream()
                .mapToLong(job -> SupersededEpochs.readFrom(metadata, job).countRows())
                .sum();
    }

    /**
     * A watermark keeps the loss of a rollback that is undone. {@code ownRowCount}, the rows that epochsink's snapshots on {@code
     * main} have added, is then higher by that loss.
     */
    public boolean hasRegainedLostRows(long ownRowCount) {
        long lostCount = watermarks.keySet().stream()
                .mapToLong(this::countLostDeadLetters)
                .sum();
        return lostCount > 0
                && ownRowCount
                                - countWatermarkRows()
                                - countSupersededRows()
                                - lineage.rowCounts().countSurplusRows()
                        == lostCount;
    }

    @Override
    public boolean hasRegainedLostDeadLetters() {
        Snapshot head = metadata.currentSnapshot();
        try {
            return head != null
                    && Summaries.isOwnSnapshot(head)
                    && Summaries.findCount(head, SnapshotSummary.TOTAL_RECORDS_PROP)
                            .flatMap(total -> Summaries.findCount(head, OtherClientRows.SUMMARY_KEY)
                                    .map(other -> total - other))
                            .filter(this::hasRegainedLostRows)
                            .isPresent();
        } catch (InvalidJobException unreadableProperty) {
            return false;
        }
    }

    @Override
    public Map<String, String> describeLostEpochs() {
        return history.listLostEpochs().stream()
                .collect(Collectors.groupingBy(
                        MissingEpochs::jobUuid,
                        Collectors.mapping(MissingEpochs::describeRange, Collectors.joining(", and "))));
    }

    @Override
    public boolean isDeadLetterTable() {
        return DeadLetterTable.findMainTableName(name).isPresent()
                && !metadata.properties().containsKey(TableLocations.DEAD_LETTER_PROPERTY);
    }

    private long countReplayedRows(String job, String jobUuid) {
        try {
            return ReplayWatermark.parseProperty(job, jobUuid, ReplayWatermark.readProperty(metadata, job))
                    .rowCount();
        } catch (InvalidJobException e) {
            // The replay and the audit report an unreadable property. It must not fail the commits of epochs.
            return 0;
        }
    }

    private boolean mayHaveEpochsOnMain(JobWatermark watermark) {
        return watermark.epoch() > 0 && !lacksAllEpochsUpTo(watermark.jobUuid(), watermark.epoch());
    }

    private long findLastEpochBeforeLoss(JobWatermark watermark) {
        RangeSet<Long> absent = watermark.epoch() > 0 ? absentEpochsByUuid.get().get(watermark.jobUuid()) : null;
        return absent == null
                ? 0
                : absent.asRanges().stream()
                        .mapToLong(range -> range.lowerEndpoint() - 1)
                        .filter(epoch -> epoch > 0 && epoch < watermark.epoch())
                        .findFirst()
                        .orElse(0);
    }

    /** Returns whether {@code main} is proven to lack the job's epochs 1 to {@code epoch}. Another job may then read their input. */
    public boolean lacksAllEpochsUpTo(String jobUuid, long epoch) {
        RangeSet<Long> absent = absentEpochsByUuid.get().get(jobUuid);
        return epoch > 0 && absent != null && absent.encloses(Range.closed(1L, epoch));
    }

    /** An acceptance lets a job continue, and does not bring its epochs back. */
    private Map<String, RangeSet<Long>> listAbsentEpochs() {
        Map<String, RangeSet<Long>> epochsByUuid = new HashMap<>();
        Stream.concat(history.listLostEpochs().stream(), listMissingEpochs().stream())
                .filter(range -> range.evidence() == MissingEpochs.Evidence.EXACT)
                .forEach(range -> epochsByUuid
                        .computeIfAbsent(range.jobUuid(), uuid -> TreeRangeSet.create())
                        .add(Range.closedOpen(
                                range.firstEpoch(), Math.max(range.firstEpoch(), range.lastEpoch() + 1))));
        return epochsByUuid;
    }

    private long findLastEpochOnMain(String job, JobWatermark watermark) {
        return watermark.epoch() == 0 || isOnMain(watermark.snapshot().sequenceNumber())
                ? watermark.epoch()
                : Objects.requireNonNull(missingEpochs.get(job)).firstEpoch() - 1;
    }

    private TableLayout createLayout() {
        TableChecks.checkWritable(name, metadata);
        TableLocations staging = getLocations().getStagingLocations();
        TableLayout.Builder result = TableLayout.newBuilder()
                .setTableUuid(metadata.uuid())
                .addAllStorageProperties(storageConfig.getValidProperties(name))
                .setFormatVersion(metadata.formatVersion())
                .setSchemaJson(SchemaParser.toJson(metadata.schema()))
                .addAllFormerFields(FormerFields.listFields(metadata, ColumnHistory.readFrom(metadata, earlierSchemas)))
                .setPartitionSpecJson(PartitionSpecParser.toJson(metadata.spec()))
                .setDataLocation(staging.data())
                .putWriteProperties(TableLocations.LAYOUT_KEY, staging.toJson());
        new TreeMap<>(metadata.properties()).forEach((key, value) -> {
            if (key.startsWith("write.parquet.")
                    || key.startsWith("write.metadata.metrics.")
                    || key.equals(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES)) {
                result.putWriteProperties(key, value);
            }
        });
        return result.build();
    }

    private TableLayout createLayoutWithDeadLetters() {
        if (!metadata.properties().containsKey(TableLocations.DEAD_LETTER_PROPERTY)) {
            throw new InvalidJobException(
                    "Table %s has no property %s: the table was recreated, or the property was removed"
                            .formatted(name, TableLocations.DEAD_LETTER_PROPERTY));
        }
        TableLocations staging = getLocations().getDeadLetterStagingLocations();
        return layout.get().toBuilder()
                .setDeadLetterDataLocation(staging.data())
                .putWriteProperties(TableLocations.DEAD_LETTER_PROPERTY, staging.toJson())
                .build();
    }
}
