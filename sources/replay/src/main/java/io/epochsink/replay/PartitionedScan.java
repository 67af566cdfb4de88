package io.epochsink.replay;

import io.epochsink.table.ledger.OffsetPartition;
import java.io.IOException;
import java.util.function.Predicate;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Reads a job's selected dead letters in one pass for each {@link OffsetPartition}, because the replayed offsets and the hashes of
 * staged dead letters take heap for each record.
 */
record PartitionedScan(
        DeadLetterReader reader,
        ReplayTarget target,
        DeadLetterClassifier classifier,
        long firstEpoch,
        Predicate<DeadLetter> isSelected) {
    /** Those take at most 40 bytes for a record, and a batch needs the rest of the heap. */
    private static final long HEAP_BYTES_PER_RECORD = 100;

    interface PassConsumer {
        void acceptPass(Iterable<DeadLetter> letters) throws IOException;
    }

    void forEachPass(PassConsumer consumer) throws IOException {
        for (OffsetPartition partition : OffsetPartition.listPartitions(
                target.getWatermark().deadLetterCount(), Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RECORD)) {
            classifier.selectPartition(partition);
            target.selectPartition(partition);
            try (CloseableIterable<DeadLetter> letters = CloseableIterable.filter(
                    reader.readDeadLetters(firstEpoch),
                    isSelected.and(letter -> partition.containsOffset(letter.slice(), letter.offset())))) {
                consumer.acceptPass(letters);
            }
        }
    }
}
