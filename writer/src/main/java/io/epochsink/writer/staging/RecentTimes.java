package io.epochsink.writer.staging;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The event times of a slice's latest records, among which a small minority cannot lead. See journal/source-time.md. */
final class RecentTimes {
    static final long NO_TIME = Long.MIN_VALUE;

    private static final int CAPACITY = 128;
    private static final int INITIAL_CAPACITY = 8;
    private static final long MIN_GAP_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** A gap is at least this many times the usual distance between two times. */
    private static final int GAP_FACTOR = 10;

    /** One of each this many distances can be a pause. A distance that recurs more often is part of the usual pattern. */
    private static final int DISTANCES_PER_PAUSE = 16;

    /** The gaps between regular bursts differ by at most this fraction. */
    private static final double MAX_GAP_DEVIATION = 0.1;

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

    /**
     * Returns the highest time that no gap separates from the median. A gap below the upper quartile does not count if
     * the slice has moved past it, nor does one between regular bursts.
     */
    long getSupportedMicros() {
        if (sortedCount != addedCount) {
            sortedCount = addedCount;
            supportedMicros = computeSupportedMicros();
        }
        return supportedMicros;
    }

    private long computeSupportedMicros() {
        // In the order of their arrival, the times are nearly sorted.
        long[] sorted = new long[(int) Math.min(addedCount, CAPACITY)];
        int oldestIndex = (int) ((addedCount - sorted.length) % CAPACITY);
        System.arraycopy(micros, oldestIndex, sorted, 0, sorted.length - oldestIndex);
        System.arraycopy(micros, 0, sorted, sorted.length - oldestIndex, oldestIndex);
        Arrays.sort(sorted);
        int quartileIndex = sorted.length * 3 / 4;
        if (sorted[quartileIndex] == NO_TIME) {
            return NO_TIME;
        }
        int medianIndex = sorted.length / 2;
        while (sorted[medianIndex] == NO_TIME) {
            medianIndex++;
        }
        int index = medianIndex;
        while (index + 1 < sorted.length
                && LongMath.saturatedSubtract(sorted[index + 1], sorted[index]) <= MIN_GAP_MICROS) {
            index++;
        }
        if (index + 1 == sorted.length) {
            return sorted[index];
        }
        long gapMicros = Math.max(
                MIN_GAP_MICROS, (long) (GAP_FACTOR * computeUsualDistance(sorted, medianIndex, quartileIndex)));
        while (index + 1 < sorted.length
                && (LongMath.saturatedSubtract(sorted[index + 1], sorted[index]) <= gapMicros
                        || (index < quartileIndex && isReachedByMajority(sorted[index + 1]))
                        || startsRegularBurst(sorted, index + 1, gapMicros))) {
            index++;
        }
        return sorted[index];
    }

    /**
     * Returns whether the gap before {@code startIndex} repeats the two gaps before it, and no record has arrived out of order across
     * any of the three. A clock that is fast by one period also gives such a gap, so the previous burst must be as large as its
     * predecessor, or the new one over half as large.
     */
    private boolean startsRegularBurst(long[] sorted, int startIndex, long gapMicros) {
        double distance = getDistanceBefore(sorted, startIndex);
        double tolerance = MAX_GAP_DEVIATION * distance;
        int[] starts = IntStream.iterate(
                        startIndex, index -> index > 0 && sorted[index - 1] != NO_TIME, index -> index - 1)
                .filter(index -> getDistanceBefore(sorted, index) > Math.min((double) gapMicros, tolerance))
                .limit(3)
                .toArray();
        if (starts.length < 3) {
            return false;
        }
        int burstSize = starts[1] - starts[2];
        return (startIndex - starts[1] >= burstSize || 2 * (sorted.length - startIndex) > burstSize)
                && IntStream.of(starts)
                        .allMatch(index -> Math.abs(getDistanceBefore(sorted, index) - distance) <= tolerance
                                && areOldestTimesBefore(index, sorted[index]));
    }

    private static double getDistanceBefore(long[] sorted, int index) {
        return (double) sorted[index] - (double) sorted[index - 1];
    }

    /** Returns whether the {@code count} times that were added first are all before {@code time}. */
    private boolean areOldestTimesBefore(int count, long time) {
        long firstIndex = Math.max(0, addedCount - CAPACITY);
        return IntStream.range(0, count).allMatch(index -> micros[(int) ((firstIndex + index) % CAPACITY)] < time);
    }

    /**
     * The mean distance from {@code firstIndex} to {@code lastIndex}, in which a pause counts only as much as the largest
     * distance that recurs up to {@code lastIndex}. The median would be 0 for records that arrive in bursts.
     */
    private static double computeUsualDistance(long[] sorted, int firstIndex, int lastIndex) {
        if (lastIndex - firstIndex <= 1) {
            // Fewer than eight times have no pattern.
            return (double) sorted[lastIndex] - (double) sorted[firstIndex];
        }
        int knownIndex = 0;
        while (sorted[knownIndex] == NO_TIME) {
            knownIndex++;
        }
        int distanceCount = lastIndex - knownIndex;
        int pauseCount = IntMath.divide(distanceCount, DISTANCES_PER_PAUSE, RoundingMode.UP);
        // In decreasing order. The last is the largest distance that is no pause.
        double[] largest = new double[pauseCount + 1];
        for (int index = knownIndex + 1; index <= lastIndex; index++) {
            double distance = getDistanceBefore(sorted, index);
            for (int rank = pauseCount; rank >= 0 && largest[rank] < distance; rank--) {
                largest[Math.min(rank + 1, pauseCount)] = largest[rank];
                largest[rank] = distance;
            }
        }
        double sum = 0;
        for (int index = firstIndex + 1; index <= lastIndex; index++) {
            sum += Math.min(getDistanceBefore(sorted, index), largest[pauseCount]);
        }
        return sum / (lastIndex - firstIndex);
    }

    /**
     * Returns whether most records, from the first at or after {@code time}, are at or after it. That holds after a pause,
     * whereas the records of a fast clock alternate with earlier ones.
     */
    private boolean isReachedByMajority(long time) {
        int balance = 0;
        boolean isReached = false;
        for (long index = Math.max(0, addedCount - CAPACITY); index < addedCount; index++) {
            if (micros[(int) (index % CAPACITY)] >= time) {
                isReached = true;
                balance++;
            } else if (isReached) {
                balance--;
            }
        }
        return balance > 0;
    }
}
