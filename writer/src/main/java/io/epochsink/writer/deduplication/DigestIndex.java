package io.epochsink.writer.deduplication;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochsink.protocol.KeyFileNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A sequence of 128-bit digests with a hash index, in 24 to 32 bytes for each. A bucket's chain leads from its newest entry to older
 * ones, so a lookup ignores a prefix of the sequence at no cost, and removing a suffix restores the earlier index exactly.
 */
final class DigestIndex {
    static final int BLOCK_SIZE = 256;

    /** The digest, and the low 32 bits of the index of the previous entry in its bucket. */
    private static final int ENTRY_INTS = 5;

    private static final int LINK = 4;

    private final List<int[]> blocks = new ArrayList<>();
    private long firstBlock;
    private long startIndex;
    private long endIndex;
    private int[] buckets = new int[0];

    /** The caller fills the range with {@link #importDigests}, and then calls {@link #rebuildBuckets}. */
    DigestIndex(long startIndex, long endIndex) {
        this.startIndex = startIndex;
        this.endIndex = endIndex;
        firstBlock = startIndex / BLOCK_SIZE;
        while ((firstBlock + blocks.size()) * BLOCK_SIZE < endIndex) {
            blocks.add(new int[BLOCK_SIZE * ENTRY_INTS]);
        }
    }

    long getEndIndex() {
        return endIndex;
    }

    /** Returns whether an entry at {@code firstIndex} or later equals the four ints of {@code digest}. */
    boolean containsDigest(int[] digest, long firstIndex) {
        long index = endIndex;
        int link = buckets[digest[0] & (buckets.length - 1)];
        while (true) {
            // A link that is 2^32 entries old leads into another chain, which is harmless.
            int distance = (int) index - link;
            index -= distance;
            if (distance <= 0 || index < firstIndex) {
                return false;
            }
            int[] block = getBlock(index);
            int offset = getOffset(index);
            if (block[offset + 1] == digest[1]
                    && block[offset] == digest[0]
                    && block[offset + 2] == digest[2]
                    && block[offset + 3] == digest[3]) {
                return true;
            }
            link = block[offset + LINK];
        }
    }

    void appendDigest(int[] digest) {
        if (endIndex / BLOCK_SIZE == firstBlock + blocks.size()) {
            blocks.add(new int[BLOCK_SIZE * ENTRY_INTS]);
        }
        System.arraycopy(digest, 0, getBlock(endIndex), getOffset(endIndex), LINK);
        linkEntry(endIndex++);
        if (endIndex - startIndex > buckets.length) {
            rebuildBuckets();
        }
    }

    void removeFrom(long index) {
        while (endIndex > index) {
            endIndex--;
            int[] block = getBlock(endIndex);
            int offset = getOffset(endIndex);
            buckets[block[offset] & (buckets.length - 1)] = block[offset + LINK];
        }
    }

    void removeBefore(long index) {
        blocks.subList(0, (int) (index / BLOCK_SIZE - firstBlock)).clear();
        firstBlock = index / BLOCK_SIZE;
        startIndex = index;
        if (buckets.length > Math.max(BLOCK_SIZE, 3 * (endIndex - startIndex))) {
            rebuildBuckets();
        }
    }

    /** Returns the digests from {@code firstIndex} on. */
    ByteString exportDigests(long firstIndex) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact((endIndex - firstIndex) * KeyFileNames.DIGEST_BYTES));
        for (long index = firstIndex; index < endIndex; index++) {
            int[] block = getBlock(index);
            for (int word = 0; word < LINK; word++) {
                bytes.putInt(block[getOffset(index) + word]);
            }
        }
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    /** Ignores the digests before the start of the sequence. */
    void importDigests(long firstIndex, ByteString digests) {
        ByteBuffer bytes = digests.asReadOnlyByteBuffer().slice();
        long index = Math.max(firstIndex, startIndex);
        bytes.position(Math.toIntExact((index - firstIndex) * KeyFileNames.DIGEST_BYTES));
        for (; bytes.hasRemaining(); index++) {
            int[] block = getBlock(index);
            for (int word = 0; word < LINK; word++) {
                block[getOffset(index) + word] = bytes.getInt();
            }
        }
    }

    void rebuildBuckets() {
        buckets = new int[Math.toIntExact(LongMath.ceilingPowerOfTwo(Math.max(BLOCK_SIZE, endIndex - startIndex)))];
        Arrays.fill(buckets, (int) (startIndex - 1));
        for (long index = startIndex; index < endIndex; index++) {
            linkEntry(index);
        }
    }

    private void linkEntry(long index) {
        int[] block = getBlock(index);
        int offset = getOffset(index);
        int bucket = block[offset] & (buckets.length - 1);
        block[offset + LINK] = buckets[bucket];
        buckets[bucket] = (int) index;
    }

    private int[] getBlock(long index) {
        return blocks.get((int) (index / BLOCK_SIZE - firstBlock));
    }

    private static int getOffset(long index) {
        return (int) (index & (BLOCK_SIZE - 1)) * ENTRY_INTS;
    }
}
