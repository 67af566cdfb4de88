package io.epochsink.table.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;

/** Finds the saved records of deleted and forgotten jobs that a restore of the catalog has removed. */
final class DeletedJobAuditor {
    private record MissingOffsets(long firstLinesHash, RangeSet<Long> offsets) {}

    private record JobOffsets(String job, SavedPosition saved) {}

    private DeletedJobAuditor() {}

    /** Returns a message for each shortfall that a copy of the table could explain. */
    static List<String> auditDeletedJobs(
            ObjectStorage storage, TableClient client, LoadedTable table, Executor executor) {
        Map<String, JobRecord> recordsByLocation = new TreeMap<>(Maps.filterValues(
                new JobRecordMigration(client.openJobRecords(table, executor), table, client.getCatalogId())
                        .readRecords(),
                record ->
                        record.identity().tableUuid().equals(table.getMetadata().uuid())));
        recordsByLocation.putAll(readLedgerEnds(storage, table, recordsByLocation.values(), executor));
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
            List<JobRecord> removedSuccessors = removedJobs.listSuccessors(record);
            boolean isWatermarkRemoved = removedJobs.isRemoved(record)
                    || removedSuccessors.stream().anyMatch(other -> coversRecord(other, record));
            long recordCount = countTableRecords(current, record, history);
            if (!isWatermarkRemoved
                    && recordCount < record.saved().recordCount()
                    && !hasAllOffsets(storage, current, record, removedSuccessors)) {
                messages.add(reportShortfall(
                        client, location, record, recordCount, hasEarlierJob(current, record, history)));
            }
        });
        return messages;
    }

    /**
     * Returns, by ledger directory, a lower bound of what each job without a deletion record has saved. A job stores an entry only
     * once the epoch {@code 2 * max_snapshots_per_request} before it is saved.
     */
    private static Map<String, JobRecord> readLedgerEnds(
            ObjectStorage storage, LoadedTable table, Collection<JobRecord> records, Executor executor) {
        Map<String, JobRecord> bounds = new ConcurrentHashMap<>();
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
                            () -> findSavedPosition(new Ledger(storage, directory), knownEpoch)
                                    .ifPresent(saved -> bounds.put(
                                            directory,
                                            new JobRecord(
                                                    record.generation(),
                                                    record.identity(),
                                                    new JobRecord.Event(JobRecord.State.ACTIVE, 0, saved)))),
                            executor));
                });
        reads.forEach(Prefetcher::awaitResult);
        return bounds;
    }

    private static long getWatermarkEpoch(LoadedTable table, JobRecord record) {
        return requireNonNull(table.getWatermarks().get(record.job())).epoch();
    }

    /** Returns the position that the last entry with a complete chain proves to be saved, if it is after {@code knownEpoch}. */
    private static Optional<SavedPosition> findSavedPosition(Ledger ledger, long knownEpoch) {
        for (long epoch : ledger.listEpochsAbove(knownEpoch + 2)) {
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
