package io.epochsink.table.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.definition.CopiedWatermarks;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecord.Event;
import io.epochsink.table.ledger.JobRecord.Identity;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecord.State;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.v1.LedgerEntry;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Derives the job records that a table lacks from its watermarks and ledgers: after an upgrade from 0.4.0, and after a change of
 * its name, UUID, catalog address or ledger path. An instance serves one call, which blocks.
 */
public final class JobRecordMigration {
    /** Its presence means that every earlier job of the table has a record. */
    public record Completion(String tableUuid, String catalogId) {}

    private record Finding(Identity identity, Event event, Optional<String> legacyLocation) {}

    private final JobRecordStore store;
    private final LoadedTable table;
    private final String catalogId;
    private final String completionLocation;
    private final Queue<Finding> findings = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> startMillisByUuid = new ConcurrentHashMap<>();

    public JobRecordMigration(JobRecordStore store, LoadedTable table, String catalogId) {
        this.store = store;
        this.table = table;
        this.catalogId = catalogId;
        completionLocation = "%smigrated-%s-%s.json"
                .formatted(store.directory(), table.getMetadata().uuid(), catalogId);
    }

    /** Returns the stored and the derived records by location, and stores nothing. */
    public Map<String, JobRecord> readRecords() {
        return readRecords(job -> true);
    }

    /** Like {@link #readRecords()}, but may skip the records of other jobs than those that {@code includesJob} accepts. */
    public Map<String, JobRecord> readRecords(Predicate<String> includesJob) {
        return readRecords(includesJob, location -> Optional.empty());
    }

    /** Like {@link #readRecords()}, but an unreadable record is no error if {@link DerivedRecords} proves its content. */
    public Map<String, JobRecord> readOrDeriveRecords() {
        return readRecords(job -> true, new DerivedRecords(store, table, catalogId)::deriveRecord);
    }

    private Map<String, JobRecord> readRecords(
            Predicate<String> includesJob, Function<String, Optional<JobRecord>> fallback) {
        // The order matters: a listing from before the completion can lack records.
        boolean isComplete = isComplete();
        Map<String, JobRecord> records =
                new TreeMap<>(store.readRecordsOfJobs(job -> !isComplete || includesJob.test(job), fallback));
        if (!isComplete) {
            records.putAll(deriveRecords(records.values()));
        }
        return records;
    }

    /**
     * Returns whether the read of a record fails between two successful reads of another object of its directory. An outage
     * would have to start and end between those.
     */
    public boolean hasUnreadableRecord(Predicate<String> includesJob) {
        if (!canReadCompletion()) {
            return false;
        }
        try {
            var unused = store.readRecordsOfJobs(includesJob);
            return false;
        } catch (CompletionException failedRead) {
            return canReadCompletion();
        } catch (UncheckedIOException failedListing) {
            return false;
        }
    }

    private boolean canReadCompletion() {
        try {
            var unused = store.storage().getObject(completionLocation);
            return true;
        } catch (NotFoundException | UncheckedIOException e) {
            return false;
        }
    }

    /** Stores the derived records, unless that was done. No committer of 0.4.0, which records no job, may follow. */
    public void migrateTable() {
        if (!isComplete()) {
            store.runInParallel(deriveRecords(store.readRecords().values()).values(), store::storeRecord);
            Completion completion = new Completion(table.getMetadata().uuid(), catalogId);
            store.storage()
                    .putObject(
                            completionLocation,
                            JsonProperties.formatValue(completion).getBytes(UTF_8));
        }
    }

    private boolean isComplete() {
        return store.storage().getObjectSize(completionLocation).isPresent();
    }

    private Map<String, JobRecord> deriveRecords(Collection<JobRecord> stored) {
        store.runInParallel(
                new TableFiles(store.storage(), table.getLocations())
                        .listLedgers()
                        .keySet(),
                this::scanLedger);
        Map<String, String> copied = CopiedWatermarks.listUnprovenOwners(table.getMetadata(), () -> stored);
        store.runInParallel(
                Maps.filterKeys(table.getWatermarks(), job -> !copied.containsKey(job))
                        .entrySet(),
                watermark -> scanWatermark(watermark.getKey(), watermark.getValue()));
        Multimap<String, JobRecord> recordsByJob = ArrayListMultimap.create(Multimaps.index(stored, JobRecord::job));
        Map<String, JobRecord> derived = new TreeMap<>();
        Map<Boolean, List<Finding>> findingsByPrecedence = findings.stream()
                .sorted(Comparator.comparing(finding -> getStartMillis(finding.identity())))
                .collect(Collectors.partitioningBy(finding -> findLaterGeneration(
                                recordsByJob.get(finding.identity().job()), finding)
                        .isPresent()));
        // Each job that precedes a recorded one is numbered from its successor, so the latest of those comes first.
        for (Finding finding : Iterables.concat(
                Lists.reverse(findingsByPrecedence.getOrDefault(true, List.of())),
                findingsByPrecedence.getOrDefault(false, List.of()))) {
            Collection<JobRecord> history = recordsByJob.get(finding.identity().job());
            OptionalLong laterGeneration = findLaterGeneration(history, finding);
            JobRecord record = laterGeneration.isPresent()
                    ? new JobRecord(laterGeneration.getAsLong() - 1, finding.identity(), finding.event())
                    : JobRecordStore.createRecord(history, finding.identity(), finding.event());
            history.add(record);
            derived.put(finding.legacyLocation().orElseGet(() -> store.getLocation(record)), record);
        }
        return derived;
    }

    /**
     * Returns the first generation of the jobs in {@code history} that started after that of {@code finding}, unless that has one.
     * Such a job was submitted during the rolling upgrade.
     */
    private OptionalLong findLaterGeneration(Collection<JobRecord> history, Finding finding) {
        if (history.stream()
                .anyMatch(record -> record.jobUuid().equals(finding.identity().jobUuid()))) {
            return OptionalLong.empty();
        }
        return history.stream()
                .filter(record -> (startMillisByUuid.containsKey(record.jobUuid()) || hasWatermark(record))
                        && getStartMillis(record.identity()) > getStartMillis(finding.identity()))
                .mapToLong(JobRecord::generation)
                .min();
    }

    /** A job without a first entry has a watermark, and so is the last of its name. */
    private long getStartMillis(Identity job) {
        return startMillisByUuid.getOrDefault(job.jobUuid(), Long.MAX_VALUE);
    }

    private boolean hasWatermark(JobRecord record) {
        JobWatermark watermark = table.getWatermarks().get(record.job());
        return watermark != null && watermark.jobUuid().equals(record.jobUuid());
    }

    /**
     * A first entry of 0.3.0 names no table, and such a ledger without a watermark is the same after a restore as after the
     * watermark's removal. Its record has no table UUID, so that it counts like one of an earlier table with this name.
     */
    private void scanLedger(String jobUuid) {
        String directory = table.getLocations().getLedgerDirectory(jobUuid);
        String tableUuid = table.getMetadata().uuid();
        for (LedgerEntry entry : new Ledger(store.storage(), directory).readAttempts(1)) {
            startMillisByUuid.merge(jobUuid, entry.getClosedAtUnixMs(), Math::min);
            boolean isOwn = entry.getTable().equals(table.getName());
            if ((isOwn || entry.getTable().isEmpty()) && !hasSavedEpoch(entry.getJob(), jobUuid)) {
                findings.add(new Finding(
                        new Identity(entry.getJob(), jobUuid, isOwn ? tableUuid : "", entry.getCatalogId(), directory),
                        new Event(State.MIGRATED, 0, SavedPosition.NONE),
                        Optional.empty()));
            }
        }
        Pattern name =
                Pattern.compile("/deleted-([^/]*)-" + Hashing.crc32c().hashString(table.getName(), UTF_8) + "-[0-9]+$");
        Streams.stream(store.storage().listObjects(directory + TableFiles.DELETED_JOB_PREFIX))
                .forEach(object -> {
                    Matcher match = name.matcher(object.location());
                    if (match.find()) {
                        DeletedJob deleted = JsonProperties.parseValue(
                                object.location(),
                                new String(store.storage().getObject(object.location()), UTF_8),
                                DeletedJob.class);
                        startMillisByUuid.putIfAbsent(
                                jobUuid, object.modifiedAt().toEpochMilli());
                        findings.add(new Finding(
                                new Identity(deleted.job(), jobUuid, tableUuid, match.group(1), directory),
                                new Event(State.DELETED, 0, deleted.toSavedPosition()),
                                Optional.of(object.location())));
                    }
                });
    }

    private boolean hasSavedEpoch(String job, String jobUuid) {
        JobWatermark watermark = table.getWatermarks().get(job);
        return watermark != null && watermark.jobUuid().equals(jobUuid) && watermark.epoch() > 0;
    }

    private void scanWatermark(String job, JobWatermark watermark) {
        long generation = 0;
        SavedPosition saved = new SavedPosition(
                watermark.epoch(), "", watermark.rowCount() + watermark.deadLetterCount(), List.of(), List.of());
        try {
            generation = table.findSourceTime(job).orElseThrow().generation() - (table.isRetired(job) ? 1 : 0);
            saved = SavedPosition.of(
                    store.readSavedPosition(job, table.findWatermark(job).orElseThrow()));
        } catch (InvalidJobException ignored) {
            // A damaged property or a lost ledger entry stops only its own job. The record then has no offsets.
        }
        findings.add(new Finding(
                table.identifyJob(job, catalogId), new Event(State.MIGRATED, generation, saved), Optional.empty()));
    }
}
