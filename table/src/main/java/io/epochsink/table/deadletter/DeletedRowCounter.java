package io.epochsink.table.deadletter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.ClosedDeadLetters;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.ledger.ReplayIndex;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.rows.ScanFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/** Compares the live rows of a dead-letter table with its watermarks, and with the replays of its main table. */
public record DeletedRowCounter(
        ObjectStorage storage,
        ReplayLedger replays,
        DeadLetterBudget budget,
        LoadedTable deadLetters,
        LoadedTable main) {
    /** Iceberg's reader keeps the equality keys of a data file in the heap. */
    private static final int MAX_EQUALITY_KEY_COUNT = 500_000;

    private static final List<String> COLUMNS = List.of("job", "slice_name", "source_offset", "epoch");

    private static final class JobRows {
        private final String jobUuid;
        private final ReplayLedger.History replayHistory;
        private final SupersededEpochs superseded;
        private long deletedCount;

        JobRows(JobWatermark published, ReplayLedger.History replayHistory, SupersededEpochs superseded) {
            this.replayHistory = replayHistory;
            this.superseded = superseded;
            jobUuid = published.jobUuid();
            deletedCount = published.deadLetterCount();
        }
    }

    /** See {@link io.epochsink.table.api.TableStore#countClosedDeadLetters}. Blocks on storage, and for the budget. */
    public Map<String, ClosedDeadLetters> countClosedDeadLetters() {
        Map<String, Long> deletedCounts = countDeletedRows();
        Map<String, ClosedDeadLetters> countsByUuid = new TreeMap<>();
        deadLetters.getWatermarks().forEach((job, published) -> {
            String uuid = published.jobUuid();
            Long deletedCount = deletedCounts.get(uuid);
            countsByUuid.put(
                    uuid,
                    new ClosedDeadLetters(
                            deletedCount == null ? OptionalLong.empty() : OptionalLong.of(deletedCount),
                            main.findReplayedCount(job, uuid).isPresent()
                                    ? OptionalLong.empty()
                                    : countProvenReplays(replays.readHistory(main.getHistory(), job, uuid))));
        });
        return countsByUuid;
    }

    /** Counts offsets, because a cherry-picked batch can repeat those of a later one. Returns nothing if a batch is uncertain. */
    private OptionalLong countProvenReplays(ReplayLedger.History history) {
        if (!history.offsetListLocation().isEmpty()
                || history.batches().stream().anyMatch(batch -> !batch.isRolledBack() && batch.isUncertain())) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(budget.runScan(
                () -> OffsetPartition.listPartitions(history.countLiveRows(), budget.getMaxOffsetCount()).stream()
                        .mapToLong(partition -> new ReplayIndex(replays, history, partition)
                                .getOffsets()
                                .countOffsets())
                        .sum()));
    }

    /** Returns each known {@link ClosedDeadLetters#deletedCount}, by job UUID. */
    public Map<String, Long> countDeletedRows() {
        return budget.runScan(this::countRowsByUuid);
    }

    private Map<String, Long> countRowsByUuid() {
        Map<String, JobRows> jobs = readJobs();
        // The replay watermark omits the offsets of release 0.2.0, and nothing shows whether main still has their rows.
        jobs.entrySet().removeIf(job -> {
            ReplayLedger.History history = job.getValue().replayHistory;
            return main.findReplayedCount(job.getKey(), job.getValue().jobUuid).stream()
                    .anyMatch(count -> count != history.countLiveRows()
                            || !history.offsetListLocation().isEmpty());
        });
        Map<String, Long> countsByUuid = new TreeMap<>();
        if (deadLetters.findDeletionState().isEmpty()) {
            Map<String, JobRows> completeJobs =
                    Maps.filterKeys(jobs, job -> deadLetters.countLostDeadLetters(job) == 0);
            completeJobs.values().forEach(job -> countsByUuid.put(job.jobUuid, 0L));
            completeJobs.clear();
        }
        if (jobs.isEmpty()) {
            return countsByUuid;
        }
        Table table = ScanFileIO.openTable(storage, deadLetters.getName(), deadLetters.getMetadata());
        long replayedCount = jobs.values().stream()
                .mapToLong(job -> job.replayHistory.countLiveRows())
                .sum();
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            if (!Streams.stream(tasks).allMatch(DeletedRowCounter::isReadable)) {
                return countsByUuid;
            }
            for (OffsetPartition partition :
                    OffsetPartition.listPartitions(replayedCount, budget.getMaxOffsetCount())) {
                subtractPartition(table, jobs, partition);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read table " + deadLetters.getName(), e);
        }
        // A negative count shows rows that no job has published.
        jobs.values().stream()
                .filter(job -> job.deletedCount >= 0)
                .forEach(job -> countsByUuid.put(job.jobUuid, job.deletedCount));
        return countsByUuid;
    }

    private Map<String, JobRows> readJobs() {
        Map<String, JobRows> jobs = new HashMap<>();
        deadLetters
                .getWatermarks()
                .forEach((job, published) -> jobs.put(
                        job,
                        new JobRows(
                                published,
                                replays.readHistory(main.getHistory(), job, published.jobUuid()),
                                SupersededEpochs.readFrom(deadLetters.getMetadata(), job))));
        return jobs;
    }

    /** Subtracts the dead letters of {@code partition} that are replayed or live. */
    private void subtractPartition(Table table, Map<String, JobRows> jobs, OffsetPartition partition)
            throws IOException {
        Map<String, ReplayedOffsets> replayedByJob = new HashMap<>();
        jobs.forEach((name, job) -> {
            ReplayedOffsets replayed = new ReplayIndex(replays, job.replayHistory, partition).getOffsets();
            job.deletedCount -= replayed.countOffsets();
            replayedByJob.put(name, replayed);
        });
        try (CloseableIterable<Record> rows =
                IcebergGenerics.read(table).select(COLUMNS).build()) {
            for (Record row : rows) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException("Interrupted while reading table " + deadLetters.getName());
                }
                String name = (String) row.getField("job");
                JobRows job = jobs.get(name);
                if (job == null) {
                    continue;
                }
                String slice = (String) row.getField("slice_name");
                long offset = (Long) row.getField("source_offset");
                if (job.superseded.containsEpoch((Long) row.getField("epoch"))) {
                    // The row may be of an earlier job, or from before a restore.
                    jobs.remove(name);
                } else if (partition.containsOffset(slice, offset)
                        && !requireNonNull(replayedByJob.get(name)).containsOffset(slice, offset)) {
                    job.deletedCount--;
                }
            }
        }
    }

    private static boolean isReadable(FileScanTask task) {
        return task.file().format() != FileFormat.ORC
                && task.deletes().stream().noneMatch(file -> file.format() == FileFormat.ORC)
                && task.deletes().stream()
                                .filter(file -> file.content() == FileContent.EQUALITY_DELETES)
                                .mapToLong(file -> file.recordCount())
                                .sum()
                        <= MAX_EQUALITY_KEY_COUNT;
    }
}
