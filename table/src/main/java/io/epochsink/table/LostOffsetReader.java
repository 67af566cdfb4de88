package io.epochsink.table;

import com.google.common.collect.Multimaps;
import io.epochsink.storage.StorageErrors;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.BranchEndReader;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.RegisteredJobs;
import io.epochsink.table.metadata.TableLocations;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the offsets of a job's new slices that jobs have read and the table lacks. A restore of the catalog takes the watermarks
 * back, and leaves the job records and the later ledger entries in storage. An instance serves one call, which blocks.
 */
final class LostOffsetReader {
    /** One job UUID. The table lacks its ledger's entries after {@code committedEpoch}, and its abandoned branches. */
    private record JobHistory(Collection<JobRecord> records, long committedEpoch) {
        JobRecord.Identity getIdentity() {
            return records.iterator().next().identity();
        }
    }

    /** Offsets that {@code job} has read. */
    private record Range(String job, List<String> repeatsInputOf, SliceKey key, long start, long end) {}

    private final JobRecordStore store;
    private final LoadedTable table;
    private final Set<SliceKey> slices;
    private final BranchEndReader branchEnds;
    private final BooleanSupplier isCancelled;

    /** The ranges of {@link #slices} up to each job's watermark. It is read only if a job has read one of them. */
    private final Map<String, List<Range>> savedRangesByJob = new ConcurrentHashMap<>();

    private final Map<String, InvalidJobException> positionErrorsByJob = new ConcurrentHashMap<>();

    LostOffsetReader(
            JobRecordStore store,
            LoadedTable table,
            Set<SliceKey> slices,
            BranchEndReader branchEnds,
            BooleanSupplier isCancelled) {
        this.store = store;
        this.table = table;
        this.slices = slices;
        this.branchEnds = branchEnds;
        this.isCancelled = isCancelled;
    }

    /** See {@link io.epochsink.table.api.Warehouse#readLostOffsets}. */
    Map<SliceKey, Long> readLostOffsets(RecordedJobs jobs, String job, boolean includesEarlierTable) {
        List<JobHistory> own = new ArrayList<>();
        List<JobHistory> others = new ArrayList<>();
        listHistories(jobs).forEach(history -> (history.getIdentity().job().equals(job) ? own : others).add(history));
        List<Range> ownRanges = new ArrayList<>(readAllRanges(own));
        if (includesEarlierTable
                && table.findWatermark(job)
                        .filter(watermark -> watermark.epoch() > 0)
                        .isEmpty()) {
            ownRanges.addAll(readRangesOfEarlierTable(jobs, job));
        }
        // The job's own start counts even if it had saved no record, because later ones may have arrived since.
        List<Range> lost = new ArrayList<>(removeSavedOffsets(ownRanges));
        lost.removeIf(range -> savedRangesByJob.getOrDefault(job, List.of()).stream()
                .anyMatch(saved -> saved.key().equals(range.key()) && saved.end() >= range.end()));

        // Another job's ledger entry may be of an epoch that was never committed. Its record proves a loss.
        List<Range> recorded = new ArrayList<>(
                others.stream().flatMap(this::streamRecordedRanges).toList());
        recorded.addAll(readAllRanges(
                others.stream().filter(LostOffsetReader::lacksRecordedRanges).toList()));
        List<Range> unclaimed = removeSavedOffsets(recorded);
        // The empty ranges complete the offsets for start_from, and are no loss by themselves.
        if (unclaimed.stream().anyMatch(range -> range.start() < range.end())) {
            lost.addAll(unclaimed);
        }

        Map<SliceKey, Long> offsets = new HashMap<>();
        lost.forEach(range -> offsets.merge(range.key(), range.start(), Math::min));
        if (!offsets.isEmpty()) {
            // The job may have taken over from one of these.
            removeSavedOffsets(readAllRanges(others)).stream()
                    .filter(range -> range.start() < range.end())
                    .forEach(range ->
                            offsets.computeIfPresent(range.key(), (key, offset) -> Math.min(offset, range.start())));
        }
        return offsets;
    }

    /** Omits a job whose watermark an operator has removed, so that the table has its epochs, and the lost jobs that it replaced. */
    private List<JobHistory> listHistories(RecordedJobs jobs) {
        Predicate<String> isRegistered = RegisteredJobs.readFrom(table.getMetadata());
        List<JobRecord> records = jobs.listOwnRecords(table);
        Map<String, Long> removedGenerationsByJob = new HashMap<>();
        records.stream()
                .filter(record -> findWatermark(record).isEmpty() && isRegistered.test(record.jobUuid()))
                .forEach(record -> removedGenerationsByJob.merge(record.job(), record.generation(), Math::max));
        List<JobHistory> histories = new ArrayList<>();
        for (Collection<JobRecord> history :
                Multimaps.index(records, JobRecord::jobUuid).asMap().values()) {
            JobRecord record = history.iterator().next();
            Optional<JobWatermark> watermark = findWatermark(record);
            if (watermark.isPresent()) {
                histories.add(new JobHistory(history, watermark.get().epoch()));
            } else if (!isRegistered.test(record.jobUuid())
                    && record.generation() >= removedGenerationsByJob.getOrDefault(record.job(), Long.MIN_VALUE)) {
                histories.add(new JobHistory(history, 0));
            }
        }
        return histories;
    }

    private Optional<JobWatermark> findWatermark(JobRecord record) {
        return Optional.ofNullable(table.getWatermarks().get(record.job()))
                .filter(watermark -> watermark.jobUuid().equals(record.jobUuid()));
    }

    /** Returns whether a record proves lost epochs, and only the ledger has their offsets. */
    private static boolean lacksRecordedRanges(JobHistory history) {
        return history.records().stream()
                .map(JobRecord::saved)
                .anyMatch(saved -> saved.epoch() > history.committedEpoch()
                        && saved.digest().isEmpty());
    }

    /** A restore to before the creation of that table looks like its drop. */
    private List<Range> readRangesOfEarlierTable(RecordedJobs jobs, String job) {
        List<Range> ranges = readRangesOfLastJob(jobs.records(), job);
        return ranges.isEmpty() ? readRangesOfLastJob(readDefaultLocation(job), job) : ranges;
    }

    /** Returns the records of {@code job} from before its table name got a state location. */
    private Collection<JobRecord> readDefaultLocation(String job) {
        try {
            return TableLocations.findDefaultLedgerRoot(table.getMetadata().location())
                    .filter(root -> !root.equals(TableLocations.getLedgerRoot(table.getLocations())))
                    .map(root -> JobRecordStore.open(store.storage(), root, table.getName(), Runnable::run)
                            .readRecords(job))
                    .orElse(List.of());
        } catch (UncheckedIOException error) {
            // Credentials that may not list the default location have stored nothing there. The failed read of a
            // listed record is a CompletionException, and is retried.
            if (StorageErrors.isAccessDenied(error)) {
                return List.of();
            }
            throw error;
        }
    }

    private List<Range> readRangesOfLastJob(Collection<JobRecord> records, String job) {
        return records.stream()
                .filter(record -> record.job().equals(job)
                        && !record.identity()
                                .tableUuid()
                                .equals(table.getMetadata().uuid()))
                .sorted(Comparator.comparingLong(JobRecord::generation).reversed())
                .map(record -> readAllRanges(List.of(new JobHistory(List.of(record), 0))))
                .filter(ranges -> !ranges.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    /** Returns the ranges in the records, and at the ends of the ledgers' uncommitted and abandoned branches. */
    private List<Range> readAllRanges(List<JobHistory> histories) {
        Queue<Range> ranges = new ConcurrentLinkedQueue<>();
        store.runInParallel(histories, history -> {
            streamRecordedRanges(history).forEach(ranges::add);
            Ledger ledger = new Ledger(store.storage(), history.getIdentity().ledgerDirectory());
            branchEnds.readBranchEnds(ledger, history.committedEpoch(), isCancelled).stream()
                    .flatMap(position -> streamRanges(history.getIdentity().job(), position))
                    .forEach(ranges::add);
        });
        return ranges.stream().distinct().toList();
    }

    private Stream<Range> streamRecordedRanges(JobHistory history) {
        return history.records().stream().flatMap(record -> streamRanges(record.job(), record.saved()));
    }

    private Stream<Range> streamRanges(String job, SavedPosition position) {
        return position.selectSlices(slices).ranges().stream()
                .map(range -> new Range(
                        job, position.repeatsInputOf(), range.toKey(), range.startOffset(), range.endOffset()));
    }

    /**
     * Starts each range after the last offset that the table has, from the same job or from one that has taken over its input.
     * Omits a range that ends before that offset.
     */
    private List<Range> removeSavedOffsets(List<Range> ranges) {
        if (ranges.isEmpty()) {
            return ranges;
        }
        store.runInParallel(table.getWatermarks().keySet(), this::readSavedRanges);
        var savedBySlice = Multimaps.index(
                savedRangesByJob.values().stream().flatMap(List::stream).iterator(), Range::key);
        List<Range> remaining = new ArrayList<>();
        for (Range range : ranges) {
            InvalidJobException error = positionErrorsByJob.get(range.job());
            if (error != null) {
                throw error;
            }
            long start = savedBySlice.get(range.key()).stream()
                    .filter(saved -> saved.job().equals(range.job())
                            || (saved.start() < saved.end()
                                    && !saved.repeatsInputOf().contains(range.job())
                                    && !range.repeatsInputOf().contains(saved.job())))
                    .mapToLong(Range::end)
                    .reduce(range.start(), Math::max);
            if (start <= range.end()) {
                remaining.add(new Range(range.job(), range.repeatsInputOf(), range.key(), start, range.end()));
            }
        }
        return remaining;
    }

    /** A lost ledger entry stops only the jobs that start a slice of its job. */
    private void readSavedRanges(String job) {
        if (!savedRangesByJob.containsKey(job) && !positionErrorsByJob.containsKey(job)) {
            try {
                SavedPosition position = SavedPosition.of(
                        store.readSavedPosition(job, table.findWatermark(job).orElseThrow()));
                savedRangesByJob.put(job, streamRanges(job, position).toList());
            } catch (InvalidJobException lostEntry) {
                positionErrorsByJob.put(job, lostEntry);
            }
        }
    }
}
