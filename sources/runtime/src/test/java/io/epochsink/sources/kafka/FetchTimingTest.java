package io.epochsink.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link FetchPacer} and {@link CloseForecast} on a simulated clock, with epochs of 1 s and fetches that take no time. */
class FetchTimingTest {
    private static final long MILLISECOND = 1_000_000;

    private final FetchPacer pacer = new FetchPacer(4 << 20, 0);
    private final CloseForecast forecast = new CloseForecast(0);

    @Test
    void lowRateNeedsFewFetchesAndTheLastIsJustBeforeEachClose() {
        List<Integer> closes = List.of(300, 1_300, 2_300, 3_300, 4_300);

        List<Integer> fetches = simulateFetches(closes, 100, 4_300);

        assertThat(fetches.stream().filter(time -> time > 1_300)).hasSizeLessThanOrEqualTo(3 * 7);
        assertFetchesPrecede(closes, fetches);
    }

    @Test
    void lateCloseIsPrecededByAFetchAndSoIsTheNextPunctualOne() {
        List<Integer> closes = List.of(300, 1_300, 2_700, 3_300, 4_300, 5_900, 6_900);

        assertFetchesPrecede(closes, simulateFetches(closes, 100, 6_900));
    }

    @Test
    void jobWithoutClosesFetchesAtTheLongestInterval() {
        assertThat(simulateFetches(List.of(300), 0, 10_000).stream().filter(time -> time > 5_000))
                .hasSize(25);
    }

    @Test
    void highRateKeepsResponsesBelowTheLimit() {
        List<Integer> fetches = simulateFetches(List.of(300, 1_300), 200_000, 2_000);

        for (int index = 3; index < fetches.size(); index++) {
            assertThat(fetches.get(index) - fetches.get(index - 1)).isLessThanOrEqualTo(11);
        }
        assertThat(fetches).hasSizeBetween(150, 250);
    }

    private static void assertFetchesPrecede(List<Integer> closes, List<Integer> fetches) {
        assertThat(closes).allMatch(close -> fetches.stream().anyMatch(time -> time <= close && time >= close - 25));
    }

    /** All times are in milliseconds. */
    private List<Integer> simulateFetches(List<Integer> closes, int bytesPerMillisecond, int endTime) {
        List<Integer> fetches = new ArrayList<>();
        forecast.startRound(Duration.ofSeconds(1), 0);
        int lastFetch = 0;
        for (int time = 1; time <= endTime; time++) {
            long nowNanos = time * MILLISECOND;
            if (pacer.getDelayNanos(nowNanos, forecast.getDelayNanos(nowNanos) == 0) <= 0) {
                pacer.recordRequest(nowNanos);
                pacer.recordResponse((long) (time - lastFetch) * bytesPerMillisecond);
                fetches.add(time);
                lastFetch = time;
            }
            if (closes.contains(time)) {
                forecast.recordClose(nowNanos);
            }
        }
        return fetches;
    }
}
