package io.epochsink.table.api;

import io.epochsink.protocol.v1.Slice;

/** What identifies a Kafka partition or a file among the slices of different jobs, which start it at different offsets. */
public record SliceKey(String name, String identity) {
    public static SliceKey of(Slice slice) {
        return new SliceKey(slice.getName(), slice.getIdentity());
    }
}
