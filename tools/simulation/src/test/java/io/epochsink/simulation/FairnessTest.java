package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Blocker;
import io.epochsink.simulation.store.CatalogLimitation;
import io.epochsink.simulation.store.StoreProfile;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One writer, slice or limit delays as little else as possible, and status names it. */
class FairnessTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void standbyOfTheSameProcessReplacesAWriterWhoseLogRecoveryBlocks() {
        cluster.processCount = 1;
        cluster.writersPerProcess = 3;
        cluster.run(scenario -> {
            scenario.rescale(2);
            scenario.waitForSavedEpochs(2);
            WriterMachine machine = scenario.world.writers.get(0);
            CompletableFuture<Void> recovery = new CompletableFuture<>();
            machine.kill(true);
            machine.recoveryGate = recovery;
            machine.startIfStopped();

            scenario.waitUntil(() -> listCauses(scenario).contains("writer_log"));
            assertThat(scenario.getStatus().getBlockedBy()).contains("w0-0").doesNotContain("w0-1");
            long savedEpoch = scenario.getSavedEpoch();
            scenario.runSeconds(8);

            assertThat(scenario.getJob().getMembersList()).containsExactly("w0-1", "w0-2");
            assertThat(scenario.getSavedEpoch()).isGreaterThan(savedEpoch);
            recovery.complete(null);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, 1, 1", "false, 4, 8"})
    void windowShrinksOnlyIfTheCatalogRefusesChains(boolean refusesChains, long minWindow, long maxWindow) {
        cluster.maxSnapshotsPerRequest = 4;
        cluster.run(scenario -> {
            if (refusesChains) {
                scenario.getTable().addLimitation(CatalogLimitation.REFUSES_SEVERAL_SNAPSHOTS);
            }
            scenario.getTable()
                    .setProfile(new StoreProfile(Duration.ofSeconds(3), Duration.ofSeconds(3), false, false));
            scenario.runSeconds(90);

            LongSummaryStatistics unsavedCounts = new LongSummaryStatistics();
            for (int second = 0; second < 30; second++) {
                scenario.runSeconds(1);
                unsavedCounts.accept(scenario.getStatus().getClosedEpoch() - scenario.getSavedEpoch());
            }
            assertThat(unsavedCounts.getMax()).isBetween(minWindow, maxWindow);
        });
    }

    @Test
    void groupsTakeTurnsIfAnEpochCannotHoldAllTheirFilesAndStatusSaysSo() {
        cluster.processCount = 4;
        cluster.partitionCount = 100;
        cluster.recordsPerSecond = 3_000;
        cluster.reportMemoryBytes = 2 << 20;
        cluster.run(scenario -> {
            scenario.runSeconds(30);

            assertThat(listCauses(scenario)).contains("file_limit");
            assertThat(scenario.getStatus().getWaitingSlicesList()).isNotEmpty();
            assertThat(scenario.getStatus().getSavedRowCount()).isGreaterThan(25 * 3_000L);
        });
    }

    @Test
    void statusNamesAFullLogUntilTheJobHasCaughtUp() {
        cluster.maxLogBytes = 4 << 10;
        cluster.run(scenario -> {
            scenario.world.getChecker(Scenario.JOB).getSource().addRecords(0, 5_000);
            scenario.runSeconds(12);
            assertThat(listCauses(scenario)).contains("log_limit");

            scenario.world.awaitConvergence();
            scenario.waitForSavedEpochs(2);
            assertThat(listCauses(scenario)).isEmpty();
        });
    }

    @Test
    void fullWindowThatIsInTheTableButNotRecordedOmitsNoSlice() {
        cluster.sliceCount = 1;
        cluster.processCount = 1;
        cluster.writersPerProcess = 1;
        cluster.maxSnapshotsPerRequest = 8;
        cluster.run(scenario -> {
            scenario.getTable().setHolding(true);
            scenario.runSeconds(20);
            scenario.getTable().setHolding(false);
            scenario.getTable().releaseHeldCalls();
            JobChecker checker = scenario.world.getChecker(Scenario.JOB);
            scenario.waitUntil(() -> checker.getNonEmptyEpochCount() >= scenario.getSavedEpoch() + 6);
            long savedEpoch = scenario.getSavedEpoch();

            scenario.world.coordinators.forEach(machine -> machine.kill(true));
            scenario.runSeconds(15);

            assertThat(scenario.getSavedEpoch()).isEqualTo(savedEpoch);
            scenario.world.coordinators.forEach(Machine::startIfStopped);
        });
    }

    private static List<String> listCauses(Scenario scenario) {
        return scenario.getStatus().getBlockersList().stream()
                .map(Blocker::getCause)
                .toList();
    }
}
