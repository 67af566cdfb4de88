package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node finds no file of three writer processes. It would store their inline rows where no reader finds them. */
class OtherStoreTest {
    private final TestJob job = new TestJob();
    private final List<TestJob.WriterProcess> processes = List.of(job.first, job.second, job.new WriterProcess("c"));
    private final List<Progress> closedEpochs = new ArrayList<>();
    private long joinSequence = 1;

    @Test
    void readmittedProcessesSaveNoRowUntilTheirFilesAreFound() {
        job.fileSizeReader = location -> CompletableFuture.completedFuture(OptionalLong.empty());
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED)
                .getSpecBuilder()
                .setWriterCount(3)
                .setMinWriterCount(3));

        runRounds(600);

        assertThat(job.getJob().getPreparedList()).isEmpty();
        assertThat(closedEpochs).hasSizeGreaterThan(4 * processes.size()).noneMatch(OtherStoreTest::allowsInlineRows);

        job.fileSizeReader = location -> CompletableFuture.completedFuture(OptionalLong.of(100));
        runRounds(600);
        job.commitEpochAndEndRound();
        runRounds(5);

        assertThat(closedEpochs).anyMatch(OtherStoreTest::allowsInlineRows);
    }

    private static boolean allowsInlineRows(Progress progress) {
        return progress.getBudget().getMaxInlineBytes() > 0;
    }

    private void runRounds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            if (job.getJob().getRoundStatus() == RoundStatus.ROUND_STATUS_OPEN) {
                joinSequence++;
                processes.forEach(process -> process.received.clear());
                processes.forEach(this::sendJoin);
            }
            job.loop.advance(Duration.ofSeconds(1));
            processes.forEach(this::reportFirstEpoch);
        }
    }

    private void sendJoin(TestJob.WriterProcess process) {
        process.sendMessage(WriterMessage.newBuilder()
                .setJoin(Join.newBuilder()
                        .setWriterId(process.getDescription())
                        .setSequence(joinSequence)
                        .setSupportsGroups(true))
                .build());
    }

    private void reportFirstEpoch(TestJob.WriterProcess process) {
        List<Progress> closed = process.received.stream()
                .map(CoordinatorMessage::getProgress)
                .filter(progress -> progress.getClosedEpoch() > 0)
                .toList();
        process.received.removeIf(CoordinatorMessage::hasProgress);
        closedEpochs.addAll(closed);
        if (closed.stream().anyMatch(progress -> progress.getClosedEpoch() == 1)) {
            process.sendReport(process.createReport());
        }
    }
}
