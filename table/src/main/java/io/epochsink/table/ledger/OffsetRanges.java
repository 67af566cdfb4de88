package io.epochsink.table.ledger;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A set of offsets, as delta-encoded half-open ranges of 3 to 5 bytes each. The records of a file have byte offsets, so each
 * is a range of its own. An addition is buffered until the next read, which encodes the set again.
 */
final class OffsetRanges {
    private static final int BLOCK_RANGE_COUNT = 64;
    private static final int MAX_VARINT_BYTES = 10;
    private static final long[] NO_OFFSETS = {};

    interface RangeConsumer {
        void acceptRange(long startOffset, long endOffset);
    }

    /** {@code deltas} has two varints for each range: its distance from the previous end or {@code startOffset}, and its length. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Block(long startOffset, byte[] deltas) {
        void forEachRange(RangeConsumer consumer) {
            CodedInputStream input = CodedInputStream.newInstance(deltas);
            try {
                long endOffset = startOffset;
                while (!input.isAtEnd()) {
                    long rangeStart = endOffset + input.readUInt64();
                    endOffset = rangeStart + input.readUInt64();
                    consumer.acceptRange(rangeStart, endOffset);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The ranges are ascending, and neither overlap nor touch. */
    private List<Block> blocks = List.of();

    private long[] pendingStarts = NO_OFFSETS;
    private long[] pendingEnds = NO_OFFSETS;
    private int pendingCount;

    void addRange(long startOffset, long endOffset) {
        if (pendingCount == pendingStarts.length) {
            // A buffer that grows with the set keeps the work of all merges linear.
            if (pendingCount >= Math.max(BLOCK_RANGE_COUNT, blocks.size() * (BLOCK_RANGE_COUNT / 8))) {
                mergePendingRanges();
            }
            pendingStarts = Arrays.copyOf(pendingStarts, Math.max(4, 2 * pendingCount));
            pendingEnds = Arrays.copyOf(pendingEnds, pendingStarts.length);
        }
        pendingStarts[pendingCount] = startOffset;
        pendingEnds[pendingCount++] = endOffset;
    }

    boolean containsRange(long startOffset, long endOffset) {
        mergePendingRanges();
        int low = 0;
        int high = blocks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (blocks.get(middle).startOffset() <= startOffset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        boolean[] isContained = {false};
        if (low > 0) {
            blocks.get(low - 1)
                    .forEachRange((start, end) -> isContained[0] |= start <= startOffset && endOffset <= end);
        }
        return isContained[0];
    }

    /** Passes the ranges in ascending order. */
    void forEachRange(RangeConsumer consumer) {
        mergePendingRanges();
        blocks.forEach(block -> block.forEachRange(consumer));
    }

    private void mergePendingRanges() {
        if (pendingCount == 0) {
            return;
        }
        // The sorted starts and the sorted ends pair up to ranges with the same union.
        Arrays.sort(pendingStarts, 0, pendingCount);
        Arrays.sort(pendingEnds, 0, pendingCount);
        Merger merger = new Merger();
        blocks.forEach(block -> block.forEachRange(merger));
        blocks = merger.finishBlocks();
        pendingStarts = NO_OFFSETS;
        pendingEnds = NO_OFFSETS;
        pendingCount = 0;
    }

    /** Encodes the union of the pending ranges and the ascending ones that it accepts. */
    private final class Merger implements RangeConsumer {
        private final List<Block> merged = new ArrayList<>();

        /** The start and the end of each range of the next block. */
        private final long[] bounds = new long[2 * BLOCK_RANGE_COUNT];

        private final byte[] buffer = new byte[bounds.length * MAX_VARINT_BYTES];
        private int boundCount;
        private int pendingIndex;

        @Override
        public void acceptRange(long startOffset, long endOffset) {
            appendPendingRanges(startOffset);
            appendRange(startOffset, endOffset);
        }

        List<Block> finishBlocks() {
            appendPendingRanges(Long.MAX_VALUE);
            encodeBlock();
            return merged;
        }

        private void appendPendingRanges(long maxStartOffset) {
            for (; pendingIndex < pendingCount && pendingStarts[pendingIndex] <= maxStartOffset; pendingIndex++) {
                appendRange(pendingStarts[pendingIndex], pendingEnds[pendingIndex]);
            }
        }

        private void appendRange(long startOffset, long endOffset) {
            if (boundCount > 0 && startOffset <= bounds[boundCount - 1]) {
                bounds[boundCount - 1] = Math.max(bounds[boundCount - 1], endOffset);
                return;
            }
            if (boundCount == bounds.length) {
                encodeBlock();
            }
            bounds[boundCount++] = startOffset;
            bounds[boundCount++] = endOffset;
        }

        private void encodeBlock() {
            CodedOutputStream output = CodedOutputStream.newInstance(buffer);
            try {
                for (int index = 0; index < boundCount; index++) {
                    output.writeUInt64NoTag(bounds[index] - bounds[Math.max(0, index - 1)]);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            merged.add(new Block(bounds[0], Arrays.copyOf(buffer, output.getTotalBytesWritten())));
            boundCount = 0;
        }
    }
}
