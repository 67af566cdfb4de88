package io.epochsink.compaction.rewrite.columns;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A temporary sequence of blocks of rows, which is written once and then read once. On POSIX systems it has no name, so a
 * killed process leaves none.
 */
final class SpillFile implements RowBatch.Sink, Closeable {
    private final FileChannel channel;
    private final SpillCodec codec;
    private final long targetBlockBytes;
    private final Deque<SpillCodec.Block> blocks = new ArrayDeque<>();
    private long maxBlockBytes;
    private long readOffset;

    SpillFile(SpillCodec codec, long targetBlockBytes) throws IOException {
        this.codec = codec;
        this.targetBlockBytes = targetBlockBytes;
        channel = FileChannel.open(
                Files.createTempFile("epochsink-sort-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void drainBatch(RowBatch batch) throws IOException {
        for (int firstRow = 0; firstRow < batch.getRowCount(); ) {
            int endRow = batch.findEndRow(firstRow, targetBlockBytes);
            maxBlockBytes = Math.max(maxBlockBytes, batch.getSizeBytes(firstRow, endRow));
            blocks.add(codec.writeBlock(batch, firstRow, endRow, channel));
            firstRow = endRow;
        }
        batch.clearRows();
    }

    /** Returns the memory that the largest block takes. */
    long getMaxBlockBytes() {
        return maxBlockBytes;
    }

    /** Replaces the rows of {@code target} by the next block. After the last, it deletes the file and returns false. */
    boolean readBlock(RowBatch target) throws IOException {
        target.clearRows();
        if (blocks.isEmpty()) {
            close();
            return false;
        }
        codec.readBlock(blocks.remove(), channel.position(readOffset), target);
        readOffset = channel.position();
        return true;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
