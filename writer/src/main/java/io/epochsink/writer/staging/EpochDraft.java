package io.epochsink.writer.staging;

import io.epochsink.parquet.FileSizeBounds;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Admits the files and the memory of one request, within its limits and its lease. It is thread-safe. */
final class EpochDraft {
    /** The name, size and row count of a {@link StagedFile}. */
    private static final int FIXED_DESCRIPTION_BYTES = 160;

    private static final int SPLIT_OFFSET_BYTES = 5;
    /** More files are uploaded by their writers, in parallel, and not all by one coordinator node. */
    private static final int MAX_INLINE_PARTITION_COUNT = 64;

    private final StagingPlan plan;
    private final StagingLimits limits;
    private final StagingMemory.Lease lease;
    private final long maxBytes;
    private final Map<List<@Nullable Object>, FileDraft> lastFileByPartition = new HashMap<>();
    private final List<FileDraft> dataFiles = new ArrayList<>();
    private @Nullable FileDraft deadLetterFile;
    private long descriptionBytes;
    private long reservedBytes;
    private long refusedBytes;

    /** {@code maxBytes} limits the growth of {@code lease}. */
    EpochDraft(StagingPlan plan, StagingLimits limits, StagingMemory.Lease lease, long maxBytes) {
        this.plan = plan;
        this.limits = limits;
        this.lease = lease;
        this.maxBytes = maxBytes;
    }

    synchronized boolean tryReserveBytes(long byteCount) {
        long totalBytes = reservedBytes + byteCount;
        if (totalBytes > maxBytes || !lease.tryGrow(totalBytes)) {
            refusedBytes = totalBytes;
            return false;
        }
        reservedBytes = totalBytes;
        return true;
    }

    synchronized long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns the lease size that the last refused reservation needed. */
    synchronized long getRefusedBytes() {
        return refusedBytes;
    }

    /** Reserves {@code byteCount} and returns the partition's file, or does nothing and returns null at a limit. */
    synchronized @Nullable FileDraft tryReserveDataFile(List<@Nullable Object> partition, long byteCount) {
        FileDraft file = lastFileByPartition.get(partition);
        if (file != null && file.getDecodedBytes() < plan.maxDecodedFileBytes()) {
            return tryReserveBytes(byteCount) ? file : null;
        }
        List<PartitionValue> values = plan.partitioner().serializePartition(partition);
        long newDescriptionBytes = descriptionBytes + computeDescriptionBytes(values);
        boolean fitsReport =
                dataFiles.size() < limits.maxFileCount() && newDescriptionBytes <= limits.maxDescriptionBytes();
        if (!(fitsReport || dataFiles.isEmpty()) || !tryReserveFile(plan.sizeBounds(), byteCount)) {
            return null;
        }
        descriptionBytes = newDescriptionBytes;
        file = new FileDraft(plan.parquetLayout(), values);
        lastFileByPartition.put(partition, file);
        dataFiles.add(file);
        return file;
    }

    /** Like {@link #tryReserveDataFile}, for the request's only dead-letter file. */
    synchronized @Nullable FileDraft tryReserveDeadLetterFile(long byteCount) {
        if (deadLetterFile != null) {
            return tryReserveBytes(byteCount) ? deadLetterFile : null;
        }
        if (tryReserveFile(DeadLetterWriter.SIZE_BOUNDS, byteCount)) {
            deadLetterFile = new FileDraft(DeadLetterWriter.LAYOUT, List.of());
        }
        return deadLetterFile;
    }

    /** Removes the data files that fit the inline limits, the smallest first, and returns their rows. */
    synchronized List<InlineRows> takeInlineRows() {
        List<InlineRows> inlineRows = new ArrayList<>();
        if (dataFiles.size() > MAX_INLINE_PARTITION_COUNT) {
            return inlineRows;
        }
        dataFiles.sort(Comparator.comparingLong(FileDraft::getDecodedBytes));
        long remainingBytes = limits.maxInlineBytes();
        for (FileDraft file : dataFiles) {
            if (file.computeInlineBytes() > Math.min(limits.maxInlinePartitionBytes(), remainingBytes)) {
                break;
            }
            InlineRows rows = file.encodeInlineRows();
            remainingBytes -=
                    rows.getUncompressedBytes() + (long) rows.getContent().size();
            if (remainingBytes < 0) {
                break;
            }
            inlineRows.add(rows);
        }
        dataFiles.subList(0, inlineRows.size()).clear();
        return inlineRows;
    }

    synchronized int getDataFileCount() {
        return dataFiles.size();
    }

    /** Returns the data files, followed by the dead-letter file if there is one. */
    synchronized List<FileDraft> getFiles() {
        List<FileDraft> files = new ArrayList<>(dataFiles);
        if (deadLetterFile != null) {
            files.add(deadLetterFile);
        }
        return files;
    }

    private boolean tryReserveFile(FileSizeBounds bounds, long byteCount) {
        return tryReserveBytes(bounds.getFileOverheadBytes() + byteCount);
    }

    private long computeDescriptionBytes(List<PartitionValue> partition) {
        long maxRowGroupCount =
                plan.maxDecodedFileBytes() / plan.parquetLayout().getRowGroupBytes()
                        + MemoryBudget.MAX_ENCODER_THREAD_COUNT;
        return FIXED_DESCRIPTION_BYTES
                + plan.sizeBounds().descriptionBytes()
                + SPLIT_OFFSET_BYTES * maxRowGroupCount
                + StagedFile.newBuilder().addAllPartition(partition).build().getSerializedSize();
    }
}
