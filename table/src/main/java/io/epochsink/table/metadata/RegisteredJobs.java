package io.epochsink.table.metadata;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.TableMetadata;

/**
 * The value of the table property {@code epochsink.registered-jobs}: a hash of the UUID of each job that has had a watermark, oldest
 * first. The removal of a watermark leaves the hash, and a restore of the catalog removes both.
 */
public final class RegisteredJobs {
    public static final String PROPERTY = "epochsink.registered-jobs";

    /** Twice the jobs of a cluster. Every commit pays for the size of the table's properties. */
    private static final int MAX_JOB_COUNT = 2_000;

    private RegisteredJobs() {}

    public static boolean containsJob(TableMetadata table, String jobUuid) {
        return readHashes(table).contains(hashUuid(jobUuid));
    }

    /** Returns the new value, unless {@code base} has every one of {@code jobUuids}. */
    public static Optional<String> findNextValue(TableMetadata base, Collection<String> jobUuids) {
        Set<String> hashes = new LinkedHashSet<>(readHashes(base));
        return hashes.addAll(jobUuids.stream().map(RegisteredJobs::hashUuid).toList())
                ? Optional.of(String.join(",", Iterables.skip(hashes, Math.max(0, hashes.size() - MAX_JOB_COUNT))))
                : Optional.empty();
    }

    private static List<String> readHashes(TableMetadata table) {
        return Splitter.on(',').omitEmptyStrings().splitToList(table.property(PROPERTY, ""));
    }

    private static String hashUuid(String jobUuid) {
        return Hashing.crc32c().hashString(jobUuid, StandardCharsets.UTF_8).toString();
    }
}
