package io.epochsink.writer.staging;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The event times of a slice's latest records, among which a small minority cannot lead. See journal/source-time.md. */
final class RecentTimes {
    static final long NO_TIME = Long.MIN_VALUE;

    private static final int CAPACITY = 128;
    private static final int INITIAL_CAPACITY = 8;
    private static final long MIN_GAP_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** A gap is at least this many times the usual distance between two times. */
    private static final int GAP_FACTOR = 10;

    /** A ring, once it has {@link #CAPACITY} elements. */
    private long[] micros = new long[INITIAL_CAPACITY];

    private long addedCount;
    /** The result of {@link #getSupportedMicros} for the first {@link #sortedCount} times. */
    private long supportedMicros = NO_TIME;

    private long sortedCount;

    void addTime(long time) {
        if (addedCount == micros.length && addedCount < CAPACITY) {
            micros = Arrays.copyOf(micros, CAPACITY);
        }
        micros[(int) (addedCount++ % CAPACITY)] = time;
    }

    /** Returns the times of this object, followed by {@code later}. It modifies neither. */
    RecentTimes concatenateTimes(RecentTimes later) {
        RecentTimes result = new RecentTimes();
        result.micros = micros.clone();
        result.addedCount = addedCount;
        for (long index = Math.max(0, later.addedCount - CAPACITY); index < later.addedCount; index++) {
            result.addTime(later.micros[(int) (index % CAPACITY)]);
        }
        return result;
    }

    /** Returns the highest time that no gap separates from the upper quartile. */
    long getSupportedMicros() {
        if (sortedCount != addedCount) {
            sortedCount = addedCount;
            supportedMicros = computeSupportedMicros();
        }
        return supportedMicros;
    }

    private long computeSupportedMicros() {
        long[] sorted = Arrays.copyOf(micros, (int) Math.min(addedCount, CAPACITY));
        Arrays.sort(sorted);
        int index = sorted.length * 3 / 4;
        if (sorted[index] == NO_TIME) {
            return NO_TIME;
        }
        int medianIndex = sorted.length / 2;
        while (sorted[medianIndex] == NO_TIME) {
            medianIndex++;
        }
        double usualMicros = ((double) sorted[index] - (double) sorted[medianIndex]) / Math.max(1, index - medianIndex);
        long gapMicros = Math.max(MIN_GAP_MICROS, (long) (GAP_FACTOR * usualMicros));
        while (index + 1 < sorted.length && LongMath.saturatedSubtract(sorted[index + 1], sorted[index]) <= gapMicros) {
            index++;
        }
        return sorted[index];
    }
}
