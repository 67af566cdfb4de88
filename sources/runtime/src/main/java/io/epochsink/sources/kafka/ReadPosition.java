package io.epochsink.sources.kafka;

import com.google.common.primitives.Longs;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * An offset up to which the job has read a partition, and a leader epoch that no record before it exceeded.
 *
 * <p>A consumer that seeks with both asks the leader where that epoch ends, and so detects a truncation even after the
 * partition has grown past the offset again. A seek to an offset alone would skip the new records before it.
 *
 * @param fingerprint that of {@code offset}, if it is a start offset, which no epoch may have saved with one yet; otherwise 0
 */
record ReadPosition(long offset, Optional<Integer> leaderEpoch, long fingerprint) {
    /** The metadata of {@code position} is empty, or its fingerprint. */
    static ReadPosition fromOffset(OffsetAndMetadata position) {
        return new ReadPosition(
                position.offset(),
                position.leaderEpoch(),
                Objects.requireNonNullElse(Longs.tryParse(position.metadata()), 0L));
    }

    /** Returns this position, or {@code maxOffset} if that is lower. The leader epoch bounds that offset's too. */
    OffsetAndMetadata limitOffset(long maxOffset) {
        String metadata = fingerprint == 0 || maxOffset < offset ? "" : Long.toString(fingerprint);
        return new OffsetAndMetadata(Math.min(offset, maxOffset), leaderEpoch, metadata);
    }
}
