package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.simulation.writer.SimulatedSource;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** P9 and P10 with the default report memory. {@link HealthChecker} checks both throughout each run. */
class ProgressTest {
    private final Scenario.Builder cluster = new Scenario.Builder();

    @Test
    void backlogOfAWideBucketedTableIsSavedInAFewEpochs() {
        cluster.processCount = 6;
        cluster.columnCount = 400;
        cluster.partitionCount = 64;
        cluster.run(scenario -> {
            IntStream.range(0, cluster.sliceCount)
                    .forEach(slice -> getSource(scenario).addRecords(slice, 1_000));
            scenario.waitForSavedEpochs(5);
            assertThat(scenario.getJob().getCommitted().getTotalRowCount()).isGreaterThan(12_000);
        });
    }

    @Test
    void backlogThatFillsTheLogAndTheFileBudgetStarvesNoOtherSlice() {
        cluster.processCount = 1;
        cluster.writersPerProcess = 1;
        cluster.sliceCount = 2;
        cluster.partitionCount = 100_000;
        cluster.recordsPerSecond = 2;
        cluster.run(scenario -> {
            getSource(scenario).addRecords(0, 40_000);
            scenario.waitForSavedEpochs(2);
            getSource(scenario).addRecords(1, 1);
            long offset = getSource(scenario).getRecords(1).lastKey();
            scenario.waitForSavedEpochs(4);
            assertThat(scenario.getJob().getCommitted().getEndOffsets(1)).isGreaterThan(offset);
        });
    }

    @Test
    void statusNamesASchemaThatChangesInEveryEpoch() {
        cluster.run(scenario -> {
            for (int index = 0; index < 300; index++) {
                scenario.getTable().getExternalClient().changeSchema();
                scenario.runSeconds(0.1);
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void faultOfOneJobDelaysNoOtherJobOfAWideTable(JobFault fault) {
        cluster.jobCount = 3;
        cluster.sharesTable = true;
        cluster.columnCount = 100;
        cluster.partitionCount = 64;
        cluster.runEachStep(
                4,
                (scenario, step) -> new JobFaultInjector(
                                scenario.world,
                                scenario.world.configuration.jobs().get(0))
                        .injectFault(fault, Duration.ofSeconds(30)));
    }

    @Test
    void isolationCheckFailsIfAnotherJobSavesNoRecord() {
        cluster.jobCount = 2;
        assertThatThrownBy(() -> cluster.run(scenario -> {
                    getSource(scenario).setFailing(true);
                    new JobFaultInjector(
                                    scenario.world,
                                    scenario.world.configuration.jobs().get(1))
                            .injectFault(JobFault.ADD_BACKLOG, Duration.ofSeconds(30));
                }))
                .hasMessageContaining("job0: P9");
    }

    private static SimulatedSource getSource(Scenario scenario) {
        return scenario.world.getChecker(Scenario.JOB).getSource();
    }
}
