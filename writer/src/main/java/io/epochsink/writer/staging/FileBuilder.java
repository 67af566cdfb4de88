package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.parquet.RowBlock;
import io.epochsink.parquet.RowBlockCodec;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.PartitionValue;
import java.util.ArrayList;
import java.util.List;

/** The decoded rows of one file that is not encoded yet. It is thread-safe. */
final class FileBuilder {
    /** What the {@link EpochBuilder}, whose lock guards it, has reserved for the encoded copy of a batched file. */
    long reservedCopyBytes;

    private final ParquetLayout layout;
    private final List<PartitionValue> partition;
    private final List<RowBlock> blocks = new ArrayList<>();
    private long decodedBytes;
    private int maxBlockBytes;

    FileBuilder(ParquetLayout layout, List<PartitionValue> partition) {
        this.layout = layout;
        this.partition = partition;
    }

    synchronized void addBlock(RowBlock block) {
        blocks.add(block);
        decodedBytes += block.getSizeBytes();
        maxBlockBytes = Math.max(maxBlockBytes, block.getSizeBytes());
    }

    synchronized long getDecodedBytes() {
        return decodedBytes;
    }

    synchronized int getMaxBlockBytes() {
        return maxBlockBytes;
    }

    synchronized long computeInlineBytes() {
        return RowBlockCodec.computeUncompressedBytes(blocks);
    }

    synchronized InlineRows encodeInlineRows() {
        return RowBlockCodec.encodeBlocks(blocks).addAllPartition(partition).build();
    }

    /** Frees the rows before the pages are concatenated, so at most two copies of the file exist. */
    synchronized EncodedFile encodeFile() {
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(blocks);
        blocks.clear();
        EncodedFile file = writer.finishFile();
        return new EncodedFile(
                file.content(),
                file.description().toBuilder().addAllPartition(partition).build());
    }
}
