package io.epochsink.protocol;

import com.google.common.collect.Iterables;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;

/** The heap that a coordinator needs for a report: its parsed messages, and their manifest entries. */
public final class ReportSizes {
    /** The heap that one byte of {@code FileBudget.max_description_bytes} stands for. */
    public static final int HEAP_BYTES_PER_DESCRIPTION_BYTE = 16;

    private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 4;
    private static final int HEAP_BYTES_PER_FILE = 800;
    private static final int HEAP_BYTES_PER_ELEMENT = 130;

    private ReportSizes() {}

    public static long estimateHeapBytes(Report report) {
        long heapBytes = (long) HEAP_BYTES_PER_SERIALIZED_BYTE * report.getSerializedSize();
        for (StagedFile file : Iterables.concat(report.getFilesList(), report.getDeadLetterFilesList())) {
            heapBytes += estimateObjectBytes(file);
        }
        for (InlineRows rows : report.getInlineRowsList()) {
            // The content is held once, and the encoded file is not larger than the uncompressed rows.
            heapBytes += HEAP_BYTES_PER_FILE
                    + (long) HEAP_BYTES_PER_ELEMENT * rows.getPartitionCount()
                    + Integer.toUnsignedLong(rows.getUncompressedBytes())
                    - (HEAP_BYTES_PER_SERIALIZED_BYTE - 1L) * rows.getContent().size();
        }
        return heapBytes;
    }

    /** Returns what {@code file} adds to the estimate of its report. */
    public static long estimateHeapBytes(StagedFile file) {
        return estimateObjectBytes(file) + estimateContentBytes(file);
    }

    /** Returns what {@code column} adds to the estimate of its file. */
    public static long estimateHeapBytes(ColumnStatistics column) {
        return HEAP_BYTES_PER_ELEMENT + estimateContentBytes(column);
    }

    /** Returns {@code file} with the statistics of as many of its first columns as fit {@code maxHeapBytes}. */
    public static StagedFile trimStatistics(StagedFile file, long maxHeapBytes) {
        long remainingBytes = maxHeapBytes;
        for (int index = 0; index < file.getColumnsCount(); index++) {
            remainingBytes -= ReportSizes.estimateHeapBytes(file.getColumns(index));
            if (remainingBytes < 0) {
                return file.toBuilder()
                        .clearColumns()
                        .addAllColumns(file.getColumnsList().subList(0, index))
                        .build();
            }
        }
        return file;
    }

    private static long estimateObjectBytes(StagedFile file) {
        long elementCount = (long) file.getColumnsCount() + file.getPartitionCount() + file.getSplitOffsetsCount();
        return HEAP_BYTES_PER_FILE + HEAP_BYTES_PER_ELEMENT * elementCount;
    }

    private static long estimateContentBytes(MessageLite message) {
        return (long) HEAP_BYTES_PER_SERIALIZED_BYTE
                * CodedOutputStream.computeMessageSize(Report.FILES_FIELD_NUMBER, message);
    }
}
