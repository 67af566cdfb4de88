package io.epochsink.coordinator.pool;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** Chooses the writer count of a job from its throughput. It grows quickly and shrinks slowly. */
final class Autoscaler {
    private static final double RECORDS_PER_WRITER_SECOND = 1_000;

    /** At this rate a log of the default size holds the records of a two-minute outage. */
    private static final double BYTES_PER_WRITER_SECOND = 400_000;

    private static final int GROWTH_SAMPLE_COUNT = 3;
    private static final double GROWTH_THRESHOLD = 1.5;
    private static final int SHRINK_SAMPLE_COUNT = 60;
    private static final double SHRINK_THRESHOLD = 0.5;

    /** The required writers in each second, the latest first. */
    private final Deque<Double> samples = new ArrayDeque<>();

    /** Takes the throughput of one second, and returns the writer count that the job should have. */
    int decideWriterCount(int currentCount, double recordsPerSecond, double bytesPerSecond) {
        samples.addFirst(
                Math.max(recordsPerSecond / RECORDS_PER_WRITER_SECOND, bytesPerSecond / BYTES_PER_WRITER_SECOND));
        if (samples.size() > SHRINK_SAMPLE_COUNT) {
            samples.removeLast();
        }
        double sustained = samples.stream().limit(GROWTH_SAMPLE_COUNT).reduce(Double.MAX_VALUE, Math::min);
        if (samples.size() >= GROWTH_SAMPLE_COUNT && sustained > GROWTH_THRESHOLD * currentCount) {
            return (int) Math.ceil(sustained);
        }
        double peak = Collections.max(samples);
        if (samples.size() == SHRINK_SAMPLE_COUNT && peak < SHRINK_THRESHOLD * currentCount) {
            return (int) Math.ceil(peak);
        }
        return currentCount;
    }
}
