package io.epochsink.coordinator.job.budget;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The {@link PartitionSample} of the partitions that one staging group has recently staged. */
final class RecentPartitions {
    /** It represents about as many partitions as one report can describe. */
    private static final int MAX_SAMPLE_COUNT = 1_024;

    private final Set<Integer> hashes = new LinkedHashSet<>();

    /** Adds the sample of a report, and returns an estimate of how many of its files had a known partition. */
    int addSample(List<Integer> sampledHashes) {
        int repeatedCount = 0;
        for (Integer hash : sampledHashes) {
            if (!hashes.add(hash)) {
                repeatedCount += PartitionSample.INTERVAL;
            } else if (hashes.size() > MAX_SAMPLE_COUNT) {
                hashes.remove(hashes.iterator().next());
            }
        }
        return repeatedCount;
    }
}
