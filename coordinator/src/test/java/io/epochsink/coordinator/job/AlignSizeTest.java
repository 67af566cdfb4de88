package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.RoundStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The event loop serializes all {@code Align} messages of a round before it sends the next heartbeat. */
class AlignSizeTest {
    private static final int SLICE_COUNT = 1_000;
    private static final int NAME_LENGTH = 140;

    @Test
    void roundDoesNotSendEverySliceToEveryProcess() {
        long baselineBytes = sumAlignBytes(4);
        long totalBytes = sumAlignBytes(40);

        KnownIssue.expectFailure(
                "A job has hundreds of writer processes",
                () -> assertThat(totalBytes).isLessThan(5 * baselineBytes));
    }

    private static long sumAlignBytes(int processCount) {
        TestJob job = new TestJob();
        job.changeJob(state -> {
            state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED).clearSlices();
            state.getSpecBuilder()
                    .clearFixedSliceCount()
                    .setWriterCount(processCount)
                    .setMinWriterCount(processCount);
            for (int index = 0; index < SLICE_COUNT; index++) {
                state.addSlicesBuilder().setName(index + "x".repeat(NAME_LENGTH));
            }
        });
        List<TestJob.WriterProcess> processes = IntStream.range(0, processCount)
                .mapToObj(index -> job.new WriterProcess("writer-" + index))
                .toList();
        processes.forEach(process -> process.sendJoin(1));
        job.loop.advance(Duration.ofSeconds(10));

        List<CoordinatorMessage> aligns = processes.stream()
                .flatMap(process -> process.received.stream()
                        .filter(CoordinatorMessage::hasAlign)
                        .limit(1))
                .toList();
        assertThat(aligns).hasSize(processCount);
        return aligns.stream().mapToLong(CoordinatorMessage::getSerializedSize).sum();
    }
}
