package io.epochsink.table.metadata;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.iceberg.TableMetadata;

/**
 * The value of the table property {@code epochsink.registered-jobs}: a hash of the UUID of each job that has had a watermark, oldest
 * first. The removal of a watermark leaves the hash, and a restore of the catalog removes both.
 */
public final class RegisteredJobs {
    public static final String PROPERTY = "epochsink.registered-jobs";

    private RegisteredJobs() {}

    /** Returns a test of whether a job UUID has had a watermark in {@code table}. */
    public static Predicate<String> readFrom(TableMetadata table) {
        Set<String> hashes = Set.copyOf(readHashes(table));
        return jobUuid -> hashes.contains(hashUuid(jobUuid));
    }

    /** Returns a function from a job UUID to its index in the order of registration, or to -1 if it has had no watermark. */
    public static ToIntFunction<String> readIndexes(TableMetadata table) {
        Map<String, Integer> indexes = new HashMap<>();
        readHashes(table).forEach(hash -> indexes.putIfAbsent(hash, indexes.size()));
        return jobUuid -> indexes.getOrDefault(hashUuid(jobUuid), -1);
    }

    /** Returns the new value, unless {@code base} has every one of {@code jobUuids}. */
    public static Optional<String> findNextValue(TableMetadata base, Collection<String> jobUuids) {
        Set<String> hashes = new LinkedHashSet<>(readHashes(base));
        return hashes.addAll(jobUuids.stream().map(RegisteredJobs::hashUuid).toList())
                ? Optional.of(String.join(",", hashes))
                : Optional.empty();
    }

    /** Returns the hashes of the jobs of {@code table} other than {@code currentUuids}, oldest first. */
    public static List<String> listRemovedHashes(TableMetadata table, Collection<String> currentUuids) {
        Set<String> hashes = new LinkedHashSet<>(readHashes(table));
        currentUuids.forEach(jobUuid -> hashes.remove(hashUuid(jobUuid)));
        return List.copyOf(hashes);
    }

    private static List<String> readHashes(TableMetadata table) {
        return Splitter.on(',').omitEmptyStrings().splitToList(table.property(PROPERTY, ""));
    }

    public static String hashUuid(String jobUuid) {
        return Hashing.crc32c().hashString(jobUuid, StandardCharsets.UTF_8).toString();
    }
}
