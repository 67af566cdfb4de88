package io.epochsink.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.JobDecoding;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.metadata.JsonProperties;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The {@link JobDecoding}s of one job name. A job has one definition at a time, so it cannot read records from both sides of a
 * change again after a restore of the catalog. Methods block.
 */
record DecodingHistory(JobRecordStore store, LoadedTable table, JobState job, String catalogId) {
    private static final int MAX_LISTED_COUNT = 20;

    /** Returns why the job must not continue at {@code position}. Otherwise it stores the job's keys, if they have changed. */
    Optional<String> checkAndStore(Checkpoint position, boolean isStateOutdated) {
        long recordCount = countRecords(position);
        SortedMap<String, JobDecoding> decodings = readDecodings();
        long sequence = computeNextSequence(decodings);
        removeUnrelated(decodings);
        List<String> lostChanges = decodings.entrySet().stream()
                .filter(entry -> !entry.getValue().changedKeys().isEmpty()
                        && entry.getValue().recordCount() > recordCount)
                .map(entry -> describeChange(entry.getKey(), entry.getValue()))
                .toList();
        if (!lostChanges.isEmpty()) {
            return Optional.of(
                    "Table %s has %d records of this job, and lacks later ones that were saved under different definitions, as after a restore of the catalog: %s. One definition would give some of these records other values. To continue, delete each named object and resume this job, and afterwards correct those rows"
                            .formatted(
                                    table.getName(),
                                    recordCount,
                                    String.join("; ", Iterables.limit(lostChanges, MAX_LISTED_COUNT))));
        }
        Optional<Map.Entry<String, JobDecoding>> last = findLastDecoding(decodings);
        List<String> changedKeys = last.map(
                        entry -> listChangedKeys(entry.getValue().keys(), JobDecoding.listKeys(job.getSpec())))
                .orElse(List.of());
        boolean hasEarlierTerm = last.filter(
                        entry -> job.getSpecTerm() < entry.getValue().specTerm())
                .isPresent();
        // A submission may be to another cluster, whose terms are not comparable.
        if (!changedKeys.isEmpty() && (isStateOutdated || (hasEarlierTerm && job.getAdopted()))) {
            return Optional.of(
                    "The coordinators' state lacks an update of this job, as after a restore of their disks: it last wrote to table %s with other values of %s (%s). Repeat the job's last update, and resume it"
                            .formatted(
                                    table.getName(),
                                    String.join(", ", Iterables.limit(changedKeys, MAX_LISTED_COUNT)),
                                    last.orElseThrow().getKey()));
        }
        // With an earlier term, the job's next update must be compared with the term of this state.
        if (last.isEmpty() || !changedKeys.isEmpty() || hasEarlierTerm) {
            storeDecoding(sequence, recordCount, changedKeys);
        }
        return Optional.empty();
    }

    /** Stores the job's keys if it has no decoding. Sequence 0 keeps a late upload from superseding a later decoding. */
    void storeIfEmpty() {
        SortedMap<String, JobDecoding> decodings = readDecodings();
        removeUnrelated(decodings);
        if (findLastDecoding(decodings).isEmpty()) {
            storeDecoding(0, countRecords(job.getCommitted()), List.of());
        }
    }

    private static long countRecords(Checkpoint position) {
        return position.getTotalRowCount() + position.getTotalDeadLetterCount();
    }

    private static long computeNextSequence(Map<String, JobDecoding> decodings) {
        return decodings.values().stream()
                        .mapToLong(JobDecoding::sequence)
                        .max()
                        .orElse(0)
                + 1;
    }

    private void removeUnrelated(Map<String, JobDecoding> decodings) {
        String jobUuid = getJobUuid();
        Predicate<String> isOwnCatalog = RecordedJobs.readOwnCatalogs(table, catalogId);
        // Another job that is registered has lost its watermark to an operator, and not to a restore.
        decodings
                .values()
                .removeIf(stored -> !stored.table().equals(job.getSpec().getTable())
                        || !isOwnCatalog.test(stored.catalogId())
                        || (!stored.jobUuid().equals(jobUuid) && table.isRegistered(stored.jobUuid())));
    }

    private Optional<Map.Entry<String, JobDecoding>> findLastDecoding(Map<String, JobDecoding> decodings) {
        String jobUuid = getJobUuid();
        return decodings.entrySet().stream()
                .filter(entry -> entry.getValue().jobUuid().equals(jobUuid))
                .max(Comparator.comparingLong(entry -> entry.getValue().sequence()));
    }

    /** A job that is not adopted has only a proposed UUID. */
    private String getJobUuid() {
        return table.findWatermark(job.getSpec().getName()).orElseThrow().jobUuid();
    }

    private static String describeChange(String location, JobDecoding decoding) {
        return "%s changed after %d records (%s)"
                .formatted(
                        String.join(", ", Iterables.limit(decoding.changedKeys(), MAX_LISTED_COUNT)),
                        decoding.recordCount(),
                        location);
    }

    private static List<String> listChangedKeys(Map<String, String> previous, Map<String, String> current) {
        return Sets.union(previous.keySet(), current.keySet()).stream()
                .filter(key -> !Objects.equals(previous.get(key), current.get(key)))
                .sorted()
                .toList();
    }

    private SortedMap<String, JobDecoding> readDecodings() {
        SortedMap<String, JobDecoding> decodings = new ConcurrentSkipListMap<>();
        store.runInParallel(
                Streams.stream(store.storage().listObjects(getDirectory()))
                        .map(StoredObject::location)
                        .filter(location -> location.endsWith(".json"))
                        .toList(),
                location -> decodings.put(
                        location, StoredRequirements.readObject(store.storage(), location, JobDecoding.class)));
        return decodings;
    }

    private void storeDecoding(long sequence, long recordCount, List<String> changedKeys) {
        JobDecoding decoding = new JobDecoding(
                getJobUuid(),
                job.getSpec().getTable(),
                catalogId,
                sequence,
                job.getSpecTerm(),
                recordCount,
                JobDecoding.listKeys(job.getSpec()),
                changedKeys);
        byte[] content = JsonProperties.formatValue(decoding).getBytes(UTF_8);
        String hash = Hashing.sha256().hashBytes(content).toString().substring(0, 32);
        store.storage().putObject(getDirectory() + sequence + "-" + hash + ".json", content);
    }

    private String getDirectory() {
        return table.getLocations().ledger() + "/decodings/" + job.getSpec().getName() + "/";
    }
}
