package io.epochsink.compaction.rewrite;

import com.google.common.primitives.Longs;
import io.epochsink.compaction.rewrite.columns.ColumnRewriter;
import io.epochsink.compaction.rewrite.columns.OutputFormat;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;

/**
 * The heap that one step of a rewrite needs. Every buffer has a limit, and holds no more than the step's input.
 * journal/compaction-memory.md has the measurements.
 *
 * @param columnCount the number of Parquet columns
 * @param storedBytes the size of the input files
 * @param decodedBytes at least their uncompressed size
 */
record MemoryEstimate(
        int columnCount, int fileCount, long rowCount, long storedBytes, long maxFileBytes, long decodedBytes) {
    private static final long MIB = 1 << 20;

    /** The prefetched files and one compressed row group. */
    private static final long MAX_INPUT_BYTES = 40 * MIB;

    private static final long MAX_PAGE_BYTES = 32 * MIB;
    private static final long MAX_UPLOAD_BYTES = 16 * MIB;
    private static final long MAX_MERGED_ROW_GROUP_BYTES = 40 * MIB;
    private static final long FOOTER_BYTES_PER_COLUMN = 600;
    private static final long MAX_PREFETCHED_FOOTER_BYTES = 128 * MIB;
    private static final long MAX_PREFETCHED_FILE_COUNT = 384;

    /** The empty buffers of the decoder, the sorter and the writer, and the footers. */
    private static final long CODEC_BYTES_PER_COLUMN = 32 << 10;

    private static final long MAX_PREFETCHED_FILE_BYTES = 16 * MIB;
    /** What a further encoding thread adds: buffers for compression, and larger batches. */
    private static final long ENCODER_THREAD_BYTES = 12 * MIB;
    /** A growable buffer takes up to this many times the bytes of its content. */
    private static final long BUFFER_EXPANSION = 2;
    /** The same for a dictionary with its hash table. */
    private static final long DICTIONARY_EXPANSION = 4;

    private static final long MAX_ROW_BYTES = 4 * MIB;
    private static final long HIGH_COMPRESSION_RATIO = 1_000;

    private static final long BYTES_PER_DELETE_KEY = 200;

    MemoryEstimate(int columnCount, List<LiveFile> group, long decodedBytes) {
        this(
                columnCount,
                group.size(),
                group.stream().mapToLong(live -> live.file().recordCount()).sum(),
                LiveFile.sumBytes(group),
                group.stream().mapToLong(LiveFile::getSizeBytes).max().orElse(0),
                decodedBytes);
    }

    long estimateMergeBytes() {
        return estimateTransferBytes()
                + Math.min(storedBytes, MAX_MERGED_ROW_GROUP_BYTES)
                + Math.min(
                        Math.min(fileCount, MAX_PREFETCHED_FILE_COUNT) * columnCount * FOOTER_BYTES_PER_COLUMN,
                        MAX_PREFETCHED_FOOTER_BYTES);
    }

    long estimateFinalRewriteBytes(OutputFormat format, int threadCount) {
        // The writer holds the Bloom filters and the bounds of each row group until the file ends. In the metrics mode
        // full, those are whole values.
        long rowBytes = Math.min(
                MAX_ROW_BYTES, Math.min(decodedBytes, storedBytes * HIGH_COMPRESSION_RATIO) / Math.max(1, rowCount));
        long pageBytes = BUFFER_EXPANSION
                * Longs.min(decodedBytes, columnCount * MIB + rowBytes, OutputFormat.MAX_OPEN_PAGE_BYTES);
        long readBytes = pageBytes
                + Math.min(
                        2 * storedBytes,
                        MAX_PREFETCHED_FILE_BYTES
                                + 2
                                        * Math.min(
                                                maxFileBytes,
                                                Math.max(MAX_MERGED_ROW_GROUP_BYTES, format.getRowGroupBytes())));
        long writeBytes = pageBytes
                + (format.getBloomFilterBytes() + 2 * rowBytes)
                        * Math.min(format.getMaxRowGroupCount(), 1 + storedBytes / format.getRowGroupBytes())
                + Math.min(decodedBytes, format.getRowGroupBytes())
                + DICTIONARY_EXPANSION
                        * Math.min(decodedBytes, format.getDictionaryMemoryBytes() / DICTIONARY_EXPANSION)
                + Math.min(3 * storedBytes, ColumnRewriter.getUploadBytes(threadCount))
                + (threadCount - 1) * ENCODER_THREAD_BYTES;
        // Each thread has a buffer and a sorted copy of it. The merge uses the memory of at least two buffers.
        long sortBytes = Math.max(2 * BUFFER_EXPANSION, (BUFFER_EXPANSION + 1) * threadCount)
                * Math.min(decodedBytes, ColumnRewriter.SORT_BUFFER_BYTES);
        // A sort has read all inputs before it writes.
        return threadCount * (columnCount * CODEC_BYTES_PER_COLUMN)
                + (format.getOrder().isSorted()
                        ? sortBytes + Math.max(threadCount * readBytes, writeBytes)
                        : readBytes + writeBytes);
    }

    /** Returns the heap that is needed to find the rows that {@code deletes} name in {@code file}. */
    static long estimateResolutionBytes(DataFile file, List<DeleteFile> deletes) {
        long keyBytes = deletes.stream()
                .mapToLong(delete -> Math.max(
                        delete.fileSizeInBytes(),
                        delete.recordCount()
                                * BYTES_PER_DELETE_KEY
                                * (DeleteFiles.isEqualityDelete(delete)
                                        ? delete.equalityFieldIds().size()
                                        : 1)))
                .sum();
        return Math.min(file.fileSizeInBytes(), MAX_INPUT_BYTES) + Math.min(keyBytes, DeletedRows.MAX_KEY_BYTES);
    }

    private long estimateTransferBytes() {
        return Math.min(storedBytes, MAX_INPUT_BYTES)
                + Math.min(decodedBytes, MAX_PAGE_BYTES)
                + Math.min(2 * storedBytes, MAX_UPLOAD_BYTES);
    }
}
