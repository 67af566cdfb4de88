package io.epochsink.sources.spi;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Follows the inputs that are no slices until they have a record. Like an empty slice, each holds the source time until it is
 * idle. See journal/bug-empty-file-passes-source-time.md.
 */
final class EmptyInputs {
    /** After a longer time without a complete listing, the idle timeouts start again, as those of slices do. */
    private static final Duration MAX_LISTING_GAP = Duration.ofSeconds(10);

    /** {@code absentTime} is that of the last listing without the input. */
    private record Input(Instant absentTime, long foundNanos) {}

    private final Map<String, Input> inputsByName = new HashMap<>();
    private Instant previousTime = Instant.EPOCH;
    private long previousEndNanos;

    /** Takes a complete listing, and returns the time of the latest one that had none of its empty inputs that are not idle. */
    Instant recordListing(Set<String> names, Instant time, long startNanos, long endNanos, Duration idleTimeout) {
        inputsByName.keySet().retainAll(names);
        if (startNanos - previousEndNanos > MAX_LISTING_GAP.toNanos()) {
            inputsByName.replaceAll((name, input) -> new Input(input.absentTime, endNanos));
        }
        Instant earliestTime = time;
        for (String name : names) {
            Input input = inputsByName.computeIfAbsent(name, unused -> new Input(previousTime, endNanos));
            if (startNanos - input.foundNanos < idleTimeout.toNanos() && input.absentTime.isBefore(earliestTime)) {
                earliestTime = input.absentTime;
            }
        }
        previousTime = time;
        previousEndNanos = endNanos;
        return earliestTime;
    }
}
