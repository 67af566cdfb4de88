package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round ends while the ledger entry of epoch 1 is stored. */
class AbandonedEpochTest {
    private final TestJob job = new TestJob();

    @Test
    void pauseBeforeThePreparationIsRecordedOnce() {
        job.changeBeforeNextRecord = AbandonedEpochTest::pauseJob;
        sendReports();
        job.loop.advance(Duration.ofSeconds(20));

        assertThat(job.getJob().getPreparedList()).isEmpty();
        assertThat(job.abandonedEpochs)
                .containsExactly(Map.entry(1L, List.of(job.writtenEpochs.get(0).closedAtUnixMillis())));
    }

    @Test
    void preparedEpochIsNotAbandoned() {
        sendReports();
        job.changeJob(AbandonedEpochTest::pauseJob);

        assertThat(job.getJob().getPreparedList()).hasSize(1);
        assertThat(job.abandonedEpochs).isEmpty();
    }

    @Test
    void failedUploadIsRepeated() {
        job.abandonmentUpload = CompletableFuture.failedFuture(new IllegalStateException("Storage is unavailable"));
        job.changeBeforeNextRecord = AbandonedEpochTest::pauseJob;
        sendReports();

        job.abandonmentUpload = CompletableFuture.completedFuture(null);
        job.loop.advance(Duration.ofSeconds(20));

        assertThat(job.abandonedEpochs).hasSize(2);
    }

    /** A node that started after the close can have a state from before the preparation, through a restore. */
    @ParameterizedTest
    @CsvSource({"false, -1, 1", "false, 1, 0", "true, -1, 0"})
    void nextOwnerRecordsAnUnpreparedAttemptThatClosedAfterItsNodeStarted(
            boolean isPrepared, long startOffsetMillis, int expectedCount) {
        JobState unprepared = job.getJob();
        sendReports();
        long closeTime = job.writtenEpochs.get(0).closedAtUnixMillis();

        job.startNextOwner(
                (isPrepared ? job.getJob() : unprepared).toBuilder().setPaused(true), closeTime + startOffsetMillis);
        job.loop.advance(Duration.ofSeconds(1));

        assertThat(job.abandonedEpochs)
                .isEqualTo(Collections.nCopies(expectedCount, Map.entry(1L, List.of(closeTime))));
    }

    private void sendReports() {
        job.first.sendReport(job.first.createReport());
        job.second.sendReport(job.second.createReport());
    }

    private static void pauseJob(JobState.Builder state) {
        state.setPaused(true).setRoundStatus(RoundStatus.ROUND_STATUS_ENDED);
    }
}
