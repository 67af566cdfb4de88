package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.job.context.JobObserver;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.WriterStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What status says of a job that is slow or stalled. */
class StallStatusTest {
    private final TestJob job = new TestJob();

    @Test
    void newOwnerCountsFreshnessFromTheOldestPreparedEpoch() {
        JobState.Builder state = job.getJob().toBuilder();
        state.addPreparedBuilder().setClosedAtUnixMs(job.loop.getUnixMillis() - 40_000);

        assertThat(readStatusOfNewOwner(state).getFreshnessMs()).isEqualTo(41_000);
    }

    @Test
    void newOwnerWithoutAPreparedEpochCountsFreshnessFromTheSavedThroughTime() {
        JobState.Builder state = job.getJob().toBuilder();
        state.getCommittedBuilder().getCompletenessBuilder().setSavedThroughUnixMs(job.loop.getUnixMillis() - 35_000);

        assertThat(readStatusOfNewOwner(state).getFreshnessMs()).isEqualTo(35_000);
    }

    @Test
    void openRoundNamesTheMissingWriterAndItsProcess() {
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED)
                .getSpecBuilder()
                .setMinWriterCount(2));
        job.first.sendJoin(2);

        JobStatus status = job.coordinator.getStatus();

        assertThat(status.getWriterCount()).isEqualTo(1);
        assertThat(status.getBlockedBy()).endsWith("Missing since the last round: b on b");
    }

    @Test
    void eachWriterHasTheDelayOfItsLastReport() {
        job.loop.advance(Duration.ofMillis(100));
        job.first.sendReport(job.first.createReport());
        job.loop.advance(Duration.ofMillis(700));
        job.second.sendReport(job.second.createReport());

        assertThat(job.coordinator.getStatus().getWritersList())
                .extracting(WriterStatus::getReportDelayMs)
                .containsExactly(100L, 800L);
    }

    @Test
    void commitIsABlockerOnlyAfterThreeSeconds() {
        job.first.sendReport(job.first.createReport());
        job.second.sendReport(job.second.createReport());

        job.loop.advance(Duration.ofSeconds(3));
        assertThat(job.coordinator.getStatus().getBlockedBy()).doesNotContain("its commit");

        job.loop.advance(Duration.ofMillis(1));
        assertThat(job.coordinator.getStatus().getBlockedBy()).contains("its commit");
    }

    private JobStatus readStatusOfNewOwner(JobState.Builder state) {
        JobEnvironment environment = new JobEnvironment(
                job.loop,
                record -> new CompletableFuture<>(),
                job,
                JobSettings.DEFAULTS,
                new JobObserver() {},
                job.reportMemory);
        return new JobCoordinator(environment, "", state.build()).getStatus();
    }
}
