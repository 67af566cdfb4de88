package io.epochsink.writer.staging;

import com.google.common.math.LongMath;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import java.util.List;

/**
 * Keeps the descriptions of one request's data files within a size in the heap, as {@link ReportSizes} estimates it.
 *
 * <p>A file is admitted by the size of its description without column statistics. Those share what remains, because a
 * missing statistic only costs readers some pruning until the file is compacted, while a missing file ends the epoch.
 */
public final class DescriptionBudget {
    /** Stands for the name, the size and the row count of a file, and for the offsets of a few row groups. */
    private static final StagedFile TEMPLATE =
            StagedFile.newBuilder().setName("x".repeat(160)).build();

    private final long maxHeapBytes;

    private final int maxFileCount;
    private long admittedHeapBytes;
    private int fileCount;

    /** {@code maxHeapBytes} is a further limit, for the heap of this process. */
    public DescriptionBudget(StagingLimits limits, long maxHeapBytes) {
        this.maxHeapBytes = Math.min(
                maxHeapBytes,
                LongMath.saturatedMultiply(ReportSizes.HEAP_BYTES_PER_DESCRIPTION_BYTE, limits.maxDescriptionBytes()));
        maxFileCount = limits.maxFileCount();
    }

    /** The first file is always admitted. */
    public boolean hasSpace(List<PartitionValue> partition) {
        return fileCount == 0
                || (fileCount < maxFileCount && admittedHeapBytes + estimateMinHeapBytes(partition) <= maxHeapBytes);
    }

    public void addFile(List<PartitionValue> partition) {
        admittedHeapBytes += estimateMinHeapBytes(partition);
        fileCount++;
    }

    /** Once all files are admitted, returns {@code file} with the statistics of as many of its first columns as fit. */
    public StagedFile trimStatistics(StagedFile file) {
        return fileCount == 1 ? file : ReportSizes.trimStatistics(file, (maxHeapBytes - admittedHeapBytes) / fileCount);
    }

    private long estimateMinHeapBytes(List<PartitionValue> partition) {
        return ReportSizes.estimateHeapBytes(
                TEMPLATE.toBuilder().addAllPartition(partition).build());
    }
}
