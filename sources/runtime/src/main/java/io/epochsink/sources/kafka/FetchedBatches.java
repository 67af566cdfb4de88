package io.epochsink.sources.kafka;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** The first and the latest batches that were opened in one fetch of a partition, and the gaps so far that the fetch does not explain. */
final class FetchedBatches {
    /** The offsets from {@code startOffset} to {@code endOffset - 1}, which no batch of the fetch spans. */
    record OffsetGap(long startOffset, long endOffset, int nextLeaderEpoch) {}

    /**
     * Compaction and replication change no field but the last two.
     *
     * @param hasOnlyProducerState whether it is a transaction marker, or a producer's batch that compaction has emptied
     * @param lacksIdentity whether compaction has emptied it, and it has no producer id either
     */
    record BatchHeader(
            long baseOffset,
            long lastOffset,
            int leaderEpoch,
            long hash,
            boolean hasOnlyProducerState,
            boolean lacksIdentity) {
        static BatchHeader fromBatch(RecordBatch batch) {
            // Compaction can lower the maximum timestamp of a data batch.
            long timestamp = batch.isControlBatch() ? batch.maxTimestamp() : 0;
            boolean isEmpty = Objects.equals(batch.countOrNull(), 0);
            return new BatchHeader(
                    batch.baseOffset(),
                    batch.lastOffset(),
                    batch.partitionLeaderEpoch(),
                    ((batch.producerId() * 31 + batch.producerEpoch()) * 31 + batch.baseOffset()) * 31 + timestamp,
                    batch.isControlBatch() || (batch.hasProducerId() && isEmpty),
                    isEmpty && !batch.hasProducerId());
        }
    }

    private final BatchHeader first;
    private final boolean isFirstCommittedData;
    private final long lastStableOffset;
    private final Queue<OffsetGap> gaps = new ArrayDeque<>();
    private BatchHeader latest;
    /** Null until the first gap. */
    private @Nullable Boolean provesCompaction;

    /** {@code startOffset} is where {@code firstBatch} starts at the latest, unless a gap precedes it. */
    FetchedBatches(long startOffset, RecordBatch firstBatch, PartitionData response) {
        lastStableOffset = response.lastStableOffset();
        first = BatchHeader.fromBatch(firstBatch);
        latest = first;
        addGapBeforeLatest(startOffset, response);
        // A broker lists no transaction that ended before the fetch offset, which is not after the first batch.
        boolean isAborted = firstBatch.isTransactional()
                && Objects.requireNonNullElse(response.abortedTransactions(), List.<AbortedTransaction>of()).stream()
                        .anyMatch(transaction -> transaction.producerId() == firstBatch.producerId()
                                && transaction.firstOffset() <= firstBatch.lastOffset());
        isFirstCommittedData = !isAborted && !firstBatch.isControlBatch();
    }

    /** {@code response} is that of the first batch. It is not kept, since it holds the memory of all records. */
    void addBatch(RecordBatch batch, PartitionData response) {
        long expectedOffset = latest.lastOffset + 1;
        latest = BatchHeader.fromBatch(batch);
        addGapBeforeLatest(expectedOffset, response);
    }

    private void addGapBeforeLatest(long expectedOffset, PartitionData response) {
        if (latest.baseOffset <= expectedOffset) {
            return;
        }
        if (provesCompaction == null) {
            provesCompaction = response.records() instanceof Records records
                    && CompactionEvidence.provesCompaction(records.batches());
        }
        if (!provesCompaction) {
            gaps.add(new OffsetGap(expectedOffset, latest.baseOffset, latest.leaderEpoch));
        }
    }

    boolean hasGap() {
        return !gaps.isEmpty();
    }

    /** Removes and returns the first gap, if it starts before {@code offset}. */
    @Nullable
    OffsetGap pollGapBefore(long offset) {
        OffsetGap gap = gaps.peek();
        return gap != null && gap.startOffset < offset ? gaps.remove() : null;
    }

    /** Returns the first batch if it spans {@code offset}. */
    Optional<BatchHeader> findFirstBatch(long offset) {
        return first.baseOffset <= offset && offset <= first.lastOffset ? Optional.of(first) : Optional.empty();
    }

    boolean isFirstCommittedData() {
        return isFirstCommittedData;
    }

    /** Returns whether {@code position} follows a batch that identifies no content, and a later batch is readable. */
    boolean hasBetterPositionThan(long position) {
        return position < lastStableOffset
                && findBatchBefore(position).filter(BatchHeader::lacksIdentity).isPresent();
    }

    /** Returns the latest batch if it ends before {@code position}. */
    Optional<BatchHeader> findBatchBefore(long position) {
        return latest.lastOffset + 1 == position ? Optional.of(latest) : Optional.empty();
    }
}
