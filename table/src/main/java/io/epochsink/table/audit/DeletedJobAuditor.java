package io.epochsink.table.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.Limits;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecord.SavedRange;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.ledger.RemovedJobs;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.migration.JobRecordMigration;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.LedgerEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;

/** Finds the saved records of deleted and forgotten jobs that a restore of the catalog has removed. */
final class DeletedJobAuditor {
    private record MissingOffsets(long firstLinesHash, RangeSet<Long> offsets) {}

    private record JobOffsets(String job, SavedPosition saved) {}

    /**
     * What the ledger of one job UUID shows beyond its records and its watermark.
     *
     * @param saved a position that is proven to have been saved
     * @param lastEpochs the epochs with an entry that may have been saved, in descending order
     */
    private record LedgerEnd(JobRecord record, Optional<SavedPosition> saved, Ledger ledger, List<Long> lastEpochs) {
        JobRecord createRecord(SavedPosition position) {
            return new JobRecord(
                    record.generation(), record.identity(), new JobRecord.Event(JobRecord.State.ACTIVE, 0, position));
        }
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private DeletedJobAuditor() {}

    /**
     * Returns a message for each shortfall that a copy of the table, or an epoch that was never saved, could explain. It waits
     * until {@code commitTimeout} after the close of a job's last epoch for the table to have that epoch's records.
     */
    static List<String> auditDeletedJobs(
            ObjectStorage storage, TableClient client, LoadedTable table, Duration commitTimeout, Executor executor) {
        Map<String, JobRecord> recordsByLocation = new TreeMap<>(Maps.filterValues(
                new JobRecordMigration(client.openJobRecords(table, executor), table, client.getCatalogId())
                        .readRecords(),
                record ->
                        record.identity().tableUuid().equals(table.getMetadata().uuid())));
        Map<String, LedgerEnd> ends = readLedgerEnds(storage, table, recordsByLocation.values(), executor);
        ends.forEach((directory, end) ->
                end.saved().ifPresent(saved -> recordsByLocation.put(directory, end.createRecord(saved))));
        // A job may have saved epochs, or been deleted, since the first load.
        if (!(client.loadTable() instanceof LoadedTable current)) {
            return List.of();
        }
        Multimap<String, JobRecord> recordsByJob = Multimaps.index(recordsByLocation.values(), JobRecord::job);
        RemovedJobs removedJobs =
                new RemovedJobs(current.getMetadata(), current.getWatermarks(), recordsByLocation.values());
        List<String> messages = new ArrayList<>();
        recordsByLocation.forEach((location, record) -> {
            Collection<JobRecord> history = recordsByJob.get(record.job());
            if (lacksRecords(storage, current, record, history, removedJobs)) {
                ends.remove(record.identity().ledgerDirectory());
                messages.add(reportShortfall(
                        client,
                        location,
                        record,
                        countTableRecords(current, record, history),
                        hasEarlierJob(current, record, history)));
            } else if (!isWatermarkRemoved(record, removedJobs)) {
                findLostRange(storage, current, record, removedJobs)
                        .ifPresent(range -> messages.add(
                                "job %s: NOT VERIFIED: it had saved offsets %d to %d of %s, and no job of the table has all of them, as after a restore of the catalog. Wait until a job has saved them again; if they are not needed, delete %s"
                                        .formatted(
                                                record.job(),
                                                range.startOffset(),
                                                range.endOffset() - 1,
                                                range.name(),
                                                location)));
            }
        });
        long startMillis = System.currentTimeMillis();
        LoadedTable latest = current;
        long loadMillis = 0;
        for (LedgerEnd end : ends.values()) {
            Collection<JobRecord> history = recordsByJob.get(end.record().job());
            LedgerEntry last = findLastEntry(end).orElse(null);
            while (last != null) {
                JobRecord record =
                        end.createRecord(SavedPosition.of(PositionReader.toPosition(last, ByteString.EMPTY)));
                if (!lacksRecords(storage, latest, record, history, removedJobs)) {
                    break;
                }
                long deadlineMillis = Math.min(startMillis, last.getClosedAtUnixMs()) + commitTimeout.toMillis();
                // Only a view from after the deadline proves a late commit.
                if (loadMillis >= deadlineMillis) {
                    messages.add(
                            "job %s: NOT VERIFIED: the ledger %s has %d records up to epoch %d, and the table has %d. That epoch was never committed, or a restore of the catalog has removed it. Resume the job, or submit it again, and repeat the audit"
                                    .formatted(
                                            record.job(),
                                            record.identity().ledgerDirectory(),
                                            record.saved().recordCount(),
                                            last.getEpoch(),
                                            countTableRecords(latest, record, history)));
                    break;
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                loadMillis = System.currentTimeMillis();
                latest = client.loadTable() instanceof LoadedTable loaded ? loaded : latest;
                last = end.ledger().isAbandoned(last) ? findLastEntry(end).orElse(null) : last;
            }
        }
        return messages;
    }

    /** {@code history} has the records of all jobs with the name of {@code record}. */
    private static boolean lacksRecords(
            ObjectStorage storage,
            LoadedTable table,
            JobRecord record,
            Collection<JobRecord> history,
            RemovedJobs removedJobs) {
        return !isWatermarkRemoved(record, removedJobs)
                && countTableRecords(table, record, history) < record.saved().recordCount()
                && !hasAllOffsets(storage, table, record, removedJobs.listSuccessors(record));
    }

    private static boolean isWatermarkRemoved(JobRecord record, RemovedJobs removedJobs) {
        return removedJobs.isRemoved(record)
                || removedJobs.listSuccessors(record).stream().anyMatch(other -> coversRecord(other, record));
    }

    /** After a restore, a job can reach the record count of {@code record} with other input. */
    private static Optional<SavedRange> findLostRange(
            ObjectStorage storage, LoadedTable table, JobRecord record, RemovedJobs removedJobs) {
        if (record.event().state() != JobRecord.State.DELETED
                || record.saved().digest().isEmpty()
                || record.saved().recordCount() == 0
                || mayHaveEpoch(storage, table, record)) {
            return Optional.empty();
        }
        // A file's identity depends on its length when the job found it, so only the names are compared.
        Map<String, RangeSet<Long>> offsetsByName = new HashMap<>();
        readSavedOffsets(storage, table, removedJobs.listSuccessors(record)).stream()
                .flatMap(job -> listNonEmptyRanges(job.saved).stream())
                .forEach(range -> offsetsByName
                        .computeIfAbsent(range.name(), name -> TreeRangeSet.create())
                        .add(Range.closedOpen(range.startOffset(), range.endOffset())));
        return listNonEmptyRanges(record.saved()).stream()
                .filter(range -> !offsetsByName
                        .getOrDefault(range.name(), TreeRangeSet.create())
                        .encloses(Range.closedOpen(range.startOffset(), range.endOffset())))
                .findFirst();
    }

    /** Returns whether the job's watermark descends from the epoch of {@code record}, or the ledger is trimmed beyond that. */
    private static boolean mayHaveEpoch(ObjectStorage storage, LoadedTable table, JobRecord record) {
        if (!hasWatermark(table, record)
                || getWatermarkEpoch(table, record) < record.saved().epoch()) {
            return false;
        }
        JobWatermark watermark = requireNonNull(table.getWatermarks().get(record.job()));
        return tryRead(() -> Ledger.openAt(storage, watermark.ledger())
                        .findAncestor(
                                Ledger.createReference(watermark.epoch(), watermark.decodeDigest()),
                                record.saved().epoch()))
                .map(ancestor -> ancestor.getDigest()
                        .equals(ByteString.fromHex(record.saved().digest())))
                .orElse(true);
    }

    /**
     * Returns, by ledger directory, the bounds of what each job without a deletion record has saved. A job stores an entry only
     * once the epoch {@code 2 * max_snapshots_per_request} before it is saved.
     */
    private static Map<String, LedgerEnd> readLedgerEnds(
            ObjectStorage storage, LoadedTable table, Collection<JobRecord> records, Executor executor) {
        Map<String, LedgerEnd> bounds = new ConcurrentSkipListMap<>();
        if (!table.getName().equals(table.getMetadata().property(TableVersion.OWNER_TABLE_PROPERTY, table.getName()))) {
            // The ledgers of a copy continue with the epochs of its owner.
            return bounds;
        }
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        Multimaps.index(records, record -> record.identity().ledgerDirectory())
                .asMap()
                .forEach((directory, history) -> {
                    JobRecord record = history.iterator().next();
                    long knownEpoch = history.stream()
                            .mapToLong(other -> other.saved().epoch())
                            .reduce(hasWatermark(table, record) ? getWatermarkEpoch(table, record) : 0, Math::max);
                    reads.add(CompletableFuture.runAsync(
                            () -> {
                                Ledger ledger = new Ledger(storage, directory);
                                List<Long> epochs = ledger.listEpochsAbove(knownEpoch);
                                bounds.put(
                                        directory,
                                        new LedgerEnd(
                                                record,
                                                findSavedPosition(ledger, epochs, knownEpoch),
                                                ledger,
                                                isActive(history) ? epochs : List.of()));
                            },
                            executor));
                });
        reads.forEach(Prefetcher::awaitResult);
        return bounds;
    }

    /** Returns whether the job has started after its last deletion. A deletion abandons the epochs after its record. */
    private static boolean isActive(Collection<JobRecord> history) {
        return findLastGeneration(history, JobRecord.State.ACTIVE)
                > findLastGeneration(history, JobRecord.State.DELETED);
    }

    private static long findLastGeneration(Collection<JobRecord> history, JobRecord.State state) {
        return history.stream()
                .map(JobRecord::event)
                .filter(event -> event.state() == state)
                .mapToLong(JobRecord.Event::sourceTimeGeneration)
                .max()
                .orElse(-1);
    }

    /** Returns the attempt with the most records of the last epoch that is not abandoned. Only one epoch can be abandoned. */
    private static Optional<LedgerEntry> findLastEntry(LedgerEnd end) {
        return end.lastEpochs().stream()
                .limit(2)
                .flatMap(epoch -> tryRead(() -> end.ledger().readAttempts(epoch)).orElse(List.of()).stream()
                        .filter(entry -> !end.ledger().isAbandoned(entry))
                        .max(Comparator.comparingLong(
                                entry -> entry.getTotalRowCount() + entry.getTotalDeadLetterCount()))
                        .stream())
                .findFirst();
    }

    private static long getWatermarkEpoch(LoadedTable table, JobRecord record) {
        return requireNonNull(table.getWatermarks().get(record.job())).epoch();
    }

    /** Returns the position that the last entry with a complete chain proves to be saved, if it is after {@code knownEpoch}. */
    private static Optional<SavedPosition> findSavedPosition(Ledger ledger, List<Long> epochs, long knownEpoch) {
        for (long epoch : Iterables.filter(epochs, candidate -> candidate > knownEpoch + 2)) {
            for (LedgerEntry attempt : tryRead(() -> ledger.readAttempts(epoch)).orElse(List.of())) {
                // An entry of release 0.4.0 lacks the setting.
                int chainLength = attempt.getMaxSnapshotsPerRequest() == 0
                        ? Limits.MAX_SNAPSHOTS_PER_REQUEST
                        : attempt.getMaxSnapshotsPerRequest();
                long savedEpoch = epoch - 2L * chainLength;
                Optional<SavedPosition> saved = savedEpoch > knownEpoch
                        ? tryRead(() -> readAncestorPosition(ledger, attempt, savedEpoch))
                        : Optional.empty();
                if (saved.isPresent()) {
                    return saved;
                }
            }
        }
        return Optional.empty();
    }

    private static SavedPosition readAncestorPosition(Ledger ledger, LedgerEntry entry, long epoch) {
        EntryReference ancestor =
                ledger.findAncestor(Ledger.createReference(entry.getEpoch() - 1, entry.getPreviousDigest()), epoch);
        return SavedPosition.of(PositionReader.toPosition(ledger.readEntry(ancestor), ancestor.getDigest()));
    }

    /** Returns nothing if {@code reader} needs a missing entry, as while orphan removal deletes a branch of the ledger. */
    private static <T> Optional<T> tryRead(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (NotFoundException | InvalidJobException e) {
            return Optional.empty();
        }
    }

    private static boolean hasWatermark(LoadedTable table, JobRecord record) {
        JobWatermark watermark = table.getWatermarks().get(record.job());
        return watermark != null && watermark.jobUuid().equals(record.jobUuid());
    }

    /** A job that is submitted again after a restore has a new UUID, and saves the records of {@code earlier} again. */
    private static boolean coversRecord(JobRecord later, JobRecord earlier) {
        // A file's identity depends on its length when the job found it, so only the names are compared.
        Set<String> laterSlices =
                later.saved().ranges().stream().map(SavedRange::name).collect(Collectors.toSet());
        return later.job().equals(earlier.job())
                && later.saved().recordCount() >= earlier.saved().recordCount()
                && (later.saved().digest().isEmpty()
                        || listNonEmptyRanges(earlier.saved()).stream()
                                .map(SavedRange::name)
                                .allMatch(laterSlices::contains));
    }

    /** Returns whether the watermark is of an earlier job with the name of {@code record}, and not of a resubmission. */
    private static boolean hasEarlierJob(LoadedTable table, JobRecord record, Collection<JobRecord> history) {
        return !hasWatermark(table, record)
                && history.stream()
                        .anyMatch(other -> other.generation() < record.generation() && hasWatermark(table, other));
    }

    private static long countTableRecords(LoadedTable table, JobRecord record, Collection<JobRecord> history) {
        JobWatermark watermark = table.getWatermarks().get(record.job());
        return watermark == null || hasEarlierJob(table, record, history)
                ? 0
                : watermark.rowCount() + watermark.deadLetterCount();
    }

    /** Returns whether the table's jobs have together saved every offset of {@code deleted}, as after a cutover. */
    private static boolean hasAllOffsets(
            ObjectStorage storage, LoadedTable table, JobRecord record, List<JobRecord> removedSuccessors) {
        SavedPosition deleted = record.saved();
        Map<SliceKey, MissingOffsets> missingOffsets = new HashMap<>();
        for (SavedRange range : listNonEmptyRanges(deleted)) {
            if (!RepeatedInputAuditor.identifiesInput(range.identity(), range.endOffset())) {
                return false;
            }
            missingOffsets.put(
                    range.toKey(),
                    new MissingOffsets(
                            range.firstLinesHash(),
                            TreeRangeSet.create(List.of(Range.closedOpen(range.startOffset(), range.endOffset())))));
        }
        long recordCount = 0;
        for (JobOffsets other : readSavedOffsets(storage, table, removedSuccessors)) {
            if (other.saved.repeatsInputOf().contains(record.job())
                    || deleted.repeatsInputOf().contains(other.job)) {
                continue;
            }
            boolean sharesSlice = false;
            for (SavedRange range : listNonEmptyRanges(other.saved)) {
                MissingOffsets missing = missingOffsets.get(range.toKey());
                if (missing != null
                        && !FileIdentities.differAfterPrefix(
                                range.identity(), missing.firstLinesHash, range.firstLinesHash())) {
                    missing.offsets.remove(Range.closedOpen(range.startOffset(), range.endOffset()));
                    sharesSlice = true;
                }
            }
            if (sharesSlice) {
                recordCount += other.saved.recordCount();
            }
        }
        // A range can include offsets that its job skipped because Kafka had deleted them.
        return recordCount >= deleted.recordCount()
                && missingOffsets.values().stream().allMatch(missing -> missing.offsets.isEmpty());
    }

    /** Returns what the jobs with epochs on {@code main} have saved, and the last of {@code removedRecords} for each job UUID. */
    private static List<JobOffsets> readSavedOffsets(
            ObjectStorage storage, LoadedTable table, List<JobRecord> removedRecords) {
        List<JobOffsets> offsets = new ArrayList<>();
        for (String job : table.getWatermarks().keySet()) {
            Watermark watermark = table.findWatermark(job).orElseThrow();
            if (watermark.mayHaveEpochsOnMain()) {
                offsets.add(
                        new JobOffsets(job, SavedPosition.of(PositionReader.readIntactPosition(storage, watermark))));
            }
        }
        for (Collection<JobRecord> history :
                Multimaps.index(removedRecords, JobRecord::jobUuid).asMap().values()) {
            JobRecord last = Collections.max(
                    history, Comparator.comparingLong(record -> record.saved().recordCount()));
            offsets.add(new JobOffsets(last.job(), last.saved()));
        }
        return offsets;
    }

    private static List<SavedRange> listNonEmptyRanges(SavedPosition position) {
        return position.ranges().stream()
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
    }

    /** Throws {@link DiscrepancyException}, unless {@code record} is from another catalog address or from a ledger. */
    private static String reportShortfall(
            TableClient client, String location, JobRecord record, long recordCount, boolean hasEarlierJob) {
        String event =
                record.event().state() == JobRecord.State.DELETED ? "it was deleted" : "its table got job records";
        String action = hasEarlierJob
                ? "remove the property %s%s of an earlier job with this name, and submit the job again"
                        .formatted(JobWatermark.PROPERTY_PREFIX, record.job())
                : "submit the job again";
        if (record.event().state() == JobRecord.State.ACTIVE) {
            return "job %s: NOT VERIFIED: the ledger %s shows that it had saved %d records, and the table has %d, as after a restore of the catalog. Unless it is saving them again, or has run on a copy of the table, %s"
                    .formatted(record.job(), location, record.saved().recordCount(), recordCount, action);
        }
        if (record.identity().catalogId().equals(client.getCatalogId())) {
            throw new DiscrepancyException(
                    "job %s: it had saved %d records when %s, and the table has %d, as after a restore of the catalog. If another job has taken over its input, wait until that job has saved the rest; otherwise %s. If another job has saved the rest from other input, or they are not needed, delete %s"
                            .formatted(
                                    record.job(), record.saved().recordCount(), event, recordCount, action, location));
        }
        return "job %s: NOT VERIFIED: it had saved %d records when %s under another catalog address, and the table has %d; unless this table is an earlier copy, %s. The record is %s"
                .formatted(record.job(), record.saved().recordCount(), event, recordCount, action, location);
    }
}
