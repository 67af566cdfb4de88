package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job runs with two of its three writers, and the process of the third has just started. */
class ColdProcessTest {
    private final TestJob job = new TestJob();
    private final TestJob.WriterProcess cold = job.new WriterProcess("c");

    @BeforeEach
    void joinCold() {
        job.changeJob(state -> state.getSpecBuilder().setWriterCount(3));
        sendColdJoin(true);
    }

    @Test
    void getsTheLayoutOnceAndOpensNoRoundUntilItHasWarmedUp() {
        long roundNumber = job.getJob().getRound().getNumber();

        job.first.sendReport(job.first.createReport());
        job.second.sendReport(job.second.createReport());
        sendColdJoin(true);
        job.loop.advance(Duration.ofSeconds(10));

        assertThat(job.getJob().getRound().getNumber()).isEqualTo(roundNumber);
        assertThat(cold.received).filteredOn(CoordinatorMessage::hasWarmUpJob).hasSize(1);

        sendColdJoin(false);

        assertThat(job.getJob().getRound().getNumber()).isEqualTo(roundNumber + 1);
        job.commitEpochAndEndRound();
        job.first.sendJoin(2);
        job.second.sendJoin(2);
        sendColdJoin(false);
        assertThat(job.getJob().getMembersList()).containsExactly("a", "b", "c");
    }

    @Test
    void getsTheLayoutAgainAfterItsChange() {
        job.changeJob(state -> state.getLayoutBuilder().setDataLocation("s3://moved/data"));

        sendColdJoin(true);

        assertThat(cold.received)
                .filteredOn(CoordinatorMessage::hasWarmUpJob)
                .extracting(message -> message.getWarmUpJob().getLayout())
                .hasSize(2)
                .endsWith(job.getJob().getLayout());
    }

    @Test
    void isLeftOutOfARoundWithAnotherCause() {
        endRound();
        sendColdJoin(true);
        job.first.sendJoin(2);
        job.second.sendJoin(2);

        assertThat(job.getJob().getRoundStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ASSIGNED);
        assertThat(job.getJob().getMembersList()).containsExactly("a", "b");
    }

    @Test
    void roundDoesNotWaitForItsJoin() {
        endRound();
        job.first.sendJoin(2);
        job.second.sendJoin(2);

        assertThat(job.getJob().getRoundStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ASSIGNED);
    }

    @Test
    void isAdmittedAtOnceIfNoMemberRemains() {
        job.coordinator.onStreamClosed(job.first);
        job.coordinator.onStreamClosed(job.second);
        job.loop.runDueTasks();
        sendColdJoin(true);

        assertThat(job.getJob().getMembersList()).containsExactly("c");
    }

    private void endRound() {
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED));
    }

    private void sendColdJoin(boolean isWarmingUp) {
        cold.sendMessage(WriterMessage.newBuilder()
                .setJoin(Join.newBuilder().setWriterId("c").setSequence(1).setIsWarmingUp(isWarmingUp))
                .build());
    }
}
