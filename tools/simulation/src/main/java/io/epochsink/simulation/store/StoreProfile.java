package io.epochsink.simulation.store;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How the catalog serves commit calls.
 *
 * @param serialized whether a table serves one call at a time, in the order of arrival
 * @param swapsLast whether a request is applied at the end of its call, instead of at a uniform point within it
 */
public record StoreProfile(Duration medianLatency, Duration p99Latency, boolean serialized, boolean swapsLast) {
    private static final double NORMAL_P99 = 2.3263;

    /** Draws from the lognormal distribution with this median and p99. */
    public Duration drawLatency(RandomGenerator random) {
        double sigma = Math.log((double) p99Latency.toNanos() / medianLatency.toNanos()) / NORMAL_P99;
        return Duration.ofNanos((long) (medianLatency.toNanos() * Math.exp(sigma * random.nextGaussian())));
    }
}
