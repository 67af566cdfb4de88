package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RateLimitTest {
    private static final long SECOND_NANOS = 1_000_000_000L;

    @Test
    void allowsOneBurstAndThenTheRate() {
        RateLimit rateLimit = new RateLimit(10, Duration.ofSeconds(4), 0);

        assertThat(rateLimit.tryAcquire(39, 0)).isTrue();
        assertThat(rateLimit.tryAcquire(2, 0)).isFalse();
        assertThat(rateLimit.tryAcquire(10, SECOND_NANOS)).isTrue();
        assertThat(rateLimit.tryAcquire(41, 100 * SECOND_NANOS)).isFalse();
    }
}
