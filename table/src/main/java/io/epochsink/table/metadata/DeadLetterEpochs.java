package io.epochsink.table.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The value of a main table's property {@code epochsink.dead-letter-epochs.JOB}. It is committed with the dead letters, and
 * locates them after the removal of their job's watermark. A restore of the catalog reverts both properties together.
 *
 * @param tableUuid tells the value from one that was copied with the properties of another table
 * @param jobs each job with this name that has committed a dead letter, oldest first
 */
public record DeadLetterEpochs(String tableUuid, List<Entry> jobs) {
    public static final String PROPERTY_PREFIX = "epochsink.dead-letter-epochs.";

    /** The fields of a {@link JobWatermark} at or after the job's last dead letter. */
    public record Entry(String jobUuid, long epoch, String digest, String ledger, long deadLetterCount) {
        public Entry {
            requireNonNull(jobUuid, "job_uuid is missing");
            requireNonNull(ledger, "ledger is missing");
            checkArgument(digest != null && JobWatermark.isDigest(digest), "digest is not a SHA-256: %s", digest);
        }

        Watermark toWatermark() {
            return new Watermark(jobUuid, epoch, ByteString.fromHex(digest), ledger, epoch, deadLetterCount);
        }
    }

    public DeadLetterEpochs {
        jobs = List.copyOf(jobs);
    }

    /** Returns whether {@code table} has the property of any job. */
    public static boolean isPresentIn(TableMetadata table) {
        return table.properties().keySet().stream().anyMatch(key -> key.startsWith(PROPERTY_PREFIX));
    }

    /** Returns the new value for {@code job}, unless that of {@code base} covers every dead letter of {@code watermark}. */
    public static Optional<String> findNextValue(TableMetadata base, String job, JobWatermark watermark) {
        if (watermark.deadLetterCount() == 0) {
            return Optional.empty();
        }
        List<Entry> entries = new ArrayList<>(readEntries(base, job));
        if (entries.stream()
                .anyMatch(entry -> entry.jobUuid().equals(watermark.jobUuid())
                        && entry.deadLetterCount() == watermark.deadLetterCount())) {
            return Optional.empty();
        }
        entries.removeIf(entry -> entry.jobUuid().equals(watermark.jobUuid()));
        entries.add(new Entry(
                watermark.jobUuid(),
                watermark.epoch(),
                watermark.digest(),
                watermark.ledger(),
                watermark.deadLetterCount()));
        return Optional.of(JsonProperties.formatValue(new DeadLetterEpochs(base.uuid(), entries)));
    }

    /** See {@link io.epochsink.table.api.TableView#listRemovedWatermarks}. */
    public static Map<String, List<Watermark>> listRemovedWatermarks(
            TableMetadata table, Map<String, JobWatermark> watermarks) {
        Map<String, List<Watermark>> removedByJob = new TreeMap<>();
        for (String job : PropertyUtil.propertiesWithPrefix(table.properties(), PROPERTY_PREFIX)
                .keySet()) {
            JobWatermark current = watermarks.get(job);
            List<Watermark> removed = readEntries(table, job).stream()
                    .filter(entry -> current == null || !entry.jobUuid().equals(current.jobUuid()))
                    .map(Entry::toWatermark)
                    .toList();
            if (!removed.isEmpty()) {
                removedByJob.put(job, removed);
            }
        }
        return removedByJob;
    }

    /** A value that another client has made unreadable counts as removed, so that it stops no commit. */
    private static List<Entry> readEntries(TableMetadata table, String job) {
        try {
            return Optional.ofNullable(table.properties().get(PROPERTY_PREFIX + job))
                    .map(json -> JsonProperties.parseValue(PROPERTY_PREFIX + job, json, DeadLetterEpochs.class))
                    .filter(value -> table.uuid().equals(value.tableUuid()))
                    .map(DeadLetterEpochs::jobs)
                    .orElse(List.of());
        } catch (InvalidJobException unreadable) {
            return List.of();
        }
    }
}
