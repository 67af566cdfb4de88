package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.table.api.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Stores the first decoding of a job that was submitted under release 0.5.0 or earlier, so that its next one is recorded as a
 * change. After a rolling upgrade such a job is current, and {@link RequirementCheck} skips it. No epoch waits for the upload.
 */
final class DecodingBaseline {
    private final CommitContext context;
    private final CallSlot calls;
    /** The state in which this committer found the job, while its decoding may be missing. */
    private @Nullable JobState initialJob;

    DecodingBaseline(CommitContext context, JobState job) {
        this.context = context;
        calls = new CallSlot(
                context.createPlannerContext(),
                "store the decoding of job " + job.getSpec().getName());
        initialJob = job.getAdopted() && job.getSpecTerm() == 0 && RequirementCheck.hasRequirements(job) ? job : null;
    }

    boolean isPending() {
        return initialJob != null;
    }

    /** Returns whether the decoding of a spec that preceded {@code spec} may be missing. */
    boolean isPendingBefore(JobSpec spec) {
        return initialJob != null && !initialJob.getSpec().equals(spec);
    }

    void startDueUpload(TableView view) {
        if (initialJob != null
                && view.findWatermark(initialJob.getSpec().getName()).isPresent()
                && calls.isFree()) {
            calls.startCall(context.store.storeFirstDecoding(view, initialJob), unused -> markStored());
        }
    }

    void markStored() {
        initialJob = null;
    }

    String getError() {
        return calls.getError();
    }
}
