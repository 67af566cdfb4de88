package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.parquet.RowBlock;
import io.epochsink.parquet.RowBlockCodec;
import io.epochsink.parquet.RowGroupCodec;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.PartitionValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The compressed pages and the decoded rows of one file that is not complete yet. It is thread-safe. */
final class FileBuilder {
    /** What the {@link EpochBuilder}, whose lock guards it, has reserved for the encoded copy of a batched file. */
    long reservedCopyBytes;
    /** Whether the file is stored before the close, and takes no more rows. The same lock guards it. */
    boolean isTaken;
    /** Whether the previous file of the partition was taken. The same lock guards it. */
    boolean isContinuation;

    private final ParquetLayout layout;
    private final List<PartitionValue> partition;
    private final List<RowBlock> blocks = new ArrayList<>();
    private @Nullable ParquetFileWriter writer;
    private long decodedBytes;
    private long uncompressedBytes;
    private int maxBlockBytes;

    FileBuilder(ParquetLayout layout, List<PartitionValue> partition) {
        this.layout = layout;
        this.partition = partition;
    }

    synchronized void addBlock(RowBlock block) {
        blocks.add(block);
        decodedBytes += block.getSizeBytes();
        uncompressedBytes += block.getSizeBytes();
        maxBlockBytes = Math.max(maxBlockBytes, block.getSizeBytes());
    }

    synchronized long getDecodedBytes() {
        return decodedBytes;
    }

    /** Returns the size of the rows that {@link #compressRows} has not taken. */
    synchronized long getUncompressedBytes() {
        return uncompressedBytes;
    }

    synchronized long getCompressedBytes() {
        return writer == null ? 0 : writer.getSizeBytes();
    }

    synchronized int getMaxBlockBytes() {
        return maxBlockBytes;
    }

    /** Returns the maximum long if the partition has too many rows to be sent inline. */
    synchronized long computeInlineBytes() {
        return writer != null || isContinuation ? Long.MAX_VALUE : RowBlockCodec.computeUncompressedBytes(blocks);
    }

    synchronized InlineRows encodeInlineRows(boolean acceptsRowGroups) {
        InlineRows.Builder rows = acceptsRowGroups && RowGroupCodec.isSuitableSize(decodedBytes, layout)
                ? RowGroupCodec.encodeRowGroup(blocks, layout)
                : RowBlockCodec.encodeBlocks(blocks);
        return rows.addAllPartition(partition).build();
    }

    /** Moves the rows so far to pages, and leaves the file open for more. */
    synchronized void compressRows() {
        if (writer == null) {
            writer = new ParquetFileWriter(layout);
        }
        writer.appendBlocks(blocks);
        blocks.clear();
        uncompressedBytes = 0;
        maxBlockBytes = 0;
    }

    /** Frees the rows before the pages are concatenated, so at most two copies of the file exist. */
    synchronized EncodedFile encodeFile() {
        ParquetFileWriter fileWriter = writer == null ? new ParquetFileWriter(layout) : writer;
        writer = null;
        fileWriter.writeBlocks(blocks);
        blocks.clear();
        EncodedFile file = fileWriter.finishFile();
        return new EncodedFile(
                file.content(),
                file.description().toBuilder().addAllPartition(partition).build());
    }
}
