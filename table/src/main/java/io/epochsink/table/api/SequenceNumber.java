package io.epochsink.table.api;

import static com.google.common.base.Preconditions.checkArgument;

/** The position of a snapshot in the order of its table's commits. Its type keeps it apart from the snapshot ids and times beside it. */
public record SequenceNumber(long value) {
    public SequenceNumber {
        checkArgument(value >= 0, "A sequence number is %s, expected at least 0", value);
    }

    public boolean isBefore(SequenceNumber other) {
        return value < other.value;
    }

    public boolean isAfter(SequenceNumber other) {
        return value > other.value;
    }
}
