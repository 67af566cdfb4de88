package io.epochsink.coordinator.job;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.RefusalCode;

/** The job is waiting for its table, paused or failed. All its writers are standbys. */
final class Stopped implements Phase {
    private final JobContext context;
    private final String resumeReason;

    /** {@code resumeReason} is the reason of the round that ends this phase. */
    Stopped(JobContext context, String resumeReason) {
        this.context = context;
        this.resumeReason = resumeReason;
    }

    @Override
    public Outcome advanceState() {
        return Jobs.isRunnable(context.job) ? new OpenNewRound(resumeReason) : new Stay();
    }

    @Override
    public void onJoin(RegisteredWriter session) {
        boolean stopped = context.job.getPaused() || Jobs.isFailed(context.job);
        context.refuseJoin(
                session,
                stopped ? RefusalCode.REFUSAL_CODE_JOB_STOPPED : RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND,
                getReason(),
                JobCoordinator.STANDBY_RETRY_DELAY);
    }

    @Override
    public void populateStatus(JobStatus.Builder status) {
        status.setBlockedBy(getReason());
    }

    String getReason() {
        if (Jobs.isFailed(context.job)) {
            return context.job.getFailure();
        }
        return context.job.getPaused()
                ? "The job is paused"
                : "The job's watermark has not been read from table "
                        + context.job.getSpec().getTable();
    }
}
