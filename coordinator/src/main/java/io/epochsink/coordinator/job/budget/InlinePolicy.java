package io.epochsink.coordinator.job.budget;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.FileBudget;
import java.util.List;

/**
 * Decides which outputs the groups of one job may send as inline rows. One node stores the file of each such partition, where
 * the groups would store theirs in parallel, so many partitions are combined only if many groups share them. See
 * journal/inline-rows.md.
 */
final class InlinePolicy {
    /** With fewer processes, combining their rows saves at most one file of each partition. */
    private static final int MIN_COMBINED_PROCESS_COUNT = 3;

    /** A few processes upload large outputs sooner than one coordinator does, and at nearly the same price. */
    private static final int INLINE_BYTES_PER_PROCESS = 32 << 10;

    /** A node stores this many files in less than a second. */
    private static final int MAX_PARTITION_COUNT = 1_024;

    /** Of all groups together. */
    private static final int MAX_UNSHARED_PARTITION_COUNT = 512;

    private static final int MIN_GROUPS_PER_SHARED_PARTITION = 8;

    private final int maxPartitionBytes;
    private final Multiset<Integer> sampledHashes = HashMultiset.create();

    InlinePolicy(int maxPartitionBytes) {
        this.maxPartitionBytes = maxPartitionBytes;
    }

    /** Adds the {@link PartitionSample} of a report. */
    void addSample(List<Integer> hashes) {
        sampledHashes.addAll(hashes);
    }

    /** Returns the limits for each partition of an epoch that is closing, from the reports since the previous call. */
    FileBudget startEpoch(int processCount) {
        int distinctCount = sampledHashes.elementSet().size();
        // One sampled partition can be the only partition, such as the present hour.
        boolean isShared = distinctCount > 1 && sampledHashes.size() >= MIN_GROUPS_PER_SHARED_PARTITION * distinctCount;
        boolean isDisjoint = !isShared && distinctCount * PartitionSample.INTERVAL > MAX_UNSHARED_PARTITION_COUNT;
        sampledHashes.clear();
        if (processCount < MIN_COMBINED_PROCESS_COUNT || isDisjoint) {
            return FileBudget.getDefaultInstance();
        }
        return FileBudget.newBuilder()
                .setMaxInlinePartitionBytes(Math.min(INLINE_BYTES_PER_PROCESS * processCount, maxPartitionBytes))
                .setMaxInlinePartitionCount(isShared ? MAX_PARTITION_COUNT : Limits.DEFAULT_INLINE_PARTITION_COUNT)
                .setAcceptsRowGroups(true)
                .build();
    }
}
