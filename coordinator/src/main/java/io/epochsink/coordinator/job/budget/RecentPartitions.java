package io.epochsink.coordinator.job.budget;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.StagedFile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A sample, selected by hash, of the partitions for which one staging group has recently staged files. */
final class RecentPartitions {
    private static final int SAMPLING_INTERVAL = 16;
    /** It represents about as many partitions as one report can describe. */
    private static final int MAX_SAMPLE_COUNT = 1_024;

    private final Set<Integer> hashes = new LinkedHashSet<>();

    /** Adds the partitions of {@code files}, and returns an estimate of how many of the files had a known partition. */
    int addFiles(List<StagedFile> files) {
        int repeatedCount = 0;
        for (StagedFile file : files) {
            int hash = hashPartition(file);
            if (hash % SAMPLING_INTERVAL == 0 && !hashes.add(hash)) {
                repeatedCount += SAMPLING_INTERVAL;
            } else if (hashes.size() > MAX_SAMPLE_COUNT) {
                hashes.remove(hashes.iterator().next());
            }
        }
        return repeatedCount;
    }

    private static int hashPartition(StagedFile file) {
        Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
        file.getPartitionList().forEach(value -> hasher.putBytes(value.toByteArray()));
        return hasher.hash().asInt();
    }
}
