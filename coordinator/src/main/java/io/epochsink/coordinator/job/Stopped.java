package io.epochsink.coordinator.job;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.RefusalCode;

/** The job is waiting for its table, paused or failed. All its writers are standbys. */
final class Stopped implements Phase {
    private final JobContext context;
    private final JobMembership membership;
    private final String resumeReason;

    /** {@code resumeReason} is the reason of the round that ends this phase. */
    Stopped(JobContext context, JobMembership membership, String resumeReason) {
        this.context = context;
        this.membership = membership;
        this.resumeReason = resumeReason;
    }

    @Override
    public Outcome advanceState() {
        return Jobs.isRunnable(context.getJob()) ? new OpenNewRound(resumeReason) : new Stay();
    }

    @Override
    public void onJoin(RegisteredWriter session) {
        boolean stopped = context.getJob().getPaused() || Jobs.isFailed(context.getJob());
        membership.refuseJoin(
                session,
                stopped ? RefusalCode.REFUSAL_CODE_JOB_STOPPED : RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND,
                getReason(),
                JobCoordinator.STANDBY_RETRY_DELAY);
    }

    @Override
    public void populateStatus(JobStatus.Builder status) {
        BlockerCause cause = context.getJob().getPaused() || Jobs.isFailed(context.getJob())
                ? BlockerCause.STOPPED
                : BlockerCause.CATALOG;
        Blockers.replaceBlockers(status, cause.createBlocker(getReason()));
    }

    String getReason() {
        if (Jobs.isFailed(context.getJob())) {
            return context.getJob().getFailure();
        }
        return context.getJob().getPaused()
                ? "The job is paused"
                : "The job's watermark has not been read from table "
                        + context.getJob().getSpec().getTable();
    }
}
