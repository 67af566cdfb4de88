package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.BadRecordPolicy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backlogs that span far more partitions than the coordinators' report memory can describe at once. */
class FileBudgetTest {
    private static final int PARTITION_COUNT = 200;
    private static final long REPORT_MEMORY_BYTES = 2 << 20;
    /** A file's description takes more than 1,000 bytes of heap. */
    private static final int MAX_FILES_IN_MEMORY = (int) (REPORT_MEMORY_BYTES / 1_000);

    private final Scenario.Builder cluster = new Scenario.Builder();

    @BeforeEach
    void configureCluster() {
        cluster.processCount = 4;
        cluster.writersPerProcess = 10;
        cluster.sliceCount = 40;
        cluster.recordsPerSecond = 40;
        cluster.partitionCount = PARTITION_COUNT;
        cluster.reportMemoryBytes = REPORT_MEMORY_BYTES;
    }

    @Test
    void backfillShortensEpochsAndMakesFilesPerProcessAndPartition() {
        cluster.runEachStep(12, (scenario, step) -> {
            long round = scenario.getJob().getRound().getNumber();

            List<Integer> fileCounts = saveBacklog(scenario);

            assertThat(fileCounts).allMatch(count -> count <= MAX_FILES_IN_MEMORY / 4);
            // A file for each writer and partition would be over 6,000.
            assertThat(fileCounts.stream().mapToInt(Integer::intValue).sum())
                    .isBetween(PARTITION_COUNT, cluster.sliceCount * PARTITION_COUNT / 4);
            assertThat(scenario.getJob().getRound().getNumber()).isEqualTo(round);
        });
    }

    @Test
    void backfillOfWritersThatKnowNoBudgetIsSavedByFewerWriters() {
        cluster.ungroupedProcessCount = cluster.processCount;

        Simulation.Result result = cluster.run(
                scenario -> assertThat(saveBacklog(scenario)).allMatch(count -> count <= MAX_FILES_IN_MEMORY));

        assertThat(result.branchCounts())
                .containsKey("round: the reports of epoch N have more files than the coordinator can hold");
    }

    @Test
    void reportsWithinTheirBudgetsOpenNoRoundWhenEveryJobUsesItsWholeShare() {
        cluster.jobCount = 6;
        cluster.partitionCount = 6;
        cluster.columnCount = 10;
        cluster.reportMemoryBytes = 256 << 10;
        cluster.writersPerProcess = 2;
        cluster.sliceCount = 8;
        cluster.badRecordPolicy = BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER;
        Simulation.Result result = cluster.run(scenario -> scenario.runSeconds(20));
        assertThat(result.branchCounts())
                .doesNotContainKey("round: the reports of epoch N have more files than the coordinator can hold");
    }

    @Test
    void writersThatKnowNoBudgetLoseTheirStatisticsIfAllOfThemAreRequired() {
        cluster.ungroupedProcessCount = cluster.processCount;
        cluster.minWriterCount = 40;
        cluster.partitionCount = 6;
        cluster.columnCount = 100;
        cluster.run(scenario -> assertThat(saveBacklog(scenario)).contains(40 * 6));
    }

    private static List<Integer> saveBacklog(Scenario scenario) {
        JobChecker checker = scenario.world.getChecker(Scenario.JOB);
        scenario.getTable().setHolding(true);
        scenario.runSeconds(150);
        scenario.getTable().setHolding(false);
        scenario.getTable().releaseHeldCalls();
        scenario.world.awaitConvergence();
        return checker.listFileCounts();
    }
}
