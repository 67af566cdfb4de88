package io.epochsink.table.api;

import com.google.common.primitives.Longs;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The files of a replayed batch are named like those of an epoch, with {@link #getStagingId} as the job's UUID and a lease as
 * the epoch. Like the outputs of a {@link Rewrite}, they may be deleted once that lease has ended and no snapshot has them.
 */
public final class ReplayFiles {
    public static final String STAGING_ID_PREFIX = "replay-";

    private static final String BATCH_PROPERTY_PREFIX = "epochsink.last-batch.";

    private ReplayFiles() {}

    public static String getStagingId(String jobUuid) {
        return STAGING_ID_PREFIX + jobUuid;
    }

    /** Returns the table property that holds the number of the job's last batch. It outlives the job's watermark. */
    public static String getBatchProperty(String jobUuid) {
        return BATCH_PROPERTY_PREFIX + getStagingId(jobUuid);
    }

    /** Returns the numbers of the last committed batches, by staging id. */
    public static Map<String, Long> getLastBatches(TableVersion version) {
        Map<String, Long> batches = new TreeMap<>();
        version.properties().forEach((key, value) -> {
            if (key.startsWith(BATCH_PROPERTY_PREFIX)) {
                batches.put(
                        key.substring(BATCH_PROPERTY_PREFIX.length()),
                        Objects.requireNonNullElse(Longs.tryParse(value), 0L));
            }
        });
        return batches;
    }

    public static boolean hasLeaseEnded(long lease, TableVersion version) {
        return lease < Math.max(version.lastSequenceNumber().value(), Rewrite.getLeaseFloor(version));
    }
}
