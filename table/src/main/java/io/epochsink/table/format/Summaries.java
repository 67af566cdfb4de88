package io.epochsink.table.format;

import java.util.OptionalLong;
import org.apache.iceberg.Snapshot;

/** The keys that epochsink adds to snapshot summaries. */
public final class Summaries {
    /** Present in every snapshot that epochsink commits, and in no other. */
    public static final String OPERATION_ID = "epochsink.operation-id";

    public static final String EPOCH_PREFIX = "epochsink.epoch.";
    public static final String SOURCE_TIME_PREFIX = "epochsink.source-time.";

    private Summaries() {}

    public static boolean isOwnSnapshot(Snapshot snapshot) {
        return snapshot.summary() != null && snapshot.summary().containsKey(OPERATION_ID);
    }

    /** Returns the epoch of {@code job} that {@code snapshot} adds. */
    public static OptionalLong findEpoch(Snapshot snapshot, String job) {
        String epoch = isOwnSnapshot(snapshot) ? snapshot.summary().get(EPOCH_PREFIX + job) : null;
        return epoch == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(epoch));
    }
}
