package io.epochsink.table.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.v1.LedgerEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.jspecify.annotations.Nullable;

/** Audits a table and its dead-letter table, and reports each part that agrees with the ledger as one line. */
public final class TableAuditor {
    /** A day of 60 jobs has 5 million ledger entries. At 25 ms for each read, this many threads take six minutes. */
    private static final int LEDGER_THREAD_COUNT = 384;

    /** Fewer, because a manifest can have several megabytes. */
    private static final int THREAD_COUNT = 32;

    /** The jobs whose chains of skip references are followed at once. */
    private static final Prefetcher.Window JOB_WINDOW = new Prefetcher.Window(64, Long.MAX_VALUE);

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_READ_COUNT = 3;
    /** Exceeds every difference between time zones, and every plausible error of a clock. */
    private static final Duration MAX_SOURCE_TIME_LEAD = Duration.ofDays(1);

    private record JobLedger(Map<Long, Snapshot> epochSnapshots, LedgerAuditor.Result result) {}

    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final Consumer<String> output;
    private Consumer<String> progressOutput = line -> {};
    private boolean hasUnverifiedRows;

    public TableAuditor(CatalogClient catalog, ObjectStorage storage, Consumer<String> output) {
        this.catalog = catalog;
        this.storage = storage;
        this.output = output;
    }

    /** {@code listener} receives a line every few seconds while ledgers are read, on any thread. */
    public void setProgressListener(Consumer<String> listener) {
        progressOutput = listener;
    }

    /**
     * Returns the first discrepancy. It only reads, and may run during ingestion.
     *
     * @throws IllegalArgumentException if the table does not exist, or no job has written to it
     */
    public Optional<String> auditTable(String name, AuditOptions options) {
        ExecutorService executor = ThreadPools.createElasticPool("audit", THREAD_COUNT);
        try {
            auditBothTables(name, options, executor);
            return Optional.empty();
        } catch (RuntimeException e) {
            return Optional.of(DiscrepancyException.findDiscrepancy(e, storage).orElseThrow(() -> e));
        } finally {
            executor.shutdownNow();
        }
    }

    /** Audits with {@link AuditOptions#DEFAULTS}. */
    public Optional<String> auditTable(String name) {
        return auditTable(name, AuditOptions.DEFAULTS);
    }

    /** Returns whether an audit has reported rows as {@code NOT VERIFIED}. */
    public boolean hasUnverifiedRows() {
        return hasUnverifiedRows;
    }

    private void reportUnverified(String message) {
        hasUnverifiedRows = true;
        output.accept(message);
    }

    private void auditBothTables(String name, AuditOptions options, ExecutorService executor) {
        TableClient deadLetterClient = new TableClient(catalog, storage, DeadLetterTable.getTableName(name));
        // First, because it follows the main table and so must not be the newer of the two.
        TableView deadLetters = deadLetterClient.loadTable();
        TableClient client = new TableClient(catalog, storage, name);
        if (!(client.loadTable() instanceof LoadedTable table)) {
            throw new IllegalArgumentException("Cannot audit table " + name + ": it does not exist");
        }
        if (DeadLetterTable.hasAllColumns(table.getMetadata().schema())) {
            String mainName = DeadLetterTable.findMainTableName(name)
                    .orElseThrow(() -> new IllegalArgumentException("Cannot audit table " + name
                            + ": it is a dead-letter table, which is audited only with its main table"));
            output.accept("table %s is audited with its main table %s".formatted(name, mainName));
            auditBothTables(mainName, options, executor);
            return;
        }
        DeletedJobAuditor.auditDeletedJobs(storage, client, table, options.commitTimeout(), executor)
                .forEach(this::reportUnverified);
        checkArgument(!table.getJobNames().isEmpty(), "Cannot audit table %s: it has no watermark of any job", name);
        auditMetadataFile(client, table);
        if (table.getMetadata().propertyAsBoolean(TableProperties.UPSERT_ENABLED, false)) {
            throw new DiscrepancyException(
                    "table %s has %s=true, and its jobs only append, so it can hold a key several times"
                            .formatted(name, TableProperties.UPSERT_ENABLED));
        }
        SnapshotAuditor snapshots = new SnapshotAuditor(client, table, storage);
        snapshots.prefetchManifests(executor);
        auditJobs(table, snapshots);
        long missingRowCount = runWithReloads(
                client,
                table,
                version -> auditFiles(client, version, auditReplays(version, options), 0, options, executor));
        auditRepeatedInput(table, executor);
        DeadLetterAuditor.auditDeadLetters(storage, table, deadLetters, deadLetterClient, options.publicationTimeout());
        if (deadLetterClient.loadTable() instanceof LoadedTable loaded
                && !loaded.getWatermarks().isEmpty()) {
            auditMetadataFile(deadLetterClient, loaded);
            runWithReloads(
                    deadLetterClient,
                    loaded,
                    version -> auditFiles(deadLetterClient, version, 0, missingRowCount, options, executor));
            auditEarlierJobs(loaded);
        }
        SchemaAuditor.auditColumns(table);
    }

    /**
     * Returns the result of {@code check}, or 0 if it never completes. Expiry can delete the files of {@code table}, so a
     * missing file is a discrepancy only if a later load also references it.
     */
    @CanIgnoreReturnValue
    private long runWithReloads(TableClient client, LoadedTable table, ToLongFunction<LoadedTable> check) {
        Set<String> missingFiles = new LinkedHashSet<>();
        LoadedTable version = table;
        while (missingFiles.size() < MAX_READ_COUNT) {
            try {
                return check.applyAsLong(version);
            } catch (RuntimeException e) {
                if (!missingFiles.add(DiscrepancyException.findMissingFile(e).orElseThrow(() -> e))
                        || !(client.loadTable() instanceof LoadedTable current)) {
                    throw e;
                }
                version = current;
            }
        }
        reportUnverified(
                "table %s: NOT VERIFIED: each of %d loads referenced another missing file, as when snapshots expire faster than the audit reads them: %s"
                        .formatted(table.getName(), MAX_READ_COUNT, missingFiles));
        return 0;
    }

    /** The watermarks of the main table do not count the dead letters of a replaced job. */
    private void auditEarlierJobs(LoadedTable deadLetters) {
        for (String job : deadLetters.getJobNames()) {
            Long sequenceNumber =
                    SupersededEpochs.readFrom(deadLetters.getMetadata(), job).earlierJobSequenceNumber();
            String jobUuid = deadLetters.findWatermark(job).orElseThrow().jobUuid();
            if (deadLetters.findEarlierJob(job, jobUuid).isPresent()
                    || (sequenceNumber != null && !deadLetters.getHistory().isProvenAncestor(sequenceNumber))) {
                reportUnverified(
                        "job %s: NOT VERIFIED: a rollback of table %s may have removed dead letters of an earlier job with this name; undo the rollback"
                                .formatted(job, deadLetters.getName()));
            }
        }
    }

    /** A catalog can serve a table from memory after its file is gone, until the catalog restarts. */
    private void auditMetadataFile(TableClient client, LoadedTable table) {
        String location = table.findMetadataFile().orElse(null);
        if (location == null) {
            return;
        }
        try {
            checkMetadataContent(location);
        } catch (NotFoundException e) {
            // Commits since the load may have superseded the file, after which the catalog or maintenance deletes it.
            if (client.loadTable() instanceof LoadedTable current
                    && current.findMetadataFile().equals(Optional.of(location))) {
                throw new DiscrepancyException("the current metadata file " + location + " is missing");
            }
        }
    }

    private void checkMetadataContent(String location) {
        long size = storage.getObjectSize(location)
                .orElseThrow(() -> new NotFoundException("Metadata file %s does not exist", location));
        byte[] content = storage.getObject(location);
        for (int readCount = 1; content.length < size; readCount++) {
            checkState(
                    readCount < MAX_READ_COUNT,
                    "Cannot read %s: %s reads returned only a part of its %s bytes",
                    location,
                    readCount,
                    size);
            content = storage.getObject(location);
        }
        try {
            TableMetadataParser.read(new InMemoryInputFile(location, content));
        } catch (RuntimeException e) {
            throw new DiscrepancyException(
                    "the current metadata file " + location + " is damaged: " + Throwables.getRootCause(e));
        }
    }

    private static void auditSourceTime(LoadedTable table, String job, @Nullable String sourceTime) {
        Instant updatedAt = Instant.ofEpochMilli(table.getMetadata().lastUpdatedMillis());
        if (sourceTime != null && Instant.parse(sourceTime).isAfter(updatedAt.plus(MAX_SOURCE_TIME_LEAD))) {
            throw new DiscrepancyException(
                    "job %s: its source time %s is after the table's last commit at %s, so incomplete periods count as complete"
                            .formatted(job, sourceTime, updatedAt));
        }
    }

    /** Reads the ledgers in parallel, and reports the jobs in order. */
    private void auditJobs(LoadedTable table, SnapshotAuditor snapshots) {
        List<String> jobs = List.copyOf(table.getJobNames());
        AuditProgress progress = new AuditProgress(progressOutput, PROGRESS_INTERVAL);
        ExecutorService jobThreads = ThreadPools.createElasticPool("audit-job", JOB_WINDOW.maxCount());
        ExecutorService segmentThreads = ThreadPools.createElasticPool("audit-ledger", LEDGER_THREAD_COUNT);
        try (Prefetcher<String, Optional<JobLedger>> ledgers = new Prefetcher<>(
                jobs,
                job -> 0,
                job -> auditLedger(table, job, snapshots, segmentThreads, progress),
                JOB_WINDOW,
                jobThreads)) {
            for (String job : jobs) {
                ledgers.takeNext()
                        .ifPresentOrElse(
                                ledger -> reportJob(table, job, snapshots, ledger),
                                () -> output.accept("job " + job + ": no epoch"));
            }
        } finally {
            jobThreads.shutdownNow();
            segmentThreads.shutdownNow();
        }
    }

    /** Returns nothing if the job has no epoch. */
    private Optional<JobLedger> auditLedger(
            LoadedTable table, String job, SnapshotAuditor snapshots, Executor executor, AuditProgress progress) {
        Watermark position = table.findWatermark(job).orElseThrow();
        if (position.isRolledBack()) {
            throw new DiscrepancyException(table.describeRollback(table.getName(), job));
        }
        JobWatermark watermark = requireNonNull(table.getWatermarks().get(job));
        if (watermark.epoch() == 0) {
            return Optional.empty();
        }
        auditSourceTime(table, job, watermark.sourceTime());
        Map<Long, Snapshot> epochSnapshots = snapshots.findEpochSnapshots(job, watermark);
        return Optional.of(new JobLedger(
                epochSnapshots,
                new LedgerAuditor(storage, job, watermark, epochSnapshots.keySet()).auditLedger(executor, progress)));
    }

    private void reportJob(LoadedTable table, String job, SnapshotAuditor snapshots, JobLedger jobLedger) {
        JobWatermark watermark = requireNonNull(table.getWatermarks().get(job));
        LedgerAuditor.Result ledger = jobLedger.result();
        int checkedCount = snapshots.checkManifests(job, watermark, jobLedger.epochSnapshots(), ledger.manifests());
        long rowCount = watermark.rowCount();
        for (MissingEpochs range : table.getHistory().listLostEpochs()) {
            if (range.jobUuid().equals(watermark.jobUuid())) {
                output.accept("table %s: an operator has accepted that main %s"
                        .formatted(table.getName(), range.describeRange()));
                rowCount -= Objects.requireNonNullElse(range.rowCount(), 0L);
            }
        }
        output.accept(
                "job %s: epochs %d to %d are consecutive, with one owner per slice and contiguous offsets; %d retained snapshots match; %d rows, %d dead letters"
                        .formatted(
                                job,
                                ledger.firstEpoch(),
                                watermark.epoch(),
                                checkedCount,
                                rowCount,
                                watermark.deadLetterCount()));
    }

    private void auditRepeatedInput(LoadedTable table, ExecutorService executor) {
        RepeatedInputAuditor auditor = new RepeatedInputAuditor();
        List<JobWatermark> watermarks = table.getWatermarks().entrySet().stream()
                .filter(job -> table.findWatermark(job.getKey()).orElseThrow().mayHaveEpochsOnMain())
                .map(Map.Entry::getValue)
                .toList();
        try (Prefetcher<JobWatermark, LedgerEntry> entries = new Prefetcher<>(
                watermarks,
                watermark -> 0,
                watermark -> Ledger.openAt(storage, watermark.ledger())
                        .readEntry(Ledger.createReference(watermark.epoch(), watermark.decodeDigest())),
                JOB_WINDOW,
                executor)) {
            watermarks.forEach(watermark -> auditor.auditJob(entries.takeNext()));
        }
        auditor.listUnverified().forEach(this::reportUnverified);
    }

    /** Returns how many rolled-back replayed rows it accounts for. With {@code --deleted-rows}, the missing ones count against that number. */
    private long auditReplays(LoadedTable table, AuditOptions options) {
        long rolledBackRowCount = 0;
        List<ReplayedOffsets> replayedOffsets = new ArrayList<>();
        for (Map.Entry<String, JobWatermark> job : table.getWatermarks().entrySet()) {
            ReplayAuditor.Result result = ReplayAuditor.auditReplays(storage, table, job.getKey(), job.getValue());
            rolledBackRowCount += result.rolledBackRowCount();
            if (options.deletedRowCount().isPresent()) {
                rolledBackRowCount -= result.missingCount();
            } else if (result.missingCount() > 0) {
                reportUnverified(
                        "job %s: NOT VERIFIED: a rollback has removed %d replayed rows; run job replay-dead-letters again"
                                .formatted(job.getKey(), result.missingCount()));
            }
            if (result.uncertainCount() > 0) {
                reportUnverified(
                        "job %s: NOT VERIFIED: nothing proves that main has %d replayed rows; if it does, run: epochsink table confirm-replays %s"
                                .formatted(job.getKey(), result.uncertainCount(), table.getName()));
            }
            replayedOffsets.add(result.offsets());
            if (result.offsets().countOffsets() > 0) {
                output.accept("job %s: %d dead letters were replayed, each once"
                        .formatted(job.getKey(), result.offsets().countOffsets()));
            }
        }
        ReplayAuditor.auditUncommittedReplays(storage, table, replayedOffsets);
        return rolledBackRowCount;
    }

    /** Returns the saved rows that are missing although no snapshot removes them. {@code otherTableCount} is that of the main table. */
    private long auditFiles(
            TableClient client,
            LoadedTable table,
            long rolledBackRowCount,
            long otherTableCount,
            AuditOptions options,
            ExecutorService executor) {
        LiveFileAuditor auditor = new LiveFileAuditor(table, storage, executor);
        LiveFileAuditor.Result files = auditor.auditHead();
        long unexplainedCount = table.countOtherClientRows(files.rowCount(), ManifestLists.createStrictReader(storage))
                - files.externalRowCount()
                - rolledBackRowCount;
        RemovedRowAuditor.auditRemovedRows(table, unexplainedCount, otherTableCount, options.deletedRowCount());
        if (RemovedRowAuditor.mayHideAcceptedRows(table, unexplainedCount)) {
            long unlocatedCount = table.countWatermarkRows()
                    - rolledBackRowCount
                    - Lineage.readPurgedRowCount(table.getMetadata())
                    - auditor.countOwnRows(files.head());
            if (unlocatedCount
                    > Math.max(unexplainedCount, options.deletedRowCount().orElse(0))) {
                reportUnverified(
                        "table %s: NOT VERIFIED: after an accepted rollback, %d saved rows are in no file of epochsink, so they were lost, deleted, or rewritten by another client; once you have checked them, pass --deleted-rows %d"
                                .formatted(table.getName(), unlocatedCount, unlocatedCount));
            }
        }
        auditor.auditRetainedSnapshots(client);
        new DroppedDeleteAuditor(table, storage, executor)
                .auditDroppedDeletes(files.head(), auditor.getDeleteManifestsBySnapshotId());
        output.accept("table %s: %d rows in %d data files, which all exist; other clients account for %+d rows"
                .formatted(table.getName(), files.rowCount(), files.fileCount(), files.externalRowCount()));
        long surplusCount = LiveFileAuditor.countSurplusDeadLetters(table);
        if (surplusCount > 0) {
            reportUnverified(
                    "table %s: NOT VERIFIED: no watermark counts %d dead letters, as after a job restarted from the beginning under release 0.1.0 or 0.2.0"
                            .formatted(table.getName(), surplusCount));
        }
        // The rows that another client adds to a dead-letter table can be duplicates, which no ledger shows.
        long addedCount = DeadLetterTable.hasAllColumns(table.getMetadata().schema())
                ? Math.max(-unexplainedCount, files.externalRowCount())
                        - table.countSupersededRows()
                        - DeadLetterAuditor.countRegainedRows(storage, table)
                        - surplusCount
                : -unexplainedCount;
        if (addedCount > 0) {
            reportUnverified(
                    "table %s: NOT VERIFIED: %d rows were added by no job or snapshot on record, and can hide as many missing rows"
                            .formatted(table.getName(), addedCount));
        } else if (unexplainedCount > 0 && options.deletedRowCount().isEmpty()) {
            reportUnverified(
                    "table %s: NOT VERIFIED: %d saved rows were removed by snapshots that the catalog no longer shows (expired ones, or on Nessie all but the latest), or by an accepted rollback; pass --deleted-rows to check that number"
                            .formatted(table.getName(), unexplainedCount));
        }
        return Math.max(0, unexplainedCount);
    }
}
