package io.epochsink.table;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Collections2;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.runtime.Futures;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.StorageErrors;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.ClosedDeadLetters;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.IntentEncoder;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRecords;
import io.epochsink.table.api.JobRequirements;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.RequestOptions;
import io.epochsink.table.api.StorageOutageException;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.EpochBackups;
import io.epochsink.table.commit.EpochFileProbe;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.table.commit.PinnedRequest;
import io.epochsink.table.commit.ReplayAppender;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterAppender;
import io.epochsink.table.deadletter.DeadLetterBudget;
import io.epochsink.table.deadletter.DeletedRowCounter;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecordCache;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.JobRequirement;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.table.migration.JobRecordMigration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The I/O of one Iceberg table for the duration of a sequencer's term. */
final class IcebergTableStore implements TableStore {
    private final CatalogClient catalog;
    private final TableClient client;
    private final SharedResources resources;
    private final BlockingCalls calls;
    private final JobRecordCache jobRecords;
    private final StagedFileVerifier verifier;
    private final EpochBackups backups;
    private final EpochFileProbe fileProbe;
    private final DeadLetterAppender deadLetters;
    private final DeadLetterBudget deadLetterBudget;
    private final ReplayLedger replays;
    private final IcebergMaintenanceStore maintenance;

    /** By location. The table's jobs all check the same objects, which are immutable. */
    private final Cache<String, JobRequirement> requirements =
            CacheBuilder.newBuilder().weakValues().build();

    /** The unfinished calls that have no timeout, which end with the term. */
    private final Queue<CompletableFuture<?>> longCalls = new ConcurrentLinkedQueue<>();

    IcebergTableStore(
            String table,
            CatalogClient catalog,
            BlockingCalls calls,
            SharedResources resources,
            JobRecordCache jobRecords,
            DeadLetterBudget deadLetterBudget,
            EpochBackups.Resources backupResources,
            EpochFileProbe fileProbe) {
        this.fileProbe = fileProbe;
        this.deadLetterBudget = deadLetterBudget;
        this.jobRecords = jobRecords;
        this.catalog = catalog;
        this.resources = resources;
        this.calls = calls;
        client = new TableClient(catalog, resources.storage(), table);
        verifier = new StagedFileVerifier(resources.storage(), calls);
        backups = new EpochBackups(resources.storage(), backupResources);
        deadLetters = new DeadLetterAppender(resources.storage(), deadLetterBudget, calls);
        replays = new ReplayLedger(resources.storage());
        maintenance = new IcebergMaintenanceStore(client, calls, resources);
    }

    @Override
    public CompletableFuture<TableView> loadTable() {
        return calls.submitUninterruptedCall(() -> {
            TableView view = client.loadTable();
            // Here, so that an invalid location fails the load, and the event loop finds the version computed.
            var unused = view.findVersion();
            precomputeLayout(view);
            client.storeObservations(calls);
            return view;
        });
    }

    @Override
    public CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents) {
        return buildRequest(base, intents, RequestOptions.DEFAULTS);
    }

    @Override
    public CompletableFuture<BuildResult> buildRequest(
            TableView base, List<CommitIntent> intents, RequestOptions options) {
        Supplier<BuildResult> build = () -> {
            if (base instanceof MissingTable missing) {
                throw missing.createException();
            }
            return createEncoder((LoadedTable) base, options).encodeIntents(intents);
        };
        // A publication stores a file for each partition, so only its storage requests have timeouts.
        return intents.stream().anyMatch(CommitIntent.DeadLetters.class::isInstance)
                ? submitLongCall(build)
                : calls.submitCall(build);
    }

    @Override
    public CompletableFuture<Optional<String>> findMissingFile(TableView base, CommitIntent.JobEpochs job) {
        LoadedTable table = (LoadedTable) base;
        // The manifests of an invalid epoch may be unreadable, and the build of its request reports the cause.
        return calls.submitCall(() -> createEncoder(table, new RequestOptions(false, false, Map.of()))
                        .findValidationError(job)
                        .isPresent()
                ? Optional.empty()
                : job.epochs().stream()
                        .flatMap(epoch -> verifier.findMissingFile(table, epoch).stream())
                        .findFirst());
    }

    @Override
    public CompletableFuture<Optional<String>> findMissingLiveFile(TableView view, List<PreparedEpoch> epochs) {
        LoadedTable table = (LoadedTable) view;
        if (epochs.stream().anyMatch(backups::hasEpoch)) {
            return calls.submitCall(() -> {
                client.restoreManifestLists(table);
                return restoreOrFindMissingFile(table, epochs);
            });
        }
        return EpochFileProbe.combineResults(
                        epochs.stream().map(epoch -> fileProbe.confirmFiles(resources.storage(), table, epoch)))
                .thenCompose(isConfirmed -> isConfirmed
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : calls.submitCall(() -> restoreOrFindMissingFile(table, epochs)));
    }

    @Override
    public void prefetchManifest(TableView view, PreparedEpoch epoch) {
        fileProbe.prefetchManifest(resources.storage(), (LoadedTable) view, epoch);
    }

    @Override
    public CompletableFuture<Void> retainBackups(TableView view, Set<PreparedEpoch> epochs) {
        return backups.retainEpochs((LoadedTable) view, epochs);
    }

    @Override
    public CompletableFuture<Optional<String>> findMissingLedgerFile(
            TableView view, Watermark watermark, JobState job) {
        return calls.submitCall(() -> verifier.findMissingLedgerFile(client, (LoadedTable) view, watermark, job));
    }

    @Override
    public CompletableFuture<CallOutcome> sendRequest(CommitRequest request) {
        return calls.submitCall(() -> client.sendRequest((PinnedRequest) request))
                .exceptionally(failure ->
                        new CallOutcome.Failed(Throwables.getRootCause(failure).toString()));
    }

    @Override
    public CompletableFuture<Void> removeTableTimes(TableView view) {
        return calls.submitAction(() -> client.removeProperties((LoadedTable) view, TableVersion.TIME_PROPERTIES));
    }

    @Override
    public CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor) {
        return calls.submitCall(() -> PositionReader.readPosition(resources.storage(), watermark, ancestor));
    }

    @Override
    public CompletableFuture<JobPosition> readSavedPosition(TableView view, String job, Watermark watermark) {
        return calls.submitCall(
                () -> client.openJobRecords((LoadedTable) view, calls).readSavedPosition(job, watermark));
    }

    @Override
    public CompletableFuture<JobRecords> readJobRecords(TableView view, boolean migrates) {
        LoadedTable table = (LoadedTable) view;
        return calls.submitUninterruptedCall(() -> {
            JobRecordStore records = client.openJobRecords(table, calls);
            JobRecordMigration migration = new JobRecordMigration(
                    table.getWatermarks().size() >= JobRecordCache.MIN_JOB_COUNT
                            ? records.withCache(jobRecords)
                            : records,
                    table,
                    catalog.getId());
            Set<String> countedJobs = RecordedJobs.listCountedJobs(table);
            Predicate<String> isUncounted = job -> !countedJobs.contains(job);
            try {
                if (migrates) {
                    migration.migrateTable();
                }
                return new RecordedJobs(migration.readRecords(isUncounted).values(), catalog.getId(), countedJobs);
            } catch (RuntimeException e) {
                if (!StorageErrors.isOutage(e) || (!migrates && migration.hasUnreadableRecord(isUncounted))) {
                    throw e;
                }
                // The committer starts no upload meanwhile, whose failure would show that only this node is cut off.
                resources.uploader().recordStall(table.getMetadata().uuid());
                throw new StorageOutageException(Futures.unwrapError(e));
            }
        });
    }

    @Override
    public CompletableFuture<Void> recordActivation(TableView view, String job) {
        LoadedTable table = (LoadedTable) view;
        List<String> removedJobs = RegisteredJobs.listRemovedHashes(
                table.getMetadata(),
                Collections2.transform(table.getWatermarks().values(), JobWatermark::jobUuid));
        CompletableFuture<Void> upload = calls.submitAction(() -> client.openJobRecords(table, calls)
                .addRecord(
                        table.identifyJob(job, catalog.getId()),
                        new JobRecord.Event(
                                JobRecord.State.ACTIVE,
                                table.findSourceTime(job).orElseThrow().generation(),
                                JobRecord.SavedPosition.NONE,
                                removedJobs.isEmpty() ? null : removedJobs)));
        return resources.uploader().trackUpload(table.getMetadata()::uuid, upload);
    }

    @Override
    public CompletableFuture<JobRequirements> readRequirements(TableView view, JobSpec job) {
        LoadedTable table = (LoadedTable) view;
        return calls.submitCall(() -> StoredRequirements.readFrom(
                client.openJobRecords(table, calls), table, job, catalog.getId(), requirements));
    }

    @Override
    public CompletableFuture<Optional<String>> checkDecoding(
            TableView view, JobState job, Checkpoint position, boolean isStateOutdated) {
        LoadedTable table = (LoadedTable) view;
        return calls.submitCall(
                () -> new DecodingHistory(client.openJobRecords(table, calls), table, job, catalog.getId())
                        .checkAndStore(position, isStateOutdated));
    }

    @Override
    public CompletableFuture<Void> storeFirstDecoding(TableView view, JobState job) {
        LoadedTable table = (LoadedTable) view;
        return calls.submitAction(() ->
                new DecodingHistory(client.openJobRecords(table, calls), table, job, catalog.getId()).storeIfEmpty());
    }

    @Override
    public boolean isCatalogDelayedByStorage() {
        return catalog.isDelayedByStorage(TableDefinition.parseIdentifier(client.getName()));
    }

    @Override
    public String getDeadLetterTableName() {
        return DeadLetterTable.getTableName(client.getName());
    }

    @Override
    public CompletableFuture<String> createDeadLetterTable() {
        return calls.submitCall(() ->
                new TableCreator(catalog).createDeadLetterTable(TableDefinition.parseIdentifier(client.getName())));
    }

    @Override
    public CompletableFuture<Boolean> hasDeadLetterSnapshots() {
        return calls.submitCall(() -> catalog.loadTable(TableDefinition.parseIdentifier(getDeadLetterTableName()), null)
                .filter(table -> !table.metadata().snapshots().isEmpty())
                .isPresent());
    }

    @Override
    public CompletableFuture<DeadLetterBacklog> readBacklog(CommitIntent.JobDeadLetters job) {
        return calls.submitCall(() -> deadLetters.readBacklog(job));
    }

    @Override
    public CompletableFuture<Map<String, ClosedDeadLetters>> countClosedDeadLetters(
            TableView deadLetterView, TableView main) {
        return submitLongCall(() -> new DeletedRowCounter(
                        resources.storage(), replays, deadLetterBudget, (LoadedTable) deadLetterView, (LoadedTable)
                                main)
                .countClosedDeadLetters());
    }

    @Override
    public MaintenanceStore getMaintenanceStore() {
        return maintenance;
    }

    @Override
    public void close() {
        longCalls.forEach(call -> call.cancel(/* mayInterruptIfRunning= */ true));
        maintenance.cancelOperations();
        backups.close();
    }

    private Optional<String> restoreOrFindMissingFile(LoadedTable table, List<PreparedEpoch> epochs) {
        return epochs.stream()
                .flatMap(epoch -> verifier
                        .findMissingLiveFile(client, table, epoch)
                        .flatMap(location -> backups.restoreEpoch(epoch, location)
                                ? verifier.findMissingLiveFile(client, table, epoch)
                                : Optional.of(location))
                        .stream())
                .findFirst();
    }

    private <T> CompletableFuture<T> submitLongCall(Supplier<T> call) {
        CompletableFuture<T> result = calls.submitCallWithoutTimeout(call);
        longCalls.add(result);
        var unused = result.whenComplete((value, failure) -> longCalls.removeIf(CompletableFuture::isDone));
        return result;
    }

    /** A view caches these results, so the event loop need not compute them. */
    private static void precomputeLayout(TableView view) {
        try {
            var unused = view.lacksTableTimes();
            var unusedLayout = view.getLayout(JobSpec.getDefaultInstance());
        } catch (RuntimeException repeatedForEachJob) {
            // The job that needs the layout gets the same exception, and reports it.
        }
    }

    private IntentEncoder createEncoder(LoadedTable base, RequestOptions options) {
        IcebergRequestFormat.Services services = new IcebergRequestFormat.Services(
                client, new ReplayAppender(resources.storage(), replays, calls), deadLetters, resources);
        return new IntentEncoder(
                base.getName(), base, new IcebergRequestFormat(services, base, options), IntentEncoder.Limits.DEFAULTS);
    }
}
