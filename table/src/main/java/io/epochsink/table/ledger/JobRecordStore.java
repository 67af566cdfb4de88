package io.epochsink.table.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.TableLocations;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The job records of all tables that have had one name. Methods block. */
public record JobRecordStore(ObjectStorage storage, String directory, Executor executor, JobRecordCache cache) {
    private static final int MAX_CONCURRENT_REQUESTS = 32;
    private static final String EXTENSION = ".job.json";

    public static JobRecordStore open(
            ObjectStorage storage, TableLocations locations, String table, Executor executor) {
        return open(storage, TableLocations.getLedgerRoot(locations), table, executor);
    }

    public static JobRecordStore open(ObjectStorage storage, String ledgerRoot, String table, Executor executor) {
        return new JobRecordStore(
                storage, ledgerRoot + "/jobs/" + hashText(table) + "/", executor, new JobRecordCache());
    }

    public JobRecordStore withCache(JobRecordCache sharedCache) {
        return new JobRecordStore(storage, directory, executor, sharedCache);
    }

    /** Returns every record, by its location. */
    public Map<String, JobRecord> readRecords() {
        return readRecordsOfJobs(job -> true);
    }

    public Map<String, JobRecord> readRecordsOfJobs(Predicate<String> includesJob) {
        return readRecordsOfJobs(includesJob, location -> Optional.empty());
    }

    /** {@code fallback} takes the location of a record whose read has failed. If it returns none, the call fails. */
    public Map<String, JobRecord> readRecordsOfJobs(
            Predicate<String> includesJob, Function<String, Optional<JobRecord>> fallback) {
        return readPrefix(directory, includesJob, fallback);
    }

    public Collection<JobRecord> readRecords(String job) {
        return readPrefix(directory + job + "/", name -> true, location -> Optional.empty())
                .values();
    }

    /** A repetition, also a late one by a deposed committer, stores the same object again. */
    public void addRecord(JobRecord.Identity identity, JobRecord.Event event) {
        storeRecord(createRecord(readRecords(identity.job()), identity, event));
    }

    /** {@code earlierRecords} are those of the job's name. */
    public static JobRecord createRecord(
            Collection<JobRecord> earlierRecords, JobRecord.Identity identity, JobRecord.Event event) {
        long lastGeneration =
                earlierRecords.stream().mapToLong(JobRecord::generation).max().orElse(0);
        long generation = earlierRecords.stream()
                .filter(record -> record.jobUuid().equals(identity.jobUuid()))
                .mapToLong(JobRecord::generation)
                .max()
                .orElse(lastGeneration + 1);
        return new JobRecord(generation, identity, event);
    }

    public void storeRecord(JobRecord record) {
        storage.putObject(
                getLocation(record), JsonProperties.formatValue(record).getBytes(UTF_8));
    }

    public String getLocation(JobRecord record) {
        return directory + record.job() + "/" + record.generation() + "-" + hashText(JsonProperties.formatValue(record))
                + EXTENSION;
    }

    /** As {@link PositionReader#readIntactPosition}. The record of a deleted job has the same offsets as its last ledger entry. */
    public JobPosition readSavedPosition(String job, Watermark watermark) {
        try {
            return PositionReader.readIntactPosition(storage, watermark);
        } catch (UncheckedIOException | InvalidJobException unreadableEntry) {
            return readRecords(job).stream()
                    .map(JobRecord::saved)
                    .filter(saved -> ByteString.fromHex(saved.digest()).equals(watermark.digest()))
                    .findFirst()
                    .orElseThrow(() -> unreadableEntry)
                    .toPosition();
        }
    }

    public <T> void runInParallel(Collection<T> items, Consumer<T> action) {
        CompletableFuture.allOf(Lists.partition(List.copyOf(items), items.size() / MAX_CONCURRENT_REQUESTS + 1).stream()
                        .map(batch -> CompletableFuture.runAsync(() -> batch.forEach(action), executor))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private Map<String, JobRecord> readPrefix(
            String prefix, Predicate<String> includesJob, Function<String, Optional<JobRecord>> fallback) {
        Map<String, JobRecord> records = new ConcurrentSkipListMap<>();
        runInParallel(
                Streams.stream(storage.listObjects(prefix))
                        .filter(object -> object.location().endsWith(EXTENSION))
                        .filter(object -> includesJob.test(parseJobName(object.location())))
                        .toList(),
                object -> {
                    String location = object.location();
                    try {
                        records.put(location, cache.getOrRead(object, () -> readRecord(location)));
                    } catch (RuntimeException error) {
                        records.put(location, fallback.apply(location).orElseThrow(() -> error));
                    }
                });
        return records;
    }

    public static long parseGeneration(String location) {
        return Long.parseLong(location.substring(location.lastIndexOf('/') + 1, location.lastIndexOf('-')));
    }

    public static String parseJobName(String location) {
        int end = location.lastIndexOf('/');
        return location.substring(location.lastIndexOf('/', end - 1) + 1, end);
    }

    private JobRecord readRecord(String location) {
        try {
            return JsonProperties.parseValue(location, new String(storage.getObject(location), UTF_8), JobRecord.class);
        } catch (InvalidJobException e) {
            // The response may have been truncated, so the error must cause a retry and fail no job.
            throw new IllegalStateException("The job record " + location + " is not JSON of a supported version", e);
        }
    }

    private static String hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
    }
}
