package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.PageCodec;
import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Writes and reads the blocks of the spill files of one sort. It compresses only when they would take too much space. */
final class SpillCodec {
    private static final PageCodec ZSTD = PageCompressor.createZstdCodec(-1);

    /** The JDK keeps a native buffer of the largest transfer for each thread. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final ByteSink content = new ByteSink(0);
    private final ByteSink compressed = new ByteSink(0);
    private long uncompressedBudgetBytes;

    record Block(int contentBytes, int storedBytes, boolean isCompressed, long checksum) {}

    /** The first {@code uncompressedBudgetBytes} are stored as they are. */
    SpillCodec(long uncompressedBudgetBytes) {
        this.uncompressedBudgetBytes = uncompressedBudgetBytes;
    }

    Block writeBlock(RowBatch batch, int firstRow, int endRow, FileChannel channel) throws IOException {
        content.truncate(0);
        for (ColumnVector column : batch.columns()) {
            if (column.isRepeated) {
                writeSection(column.repetitionLevels, column.getEntryOffset(firstRow), column.getEntryOffset(endRow));
            }
            writeSection(column.definitionLevels, column.getEntryOffset(firstRow), column.getEntryOffset(endRow));
            writeSection(column.values, column.getValueOffset(firstRow), column.getValueOffset(endRow));
        }
        uncompressedBudgetBytes -= content.getSize();
        boolean isCompressed = uncompressedBudgetBytes < 0;
        if (isCompressed) {
            ZSTD.compressPage(content, compressed);
        }
        ByteSink stored = isCompressed ? compressed : content;
        for (int offset = 0; offset < stored.getSize(); ) {
            offset += channel.write(wrapTransfer(stored, offset));
        }
        return new Block(content.getSize(), stored.getSize(), isCompressed, computeChecksum(stored));
    }

    /** {@code target} is empty. */
    void readBlock(Block block, FileChannel channel, RowBatch target) throws IOException {
        content.truncate(0);
        content.allocate(block.storedBytes());
        for (int offset = 0; offset < block.storedBytes(); ) {
            int readBytes = channel.read(wrapTransfer(content, offset));
            if (readBytes < 0) {
                throw new EOFException("a temporary file of the sort is truncated");
            }
            offset += readBytes;
        }
        if (computeChecksum(content) != block.checksum()) {
            throw new IOException("a temporary file of the sort does not match its checksum");
        }
        byte[] bytes = block.isCompressed()
                ? PageCodec.decompressPage(
                        ZSTD.thriftCodec(), content.getArray(), 0, block.storedBytes(), block.contentBytes())
                : content.getArray();
        int offset = 0;
        for (ColumnVector column : target.columns()) {
            if (column.isRepeated) {
                offset = readSection(bytes, offset, column.repetitionLevels);
            }
            offset = readSection(bytes, offset, column.definitionLevels);
            offset = readSection(bytes, offset, column.values);
            column.indexRows();
        }
    }

    private void writeSection(ByteSink source, int start, int end) {
        content.writeInt(end - start);
        content.write(source.getArray(), start, end - start);
    }

    /** Returns the offset after the section. */
    private static int readSection(byte[] bytes, int offset, ByteSink target) {
        int length = LittleEndian.getInt(bytes, offset);
        target.write(bytes, offset + Integer.BYTES, length);
        return offset + Integer.BYTES + length;
    }

    private static ByteBuffer wrapTransfer(ByteSink buffer, int offset) {
        return ByteBuffer.wrap(buffer.getArray(), offset, Math.min(MAX_TRANSFER_BYTES, buffer.getSize() - offset));
    }

    private static long computeChecksum(ByteSink bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.getArray(), 0, bytes.getSize());
        return checksum.getValue();
    }
}
