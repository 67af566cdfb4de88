package io.epochsink.coordinator.job;

import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.Optional;

/**
 * Delays the next epoch while the reports of consecutive epochs exceed the {@link ReportMemory}. One such epoch is cured
 * by a round with fewer writers. If {@code min_writers} forbids that, each attempt stages all its files in vain.
 */
final class OverflowBackoff {
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofMinutes(1));

    private final EventLoop loop;
    private final Alarm alarm;
    private int overflowCount;
    private long lastOverflowNanos;

    OverflowBackoff(EventLoop loop, Alarm alarm) {
        this.loop = loop;
        this.alarm = alarm;
    }

    void recordOverflow() {
        overflowCount++;
        lastOverflowNanos = loop.getNanoTime();
    }

    void recordCompleteEpoch() {
        overflowCount = 0;
    }

    /** Returns whether an epoch may close. If not, the alarm is set for when it may. */
    boolean checkElapsed() {
        return overflowCount < 2 || alarm.checkTimeout(lastOverflowNanos, BACKOFF.getDelay(overflowCount - 2));
    }

    Optional<String> describeDelay() {
        return overflowCount < 2
                ? Optional.empty()
                : Optional.of("The reports of the last " + overflowCount
                        + " epochs had more files than the coordinator can hold;"
                        + " upgrade the writers to a release that obeys the file budget, or lower min_writers");
    }
}
