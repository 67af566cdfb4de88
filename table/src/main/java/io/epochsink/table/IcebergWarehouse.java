package io.epochsink.table;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.VoterConfiguration;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.PageVerifier;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.EpochBackups;
import io.epochsink.table.commit.EpochFileProbe;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterBudget;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.BranchEndReader;
import io.epochsink.table.ledger.ClusterRecords;
import io.epochsink.table.ledger.EpochWriter;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecordCache;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.SavedPositionCache;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.migration.JobRecordMigration;
import io.epochsink.table.v1.LedgerEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An Iceberg catalog and its object storage. */
public final class IcebergWarehouse implements Warehouse, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IcebergWarehouse.class);

    private record OffsetSearch(String table, String job, Set<SliceKey> slices) {}

    private final CatalogClient catalog;
    private final ObjectStorage storage;

    /** It has its own connections, because one merge can hold all of a pool while storage hangs. */
    private final ObjectStorage rewriteStorage;

    private final BlockingCalls calls = new BlockingCalls();
    private final EpochWriter epochWriter;
    private final SharedResources resources;
    private final PageVerifier pageVerifier;
    private final StoreVerifier storeVerifier;
    private final JobRecordCache jobRecords = new JobRecordCache();
    private final SavedPositionCache savedPositions = new SavedPositionCache();
    private final DeadLetterBudget deadLetterBudget =
            new DeadLetterBudget(Runtime.getRuntime().maxMemory());
    private final EpochBackups.Resources backupResources = new EpochBackups.Resources();
    private final EpochFileProbe fileProbe = new EpochFileProbe();

    /** The progress of each failed {@link #readLostOffsets}, until its caller repeats it. */
    private final Cache<OffsetSearch, BranchEndReader> failedSearches =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

    private final String probeFileName = new StagedFileNames(RoundId.getDefaultInstance(), 0, 0)
            .createName(ThreadLocalRandom.current().nextLong());

    private IcebergWarehouse(
            Map<String, String> catalogProperties,
            Function<ObjectStorage, RewriteExecutor> createExecutor,
            Function<ObjectStorage, PageVerifier> createVerifier) {
        catalog = new CatalogClient(catalogProperties);
        storage = ObjectStorage.create(catalogProperties);
        rewriteStorage = ObjectStorage.create(catalogProperties);
        resources = new SharedResources(
                storage, new MetadataUploader(storage), calls, createExecutor.apply(rewriteStorage));
        pageVerifier = createVerifier.apply(storage);
        storeVerifier = new StoreVerifier(catalog, storage, calls, jobRecords);
        epochWriter = new EpochWriter(resources.uploader(), catalog.getId());
    }

    /**
     * Opens a warehouse that compacts nothing. Performs no I/O, so it succeeds while the catalog is unreachable.
     *
     * @param catalogProperties Iceberg's standard catalog and {@code s3.*} properties
     * @throws IllegalArgumentException if a property is invalid
     */
    public static IcebergWarehouse open(Map<String, String> catalogProperties) {
        return open(catalogProperties, storage -> RewriteExecutor.NONE);
    }

    /** {@code createExecutor} receives the warehouse's storage. The warehouse closes the executor that it returns. */
    public static IcebergWarehouse open(
            Map<String, String> catalogProperties, Function<ObjectStorage, RewriteExecutor> createExecutor) {
        return open(catalogProperties, createExecutor, storage -> PageVerifier.NONE);
    }

    /** Opens a warehouse that also takes the epochs of writers other than the Java library. */
    public static IcebergWarehouse open(
            Map<String, String> catalogProperties,
            Function<ObjectStorage, RewriteExecutor> createExecutor,
            Function<ObjectStorage, PageVerifier> createVerifier) {
        return new IcebergWarehouse(catalogProperties, createExecutor, createVerifier);
    }

    @Override
    public CompletableFuture<Void> verifyPages(JobState job, Report report) {
        return calls.submitAction(() -> pageVerifier.verifyPages(job, report));
    }

    /** Connects to the catalog in the background. If that fails, the first call tries again and reports the cause. */
    public void startConnecting() {
        var unused = calls.submitCall(() -> {
            catalog.connect();
            return null;
        });
    }

    @Override
    public CompletableFuture<Void> probeTable(String table, String tableUuid) {
        return calls.submitAction(() -> storeVerifier.probeTable(
                table, tableUuid, getTableResources(table).storage()));
    }

    @Override
    public CompletableFuture<Void> probeUpload(JobState job) {
        if (!job.getAdopted()) {
            return calls.submitAction(() -> probeMetadataDirectory(job.getSpec().getTable()));
        }
        TableLayout layout = job.getLayout();
        ObjectStorage tableStorage = storage.withProperties(layout::getStoragePropertiesList);
        return calls.submitCall(() -> listProbeLocations(job))
                .thenCompose(locations -> CompletableFuture.allOf(locations.stream()
                        .map(location -> calls.submitAction(() -> probeLocation(tableStorage, location)))
                        .toArray(CompletableFuture<?>[]::new)))
                .thenRun(() -> resources.uploader().clearStall(layout.getTableUuid()));
    }

    private void probeMetadataDirectory(String table) {
        TableMetadata metadata = catalog.loadTable(TableDefinition.parseIdentifier(table), null)
                .orElseThrow(new MissingTable(table)::createException)
                .metadata();
        probeLocation(
                getTableResources(table).storage(),
                TableLocations.readFrom(metadata).createManifestListLocation(0));
        resources.uploader().clearStall(metadata.uuid());
    }

    private void probeLocation(ObjectStorage tableStorage, String location) {
        tableStorage.putObject(location, new byte[0]);
        calls.execute(() -> deleteProbe(tableStorage, location));
    }

    /** If a deletion fails, orphan removal deletes the files of epoch 0, and the next probe replaces the one in the ledger. */
    private List<String> listProbeLocations(JobState job) {
        TableLocations locations = readLocations(job);
        return List.of(
                StagedFileNames.getStagingLocation(job.getLayout().getDataLocation(), job.getUuid()) + probeFileName,
                locations.createEpochManifestLocation(job.getUuid(), 0),
                getLedgerDirectory(job) + "probe");
    }

    private static TableLocations readLocations(JobState job) {
        return TableLocations.parseJson(
                TableLocations.LAYOUT_KEY, job.getLayout().getWritePropertiesOrThrow(TableLocations.LAYOUT_KEY));
    }

    private static String getLedgerDirectory(JobState job) {
        return job.getCommitted().getEpoch() > 0
                ? Ledger.parseState(job.getCommitted()).getDirectory()
                : readLocations(job).getLedgerDirectory(job.getUuid());
    }

    private static void deleteProbe(ObjectStorage tableStorage, String location) {
        try {
            tableStorage.deleteObjects(List.of(location));
        } catch (RuntimeException e) {
            LOG.debug("Cannot delete the probe {}", location, e);
        }
    }

    public String getCatalogId() {
        return catalog.getId();
    }

    @Override
    public CompletableFuture<Optional<String>> recordVoters(
            TableView view, String clusterUuid, VoterConfiguration voters) {
        LoadedTable table = (LoadedTable) view;
        CompletableFuture<Optional<String>> upload = calls.submitCall(() -> new ClusterRecords(
                        getTableResources(table.getName()).storage(),
                        TableLocations.getLedgerRoot(table.getLocations()),
                        clusterUuid)
                .recordConfiguration(voters));
        return resources.uploader().trackUpload(table.getMetadata()::uuid, upload);
    }

    @Override
    public Set<String> listStalledTableUuids() {
        return resources.uploader().listStalledTableUuids();
    }

    @Override
    public CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec) {
        return createOrValidateTable(spec, () -> {});
    }

    @Override
    public CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec, Runnable beforeCreation) {
        return calls.submitCall(() -> new TableCreator(catalog, beforeCreation).createOrValidateTables(spec, storage));
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
        return writeEpoch(epoch, encoded -> {});
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch, Consumer<PreparedEpoch> onEncoded) {
        return storeVerifier.verifyWrite(epoch, calls.submitCall(() -> epochWriter.writeEpoch(epoch, onEncoded)));
    }

    @Override
    public CompletableFuture<Boolean> hasSchemaChanged(JobState job) {
        return calls.submitCall(() -> isSchemaOutdated(job));
    }

    @Override
    public CompletableFuture<SortedMap<String, JobPosition>> readPositions(String table, Set<String> excludedJobs) {
        return calls.submitCall(() -> {
            ObjectStorage tableStorage = getTableResources(table).storage();
            SortedMap<String, JobPosition> positions = new TreeMap<>();
            TableClient client = new TableClient(catalog, tableStorage, table);
            TableView view = client.loadTable();
            view.findVersion().map(TableVersion::watermarks).orElse(Map.of()).forEach((job, watermark) -> {
                if (!watermark.mayHaveEpochsOnMain() || excludedJobs.contains(job)) {
                    return;
                }
                try {
                    positions.put(
                            job,
                            savedPositions.getOrRead(
                                    watermark,
                                    () -> client.openJobRecords((LoadedTable) view, calls)
                                            .readSavedPosition(job, watermark)));
                } catch (InvalidJobException e) {
                    // Otherwise a job's lost ledger would keep every other job of the table from adding a
                    // slice.
                    LOG.warn("Table {}: cannot tell which records job {} has saved: {}", table, job, e.getMessage());
                }
            });
            return positions;
        });
    }

    @Override
    public CompletableFuture<Map<SliceKey, Long>> readLostOffsets(
            JobSpec job, Set<SliceKey> slices, boolean includesEarlierTable) {
        String table = job.getTable();
        OffsetSearch search = new OffsetSearch(table, job.getName(), slices);
        BranchEndReader branchEnds = Objects.requireNonNullElseGet(
                failedSearches.asMap().remove(search), () -> new BranchEndReader(calls, slices));
        AtomicBoolean isFinished = new AtomicBoolean();
        return calls.<Map<SliceKey, Long>>submitCall(() -> {
                    TableClient client =
                            new TableClient(catalog, getTableResources(table).storage(), table);
                    if (!(client.loadTable() instanceof LoadedTable view)) {
                        return Map.of();
                    }
                    JobRecordStore store = client.openJobRecords(view, calls);
                    RecordedJobs jobs = new RecordedJobs(
                            new JobRecordMigration(store, view, catalog.getId())
                                    .readOrDeriveRecords()
                                    .values(),
                            catalog.getId());
                    return new LostOffsetReader(store, view, jobs, slices, branchEnds, isFinished::get)
                            .readLostOffsets(job, includesEarlierTable);
                })
                .whenComplete((offsets, error) -> {
                    isFinished.set(true);
                    if (error != null) {
                        failedSearches.put(search, branchEnds);
                    }
                });
    }

    @Override
    public CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location) {
        return calls.submitCall(
                () -> storage.withProperties(layout::getStoragePropertiesList).getObjectSize(location));
    }

    @Override
    public CompletableFuture<Void> recordDeletion(JobState job) {
        CompletableFuture<Void> upload = calls.submitAction(() -> JobRecordStore.open(
                        storage.withProperties(job.getLayout()::getStoragePropertiesList),
                        readLocations(job),
                        TableDefinition.parseIdentifier(job.getSpec().getTable())
                                .toString(),
                        calls)
                .addRecord(
                        new JobRecord.Identity(
                                job.getSpec().getName(),
                                job.getUuid(),
                                job.getLayout().getTableUuid(),
                                catalog.getId(),
                                getLedgerDirectory(job)),
                        JobRecord.Event.describeDeletion(job)));
        return resources.uploader().trackUpload(job.getLayout()::getTableUuid, upload);
    }

    @Override
    public CompletableFuture<List<Long>> listCloseTimes(JobState job, RoundId round, long epoch) {
        return calls.submitCall(() -> openLedger(job).readAttempts(epoch).stream()
                .filter(entry -> entry.getClusterUuid().equals(round.getClusterUuid())
                        && entry.getTerm() == round.getTerm()
                        && entry.getRoundNumber() == round.getNumber())
                .map(LedgerEntry::getClosedAtUnixMs)
                .toList());
    }

    @Override
    public CompletableFuture<Void> recordAbandonedEpoch(JobState job, long epoch, List<Long> closeUnixMillis) {
        return calls.submitAction(() -> openLedger(job).writeAbandonedEpoch(epoch, closeUnixMillis));
    }

    private Ledger openLedger(JobState job) {
        return new Ledger(storage.withProperties(job.getLayout()::getStoragePropertiesList), getLedgerDirectory(job));
    }

    /** Returns {@code request} with the UUID and the sequence number of its table. Fails with {@link InvalidJobException} if nothing can be committed to that. */
    public CompletableFuture<TableRequest> bindRequest(TableRequest request) {
        return calls.submitCall(() -> {
            TableMetadata table = catalog.loadTable(TableDefinition.parseIdentifier(request.getTable()), null)
                    .orElseThrow(new MissingTable(request.getTable())::createException)
                    .metadata();
            TableChecks.checkCommittable(request.getTable(), table);
            if (request.hasAcceptedSnapshotId() || request.hasAcceptedRollbackSnapshotId()) {
                checkAcceptance(request);
            } else if (new TableClient(
                            catalog, getTableResources(request.getTable()).storage(), request.getTable())
                    .loadTable()
                    .findVersion()
                    .filter(TableVersion::awaitsRollbackRepair)
                    .isPresent()) {
                throw new InvalidJobException(
                        "Table " + request.getTable()
                                + " was rolled back, or its ancestry cannot be verified; undo that, or run epochsink table accept-rollback with the id of its current snapshot");
            }
            return request.toBuilder()
                    .setTableUuid(table.uuid())
                    .setBaseSequenceNumber(table.lastSequenceNumber())
                    .build();
        });
    }

    @Override
    public TableStore openTable(String table) {
        return new IcebergTableStore(
                table,
                catalog,
                calls,
                getTableResources(table),
                jobRecords,
                deadLetterBudget,
                backupResources,
                fileProbe);
    }

    @Override
    public void close() {
        resources.rewriteExecutor().close();
        calls.close();
        backupResources.close();
        fileProbe.close();
        resources.uploader().close();
        catalog.close();
        storage.close();
        rewriteStorage.close();
    }

    /** The sequencer commits its refusals, and so cannot refuse a request while the head stays damaged. */
    private void checkAcceptance(TableRequest request) {
        String table = request.getTable();
        long snapshotId = request.hasAcceptedSnapshotId()
                ? request.getAcceptedSnapshotId()
                : request.getAcceptedRollbackSnapshotId();
        TableClient client = new TableClient(catalog, getTableResources(table).storage(), table);
        try {
            if (client.loadTable() instanceof LoadedTable view) {
                var unused = request.hasAcceptedSnapshotId()
                        ? client.startAcceptance(view, snapshotId)
                        : client.startRollbackAcceptance(view, snapshotId);
            }
        } catch (DamagedFileException e) {
            throw new InvalidJobException(
                    "To accept snapshot %d would not let commits continue. %s".formatted(snapshotId, e.getMessage()));
        }
    }

    private SharedResources getTableResources(String table) {
        TableIdentifier identifier = TableDefinition.parseIdentifier(table);
        Supplier<List<StorageProperty>> properties = () -> catalog.getStorageProperties(identifier);
        return new SharedResources(
                storage.withProperties(properties),
                resources.uploader().withProperties(properties),
                calls,
                resources.rewriteExecutor());
    }

    private boolean isSchemaOutdated(JobState job) {
        return catalog.loadTable(TableDefinition.parseIdentifier(job.getSpec().getTable()), null)
                .map(table -> SchemaParser.toJson(table.metadata().schema()))
                .filter(schemaJson -> !schemaJson.equals(job.getLayout().getSchemaJson()))
                .isPresent();
    }
}
