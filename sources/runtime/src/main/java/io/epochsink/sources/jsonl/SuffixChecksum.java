package io.epochsink.sources.jsonl;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * A CRC-32C of the bytes before an offset, from the start of the previous block. It depends only on the offset and the
 * content, so any reader can recompute it from at most two blocks.
 */
final class SuffixChecksum {
    /** The threads of all jobs can compute a checksum at once. */
    private static final int MAX_BUFFER_BYTES = 32 << 10;

    private final int blockBytes;
    private CRC32C sincePreviousBlock = new CRC32C();
    private CRC32C sinceCurrentBlock = new CRC32C();
    private long offset;
    private long blockSum;

    private SuffixChecksum(int blockBytes, long offset) {
        this.blockBytes = blockBytes;
        this.offset = offset;
    }

    static SuffixChecksum readChecksum(FileChannel file, long offset, int blockBytes) throws IOException {
        long startOffset = Math.max(0, offset / blockBytes - 1) * blockBytes;
        SuffixChecksum checksum = new SuffixChecksum(blockBytes, startOffset);
        checksum.addRange(file, offset);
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
                blockSum += Hashing.murmur3_32_fixed()
                        .hashLong((offset / blockBytes) << Integer.SIZE | sinceCurrentBlock.getValue())
                        .asInt();
                sincePreviousBlock = sinceCurrentBlock;
                sinceCurrentBlock = new CRC32C();
            }
        }
    }

    /** Adds the bytes up to {@code endOffset}. Returns false if {@code file} ends before it. */
    boolean addRange(FileChannel file, long endOffset) throws IOException {
        byte[] buffer = new byte[(int) Math.min(MAX_BUFFER_BYTES, Math.max(0, endOffset - offset))];
        while (offset < endOffset) {
            int length = FileBytes.readInto(file, offset, buffer, (int) Math.min(buffer.length, endOffset - offset));
            if (length == 0) {
                return false;
            }
            addBytes(buffer, 0, length);
        }
        return true;
    }

    long getOffset() {
        return offset;
    }

    /** Returns the sum of the hashes of the complete blocks that this has read, each with its index. */
    long getBlockSum() {
        return blockSum;
    }

    /** Never returns 0, which stands for an unknown fingerprint. */
    long getFingerprint() {
        return sincePreviousBlock.getValue() + 1;
    }
}
