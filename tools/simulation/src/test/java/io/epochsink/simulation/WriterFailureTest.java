package io.epochsink.simulation;

import static io.epochsink.simulation.Scenario.countBranch;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.writer.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Failures of writers, and rescales, that users of comparable systems have reported or that follow from the design. */
class WriterFailureTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    /** risingwavelabs/risingwave 26492 and 19337. */
    @Test
    void commitsResumeWhenEverythingLosesPowerAfterIdleEpochs() {
        cluster.recordsPerSecond = 0.2;
        cluster.runEachStep(40, (scenario, step) -> {
            scenario.waitForSavedEpochs(10 + step % 5);
            scenario.world.writers.get(0).getDisks().forEach(SimulatedDisk::sync);
            scenario.world.listMachines().forEach(machine -> machine.kill(false));
            scenario.world.writers.forEach(machine -> machine.getDisks().forEach(SimulatedDisk::losePower));
            scenario.world.listMachines().forEach(Machine::startIfStopped);

            scenario.waitForSavedEpochs(10);
            assertThat(scenario.getStatus().getWriterCount()).isEqualTo(6);
        });
    }

    /** risingwavelabs/risingwave 20615, apache/iceberg 16008. */
    @Test
    void scaleDownWithABacklogSurvivesTheFailureOfRemovedWriters() {
        cluster.processCount = 8;
        cluster.writersPerProcess = 50;
        cluster.sliceCount = 2_000;
        cluster.recordsPerSecond = 1_000;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(20);
            scenario.rescale(250);
            scenario.runSeconds(1);
            scenario.world.writers.subList(5, 8).forEach(machine -> machine.kill(true));
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();

            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getStatus().getWriterCount()).isEqualTo(250);
        });
    }

    /** risingwavelabs/risingwave 18467. */
    @Test
    void oldOwnersReportArrivesAfterTheNewOwnersNextOne() {
        List<Simulation.Result> results = cluster.runEachStep(20, (scenario, step) -> {
            WriterMachine slow = scenario.world.writers.get(0);
            String owner = scenario.getOwner().name;
            long closedEpoch = scenario.getStatus().getClosedEpoch();
            scenario.waitUntil(() -> scenario.getStatus().getClosedEpoch() > closedEpoch);
            scenario.world.network.block(slow.name, owner);
            scenario.runSeconds(0.1);
            scenario.rescale(4);
            // Within the session timeout, so that the held reports still reach the coordinator.
            scenario.runSeconds(1);
            assertThat(scenario.getJob().getMembersList()).noneMatch(member -> member.startsWith(slow.name));

            scenario.world.network.unblock(slow.name, owner);
            scenario.waitForSavedEpochs(2);
        });

        assertThat(countBranch(results, "refusal: REFUSAL_CODE_WRONG_ROUND")).isGreaterThanOrEqualTo(2 * 20);
    }

    /** risingwavelabs/risingwave 25614, apache/iceberg 17811. The times are simulated, so they are exact. */
    @Test
    void latencyIsUnchangedWhenAllTrafficGoesToOneSlice() {
        double uniformNanos = measureMeanFreshness();
        cluster.skew = 1e6;

        assertThat(measureMeanFreshness()).isBetween(0.95 * uniformNanos, 1.05 * uniformNanos);
    }

    /** risingwavelabs/risingwave 17005. */
    @Test
    void backlogShrinksAlthoughWritersCrashEveryFewSeconds() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(120);
            long backlogBytes = scenario.getLargestLogBytes();
            long savedEpoch = scenario.getSavedEpoch();
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();

            for (int crash = 0; crash < 10; crash++) {
                scenario.world.writers.forEach(machine -> machine.kill(true));
                scenario.world.writers.forEach(Machine::startIfStopped);
                scenario.runSeconds(1.5);
            }

            assertThat(scenario.getSavedEpoch()).isGreaterThan(savedEpoch + 5);
            assertThat(scenario.getLargestLogBytes()).isLessThan(backlogBytes / 2);
        });
    }

    @Test
    void stagedFileIsNotCommittedAfterARescaleMovesOneOfItsSlices() {
        cluster.recordsPerSecond = 200;
        List<Simulation.Result> results = cluster.runEachStep(60, (scenario, step) -> {
            scenario.rescale(3);
            scenario.waitForSavedEpochs(2);
            long closedEpoch = scenario.getStatus().getClosedEpoch();
            scenario.waitUntil(() -> scenario.getStatus().getClosedEpoch() > closedEpoch);
            scenario.runEvents(step);
            scenario.rescale(5);
            scenario.waitForSavedEpochs(2);
        });

        assertThat(countBranch(results, "refusal: REFUSAL_CODE_WRONG_ROUND")).isPositive();
    }

    @Test
    void writerWithAFullLogGainsASlice() {
        cluster.maxLogBytes = 4 << 10;
        cluster.recordsPerSecond = 100;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(30);
            scenario.assertEveryLogStaysFull(5);
            List<Long> preparedOffsets = Jobs.getLastPrepared(scenario.getJob()).getEndOffsetsList();
            scenario.rescale(2);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();

            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getStatus().getWriterCount()).isEqualTo(2);
            assertThat(scenario.getJob().getCommitted().getEndOffsetsList())
                    .as("the offsets of kept and gained slices")
                    .zipSatisfy(
                            preparedOffsets,
                            (saved, prepared) -> assertThat(saved).isGreaterThan(prepared));
        });
    }

    @Test
    void writerThatSendsHeartbeatsAndCannotStageIsExcluded() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            WriterMachine broken = scenario.world.writers.get(0);
            scenario.world.network.block(broken.name, Network.STORE);
            scenario.runSeconds(3.5);
            assertThat(scenario.getStatus().getBlockedBy()).contains("lacks reports from", broken.name + "-0");

            scenario.waitForSavedEpochs(5);

            assertThat(scenario.getStatus().getWritersList())
                    .filteredOn(writer -> writer.getState().equals("excluded"))
                    .hasSize(2)
                    .allMatch(writer -> writer.getWriterId().startsWith(broken.name));
            scenario.world.network.unblock(broken.name, Network.STORE);
        });
    }

    @Test
    void writerThatStillCannotStageIsNotReadmitted() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            WriterMachine broken = scenario.world.writers.get(0);
            BooleanSupplier isMember = () ->
                    scenario.getJob().getMembersList().stream().anyMatch(member -> member.startsWith(broken.name));
            scenario.world.network.block(broken.name, Network.STORE);
            scenario.waitUntil(() -> !isMember.getAsBoolean());
            scenario.waitForSavedEpochs(2);
            RoundId round = scenario.getJob().getRound();

            for (int second = 0; second < 60 && !isMember.getAsBoolean(); second++) {
                scenario.runSeconds(1);
            }

            assertThat(isMember.getAsBoolean()).isFalse();
            assertThat(scenario.getJob().getRound()).isEqualTo(round);

            scenario.world.network.unblock(broken.name, Network.STORE);
            scenario.waitUntil(isMember);
        });
    }

    @Test
    void writersThatAreSlowWithTheBacklogOfAnExclusionAreNotExcludedToo() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            String broken = scenario.world.writers.get(0).name;
            String slow = scenario.world.writers.get(1).name;
            long round = scenario.getJob().getRound().getNumber();
            scenario.world.network.block(broken, Network.STORE);
            scenario.waitUntil(() -> scenario.getJob().getRound().getNumber() > round);

            scenario.world.network.block(slow, Network.STORE);
            scenario.runSeconds(6);
            scenario.world.network.unblock(slow, Network.STORE);
            scenario.waitForSavedEpochs(3);

            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round + 1);
            assertThat(scenario.getJob().getMembersList()).hasSize(4).contains(slow + "-0");
            scenario.world.network.unblock(broken, Network.STORE);
        });
    }

    @Test
    void writerThatIsSlowWithTheBacklogOfAnOutageIsExcludedOnlyIfItStaysSlow() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            String slow = scenario.world.writers.get(0).name;
            long round = scenario.getJob().getRound().getNumber();
            scenario.getTable().setHolding(true);
            scenario.runSeconds(60);
            // The backlog of one process, 4,000 records, takes 40 s.
            scenario.world.writers.get(0).encodingTime = Duration.ofMillis(10);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
            scenario.runSeconds(30);
            assertThat(scenario.getStatus().getBlockedBy()).contains(slow + "-0", "encoding files");
            scenario.world.writers.get(0).encodingTime = Duration.ZERO;
            scenario.waitForSavedEpochs(10);
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round);

            scenario.world.network.block(slow, Network.STORE);
            scenario.runSeconds(10);
            assertThat(scenario.getJob().getMembersList()).hasSize(4).noneMatch(member -> member.startsWith(slow));
            scenario.world.network.unblock(slow, Network.STORE);
        });
    }

    @Test
    void writerThatBreaksDuringACatchUpIsExcludedAfterTheReportTimeout() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            String broken = scenario.world.writers.get(0).name;
            scenario.getTable().setHolding(true);
            scenario.runSeconds(60);
            scenario.world.network.block(broken, Network.STORE);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
            scenario.waitForSavedEpochs(1);

            scenario.runSeconds(3);
            assertThat(scenario.getStatus().getBlockedBy()).contains(broken + "-0", "waiting for object storage");
            scenario.runSeconds(2);

            assertThat(scenario.getJob().getMembersList()).hasSize(4).noneMatch(member -> member.startsWith(broken));
            scenario.waitForSavedEpochs(1);
            scenario.world.network.unblock(broken, Network.STORE);
        });
    }

    @Test
    void writerThatAdvancesSlowlyWithoutABacklogIsExcluded() {
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            WriterMachine slow = scenario.world.writers.get(0);
            scenario.waitForSavedEpochs(10);
            slow.encodingTime = Duration.ofMillis(150);

            scenario.runSeconds(10);

            assertThat(scenario.getJob().getMembersList()).hasSize(4).noneMatch(member -> member.startsWith(slow.name));
            slow.encodingTime = Duration.ZERO;
        });
    }

    @Test
    void noWriterIsExcludedWhileReportsKeepArriving() {
        cluster.processCount = 7;
        cluster.writersPerProcess = 1;
        cluster.recordsPerSecond = 200;
        cluster.run(scenario -> {
            scenario.waitForSavedEpochs(10);
            long round = scenario.getJob().getRound().getNumber();
            scenario.world.writers.forEach(machine -> scenario.world.network.block(machine.name, Network.STORE));
            for (WriterMachine machine : scenario.world.writers) {
                scenario.runSeconds(3);
                scenario.world.network.unblock(machine.name, Network.STORE);
            }
            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round);
        });
    }

    @Test
    void roundWaitsLongerWhileMostJoinsAreMissing() {
        cluster.run(scenario -> {
            String owner = scenario.getOwner().name;
            List<WriterMachine> delayed = scenario.world.writers.subList(1, 3);
            long round = scenario.getJob().getRound().getNumber();
            scenario.waitUntil(() -> scenario.getJob().getPreparedCount() == 0);
            delayed.forEach(machine -> scenario.world.network.block(machine.name, owner));
            scenario.rescale(5);
            scenario.runSeconds(1);
            delayed.forEach(machine -> scenario.world.network.unblock(machine.name, owner));
            scenario.waitForSavedEpochs(3);
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round + 1);
            assertThat(scenario.getJob().getMembersList()).hasSize(5);
        });
    }

    @Test
    void storeOutageExcludesNoWriter() {
        cluster.recordsPerSecond = 200;
        Simulation.Result result = cluster.run(scenario -> {
            scenario.world.writers.forEach(machine -> scenario.world.network.block(machine.name, Network.STORE));
            scenario.runSeconds(120);
            scenario.world.writers.forEach(machine -> scenario.world.network.unblock(machine.name, Network.STORE));
        });

        assertThat(result.branchCounts()).doesNotContainKey("refusal: REFUSAL_CODE_EXCLUDED");
    }

    @Test
    void flappingWriterIsExcludedWithBackoff() {
        cluster.run(scenario -> {
            long firstRound = scenario.getJob().getRound().getNumber();
            WriterMachine flapping = scenario.world.writers.get(0);
            for (int crash = 0; crash < 60; crash++) {
                flapping.kill(true);
                flapping.startIfStopped();
                scenario.runSeconds(1);
            }

            assertThat(scenario.getJob().getRound().getNumber() - firstRound).isLessThan(25);
        });
    }

    @Test
    void secondProcessWithTheSameWriterIdIsRefusedAndOpensNoRound() {
        Simulation.Result result = cluster.run(scenario -> {
            long round = scenario.getJob().getRound().getNumber();
            WriterMachine duplicate = new WriterMachine(scenario.world, "duplicate", "w0");
            duplicate.startIfStopped();

            scenario.waitForSavedEpochs(10);

            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round);
        });

        assertThat(result.branchCounts()).containsKey("refusal: REFUSAL_CODE_DUPLICATE_WRITER_ID");
    }

    private double measureMeanFreshness() {
        LongStream.Builder freshnessNanos = LongStream.builder();
        cluster.run(scenario -> {
            scenario.world.getChecker(Scenario.JOB).setFreshnessRecorder(freshnessNanos);
            scenario.runSeconds(300);
        });
        return freshnessNanos.build().average().orElseThrow();
    }
}
