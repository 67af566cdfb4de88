package io.epochsink.coordinator.job;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.epoch.DelayMonitor;
import io.epochsink.coordinator.job.membership.JobMembership;
import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.coordinator.job.membership.RegisteredWriter.Role;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.WriterStatus;
import java.util.Locale;

/** Builds a job's status. */
public final class JobStatusReader {
    private JobStatusReader() {}

    /** Returns the part of the status that every node knows, without the job's coordinator. */
    public static JobStatus.Builder readReplicatedStatus(JobState job) {
        Checkpoint committed = job.getCommitted();
        long preparedEpoch = Jobs.getLastPrepared(job).getEpoch();
        JobStatus.Builder status = JobStatus.newBuilder()
                .setName(job.getSpec().getName())
                .setTable(job.getSpec().getTable())
                .setJobUuid(job.getUuid())
                .setPhase(getPhaseName(job))
                .setOwner(job.getOwner().getNodeId())
                .setTerm(job.getOwner().getTerm())
                .setRound(job.getRound().getNumber())
                .setWriterCount(job.getPaused() || Jobs.isFailed(job) ? 0 : job.getMembersCount())
                .setTargetWriterCount(job.getSpec().getWriterCount())
                .setSliceCount(Jobs.getSliceCount(job))
                .setClosedEpoch(preparedEpoch)
                .setPreparedEpoch(preparedEpoch)
                .setSavedEpoch(committed.getEpoch())
                .setSavedRowCount(committed.getTotalRowCount() - job.getLostRowCount())
                .setDeadLetterCount(committed.getTotalDeadLetterCount());
        if (Jobs.isFailed(job)) {
            Blockers.appendBlocker(status, BlockerCause.STOPPED.createBlocker(job.getFailure()));
        }
        CompletenessStatus.populateStatus(job, status);
        return committed.hasSourceTimeMicros() ? status.setSourceTimeMicros(committed.getSourceTimeMicros()) : status;
    }

    static JobStatus readStatus(JobContext context, JobMembership membership, DelayMonitor delayMonitor, Phase phase) {
        JobStatus.Builder status = readReplicatedStatus(context.getJob());
        CompletenessStatus.populateLag(context.getJob(), status, context.loop.getUnixMillis());
        if (context.getStateVersion() >= 5
                && !context.getJob().getSpec().getEventTimeColumn().isEmpty()) {
            status.setLateRows(context.getJob().getCommitted().getLateRows());
        }
        int standbyCount = 0;
        for (RegisteredWriter session : membership.sessions.getAll()) {
            boolean standby = session.getRole() == Role.STANDBY;
            standbyCount += standby ? 1 : 0;
            status.addWriters(WriterStatus.newBuilder()
                    .setWriterId(session.writerId)
                    .setProcess(session.stream.getDescription())
                    .setState(
                            standby && membership.exclusions.isExcluded(session.writerId)
                                    ? "excluded"
                                    : session.getRole().name().toLowerCase(Locale.ROOT)));
        }
        status.setStandbyCount(standbyCount).setSessionCount(status.getWritersCount() - standbyCount);
        context.history.populateStatus(status);
        phase.populateStatus(status);
        if (Jobs.isRunnable(context.getJob())) {
            membership
                    .storageChecker
                    .findError()
                    .or(membership.exclusions::findProcessReason)
                    .ifPresent(
                            error -> Blockers.prependBlocker(status, BlockerCause.OBJECT_STORAGE.createBlocker(error)));
            membership
                    .discoveredSlices
                    .findError()
                    .ifPresent(error -> Blockers.prependBlocker(status, BlockerCause.CATALOG.createBlocker(error)));
            membership
                    .discoveredSlices
                    .findUndecidedFileError()
                    .ifPresent(error -> Blockers.appendBlocker(status, BlockerCause.SOURCE.createBlocker(error)));
            delayMonitor.populateStatus(status);
        }
        context.mappingMatches.populateStatus(context.getJob(), status);
        return status.build();
    }

    private static String getPhaseName(JobState job) {
        if (Jobs.isFailed(job)) {
            return "failed";
        }
        if (job.getPaused()) {
            return "paused";
        }
        return job.getAdopted() ? "aligning" : "starting";
    }
}
