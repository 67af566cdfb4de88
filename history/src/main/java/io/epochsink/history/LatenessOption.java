package io.epochsink.history;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The picocli mixin of a command that decides when an hour is complete. */
final class LatenessOption {
    @Option(
            names = "--lateness-minutes",
            paramLabel = "COUNT",
            description = "How far the table's source time must be past an hour (default: ${DEFAULT-VALUE}).")
    private int minuteCount = 5;

    Duration getLateness() {
        checkArgument(minuteCount >= 0, "--lateness-minutes is %s, expected at least 0", minuteCount);
        return Duration.ofMinutes(minuteCount);
    }
}
