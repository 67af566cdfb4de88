package io.epochsink.table.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochsink.runtime.Futures;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.metadata.JobWatermark;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.NotFoundException;

/** Audits a table and its dead-letter table, and reports each part that agrees with the ledger as one line. */
public final class TableAuditor {
    private static final int THREAD_COUNT = 32;

    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final Consumer<String> output;

    public TableAuditor(CatalogClient catalog, ObjectStorage storage, Consumer<String> output) {
        this.catalog = catalog;
        this.storage = storage;
        this.output = output;
    }

    /**
     * Returns the first discrepancy. It only reads, and may run during ingestion.
     *
     * @throws IllegalArgumentException if the table does not exist, or no job has written to it
     */
    public Optional<String> auditTable(String name) {
        TableClient deadLetterClient = new TableClient(catalog, storage, DeadLetterTable.getTableName(name));
        // First, because it follows the main table and so must not be the newer of the two.
        TableView deadLetters = deadLetterClient.loadTable();
        TableClient client = new TableClient(catalog, storage, name);
        if (!(client.loadTable() instanceof LoadedTable table)) {
            throw new IllegalArgumentException("Cannot audit table " + name + ": it does not exist");
        }
        checkArgument(!table.getJobNames().isEmpty(), "Cannot audit table %s: it has no watermark of any job", name);
        ExecutorService executor = ThreadPools.createElasticPool("audit", THREAD_COUNT);
        try {
            SnapshotAuditor snapshots = new SnapshotAuditor(table, storage);
            table.getJobNames().forEach(job -> auditJob(table, job, snapshots, executor));
            auditFiles(client, table, executor);
            table.getWatermarks().forEach((job, watermark) -> auditDeadLetters(job, watermark, deadLetters));
            if (deadLetters instanceof LoadedTable loaded
                    && !loaded.getWatermarks().isEmpty()) {
                auditFiles(deadLetterClient, loaded, executor);
            }
            return Optional.empty();
        } catch (RuntimeException e) {
            Throwable cause = Futures.unwrapError(e);
            if (cause instanceof DiscrepancyException
                    || cause instanceof InvalidJobException
                    || cause instanceof NotFoundException) {
                return Optional.of(String.valueOf(cause.getMessage()));
            }
            throw e;
        } finally {
            executor.shutdownNow();
        }
    }

    private void auditJob(LoadedTable table, String job, SnapshotAuditor snapshots, Executor executor) {
        Watermark position = table.findWatermark(job).orElseThrow();
        if (position.isRolledBack()) {
            throw new DiscrepancyException("job %s: main was rolled back, and lacks epochs %d to %d"
                    .formatted(job, position.lastEpochOnMain() + 1, position.epoch()));
        }
        JobWatermark watermark = requireNonNull(table.getWatermarks().get(job));
        if (watermark.epoch() == 0) {
            output.accept("job " + job + ": no epoch");
            return;
        }
        Map<Long, Snapshot> epochSnapshots = snapshots.findEpochSnapshots(job, watermark);
        LedgerAuditor.Result ledger =
                new LedgerAuditor(storage, job, watermark, epochSnapshots.keySet()).auditLedger(executor);
        snapshots.checkManifests(job, watermark, epochSnapshots, ledger.manifests());
        output.accept(
                "job %s: epochs %d to %d are consecutive, with one owner per slice and contiguous offsets; %d retained snapshots match; %d rows, %d dead letters"
                        .formatted(
                                job,
                                ledger.firstEpoch(),
                                watermark.epoch(),
                                ledger.manifests().size(),
                                watermark.rowCount(),
                                watermark.deadLetterCount()));
    }

    private void auditFiles(TableClient client, LoadedTable table, Executor executor) {
        LiveFileAuditor.Result files =
                LiveFileAuditor.auditFiles(table, client.readManifests(table), storage, executor);
        output.accept("table %s: %d rows in %d data files, which all exist; other clients account for %+d rows"
                .formatted(table.getName(), files.rowCount(), files.fileCount(), files.externalRowCount()));
    }

    private void auditDeadLetters(String job, JobWatermark committed, TableView deadLetters) {
        JobWatermark published =
                deadLetters instanceof LoadedTable table ? table.getWatermarks().get(job) : null;
        long coveredCount = 0;
        if (published != null && published.jobUuid().equals(committed.jobUuid())) {
            coveredCount = published.deadLetterCount();
            if (published.rowCount() != coveredCount || coveredCount > committed.deadLetterCount()) {
                throw new DiscrepancyException(
                        "job %s: the dead-letter table received %d rows up to epoch %d, expected %d"
                                .formatted(
                                        job,
                                        published.rowCount(),
                                        published.epoch(),
                                        Math.min(coveredCount, committed.deadLetterCount())));
            }
        }
        if (coveredCount < committed.deadLetterCount()) {
            output.accept("job %s: %d dead letters are committed and not yet in the dead-letter table"
                    .formatted(job, committed.deadLetterCount() - coveredCount));
        }
    }
}
