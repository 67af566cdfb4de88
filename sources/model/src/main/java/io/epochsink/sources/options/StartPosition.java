package io.epochsink.sources.options;

import java.time.Instant;
import java.util.Map;

/** Where a job starts in the partitions that exist when it first reads a topic. */
public sealed interface StartPosition {
    record Earliest() implements StartPosition {}

    record Latest() implements StartPosition {}

    /** The offsets that a consumer group has committed. */
    record GroupOffsets(String groupId) implements StartPosition {}

    /** The first record whose Kafka timestamp is not before {@code time}. */
    record AtTimestamp(Instant time) implements StartPosition {}

    /** The first offset to read, by {@code TOPIC-PARTITION}. */
    record ExplicitOffsets(Map<String, Long> offsets) implements StartPosition {}
}
