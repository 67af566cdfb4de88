package io.epochsink.table.api;

import io.epochsink.protocol.v1.PreparedEpoch;
import java.util.List;
import java.util.Map;

/** The content of one catalog call. Every kind adds a snapshot to {@code main}. */
public sealed interface CommitBatch {
    /**
     * Snapshot i holds the i-th epoch of each job that has one, and the request advances each job's watermark.
     * It is applied only while the table has the schema of the base.
     */
    record Epochs(List<JobEpochs> jobs) implements CommitBatch {}

    /** Consecutive epochs, of which the first follows the job's watermark in the base. */
    record JobEpochs(String job, String jobUuid, List<PreparedEpoch> epochs) {}

    /**
     * An empty snapshot. Once {@code main} has moved, no earlier request can be applied.
     *
     * @param newJobUuids by job name, the jobs that have no watermark in the base and get one at epoch 0
     */
    record Fence(Map<String, String> newJobUuids) implements CommitBatch {}

    /** The store's pending rewrites. The store settles them itself from the views that it loads. */
    record Maintenance() implements CommitBatch {}
}
