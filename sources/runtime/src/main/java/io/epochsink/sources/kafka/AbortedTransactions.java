package io.epochsink.sources.kafka;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The aborted transactions that one fetch of a partition lists. Each spans from its first offset to its producer's next abort marker. */
final class AbortedTransactions {
    private final Queue<AbortedTransaction> laterTransactions =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducerIds = new HashSet<>();

    AbortedTransactions(List<AbortedTransaction> transactions) {
        laterTransactions.addAll(transactions);
    }

    /** Takes each batch of the fetch in order, and returns whether it belongs to an aborted transaction. */
    boolean isAborted(RecordBatch batch) {
        if (!batch.hasProducerId()) {
            return false;
        }
        while (!laterTransactions.isEmpty() && laterTransactions.element().firstOffset() <= batch.lastOffset()) {
            abortingProducerIds.add(laterTransactions.remove().producerId());
        }
        if (!batch.isTransactional() || !abortingProducerIds.contains(batch.producerId())) {
            return false;
        }
        if (batch.isControlBatch() && isAbortMarker(batch)) {
            abortingProducerIds.remove(batch.producerId());
        }
        return true;
    }

    /** Compaction can leave a marker's batch empty. */
    private static boolean isAbortMarker(RecordBatch batch) {
        Iterator<Record> records = batch.iterator();
        return records.hasNext() && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
    }
}
