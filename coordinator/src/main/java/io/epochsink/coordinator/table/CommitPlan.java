package io.epochsink.coordinator.table;

import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.table.api.CommitBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the jobs of a table need, given one view: updates for the log, and the content of the next request. */
final class CommitPlan {
    private final List<JobUpdate> updates = new ArrayList<>();
    private final List<CommitBatch.JobEpochs> epochs = new ArrayList<>();
    private final SortedMap<String, String> newJobUuids = new TreeMap<>();
    private boolean fenceRequired;

    void addUpdate(JobUpdate update) {
        updates.add(update);
    }

    void addEpochs(CommitBatch.JobEpochs jobEpochs) {
        epochs.add(jobEpochs);
    }

    void requireFence() {
        fenceRequired = true;
    }

    void addNewJob(String job, String jobUuid) {
        newJobUuids.put(job, jobUuid);
    }

    List<JobUpdate> getUpdates() {
        return updates;
    }

    /** Epochs move the branch as well as an empty snapshot does, but only a fence creates watermarks. */
    Optional<CommitBatch> findBatch() {
        if (!newJobUuids.isEmpty() || (fenceRequired && epochs.isEmpty())) {
            return Optional.of(new CommitBatch.Fence(newJobUuids));
        }
        return epochs.isEmpty() ? Optional.empty() : Optional.of(new CommitBatch.Epochs(epochs));
    }
}
