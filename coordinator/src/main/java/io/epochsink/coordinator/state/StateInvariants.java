package io.epochsink.coordinator.state;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RoundStatus;

/** What every transition must preserve. A record that would violate it is not applied, on any node. */
final class StateInvariants {
    private StateInvariants() {}

    @SuppressWarnings("ReferenceEquality") // A transition keeps the instance of each job that it does not change.
    static void checkTransition(ClusterState previous, ClusterState next) {
        checkState(
                next.getLastTerm() >= previous.getLastTerm(),
                "last_term fell from %s to %s",
                previous.getLastTerm(),
                next.getLastTerm());
        next.getJobsMap().forEach((name, job) -> {
            JobState previousJob = previous.getJobsOrDefault(name, JobState.getDefaultInstance());
            if (job != previousJob) {
                checkTerm(name, previousJob.getOwner().getTerm(), job, next.getLastTerm());
                checkEpochs(name, previousJob.getCommitted(), job);
            }
        });
    }

    private static void checkTerm(String name, long previousTerm, JobState job, long lastTerm) {
        long term = job.getOwner().getTerm();
        checkState(
                previousTerm <= term && term <= lastTerm,
                "Job %s has term %s, which is outside [%s, %s]",
                name,
                term,
                previousTerm,
                lastTerm);
        checkState(
                job.getRoundStatus() == RoundStatus.ROUND_STATUS_ENDED
                        || job.getRound().getTerm() == term,
                "Job %s has a round of term %s in term %s",
                name,
                job.getRound().getTerm(),
                term);
    }

    private static void checkEpochs(String name, Checkpoint previouslyCommitted, JobState job) {
        Checkpoint last = job.getCommitted();
        checkState(
                last.getEpoch() >= previouslyCommitted.getEpoch(),
                "The committed epoch of job %s fell from %s to %s",
                name,
                previouslyCommitted.getEpoch(),
                last.getEpoch());
        for (PreparedEpoch prepared : job.getPreparedList()) {
            checkState(
                    prepared.getCheckpoint().getEpoch() == last.getEpoch() + 1
                            && prepared.getPreviousDigest().equals(last.getDigest()),
                    "Prepared epoch %s of job %s does not follow epoch %s",
                    prepared.getCheckpoint().getEpoch(),
                    name,
                    last.getEpoch());
            last = prepared.getCheckpoint();
        }
    }
}
