package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both members of a job never report, and one standby could replace them. */
class SmallerStandbyTest {
    private final TestJob job = new TestJob();
    private final List<TestJob.WriterProcess> processes = List.of(job.first, job.second, job.new WriterProcess("c"));
    private final List<String> standbyIdsOfFirstProcess = new ArrayList<>();
    private long joinSequence = 1;

    @BeforeEach
    void alignGroups() {
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED));
        runRounds(1);
        assertThat(job.getJob().getMembersList()).containsExactly("a", "b");
    }

    @Test
    void standbyTakesOverIfTheCoordinatorCanUpload() {
        job.uploadProbe.complete(null);

        runRounds(20);

        assertThat(job.getJob().getMembersList()).containsExactly("c");
    }

    @Test
    void standbysOfALaggingProcessAreExcludedWithItsMembers() {
        job.uploadProbe.complete(null);
        standbyIdsOfFirstProcess.addAll(List.of("a1", "a2"));
        standbyIdsOfFirstProcess.forEach(id -> sendJoin(job.first, id));

        runRounds(20);

        assertThat(job.getJob().getMembersList()).containsExactly("c");
    }

    @Test
    void lateJoinOfALaggingWriterIsRefusedAsExcluded() {
        job.uploadProbe.complete(null);
        job.assignmentDelay = new CompletableFuture<>();
        for (int step = 0; step < 200 && job.assignmentDelay.getNumberOfDependents() == 0; step++) {
            if (job.getJob().getRoundStatus() == RoundStatus.ROUND_STATUS_OPEN) {
                joinSequence++;
                sendJoin(processes.get(2), "c");
            }
            job.loop.advance(Duration.ofMillis(100));
        }
        joinSequence++;

        sendJoin(job.first, "a");

        Refusal refusal = Iterables.getLast(job.first.listRefusals());
        assertThat(refusal.getReason()).endsWith("have been chosen");
        assertThat(refusal.getCode()).isEqualTo(RefusalCode.REFUSAL_CODE_EXCLUDED);
    }

    @Test
    void membersStayDuringAnOutageOfTheStore() {
        for (int second = 0; second < 120; second++) {
            runRounds(1);

            assertThat(job.getJob().getMembersList()).doesNotContain("c");
        }
    }

    @Test
    void endOfAnOutageDoesNotCountAgainstTheMembers() {
        runRounds(17);
        job.uploadProbe.complete(null);

        runRounds(5);

        assertThat(job.getJob().getMembersList()).containsExactly("a", "b");
    }

    private void sendJoin(TestJob.WriterProcess process, String writerId) {
        process.sendMessage(WriterMessage.newBuilder()
                .setJoin(Join.newBuilder()
                        .setWriterId(writerId)
                        .setSequence(joinSequence)
                        .setSupportsGroups(true))
                .build());
    }

    private void runRounds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            if (job.getJob().getRoundStatus() == RoundStatus.ROUND_STATUS_OPEN) {
                joinSequence++;
                standbyIdsOfFirstProcess.forEach(id -> sendJoin(job.first, id));
                processes.forEach(process -> sendJoin(process, process.getDescription()));
            }
            job.loop.advance(Duration.ofSeconds(1));
        }
    }
}
