package io.epochsink.sources.options;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Where a job starts in the partitions that exist when it first reads a topic. */
public sealed interface StartPosition {
    record Earliest() implements StartPosition {}

    record Latest() implements StartPosition {}

    /** The offsets that a consumer group has committed. */
    record GroupOffsets(String groupId) implements StartPosition {}

    /** The first committed record whose Kafka timestamp is not before {@code time}. */
    record AtTimestamp(Instant time) implements StartPosition {
        /** A later time has no offset yet, and a start at the end would save records from before it. */
        public Optional<String> findValidationError(Instant now) {
            return time.isAfter(now)
                    ? Optional.of(
                            "source.start_from.timestamp: " + time + " is in the future; start the job after that time")
                    : Optional.empty();
        }
    }

    /** The first offset to read, by {@code TOPIC-PARTITION}. */
    record ExplicitOffsets(Map<String, Long> offsets) implements StartPosition {}
}
