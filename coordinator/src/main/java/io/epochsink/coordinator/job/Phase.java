package io.epochsink.coordinator.job;

import io.epochsink.coordinator.job.membership.RegisteredWriter;
import io.epochsink.protocol.v1.JobStatus;

/** What a job coordinator is doing. {@link JobCoordinator} makes every transition. */
sealed interface Phase permits Stopped, Alignment, RunningRound {
    /** Does all that the sessions, the replicated state and the time allow, and sets the alarm for what is left. */
    Outcome advanceState();

    /** Answers, or holds for its answer, a Join that is neither late nor from a second process. */
    void onJoin(RegisteredWriter session);

    void populateStatus(JobStatus.Builder status);

    /** The transition that a phase asks for. */
    sealed interface Outcome {}

    record Stay() implements Outcome {}

    record OpenNewRound(String reason) implements Outcome {}

    record Run(RunningRound round) implements Outcome {}
}
