package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final long SECOND_NANOS = 1_000_000_000L;

    @Test
    void allowsOneBurstAndThenTheRate() {
        TokenBucket bucket = new TokenBucket(10, Duration.ofSeconds(4), 0);

        assertThat(bucket.tryAcquire(39, 0)).isTrue();
        assertThat(bucket.tryAcquire(2, 0)).isFalse();
        assertThat(bucket.tryAcquire(10, SECOND_NANOS)).isTrue();
        assertThat(bucket.tryAcquire(41, 100 * SECOND_NANOS)).isFalse();
    }
}
