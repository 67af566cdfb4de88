package io.epochsink.coordinator.job.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.TestJob;
import io.epochsink.coordinator.job.budget.JobBudget;
import io.epochsink.coordinator.job.context.FailureTimes;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.job.context.JobObserver;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A job without a saved-through time, so that the replicated state does not show the age of its records. */
class DelayMonitorTest {
    private final ManualEventLoop loop = new ManualEventLoop();
    private final TestJob job = new TestJob();

    @Test
    void newJobHasNoBlocker() {
        assertThat(getBlockedBy(createMonitor(0))).isEmpty();
    }

    @Test
    void newOwnerNamesADelayUntilItHasSavedACompleteEpoch() {
        DelayMonitor monitor = createMonitor(1);
        assertThat(getBlockedBy(monitor)).isEqualTo("The job has not caught up since this node took it");

        saveEpoch(monitor);

        assertThat(getBlockedBy(monitor)).isEmpty();
    }

    /** The first epoch precedes the slices of an input that an update has added, and restarts the source lag. */
    @Test
    void newOwnerNamesADelayUntilTheJobHasASavedThroughTime() {
        DelayMonitor monitor = createMonitor(1);

        saveEpoch(monitor);

        assertThat(getBlockedBy(monitor, JobStatus.newBuilder().setSourceLagMs(1_000)))
                .isEqualTo("The job has not caught up with its source yet");
        assertThat(getBlockedBy(
                        monitor, JobStatus.newBuilder().setSourceLagMs(1_000).setSavedThroughUnixMs(1)))
                .isEmpty();
    }

    @Test
    void newJobThatSavesEpochsNeedsASavedThroughTimeWithinTenSeconds() {
        DelayMonitor monitor = createMonitor(0);
        loop.advance(Duration.ofSeconds(8));
        saveEpoch(monitor);
        assertThat(getBlockedBy(monitor, JobStatus.newBuilder().setSourceLagMs(6_000)))
                .isEmpty();

        loop.advance(Duration.ofSeconds(1));

        assertThat(getBlockedBy(monitor, JobStatus.newBuilder().setSourceLagMs(7_000)))
                .isEqualTo("The job has not caught up with its source yet");
        assertThat(getBlockedBy(
                        monitor, JobStatus.newBuilder().setSourceLagMs(7_000).setSavedThroughUnixMs(1)))
                .isEmpty();
    }

    private void saveEpoch(DelayMonitor monitor) {
        monitor.recordSavedEpoch(
                new PendingEpoch(loop, 1, loop.getNanoTime(), 1, new JobBudget(job.reportMemory, 0, 0).reserveEpoch()));
    }

    private DelayMonitor createMonitor(int previousRoundCount) {
        JobState.Builder state = job.getJob().toBuilder();
        state.getRoundBuilder().setNumber(previousRoundCount);
        JobEnvironment environment = new JobEnvironment(
                loop,
                record -> new CompletableFuture<>(),
                job,
                JobSettings.DEFAULTS,
                new JobObserver() {},
                job.reportMemory,
                new FailureTimes());
        return new DelayMonitor(new JobContext(environment, state.build(), () -> {}));
    }

    private static String getBlockedBy(DelayMonitor monitor) {
        return getBlockedBy(monitor, JobStatus.newBuilder());
    }

    private static String getBlockedBy(DelayMonitor monitor, JobStatus.Builder status) {
        monitor.populateStatus(status);
        return status.getBlockedBy();
    }
}
