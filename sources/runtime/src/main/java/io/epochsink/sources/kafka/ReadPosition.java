package io.epochsink.sources.kafka;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * An offset up to which the job has read a partition, and a leader epoch that no record before it exceeded.
 *
 * <p>A consumer that seeks with both asks the leader where that epoch ends, and so detects a truncation even after the
 * partition has grown past the offset again. A seek to an offset alone would skip the new records before it.
 */
record ReadPosition(long offset, Optional<Integer> leaderEpoch) {
    static ReadPosition fromOffset(OffsetAndMetadata position) {
        return new ReadPosition(position.offset(), position.leaderEpoch());
    }

    /** Returns this position, or {@code maxOffset} if that is lower. The leader epoch bounds that offset's too. */
    OffsetAndMetadata limitOffset(long maxOffset) {
        return new OffsetAndMetadata(Math.min(offset, maxOffset), leaderEpoch, "");
    }
}
