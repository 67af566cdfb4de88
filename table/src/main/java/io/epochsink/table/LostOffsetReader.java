package io.epochsink.table;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.StorageErrors;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.BranchEndReader;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.RemovedJobs;
import io.epochsink.table.metadata.JobWatermark;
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
        JobRecord getAnyRecord() {
            return records.iterator().next();
        }
    }

    /** Offsets that {@code job} has read. */
    private record Range(String job, List<String> repeatsInputOf, SliceKey key, long start, long end) {
        /** Moves the start to the last offset that this job, or one that has taken over its input, has in {@code saved}. */
        Range startAfter(List<Range> saved) {
            long nextOffset = saved.stream()
                    .filter(other -> other.job.equals(job)
                            || (other.start < other.end
                                    && !other.repeatsInputOf.contains(job)
                                    && !repeatsInputOf.contains(other.job)))
                    .mapToLong(Range::end)
                    .reduce(start, Math::max);
            return new Range(job, repeatsInputOf, key, nextOffset, end);
        }
    }

    private final JobRecordStore store;
    private final LoadedTable table;
    private final RecordedJobs jobs;
    private final RemovedJobs removedJobs;
    private final Set<SliceKey> slices;
    private final BranchEndReader branchEnds;
    private final BooleanSupplier isCancelled;

    /** The ranges of {@link #slices} up to each job's watermark. It is read only if a job has read one of them. */
    private final Map<String, List<Range>> savedRangesByJob = new ConcurrentHashMap<>();

    private final Map<String, InvalidJobException> positionErrorsByJob = new ConcurrentHashMap<>();

    LostOffsetReader(
            JobRecordStore store,
            LoadedTable table,
            RecordedJobs jobs,
            Set<SliceKey> slices,
            BranchEndReader branchEnds,
            BooleanSupplier isCancelled) {
        this.store = store;
        this.table = table;
        this.jobs = jobs;
        removedJobs = new RemovedJobs(table.getMetadata(), table.getWatermarks(), jobs.listOwnRecords(table));
        this.slices = slices;
        this.branchEnds = branchEnds;
        this.isCancelled = isCancelled;
    }

    /** See {@link io.epochsink.table.api.Warehouse#readLostOffsets}. */
    Map<SliceKey, Long> readLostOffsets(JobSpec spec, boolean includesEarlierTable) {
        String job = spec.getName();
        List<JobHistory> own = new ArrayList<>();
        List<JobHistory> others = new ArrayList<>();
        listHistories().forEach(history -> (history.getAnyRecord().job().equals(job) ? own : others).add(history));
        List<Range> ownRanges = new ArrayList<>(readAllRanges(own));
        if (includesEarlierTable
                && table.findWatermark(job)
                        .filter(watermark -> watermark.epoch() > 0)
                        .isEmpty()) {
            ownRanges.addAll(readRangesOfEarlierTable(job));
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
        Predicate<Range> isSharedInput = range -> range.repeatsInputOf().contains(job)
                || spec.getRepeatsInputOfList().contains(range.job());
        recorded.removeIf(isSharedInput);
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
                    .filter(range -> range.start() < range.end() && !isSharedInput.test(range))
                    .forEach(range ->
                            offsets.computeIfPresent(range.key(), (key, offset) -> Math.min(offset, range.start())));
        }
        return offsets;
    }

    /** Omits a job whose watermark an operator has removed, so that the table has its epochs. */
    private List<JobHistory> listHistories() {
        List<JobHistory> histories = new ArrayList<>();
        for (Collection<JobRecord> history : Multimaps.index(jobs.listOwnRecords(table), JobRecord::jobUuid)
                .asMap()
                .values()) {
            JobRecord record = history.iterator().next();
            if (!removedJobs.isRemoved(record)) {
                histories.add(new JobHistory(
                        history, findWatermark(record).map(JobWatermark::epoch).orElse(0L)));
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
    private List<Range> readRangesOfEarlierTable(String job) {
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
            Ledger ledger = new Ledger(
                    store.storage(), history.getAnyRecord().identity().ledgerDirectory());
            branchEnds.readBranchEnds(ledger, history.committedEpoch(), isCancelled).stream()
                    .flatMap(position -> streamReadRanges(history.getAnyRecord(), position))
                    .forEach(ranges::add);
        });
        return ranges.stream().distinct().toList();
    }

    private Stream<Range> streamRecordedRanges(JobHistory history) {
        return history.records().stream().flatMap(record -> streamReadRanges(record, record.saved()));
    }

    /** Returns the ranges that the job of {@code reader} has read, after those that later jobs without a watermark have saved. */
    private Stream<Range> streamReadRanges(JobRecord reader, SavedPosition position) {
        List<Range> ranges = streamRanges(reader.job(), position).toList();
        if (ranges.isEmpty()) {
            return Stream.empty();
        }
        ListMultimap<SliceKey, Range> savedBySlice = Multimaps.index(
                removedJobs.listSuccessors(reader).stream()
                        .flatMap(removed -> streamRanges(removed.job(), removed.saved()))
                        .iterator(),
                Range::key);
        return ranges.stream().flatMap(range -> {
            Range rest = range.startAfter(savedBySlice.get(range.key()));
            // An empty range still has the start of its job, unless another job has saved offsets from there on.
            return rest.start() < rest.end() || rest.equals(range) ? Stream.of(rest) : Stream.empty();
        });
    }

    private Stream<Range> streamRanges(String job, SavedPosition position) {
        return position.selectSlices(slices).ranges().stream()
                .map(range -> new Range(
                        job, position.repeatsInputOf(), range.toKey(), range.startOffset(), range.endOffset()));
    }

    /** Starts each range after the offsets up to the watermarks, and omits one that ends before those. */
    private List<Range> removeSavedOffsets(List<Range> ranges) {
        if (ranges.isEmpty()) {
            return ranges;
        }
        store.runInParallel(table.getWatermarks().keySet(), this::readSavedRanges);
        ListMultimap<SliceKey, Range> savedBySlice = Multimaps.index(
                savedRangesByJob.values().stream().flatMap(List::stream).iterator(), Range::key);
        List<Range> remaining = new ArrayList<>();
        for (Range range : ranges) {
            InvalidJobException error = positionErrorsByJob.get(range.job());
            if (error != null) {
                throw error;
            }
            remaining.add(range.startAfter(savedBySlice.get(range.key())));
        }
        remaining.removeIf(range -> range.start() > range.end());
        return remaining;
    }

    /** A lost ledger entry stops only the jobs that start a slice of its job. */
    private void readSavedRanges(String job) {
        if (!savedRangesByJob.containsKey(job) && !positionErrorsByJob.containsKey(job)) {
            try {
                Watermark watermark = table.findWatermark(job).orElseThrow();
                JobPosition position = store.readSavedPosition(job, watermark);
                // A job whose epochs were all rolled back has saved no record, and still continues after them.
                SavedPosition saved =
                        SavedPosition.of(watermark.mayHaveEpochsOnMain() ? position : position.withEmptyRanges());
                savedRangesByJob.put(job, streamRanges(job, saved).toList());
            } catch (InvalidJobException lostEntry) {
                positionErrorsByJob.put(job, lostEntry);
            }
        }
    }
}
