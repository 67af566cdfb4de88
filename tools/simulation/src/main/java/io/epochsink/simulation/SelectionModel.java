package io.epochsink.simulation;

import com.google.common.collect.EvictingQueue;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.writer.SimulatedSource;
import java.util.HashSet;
import java.util.Set;

/** Computes from a job's source alone which records are filtered or duplicates, whatever the epochs were. */
final class SelectionModel {
    private SelectionModel() {}

    /** Returns the offsets of the slice's dropped records below {@code endOffset}. */
    static Set<Long> listDroppedOffsets(JobState job, SimulatedSource source, int slice, long endOffset) {
        JobSpec spec = job.getSpec();
        Set<Long> dropped = new HashSet<>();
        if (!spec.hasDeduplication() && !spec.hasExpressions()) {
            return dropped;
        }
        EvictingQueue<Long> recentKeys =
                EvictingQueue.create((int) spec.getDeduplication().getWindowRecordCount());
        for (long offset : source.getRecords(slice).headMap(endOffset).keySet()) {
            ObjectStore.Row row = new ObjectStore.Row(slice, offset);
            boolean isValid = !row.isDeadLetter(job.getLayout());
            if ((spec.hasExpressions() && row.isFiltered()) || (isValid && recentKeys.contains(row.getEventKey()))) {
                dropped.add(offset);
            } else if (isValid) {
                recentKeys.add(row.getEventKey());
            }
        }
        return dropped;
    }
}
