package io.epochsink.coordinator.job.budget;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import java.util.List;
import java.util.stream.Stream;

/** Samples partitions by their hash, so that all reports have the same partitions in their samples. */
final class PartitionSample {
    /** One in this many partitions is sampled. */
    static final int INTERVAL = 16;

    private PartitionSample() {}

    /** Returns the partition's hash for each file and each {@link InlineRows} of {@code report} whose partition is sampled. */
    static List<Integer> listHashes(Report report) {
        return Stream.concat(
                        report.getFilesList().stream().map(StagedFile::getPartitionList),
                        report.getInlineRowsList().stream().map(InlineRows::getPartitionList))
                .map(PartitionSample::hashPartition)
                .filter(hash -> hash % INTERVAL == 0)
                .toList();
    }

    private static int hashPartition(List<PartitionValue> partition) {
        Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
        partition.forEach(value -> hasher.putBytes(value.toByteArray()));
        return hasher.hash().asInt();
    }
}
