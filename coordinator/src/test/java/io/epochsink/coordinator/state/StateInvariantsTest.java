package io.epochsink.coordinator.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import org.junit.jupiter.api.Test;

class StateInvariantsTest {
    private static final JobState JOB = JobState.newBuilder()
            .setOwner(Ownership.newBuilder().setTerm(3))
            .setCommitted(Checkpoint.newBuilder().setEpoch(5))
            .build();

    @Test
    void committedEpochMustNotFall() {
        assertViolation(JOB.toBuilder().setCommitted(Checkpoint.newBuilder().setEpoch(4)), "fell from 5 to 4");
    }

    @Test
    void preparedEpochsMustBeConsecutive() {
        PreparedEpoch.Builder prepared =
                PreparedEpoch.newBuilder().setCheckpoint(Checkpoint.newBuilder().setEpoch(7));
        assertViolation(JOB.toBuilder().addPrepared(prepared), "does not follow epoch 5");
    }

    @Test
    void termMustNotFall() {
        assertViolation(JOB.toBuilder().setOwner(Ownership.newBuilder().setTerm(2)), "outside [3, 3]");
    }

    @Test
    void roundMustEndWithItsTerm() {
        assertViolation(
                JOB.toBuilder()
                        .setRoundStatus(RoundStatus.ROUND_STATUS_OPEN)
                        .setRound(RoundId.newBuilder().setTerm(2)),
                "a round of term 2 in term 3");
    }

    private static void assertViolation(JobState.Builder nextJob, String expectedMessage) {
        ClusterState previous =
                ClusterState.newBuilder().setLastTerm(3).putJobs("job", JOB).build();
        ClusterState next = previous.toBuilder().putJobs("job", nextJob.build()).build();
        assertThatThrownBy(() -> StateInvariants.checkTransition(previous, next))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining(expectedMessage);
    }
}
