package io.epochsink.runtime;

import com.google.common.math.LongMath;
import java.time.Duration;

/** Delays that double with each retry, from {@code firstDelay} up to {@code maxDelay}. */
public record ExponentialBackoff(Duration firstDelay, Duration maxDelay) {
    /** {@code retryIndex} is 0 for the first retry. */
    public Duration getDelay(int retryIndex) {
        long nanos = LongMath.saturatedMultiply(firstDelay.toNanos(), LongMath.saturatedPow(2, retryIndex));
        return Duration.ofNanos(Math.min(nanos, maxDelay.toNanos()));
    }
}
