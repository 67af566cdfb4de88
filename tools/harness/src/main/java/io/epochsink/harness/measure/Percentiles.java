package io.epochsink.harness.measure;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A distribution of times in milliseconds, to three significant digits. All are 0 if {@code count} is. */
public record Percentiles(double p50, double p99, double max, long count) {
    /** Returns an empty histogram of microseconds. */
    static Histogram createHistogram() {
        return new Histogram(3);
    }

    static Percentiles fromHistogram(Histogram micros) {
        return new Percentiles(
                toMillis(micros.getValueAtPercentile(50)),
                toMillis(micros.getValueAtPercentile(99)),
                toMillis(micros.getMaxValue()),
                micros.getTotalCount());
    }

    static double toMillis(long micros) {
        return (double) Math.round(micros / 100.0) / 10;
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "p50 %.0f  p99 %.0f  max %.0f  (n = %d)", p50, p99, max, count);
    }
}
