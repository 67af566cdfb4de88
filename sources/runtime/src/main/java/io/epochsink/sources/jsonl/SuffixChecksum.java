package io.epochsink.sources.jsonl;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * A CRC-32C of the bytes before an offset, from the start of the previous block. It depends only on the offset and the
 * content, so any reader can recompute it from at most two blocks.
 */
final class SuffixChecksum {
    private final int blockBytes;
    private CRC32C sincePreviousBlock = new CRC32C();
    private CRC32C sinceCurrentBlock = new CRC32C();
    private long offset;

    private SuffixChecksum(int blockBytes, long offset) {
        this.blockBytes = blockBytes;
        this.offset = offset;
    }

    static SuffixChecksum readChecksum(FileChannel file, long offset, int blockBytes) throws IOException {
        long startOffset = Math.max(0, offset / blockBytes - 1) * blockBytes;
        SuffixChecksum checksum = new SuffixChecksum(blockBytes, startOffset);
        byte[] bytes = FileBytes.readRange(file, startOffset, (int) (offset - startOffset));
        checksum.addBytes(bytes, 0, bytes.length);
        return checksum;
    }

    void addBytes(byte[] bytes, int start, int end) {
        for (int index = start; index < end; ) {
            int blockRemainder = blockBytes - (int) (offset % blockBytes);
            int length = Math.min(end - index, blockRemainder);
            sincePreviousBlock.update(bytes, index, length);
            sinceCurrentBlock.update(bytes, index, length);
            index += length;
            offset += length;
            if (length == blockRemainder) {
                sincePreviousBlock = sinceCurrentBlock;
                sinceCurrentBlock = new CRC32C();
            }
        }
    }

    /** Never returns 0, which stands for an unknown fingerprint. */
    long getFingerprint() {
        return sincePreviousBlock.getValue() + 1;
    }
}
