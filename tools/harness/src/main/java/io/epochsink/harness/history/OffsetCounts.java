package io.epochsink.harness.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How many times each (slice, offset) of one job occurs. Counts may be negative, so the content of a snapshot is the
 * sum of its files, and two contents are equal exactly if their difference is empty.
 */
public final class OffsetCounts {
    private static final int OFFSET_BITS = 44;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;
    private static final int FIELDS_PER_RUN = 4;

    /** By position, the change of the count there. Adjacent ranges cancel, so the size is twice the run count. */
    private final TreeMap<Long, Integer> steps = new TreeMap<>();

    /** Each offset from {@code startOffset} up to {@code endOffset}, exclusive, occurs {@code count} times. */
    public record Run(int slice, long startOffset, long endOffset, int count) {
        @Override
        public String toString() {
            return "slice " + slice + " offsets [" + startOffset + ", " + endOffset + ")";
        }
    }

    /** Collects single offsets in any order. One sort of them all takes far less time than an insertion for each. */
    public static final class Builder {
        private final LongStream.Builder positions = LongStream.builder();

        public void addOffset(int slice, long offset) {
            positions.add(encodePosition(slice, offset));
        }

        /** {@code other} cannot be used afterwards. */
        public void addOffsets(Builder other) {
            other.positions.build().forEach(positions);
        }

        public OffsetCounts build() {
            long[] sorted = positions.build().sorted().toArray();
            var counts = new OffsetCounts();
            int runStart = 0;
            for (int index = 0; index < sorted.length; index++) {
                if (index + 1 == sorted.length || sorted[index + 1] != sorted[index] + 1) {
                    counts.addStep(sorted[runStart], 1);
                    counts.addStep(sorted[index] + 1, -1);
                    runStart = index + 1;
                }
            }
            return counts;
        }
    }

    public void addRange(int slice, long startOffset, long endOffset, int count) {
        if (startOffset != endOffset) {
            addStep(encodePosition(slice, startOffset), count);
            addStep(encodePosition(slice, endOffset), -count);
        }
    }

    /** Adds {@code factor} times the counts that {@link #encodeRuns} returned. */
    public void addRuns(long[] runs, int factor) {
        for (int index = 0; index < runs.length; index += FIELDS_PER_RUN) {
            int slice = (int) runs[index];
            long startOffset = runs[index + 1];
            addRange(slice, startOffset, startOffset + runs[index + 2], factor * (int) runs[index + 3]);
        }
    }

    /** Returns the runs whose count is not zero, in order. */
    public List<Run> getRuns() {
        List<Run> runs = new ArrayList<>();
        long start = 0;
        int count = 0;
        for (Map.Entry<Long, Integer> step : steps.entrySet()) {
            if (count != 0) {
                runs.add(new Run(
                        (int) (start >>> OFFSET_BITS), start & OFFSET_MASK, step.getKey() & OFFSET_MASK, count));
            }
            start = step.getKey();
            count += step.getValue();
        }
        return runs;
    }

    /** Returns slice, start offset, length and count of each run: the compact form for files and caches. */
    public long[] encodeRuns() {
        List<Run> runs = getRuns();
        long[] encoded = new long[runs.size() * FIELDS_PER_RUN];
        int index = 0;
        for (Run run : runs) {
            encoded[index++] = run.slice();
            encoded[index++] = run.startOffset();
            encoded[index++] = run.endOffset() - run.startOffset();
            encoded[index++] = run.count();
        }
        return encoded;
    }

    /** Returns the sum of the counts that {@link #encodeRuns} returned. */
    public static long countRows(long[] runs) {
        long rowCount = 0;
        for (int index = 0; index < runs.length; index += FIELDS_PER_RUN) {
            rowCount += runs[index + 2] * runs[index + 3];
        }
        return rowCount;
    }

    public static boolean containsOffset(long[] runs, int slice, long offset) {
        for (int index = 0; index < runs.length; index += FIELDS_PER_RUN) {
            if (runs[index] == slice && offset >= runs[index + 1] && offset < runs[index + 1] + runs[index + 2]) {
                return true;
            }
        }
        return false;
    }

    private static long encodePosition(int slice, long offset) {
        return ((long) slice << OFFSET_BITS) + offset;
    }

    private void addStep(long position, int change) {
        if (steps.merge(position, change, Integer::sum) == 0) {
            steps.remove(position);
        }
    }
}
