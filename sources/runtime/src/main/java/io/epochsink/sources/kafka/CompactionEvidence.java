package io.epochsink.sources.kafka;

import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Recognizes a compacted segment by its batches, which also works after the topic's {@code cleanup.policy} has changed. It
 * shows that the topic was compacted, and not that compaction left each gap; see the assumptions in docs/guarantees.md.
 */
final class CompactionEvidence {
    private CompactionEvidence() {}

    /**
     * Returns whether a batch lacks records, which its checksum confirms. A gap between batches is no evidence, because a
     * follower copies the gap of a leader that has lost a segment.
     */
    static boolean provesCompaction(Iterable<? extends RecordBatch> fetchedBatches) {
        try {
            for (RecordBatch fetched : fetchedBatches) {
                if (fetched instanceof DefaultRecordBatch batch
                        && batch.countOrNull() < batch.nextOffset() - batch.baseOffset()
                        && batch.isValid()) {
                    return true;
                }
            }
        } catch (CorruptRecordException ignored) {
            // The reader reports it when it reaches that batch.
        }
        return false;
    }
}
