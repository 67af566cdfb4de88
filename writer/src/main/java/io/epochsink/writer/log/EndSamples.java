package io.epochsink.writer.log;

import io.epochsink.protocol.Limits;
import java.util.Arrays;

/**
 * The sampled end offsets of one slice that its saved offset has not passed. Each sample states that every record that had
 * reached the slice by its time is before its end offset. See journal/saved-through.md.
 *
 * <p>It has a lock of its own, because the event loop reads it, and a rewind can hold the log's lock during disk reads.
 */
final class EndSamples {
    static final int MAX_SAMPLE_COUNT = 32;

    // The fields of a sample.
    private static final int UNIX_MILLIS = 0;
    private static final int END_OFFSET = 1;
    private static final int RECEIPT_NANOS = 2;
    private static final int FIELD_COUNT = 3;

    /** Ordered by every field. One array holds them, because a process samples thousands of slices in each epoch. */
    private long[] samples = new long[4 * FIELD_COUNT];

    private int sampleCount;

    synchronized void addSample(long unixMillis, long endOffset, long receiptNanos) {
        // A sample implies each earlier one whose end is not lower. A later time is from before a step back of the
        // clock.
        while (sampleCount > 0 && (getLatest(END_OFFSET) >= endOffset || getLatest(UNIX_MILLIS) > unixMillis)) {
            sampleCount--;
        }
        int start = FIELD_COUNT * sampleCount++;
        if (start == samples.length) {
            samples = Arrays.copyOf(samples, Math.min(2 * start, (MAX_SAMPLE_COUNT + 1) * FIELD_COUNT));
        }
        samples[start + UNIX_MILLIS] = unixMillis;
        samples[start + END_OFFSET] = endOffset;
        samples[start + RECEIPT_NANOS] = receiptNanos;
        if (sampleCount > MAX_SAMPLE_COUNT) {
            removeSamples(findDensestIndex(), 1);
        }
    }

    /** Keeps the latest sample that {@code savedOffset} has reached, and those after it. */
    synchronized void removeSuperseded(long savedOffset) {
        removeSamples(0, Math.max(0, findReachedIndex(savedOffset)));
    }

    synchronized boolean isLatestEndAfter(long offset) {
        return sampleCount > 0 && getLatest(END_OFFSET) > offset;
    }

    synchronized boolean isSampleOverdue(long nowNanos) {
        return sampleCount > 0 && nowNanos - getLatest(RECEIPT_NANOS) >= Limits.MAX_END_SAMPLE_AGE.toNanos();
    }

    synchronized SliceCoverage getCoverage(int slice, long offset, long nowNanos) {
        int index = findReachedIndex(offset);
        return new SliceCoverage(
                slice,
                sampleCount > 0,
                isSampleOverdue(nowNanos),
                index < 0 ? SliceCoverage.NO_TIME : getField(index, UNIX_MILLIS),
                index < 0 ? 0 : getField(index, RECEIPT_NANOS),
                sampleCount == 0 ? 0 : Math.max(0, getLatest(END_OFFSET) - offset));
    }

    private int findReachedIndex(long offset) {
        int index = sampleCount - 1;
        while (index >= 0 && getField(index, END_OFFSET) > offset) {
            index--;
        }
        return index;
    }

    /** Returns the sample whose neighbours are closest in time. It is never the oldest, so a slice that always lags advances. */
    private int findDensestIndex() {
        int densestIndex = 1;
        for (int index = 2; index < sampleCount - 1; index++) {
            if (getNeighbourDistance(index) < getNeighbourDistance(densestIndex)) {
                densestIndex = index;
            }
        }
        return densestIndex;
    }

    private long getNeighbourDistance(int index) {
        return getField(index + 1, UNIX_MILLIS) - getField(index - 1, UNIX_MILLIS);
    }

    private void removeSamples(int index, int count) {
        sampleCount -= count;
        System.arraycopy(
                samples,
                (index + count) * FIELD_COUNT,
                samples,
                index * FIELD_COUNT,
                (sampleCount - index) * FIELD_COUNT);
    }

    private long getLatest(int field) {
        return getField(sampleCount - 1, field);
    }

    private long getField(int index, int field) {
        return samples[index * FIELD_COUNT + field];
    }
}
