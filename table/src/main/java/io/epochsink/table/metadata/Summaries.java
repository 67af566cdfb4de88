package io.epochsink.table.metadata;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.epochsink.table.api.TableVersion;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;

/** The keys that epochsink adds to snapshot summaries. */
public final class Summaries {
    /** Present in every snapshot that epochsink commits to {@code main}, and in no other. */
    public static final String OPERATION_ID = "epochsink.operation-id";

    /** In the copy of an expired snapshot, which replaces it as the target of a reference: the original's. */
    public static final String RESTORED_SEQUENCE_NUMBER = "epochsink.restored-sequence-number";

    /** Present in the empty snapshot of the guard tag. */
    public static final String HISTORY_GUARD = "epochsink.history-guard";

    public static final String EPOCH_PREFIX = "epochsink.epoch.";

    /** Replaces the keys with {@link #EPOCH_PREFIX} in a table of many jobs. */
    public static final String PACKED_EPOCHS = "epochsink.packed-epochs";

    public static final String REPLAY_BATCH_PREFIX = "epochsink.replay-batch.";
    public static final String SOURCE_TIME_PREFIX = "epochsink.source-time.";

    /** The minimum source time over the table's jobs. The table property of this name has the latest value. */
    public static final String TABLE_SOURCE_TIME = TableVersion.SOURCE_TIME_PROPERTY;

    /** In each snapshot of a dead-letter table, JOB=EPOCH for every job, so that it is known after a rollback to any. */
    public static final String PUBLISHED_EPOCHS = "epochsink.published-epochs";

    // The table's metadata repeats these keys for each retained snapshot, and each commit and load pays for its size.
    private static final int MAX_JOBS_WITH_SOURCE_TIME_KEYS = 16;
    private static final int MAX_JOBS_WITH_EPOCH_KEYS = 100;

    private Summaries() {}

    /** Returns the entries of a snapshot that adds these epochs to a table that has the watermarks of {@code tableJobCount} jobs. */
    public static Map<String, String> describeEpochs(
            Map<String, Long> epochsByJob, Map<String, Instant> sourceTimesByJob, int tableJobCount) {
        if (tableJobCount > MAX_JOBS_WITH_EPOCH_KEYS) {
            return Map.of(PACKED_EPOCHS, PackedEpochs.packEpochs(epochsByJob));
        }
        Map<String, String> summary = new TreeMap<>();
        epochsByJob.forEach((job, epoch) -> summary.put(EPOCH_PREFIX + job, epoch.toString()));
        if (tableJobCount <= MAX_JOBS_WITH_SOURCE_TIME_KEYS) {
            sourceTimesByJob.forEach((job, time) -> summary.put(SOURCE_TIME_PREFIX + job, time.toString()));
        }
        return summary;
    }

    public static String formatPublishedEpochs(Map<String, Long> epochsByJob) {
        return Joiner.on(',').withKeyValueSeparator('=').join(epochsByJob);
    }

    /** Returns the epochs by job, or nothing if {@code snapshot} does not record them. */
    public static Optional<Map<String, Long>> findPublishedEpochs(Snapshot snapshot) {
        return Optional.ofNullable(snapshot.summary())
                .map(summary -> summary.get(PUBLISHED_EPOCHS))
                .map(Summaries::parseEpochs);
    }

    public static Map<String, Long> parseEpochs(String text) {
        return Maps.transformValues(
                Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(text), Long::parseLong);
    }

    public static boolean isOwnSnapshot(Snapshot snapshot) {
        return snapshot.summary() != null && snapshot.summary().containsKey(OPERATION_ID);
    }

    /** Returns the sequence number of the expired snapshot of which {@code snapshot} is a copy. */
    public static OptionalLong findRestoredSequenceNumber(Snapshot snapshot) {
        String value = snapshot.summary() == null ? null : snapshot.summary().get(RESTORED_SEQUENCE_NUMBER);
        return value == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value));
    }

    /** Returns the epoch of {@code job} that {@code snapshot} adds. */
    public static OptionalLong findEpoch(Snapshot snapshot, String job) {
        if (!isOwnSnapshot(snapshot)) {
            return OptionalLong.empty();
        }
        return Optional.ofNullable(snapshot.summary().get(EPOCH_PREFIX + job))
                .map(Long::parseLong)
                .or(() -> Optional.ofNullable(snapshot.summary().get(PACKED_EPOCHS))
                        .map(packed -> PackedEpochs.unpackEpochs(packed).get(job)))
                .map(OptionalLong::of)
                .orElse(OptionalLong.empty());
    }

    /** Returns one of Iceberg's optional counters, or nothing if it is absent or malformed. */
    public static Optional<Long> findCount(Snapshot snapshot, String key) {
        return Optional.ofNullable(snapshot.summary())
                .map(summary -> summary.get(key))
                .map(Longs::tryParse);
    }
}
