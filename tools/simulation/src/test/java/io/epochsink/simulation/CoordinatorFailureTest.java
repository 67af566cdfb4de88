package io.epochsink.simulation;

import static io.epochsink.simulation.Scenario.countBranch;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.writer.WriterStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** Failures of coordinators that users of comparable systems have reported, or that follow from the design. */
class CoordinatorFailureTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void roundIdsDoNotRepeatWhenOneBackupIsRestoredRepeatedly() {
        cluster.runEachStep(20, (scenario, step) -> {
            ClusterState backup = scenario.world.getLog().getState();
            List<RoundId> rounds = new ArrayList<>();
            for (int restore = 0; restore < 12; restore++) {
                scenario.world.replaceClusterState(backup);
                scenario.runSeconds(10);
                rounds.add(scenario.getJob().getRound());
            }

            assertThat(rounds).doesNotHaveDuplicates();
        });
    }

    @Test
    void epochOfAnEndedRoundIsNotPrepared() {
        cluster.run(scenario -> {
            JobState job = scenario.getJob();
            PreparedEpoch.Builder late = PreparedEpoch.newBuilder()
                    .setPreviousDigest(job.getCommitted().getDigest())
                    .setCheckpoint(job.getCommitted().toBuilder().setEpoch(scenario.getSavedEpoch() + 1));
            LogRecord record = ClusterTransitions.newRecord()
                    .setCoordinatorRecord(CoordinatorRecord.newBuilder()
                            .setJob(Scenario.JOB)
                            .setRound(job.getRound())
                            .setPrepareEpoch(late))
                    .build();
            scenario.rescale(5);

            scenario.world.getLog().applyRecord(record);

            assertThat(scenario.getJob().getPreparedList()).isEmpty();
        });
    }

    /** apache/iceberg 14425. */
    @Test
    void heldCommitOfDeadCommitterIsReleasedAtEachStepOfRecovery() {
        List<Simulation.Result> results = cluster.runEachStep(300, (scenario, step) -> {
            scenario.holdOneCommit();
            scenario.getOwner().kill(true);
            scenario.runEvents(2 * step);
            scenario.getTable().releaseHeldCalls();
            scenario.world.coordinators.forEach(Machine::startIfStopped);
        });

        assertThat(countBranch(results, "request applied after its committer died"))
                .isBetween(1L, 299L);
    }

    /** apache/iceberg 16282, risingwavelabs/risingwave 25690. */
    @Test
    void coordinatorDiesAtEachStepFromPreparedToAcknowledged() {
        List<Simulation.Result> results = cluster.runEachStep(200, (scenario, step) -> {
            scenario.waitUntil(() -> scenario.getJob().getPreparedCount() > 0);
            scenario.runEvents(step);
            scenario.getOwner().kill(true);
            scenario.waitForSavedEpochs(2);
            scenario.world.coordinators.forEach(Machine::startIfStopped);
        });

        assertThat(countBranch(results, "request applied after its committer died"))
                .isPositive();
    }

    /** apache/iceberg 10892. */
    @Test
    void jobResumesFromTheTableWhenAllCoordinatorStateIsOldOrGone() {
        cluster.runEachStep(40, (scenario, step) -> {
            ClusterState old = scenario.world.getLog().getState();
            String jobUuid = scenario.getJob().getUuid();
            scenario.waitForSavedEpochs(5);
            long savedEpoch = scenario.getSavedEpoch();

            scenario.world.replaceClusterState(step % 2 == 0 ? old : ClusterTransitions.INITIAL_STATE);

            scenario.waitUntil(() -> scenario.getSavedEpoch() > savedEpoch);
            assertThat(scenario.getJob().getUuid()).isEqualTo(jobUuid);
        });
    }

    @Test
    void restoredStateIsNotVerifiedByALoadThatIsAsOldAsTheBackup() {
        cluster.runEachStep(40, (scenario, step) -> {
            ClusterState backup = scenario.world.getLog().getState();
            scenario.runSeconds(2.5);
            scenario.getTable().setReplicaLag(Duration.ofMillis(2_500));

            scenario.world.replaceClusterState(backup);

            scenario.runSeconds(5);
            scenario.getTable().setReplicaLag(Duration.ZERO);
        });
    }

    @Test
    void failoverAlignsWritersWithoutACommit() {
        cluster.runEachStep(10, (scenario, step) -> {
            scenario.waitUntil(() -> scenario.getJob().getPreparedCount() == 0);
            long term = scenario.getJob().getOwner().getTerm();
            scenario.getTable().setHolding(true);

            scenario.getOwner().kill(true);

            scenario.runSeconds(5);
            assertThat(scenario.getJob().getVerifiedTerm()).isGreaterThan(term);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
        });
    }

    @Test
    void commitInFlightLandsAtEachStepAfterStateIsLostAndTheJobResubmitted() {
        List<Simulation.Result> results = cluster.runEachStep(300, (scenario, step) -> {
            scenario.holdOneCommit();
            scenario.world.replaceClusterState(ClusterTransitions.INITIAL_STATE);
            scenario.runEvents(2 * step);
            scenario.getTable().releaseHeldCalls();
        });

        assertThat(countBranch(results, "request applied after its committer died"))
                .isBetween(1L, 299L);
        assertThat(countBranch(results, "round: the job continues from the table's watermark"))
                .as("realignments, which the fence makes unnecessary")
                .isZero();
    }

    /** apache/iceberg 17551. */
    @Test
    void pausedOwnerIsReplacedAndWokenAndItsSuccessorDies() {
        List<Simulation.Result> results = cluster.runEachStep(150, CoordinatorFailureTest::replaceAndWakeOwner);

        assertThat(countBranch(results, "record rejected: The job coordinator's term has ended"))
                .isPositive();
    }

    /** apache/iceberg 17551, with an owner that still commits after it has woken. */
    @Test
    void ownerThatIsPausedWithAPreparedEpochSendsItAfterItWasReplaced() {
        LongAdder deposedCallCount = new LongAdder();
        cluster.runEachStep(150, (scenario, step) -> {
            scenario.waitUntil(() -> scenario.getJob().getPreparedCount() > 0);
            deposedCallCount.add(replaceAndWakeOwner(scenario, step));
        });

        assertThat(deposedCallCount.sum())
                .as("commit calls of the deposed owner")
                .isPositive();
    }

    /** risingwavelabs/risingwave 27084. */
    @Test
    void writersKeepRetryingWhileRecoveryIsPausedAtEachStep() {
        cluster.runEachStep(150, (scenario, step) -> {
            scenario.world.coordinators.forEach(machine -> machine.kill(true));
            scenario.world.coordinators.forEach(Machine::startIfStopped);
            scenario.runEvents(2 * step);
            scenario.world.coordinators.forEach(machine -> scenario.world.network.block(machine.name, Network.LOG));
            scenario.runSeconds(10);
            scenario.world.coordinators.forEach(machine -> scenario.world.network.unblock(machine.name, Network.LOG));

            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getStatus().getWritersCount()).isEqualTo(6);
        });
    }

    /** risingwavelabs/risingwave 27084, with a new owner that stays alive and sees no further record. */
    @Test
    void joinsThatAreRepeatedDuringAPausedRecoveryLeaveOneSessionEach() {
        LongAdder repeatedJoinCount = new LongAdder();
        cluster.runEachStep(150, (scenario, step) -> {
            long term = scenario.getJob().getOwner().getTerm();
            scenario.getOwner().kill(true);
            scenario.waitUntil(() -> scenario.getJob().getOwner().getTerm() > term);
            scenario.runEvents(step);
            String owner = scenario.getOwner().name;
            scenario.world.network.block(Network.LOG, owner);
            scenario.runSeconds(1);
            long joinCount = countJoins(scenario);
            scenario.runSeconds(9);
            repeatedJoinCount.add(countJoins(scenario) - joinCount);
            scenario.world.network.unblock(Network.LOG, owner);
            scenario.world.coordinators.forEach(Machine::startIfStopped);

            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getStatus().getWritersCount()).isEqualTo(6);
        });

        assertThat(repeatedJoinCount.sum()).as("Joins while recovery is paused").isPositive();
    }

    /** risingwavelabs/risingwave 26641. A Join is first repeated after at most 2 s. */
    @Test
    void everyJobReconnectsWithHandshakesSlowerThanTheWritersTimeout() {
        cluster.jobCount = 4;
        cluster.processCount = 8;
        cluster.writersPerProcess = 50;
        cluster.sliceCount = 2_000;
        cluster.run(scenario -> {
            long joinCountBefore = countJoins(scenario);
            scenario.world.coordinators.forEach(machine -> machine.kill(true));
            scenario.world.network.setExtraDelay(Network.LOG, Duration.ofSeconds(3));
            scenario.world.coordinators.forEach(Machine::startIfStopped);

            scenario.waitForSavedEpochs(3);

            JobStatus status = scenario.getStatus();
            assertThat(status.getSessionCount()).isEqualTo(400);
            assertThat(status.getStandbyCount()).isZero();
            assertThat(status.getRecentRoundsList()).hasSize(1);
            assertThat(countJoins(scenario) - joinCountBefore).isBetween(2 * 1_600L, 6 * 1_600L);
            scenario.world.network.setExtraDelay(Network.LOG, Duration.ZERO);
        });
    }

    @Test
    void preparedRecordIsStillInFlightWhenARoundOpens() {
        List<Simulation.Result> results = cluster.runEachStep(200, (scenario, step) -> {
            long closedEpoch = scenario.getStatus().getClosedEpoch();
            scenario.waitUntil(() -> scenario.getStatus().getClosedEpoch() > closedEpoch);
            // The owner's messages are delayed for a moment, which in some steps is when it appends PREPARED.
            scenario.runEvents(step);
            String owner = scenario.getOwner().name;
            scenario.world.network.setExtraDelay(owner, Duration.ofMillis(300));
            scenario.runEvents(3);
            scenario.world.network.setExtraDelay(owner, Duration.ZERO);
            scenario.world.writers.get(0).kill(true);
            scenario.waitForSavedEpochs(2);
            scenario.world.writers.get(0).startIfStopped();
        });

        assertThat(countBranch(results, "record rejected: The round has ended")).isPositive();
    }

    /** Returns how many commit calls the owner makes between its waking and its learning of its successor. */
    private static int replaceAndWakeOwner(Scenario scenario, int step) {
        scenario.runEvents(step);
        CoordinatorMachine first = scenario.getOwner();
        first.getProcess().pause();
        scenario.world.network.block(Network.LOG, first.name);
        scenario.waitForSavedEpochs(4);
        CoordinatorMachine successor = scenario.getOwner();
        assertThat(successor).isNotSameAs(first);

        int earlierCallCount = scenario.getTable().getCallCount(first.name);
        first.getProcess().resume();
        scenario.runEvents(step);
        successor.kill(true);
        scenario.runSeconds(1);
        int callCount = scenario.getTable().getCallCount(first.name) - earlierCallCount;
        scenario.world.network.unblock(Network.LOG, first.name);

        scenario.waitForSavedEpochs(2);
        successor.startIfStopped();
        return callCount;
    }

    private static long countJoins(Scenario scenario) {
        return scenario.listWriterStatistics().stream()
                .mapToLong(WriterStatistics::joinCount)
                .sum();
    }
}
