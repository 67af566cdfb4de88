package io.epochsink.coordinator.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a pool concludes from the state of a job of four writers, and from the offers of its processes. */
class PoolStatusTest {
    private static final class TestProcess implements PoolStream {
        final PoolOffer.Builder offer = PoolOffer.newBuilder().setCapacityCores(1);
        Map<String, Integer> placedCounts = Map.of();

        @Override
        public String getProcessId() {
            return offer.getProcessName() + offer.getStartedUnixMs();
        }

        @Override
        public Set<String> getCredentialScope() {
            return Set.of();
        }

        @Override
        public boolean canWriteJob(String job) {
            return true;
        }

        @Override
        public Optional<String> findVersionError(String job) {
            return Optional.empty();
        }

        @Override
        public void send(CoordinatorMessage message) {
            placedCounts = message.getPoolPlacement().getWriterCountsMap();
        }
    }

    private final ManualEventLoop loop = new ManualEventLoop();
    private CompletableFuture<Void> uploadProbe = CompletableFuture.completedFuture(null);
    private final Pool pool = new Pool("main", loop, record -> new CompletableFuture<>(), job -> uploadProbe);
    private final JobState.Builder job = JobState.newBuilder()
            .setAdopted(true)
            .setRoundStatus(RoundStatus.ROUND_STATUS_ASSIGNED)
            .setCommitted(Checkpoint.newBuilder().setEpoch(1))
            .setSpec(JobSpec.newBuilder()
                    .setName("a")
                    .setWriterCount(4)
                    .setMinWriterCount(1)
                    .setFixedSliceCount(4)
                    .setEpochIntervalMs(1_000));
    private final List<JobState> otherJobs = new ArrayList<>();
    private final TestProcess first = createProcess("p0", "a");
    private final TestProcess second = createProcess("p1");

    @Test
    void nodeThatDoesNotPlaceFollowsAShrunkJob() {
        job.getSpecBuilder().setAutoscale(true);
        pool.onJobStates(List.of(job.build()), false, 1);

        job.getSpecBuilder().setWriterCount(1);
        pool.onJobStates(List.of(job.build()), false, 1);

        assertThat(pool.getStatus().missingWriterCount()).isEqualTo(1);
    }

    @Test
    void idleJobShrinksButAStalledOneDoesNot() {
        job.getSpecBuilder().setAutoscale(true).setIdleEpochIntervalMs(3_600_000);
        job.addPreparedBuilder();
        runSeconds(90);
        assertThat(first.placedCounts).containsEntry("a", 4);

        job.clearPrepared();
        runSeconds(90);
        assertThat(first.placedCounts).containsEntry("a", 1);
    }

    @Test
    void roundsWithoutACommitEvictOnlyOnceAnEpochIsDue() {
        job.getSpecBuilder().setEpochIntervalMs(300_000);
        runSeconds(5);

        job.getRoundBuilder().setNumber(2);
        runSeconds(290);
        assertThat(second.placedCounts).isEmpty();

        runSeconds(20);
        assertThat(second.placedCounts).containsEntry("a", 4);
    }

    @Test
    void sourceErrorOfAnotherJobPreventsEvictionOnlyForASourceError() {
        JobState.Builder other = job.clone();
        other.getSpecBuilder().setName("b");
        otherJobs.add(other.build());
        second.offer.addShares(createShare("b").setError("no broker").setIsSourceError(true));
        first.offer.getSharesBuilder(0).setError("no broker").setIsSourceError(true);
        runSeconds(15);
        assertThat(second.placedCounts).containsOnlyKeys("b");

        first.offer.getSharesBuilder(0).setIsSourceError(false);
        runSeconds(2);
        assertThat(second.placedCounts).containsEntry("a", 4);
    }

    @Test
    void storageErrorMovesAJobOnlyAfterThisNodeHasUploadedForAWhile() {
        uploadProbe = CompletableFuture.failedFuture(new IllegalStateException("outage"));
        first.offer.getSharesBuilder(0).setError("an upload is overdue");
        runSeconds(60);
        uploadProbe = CompletableFuture.completedFuture(null);
        runSeconds(8);
        assertThat(second.placedCounts).isEmpty();

        runSeconds(10);
        assertThat(second.placedCounts).containsEntry("a", 4);
    }

    @Test
    void jobsThatLackMembersOnEveryProcessStay() {
        JobState.Builder other = job.clone();
        other.getSpecBuilder().setName("b");
        otherJobs.add(other.build());
        first.offer.getSharesBuilder(0).setMemberCount(0);
        second.offer.addShares(createShare("b").setMemberCount(0));
        for (int index = 0; index < 60; index++) {
            runSeconds(1);
            assertThat(first.placedCounts).containsOnlyKeys("a");
        }

        second.offer.setShares(0, createShare("b"));
        runSeconds(12);
        assertThat(second.placedCounts).containsOnlyKeys("a", "b");
    }

    @Test
    void earlierProcessGetsItsNameBack() {
        first.offer.setStartedUnixMs(1);
        second.offer.setProcessName("p0").setStartedUnixMs(2);

        assertThat(pool.acceptOffer(second, second.offer.build())).isTrue();
        assertThat(pool.acceptOffer(first, first.offer.build())).isTrue();
        assertThat(pool.acceptOffer(second, second.offer.build())).isFalse();
    }

    private void runSeconds(int seconds) {
        List<JobState> jobs = new ArrayList<>(otherJobs);
        jobs.add(job.build());
        for (int index = 0; index < seconds; index++) {
            pool.onJobStates(jobs, true, 1);
            pool.acceptOffer(first, first.offer.build());
            pool.acceptOffer(second, second.offer.build());
            loop.advance(Duration.ofSeconds(1));
        }
    }

    private static TestProcess createProcess(String name, String... jobs) {
        TestProcess process = new TestProcess();
        process.offer.setProcessName(name);
        List.of(jobs).forEach(jobName -> process.offer.addShares(createShare(jobName)));
        return process;
    }

    private static JobShare.Builder createShare(String jobName) {
        return JobShare.newBuilder()
                .setJob(jobName)
                .setWriterCount(4)
                .setRegisteredCount(4)
                .setMemberCount(4);
    }
}
