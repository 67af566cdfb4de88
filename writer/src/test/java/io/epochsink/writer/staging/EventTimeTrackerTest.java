package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTimeTrackerTest {
    private static final Instant NOW = Instant.EPOCH.plus(Duration.ofMinutes(10_000));

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a live stream, true, 9998 10001 9999, 10001",
        "a future time, true, 9998 10002, 9998",
        "a future time in a backfill, true, 10 20 99999999, 20",
        "a spike in a backfill, true, 10 9000 20 30, 30",
        "a spike as the first record, true, 9000 20 30, 30",
        "an unconfirmed gap, true, 10 9000, 10",
        "a confirmed gap, true, 10 9000 8999, 9000",
        "a single record, true, 9000, 9000",
        "late records after a gap, true, 10 9000 9001 20 30 40, 9001",
        "one late record after a gap, true, 10 9000 20 8999, 9000",
        "a local time, false, 10600 20000, 10600"
    })
    void findsTheHighestPlausibleTime(String description, boolean hasZone, String minutes, long expectedMinutes) {
        Map<Integer, SliceEventTime> timesBySlice = new HashMap<>();
        EventTimeTracker tracker = new EventTimeTracker(NOW, hasZone, timesBySlice);
        for (String minute : minutes.split(" ", -1)) {
            tracker.addEventTime(3, TimeUnit.MINUTES.toMicros(Long.parseLong(minute)));
            tracker.addEventTime(4, Long.MAX_VALUE);
        }
        assertThat(Maps.transformValues(timesBySlice, SliceEventTime::getMicros))
                .as(description)
                .isEqualTo(Map.of(3, TimeUnit.MINUTES.toMicros(expectedMinutes)));
    }
}
