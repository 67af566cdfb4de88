package io.epochsink.sources.kafka;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.Iterator;
import java.util.Objects;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Returns the batches of one fetch, and refuses one that overlaps the next or follows a gap above the high watermark.
 * No checksum covers a base offset, and a reader drops the records below a wrong one as already read.
 *
 * <p>A broker reads the high watermark before the records, so contiguous batches above it are valid.
 */
final class OrderedBatchIterator implements Iterator<RecordBatch> {
    private final PeekingIterator<RecordBatch> batches;
    private long maxBaseOffset;

    /** {@code maxBaseOffset} is the response's high watermark, or the fetch offset if that is higher. */
    OrderedBatchIterator(Iterator<? extends RecordBatch> batches, long maxBaseOffset) {
        this.batches = Iterators.peekingIterator(batches);
        this.maxBaseOffset = maxBaseOffset;
    }

    @Override
    public boolean hasNext() {
        return batches.hasNext();
    }

    @Override
    public RecordBatch next() {
        RecordBatch next = Objects.requireNonNull(batches.next());
        if (next instanceof DefaultRecordBatch batch
                && (batch.baseOffset() > maxBaseOffset
                        || (batches.hasNext()
                                && batches.peek() instanceof DefaultRecordBatch successor
                                && successor.baseOffset() <= batch.lastOffset()))) {
            throw new CorruptRecordException(
                    "The batch at offset " + batch.baseOffset() + ", or the one after it, has a damaged base offset");
        }
        maxBaseOffset = Math.max(maxBaseOffset, next.nextOffset());
        return next;
    }
}
