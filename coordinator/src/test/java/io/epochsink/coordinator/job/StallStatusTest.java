package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.context.FailureTimes;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.job.context.JobHistory;
import io.epochsink.coordinator.job.context.JobObserver;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.BacklogStatus;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.SourceCoverage;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.protocol.v1.WriterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
        JobState.Builder state = job.getJob().toBuilder().clearUnsavedSinceUnixMs();
        state.getCommittedBuilder().getCompletenessBuilder().setSavedThroughUnixMs(job.loop.getUnixMillis() - 35_000);

        assertThat(readStatusOfNewOwner(state).getFreshnessMs()).isEqualTo(35_000);
    }

    /** A limit shortens both epochs, so records that were read before the first one closed can still be unsaved. */
    @Test
    void freshnessCoversTheBacklogInAWritersLog() {
        long firstCloseMillis = job.loop.getUnixMillis();
        for (int epoch = 1; epoch <= 2; epoch++) {
            for (TestJob.WriterProcess process : List.of(job.first, job.second)) {
                Report.Builder report = process.createReport().setEpoch(epoch).setLimit(EpochLimit.EPOCH_LIMIT_BYTES);
                int memberIndex = process == job.first ? 0 : 1;
                report.getFilesBuilder(0)
                        .setName(new StagedFileNames(report.getRound(), epoch, memberIndex).createName(7));
                for (SliceRange.Builder range : report.getRangesBuilderList()) {
                    range.setStartOffset(15L * (epoch - 1)).setEndOffset(15L * epoch);
                }
                process.sendReport(report);
            }
            job.changeJob(state ->
                    state.setCommitted(state.getPrepared(0).getCheckpoint()).clearPrepared());
            job.loop.advance(Duration.ofSeconds(1));
        }

        JobStatus status = job.coordinator.getStatus();

        assertThat(status.getSavedEpoch()).isEqualTo(2);
        assertThat(status.getFreshnessMs()).isGreaterThanOrEqualTo(job.loop.getUnixMillis() - firstCloseMillis);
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

    @Test
    void newOwnerContinuesTheFreshnessOfAJobWithoutASavedEpoch() {
        job.loop.advance(Duration.ofSeconds(40));

        assertThat(readStatusOfNewOwner(job.getJob().toBuilder()).getFreshnessMs())
                .isEqualTo(40_000);
    }

    @Test
    void emptyFirstEpochOfANewOwnerShowsNoStallOfAnIdleJob() {
        JobState.Builder state = job.getJob().toBuilder().clearUnsavedSinceUnixMs();
        state.getSpecBuilder().setIdleEpochIntervalMs(600_000);
        state.getCommittedBuilder().getCompletenessBuilder().setSavedThroughUnixMs(job.loop.getUnixMillis() - 83_000);
        List<Long> freshnessByRowCount = new ArrayList<>();
        for (int rowCount = 0; rowCount < 2; rowCount++) {
            JobHistory history = new JobContext(createEnvironment(), state.build(), () -> {}).history;
            history.recordSavedEpoch(EpochTimeline.newBuilder().setRowCount(rowCount), job.loop.getNanoTime(), "");
            JobStatus.Builder status = JobStatus.newBuilder();
            history.populateStatus(status);
            freshnessByRowCount.add(status.getRecentEpochs(0).getFreshnessMs());
        }

        assertThat(freshnessByRowCount).containsExactly(0L, 83_000L);
    }

    @Test
    void unsavedOffsetsIncludeClosedEpochs() {
        sendCoveredReports(false);

        assertThat(countPreparedOffsets()).isPositive();
        assertThat(job.coordinator.getStatus().getSourceLagOffsets()).isEqualTo(countPreparedOffsets() + 6);

        job.changeJob(state -> state.setPaused(true));
        assertThat(job.coordinator.getStatus().hasSourceLagOffsets()).isFalse();
    }

    @Test
    void unsavedOffsetsAreUnknownWithoutTheEndOfEverySlice() {
        assertThat(job.coordinator.getStatus().hasSourceLagOffsets()).isFalse();

        sendCoveredReports(true);
        assertThat(job.coordinator.getStatus().hasSourceLagOffsets()).isFalse();
    }

    /** Each writer has 3 offsets after the epoch. Returns the offsets that the second has in the epoch. */
    private long sendCoveredReports(boolean isSecondEndUnknown) {
        SourceCoverage.Builder coverage = SourceCoverage.newBuilder().setRemainingOffsetCount(3);
        job.first.sendReport(job.first.createReport().setCoverage(coverage));
        var report = job.second.createReport().setCoverage(coverage.setIsEndUnknown(isSecondEndUnknown));
        job.second.sendReport(report);
        return report.getRangesList().stream()
                .mapToLong(SliceRange::getEndOffset)
                .sum();
    }

    private long countPreparedOffsets() {
        return job.getJob().getPrepared(0).getCheckpoint().getEndOffsetsList().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    @Test
    void backlogStatusCountsUntilItsOffsetsAreSaved() {
        long unsavedCount = 5_000 + sendCoveredReports(false) + 3;
        long preparedCount = countPreparedOffsets();
        job.first.sendMessage(WriterMessage.newBuilder()
                .setBacklogStatus(BacklogStatus.newBuilder()
                        .setWriterId("a")
                        .setRound(job.getJob().getRound())
                        .setUnsavedOffsetCount(5_000)
                        .setLogBytes(750)
                        .setSourceError("export.json is ignored"))
                .build());

        JobStatus status = job.coordinator.getStatus();
        assertThat(status.getSourceLagOffsets()).isEqualTo(unsavedCount);
        assertThat(status.getWriters(0).getLogBytes()).isEqualTo(750);
        assertThat(status.getBlockedBy()).contains("export.json");

        job.changeJob(state ->
                state.setCommitted(state.getPrepared(0).getCheckpoint()).clearPrepared());
        assertThat(job.coordinator.getStatus().getSourceLagOffsets()).isEqualTo(unsavedCount - preparedCount);
    }

    @Test
    void pausedJobCountsItsWritersOnlyAsStandbys() {
        job.changeJob(state -> state.setPaused(true));

        assertThat(job.coordinator.getStatus().getWriterCount()).isZero();
        assertThat(job.coordinator.getStatus().getStandbyCount()).isEqualTo(2);
    }

    private JobStatus readStatusOfNewOwner(JobState.Builder state) {
        return new JobCoordinator(createEnvironment(), "", state.build()).getStatus();
    }

    private JobEnvironment createEnvironment() {
        return new JobEnvironment(
                job.loop,
                record -> new CompletableFuture<>(),
                job,
                JobSettings.DEFAULTS,
                new JobObserver() {},
                job.reportMemory,
                new FailureTimes());
    }
}
