package io.epochsink.writer.deduplication;

import com.google.common.math.LongMath;
import io.epochsink.protocol.v1.BlockTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides from the source timestamps of a slice's keys which blocks of them have left the window. It uses quantiles, so that a few
 * wrong timestamps neither empty the window nor keep it growing.
 */
final class WindowClock {
    private static final int BLOCK_SIZE = DigestIndex.BLOCK_SIZE;

    /** Bounds the effect of a long run of timestamps from a fast clock. */
    private static final int MAX_EXPIRED_BLOCKS_PER_BLOCK = 4;

    private final List<BlockTimes> closedBlocks;
    private final long[] openTimes = new long[BLOCK_SIZE];
    private long firstBlock;

    WindowClock(long firstIndex, List<BlockTimes> closedBlocks) {
        this.closedBlocks = new ArrayList<>(closedBlocks);
        firstBlock = firstIndex / BLOCK_SIZE;
    }

    /** Returns whether the key at {@code index} closes a block. */
    boolean addTime(long index, long unixMillis) {
        int position = (int) (index % BLOCK_SIZE);
        openTimes[position] = unixMillis;
        if (position < BLOCK_SIZE - 1) {
            return false;
        }
        Arrays.sort(openTimes);
        closedBlocks.add(BlockTimes.newBuilder()
                .setLowUnixMs(openTimes[BLOCK_SIZE / 8])
                .setMedianUnixMs(openTimes[BLOCK_SIZE / 2])
                .setMaxUnixMs(openTimes[BLOCK_SIZE - 1])
                .build());
        return true;
    }

    /** Returns the window's new {@code firstIndex}, after a block was closed. */
    long advanceWindow(long firstIndex, long windowMillis) {
        long block = firstIndex / BLOCK_SIZE;
        long maxBlock = block + MAX_EXPIRED_BLOCKS_PER_BLOCK;
        while (block < maxBlock && hasExpired((int) (block - firstBlock), windowMillis)) {
            block++;
        }
        return Math.max(firstIndex, block * BLOCK_SIZE);
    }

    List<BlockTimes> listBlocksClosedFrom(long index) {
        return closedBlocks.subList((int) (index / BLOCK_SIZE - firstBlock), closedBlocks.size());
    }

    long[] copyOpenTimes(long endIndex) {
        return Arrays.copyOf(openTimes, (int) (endIndex % BLOCK_SIZE));
    }

    /** {@code times} are those of the open block when the slice had {@code endIndex} keys. */
    void rewindTo(long endIndex, long[] times) {
        listBlocksClosedFrom(endIndex).clear();
        System.arraycopy(times, 0, openTimes, 0, times.length);
    }

    void removeBefore(long index) {
        closedBlocks.subList(0, (int) (index / BLOCK_SIZE - firstBlock)).clear();
        firstBlock = index / BLOCK_SIZE;
    }

    /** A block whose time is over a window in the future expires with the first later block whose time is not. */
    private boolean hasExpired(int firstPosition, long windowMillis) {
        long nowMillis = closedBlocks.get(closedBlocks.size() - 1).getLowUnixMs();
        for (int position = firstPosition; position + 1 < closedBlocks.size(); position++) {
            BlockTimes block = closedBlocks.get(position);
            long medianMillis = Math.max(
                    block.getMedianUnixMs(), closedBlocks.get(position + 1).getMedianUnixMs());
            long blockMillis = Math.min(block.getMaxUnixMs(), LongMath.saturatedAdd(medianMillis, windowMillis));
            if (LongMath.saturatedSubtract(block.getMedianUnixMs(), nowMillis) <= windowMillis) {
                return LongMath.saturatedSubtract(nowMillis, blockMillis) > windowMillis
                        || (LongMath.saturatedSubtract(blockMillis, nowMillis) > windowMillis
                                && LongMath.saturatedSubtract(nowMillis, block.getMedianUnixMs()) > 2 * windowMillis);
            }
        }
        return false;
    }
}
