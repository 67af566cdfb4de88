package io.epochsink.sources.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A cursor over the committed data records in one fetch of a partition, from the fetch offset on. */
final class PartitionRecords implements AutoCloseable {
    private final TopicPartition partition;
    private final PartitionData data;
    private final DecompressionBuffers buffers;
    private final Iterator<RecordBatch> batches;
    private final BatchReader reader;
    /** Null if the fetch lists none. */
    private final @Nullable AbortedTransactions abortedTransactions;

    private @Nullable RecordInterceptors interceptors;
    private @Nullable RecordBatch batch;
    private @Nullable FetchedBatches openedBatches;
    /** Where the next batch starts in the response's array. */
    private int nextBatchIndex;

    private long nextOffset;
    private Optional<Integer> leaderEpoch = Optional.empty();
    private long recycledBytes;
    private boolean isExhausted;

    /** Recycles the records that {@code buffers} hold. */
    PartitionRecords(TopicPartition partition, long fetchOffset, PartitionData data, DecompressionBuffers buffers) {
        this.partition = partition;
        this.data = data;
        this.buffers = buffers;
        nextOffset = fetchOffset;
        MemoryRecords records = (MemoryRecords) data.records();
        ByteBuffer bytes = records.buffer();
        nextBatchIndex = bytes.arrayOffset() + bytes.position();
        reader = new BatchReader(partition, bytes.array(), buffers);
        batches = new OrderedBatchIterator(
                records.batchIterator(),
                data.highWatermark() < 0 ? Long.MAX_VALUE : Math.max(data.highWatermark(), fetchOffset));
        List<AbortedTransaction> transactions = data.abortedTransactions();
        abortedTransactions =
                transactions == null || transactions.isEmpty() ? null : new AbortedTransactions(transactions);
        buffers.recycleRecords();
    }

    void setInterceptors(RecordInterceptors newInterceptors) {
        interceptors = newInterceptors;
    }

    /**
     * Returns null after the last record. The bytes of a record are valid until {@link #recycleRecords}.
     *
     * @throws CorruptRecordException if the next batch or record is malformed, or fails its checksum
     */
    @Nullable
    ConsumerRecord<ByteBuffer, ByteBuffer> readRecord() {
        try {
            while (!isExhausted) {
                ConsumerRecord<ByteBuffer, ByteBuffer> record = reader.readRecord();
                if (record == null) {
                    openNextBatch();
                } else if (record.offset() >= nextOffset) {
                    nextOffset = record.offset() + 1;
                    record = interceptors == null ? record : interceptors.interceptRecord(record);
                    if (record != null) {
                        return record;
                    }
                }
            }
            return null;
        } catch (IOException | RuntimeException e) {
            // The message has the cause, because a job's error shows only the innermost exception.
            throw new CorruptRecordException("Partition %s is unreadable at offset %d: %s"
                    .formatted(partition, nextOffset, KafkaErrors.describeCause(e)));
        }
    }

    /** Returns the batches that were opened so far; nothing if they all have a message format before version 2. */
    @Nullable
    FetchedBatches getOpenedBatches() {
        return openedBatches;
    }

    boolean isExhausted() {
        return isExhausted;
    }

    /** Returns the offset after the last record that was read. At the end, it is also past markers and aborted records. */
    long getNextOffset() {
        return nextOffset;
    }

    /** Returns the leader epoch of the last batch that was opened. */
    Optional<Integer> getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Returns whether the partition had no committed record from {@link #getNextOffset} on. */
    boolean isAtStableOffset() {
        return data.lastStableOffset() >= 0 && nextOffset >= data.lastStableOffset();
    }

    /** Returns the size of the records that were read since {@link #recycleRecords}, after decompression. */
    long getRetainedBytes() {
        return reader.getParsedBytes() - recycledBytes;
    }

    /** Lets later records overwrite those that were read so far. */
    void recycleRecords() {
        recycledBytes = reader.getParsedBytes();
        buffers.recycleRecords();
    }

    @Override
    public void close() {
        reader.close();
    }

    private void openNextBatch() {
        if (batch != null) {
            nextOffset = Math.max(nextOffset, batch.nextOffset());
        }
        if (!batches.hasNext()) {
            if (batch == null) {
                throw new CorruptRecordException("the response has no complete batch");
            }
            isExhausted = true;
            return;
        }
        RecordBatch next = batches.next();
        next.ensureValid();
        int epoch = next.partitionLeaderEpoch();
        if (leaderEpoch.isEmpty() || leaderEpoch.get() != epoch) {
            leaderEpoch = epoch < 0 ? Optional.empty() : Optional.of(epoch);
        }
        // Earlier message formats have no transactions, and compaction changes the offsets of their batches.
        if (next instanceof DefaultRecordBatch) {
            if (openedBatches == null) {
                openedBatches = new FetchedBatches(nextOffset, next, data);
            } else {
                openedBatches.addBatch(next, data);
            }
        }
        boolean isAborted = abortedTransactions != null && abortedTransactions.isAborted(next);
        if (!isAborted && !next.isControlBatch()) {
            reader.openBatch(next, nextBatchIndex, leaderEpoch);
        }
        nextBatchIndex += next.sizeInBytes();
        batch = next;
    }
}
