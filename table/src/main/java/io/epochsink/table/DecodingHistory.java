package io.epochsink.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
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
record DecodingHistory(JobRecordStore store, LoadedTable table, JobSpec spec, String catalogId) {
    private static final int MAX_LISTED_COUNT = 20;

    /** Returns why the job must not continue at {@code position}. Otherwise it stores the job's keys, if they have changed. */
    Optional<String> checkAndStore(Checkpoint position, boolean isStateOutdated) {
        String jobUuid = table.findWatermark(spec.getName()).orElseThrow().jobUuid();
        long recordCount = position.getTotalRowCount() + position.getTotalDeadLetterCount();
        SortedMap<String, JobDecoding> decodings = readDecodings();
        long lastSequence = decodings.values().stream()
                .mapToLong(JobDecoding::sequence)
                .max()
                .orElse(0);
        Predicate<String> isOwnCatalog = RecordedJobs.readOwnCatalogs(table, catalogId);
        // Another job that is registered has lost its watermark to an operator, and not to a restore.
        decodings
                .values()
                .removeIf(stored -> !stored.table().equals(spec.getTable())
                        || !isOwnCatalog.test(stored.catalogId())
                        || (!stored.jobUuid().equals(jobUuid) && table.isRegistered(stored.jobUuid())));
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
        SortedMap<String, String> keys = JobDecoding.listKeys(spec);
        Optional<Map.Entry<String, JobDecoding>> last = decodings.entrySet().stream()
                .filter(entry -> entry.getValue().jobUuid().equals(jobUuid))
                .max(Comparator.comparingLong(entry -> entry.getValue().sequence()));
        List<String> changedKeys = last.map(
                        entry -> listChangedKeys(entry.getValue().keys(), keys))
                .orElse(List.of());
        if (isStateOutdated && !changedKeys.isEmpty()) {
            return Optional.of(
                    "Table %s has epochs that the coordinators' state lacks, as after a restore of their disks, and this job had other values of %s then (%s). Repeat the job's last update, and resume it"
                            .formatted(
                                    table.getName(),
                                    String.join(", ", Iterables.limit(changedKeys, MAX_LISTED_COUNT)),
                                    last.orElseThrow().getKey()));
        }
        if (last.isEmpty() || !changedKeys.isEmpty()) {
            storeDecoding(new JobDecoding(
                    jobUuid, spec.getTable(), catalogId, lastSequence + 1, recordCount, keys, changedKeys));
        }
        return Optional.empty();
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

    private void storeDecoding(JobDecoding decoding) {
        byte[] content = JsonProperties.formatValue(decoding).getBytes(UTF_8);
        String hash = Hashing.sha256().hashBytes(content).toString().substring(0, 32);
        store.storage().putObject(getDirectory() + decoding.sequence() + "-" + hash + ".json", content);
    }

    private String getDirectory() {
        return table.getLocations().ledger() + "/decodings/" + spec.getName() + "/";
    }
}
