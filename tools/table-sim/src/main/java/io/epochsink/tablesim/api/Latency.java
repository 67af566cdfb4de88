package io.epochsink.tablesim.api;

import java.time.Duration;
import java.util.SplittableRandom;

/** A lognormal latency distribution. A median of zero means no delay. */
public record Latency(double medianMillis, double p99Millis) {
    public static final Latency NONE = new Latency(0, 0);
    public static final Latency DEFAULT_COMMIT = new Latency(300, 2_000);

    private static final double STANDARD_NORMAL_P99 = 2.3263;

    public Latency {
        if (!(medianMillis >= 0 && p99Millis >= medianMillis && Double.isFinite(p99Millis))) {
            throw new IllegalArgumentException(
                    "Cannot use latency with median %s ms and p99 %s ms: expected 0 <= median <= p99"
                            .formatted(medianMillis, p99Millis));
        }
    }

    public static Latency of(Duration median, Duration p99) {
        return new Latency(median.toNanos() / 1e6, p99.toNanos() / 1e6);
    }

    public static Latency fixed(Duration duration) {
        return of(duration, duration);
    }

    /** Returns the draw for call {@code callIndex} of {@code stream}; it depends on nothing but the arguments. */
    public Draw getDraw(long seed, String stream, long callIndex) {
        long streamSeed = new SplittableRandom(new SplittableRandom(seed).nextLong() + stream.hashCode()).nextLong();
        SplittableRandom random = new SplittableRandom(new SplittableRandom(streamSeed + callIndex).nextLong());
        double applyFraction = random.nextDouble();
        if (medianMillis == 0) {
            return new Draw(0, 0);
        }
        double sigma = Math.log(p99Millis / medianMillis) / STANDARD_NORMAL_P99;
        double latencyMicros = 1_000 * medianMillis * Math.exp(sigma * random.nextGaussian());
        return new Draw(Math.round(latencyMicros), Math.round(latencyMicros * applyFraction));
    }

    /** The duration of one call, and the uniformly distributed offset within it at which the call takes effect. */
    public record Draw(long latencyMicros, long applyOffsetMicros) {
        /** Returns this draw with {@code delayMicros} more before the call takes effect. */
        public Draw addDelay(long delayMicros) {
            return new Draw(latencyMicros + delayMicros, applyOffsetMicros + delayMicros);
        }
    }
}
