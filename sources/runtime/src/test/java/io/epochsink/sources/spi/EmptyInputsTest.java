package io.epochsink.sources.spi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Times are in seconds, and the idle timeout is 10 s. */
class EmptyInputsTest {
    private final EmptyInputs inputs = new EmptyInputs();

    @Test
    void inputHoldsTheListingBeforeItUntilItIsIdle() {
        assertThat(recordListing(100)).isEqualTo(100);
        assertThat(recordListing(101, "a")).isEqualTo(100);
        assertThat(recordListing(110, "a")).isEqualTo(100);
        assertThat(recordListing(111, "a")).isEqualTo(111);
    }

    @Test
    void inputOfTheFirstListingHoldsEveryTime() {
        assertThat(recordListing(100, "a")).isZero();
        assertThat(recordListing(101)).isEqualTo(101);
    }

    @Test
    void timeAdvancesAlthoughSomeInputIsAlwaysNew() {
        recordListing(100);
        recordListing(101, "a");
        recordListing(105, "a");

        assertThat(recordListing(106, "a", "b")).isEqualTo(100);
        assertThat(recordListing(111, "a", "b", "c")).isEqualTo(105);
        assertThat(recordListing(116, "a", "b", "c", "d")).isEqualTo(106);
    }

    @Test
    void timeoutStartsAgainAfterAnOutage() {
        recordListing(100);
        recordListing(101, "a");

        assertThat(recordListing(200, "a")).isEqualTo(100);
        assertThat(recordListing(210, "a")).isEqualTo(210);
    }

    private long recordListing(long seconds, String... emptyNames) {
        long nanos = Duration.ofSeconds(seconds).toNanos();
        return inputs.recordListing(
                        Set.of(emptyNames), Instant.ofEpochSecond(seconds), nanos, nanos, Duration.ofSeconds(10))
                .getEpochSecond();
    }
}
