package io.epochsink.table.ledger;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of {@code count} disjoint sets of positions in a job's source. A reader of dead letters handles one at a time, so that its
 * memory does not grow with their number.
 */
public record OffsetPartition(int index, int count) {
    public static final OffsetPartition ALL = new OffsetPartition(0, 1);

    /** The offsets of a page share their partition, which keeps adjacent records in one range. */
    private static final int PAGE_BITS = 16;

    /** Returns partitions that each have about {@code maxRecordCount} or fewer of {@code recordCount} records. */
    public static List<OffsetPartition> listPartitions(long recordCount, long maxRecordCount) {
        int count = Math.toIntExact(LongMath.divide(Math.max(1, recordCount), maxRecordCount, RoundingMode.CEILING));
        return IntStream.range(0, count)
                .mapToObj(index -> new OffsetPartition(index, count))
                .toList();
    }

    public boolean containsOffset(String slice, long offset) {
        return count == 1
                || Math.floorMod(
                                Hashing.murmur3_32_fixed()
                                        .hashLong(((long) slice.hashCode() << 32) + (offset >> PAGE_BITS))
                                        .asInt(),
                                count)
                        == index;
    }

    /** Passes the parts of a range that are in this partition. */
    void filterRange(String slice, long startOffset, long endOffset, OffsetRanges.RangeConsumer consumer) {
        long pageEnd;
        for (long offset = startOffset; offset < endOffset; offset = pageEnd) {
            pageEnd = Math.min(endOffset - 1, offset | ((1 << PAGE_BITS) - 1)) + 1;
            if (containsOffset(slice, offset)) {
                consumer.acceptRange(offset, pageEnd);
            }
        }
    }
}
