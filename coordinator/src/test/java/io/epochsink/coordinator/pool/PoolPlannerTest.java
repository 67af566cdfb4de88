package io.epochsink.coordinator.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolPlannerTest {
    private final TestPool pool = new TestPool();

    @Test
    void jobSpreadsUnderLoadAndReturnsToOneProcessWithoutOscillating() {
        pool.addProcesses(10, "", job -> true);
        pool.addJob("parcels", 400, 0.4);
        assertThat(pool.runSeconds(300)).isEqualTo(1);
        assertThat(pool.listProcesses("parcels")).hasSize(1);

        pool.coresByJob.put("parcels", 2.0);
        pool.runSeconds(10);
        assertThat(pool.listProcesses("parcels")).hasSizeGreaterThan(1);
        pool.runSeconds(110);
        assertThat(pool.runSeconds(600)).isZero();
        assertThat(pool.listProcesses("parcels"))
                .hasSizeBetween(3, 5)
                .allMatch(process -> process.getMeasuredCores() <= 0.8);

        pool.coresByJob.put("parcels", 0.4);
        pool.runSeconds(130);
        assertThat(pool.listProcesses("parcels")).hasSize(1);
        assertThat(pool.countWriters("parcels")).isEqualTo(400);
    }

    @Test
    void lostWritersAreReplacedOnSeveralProcessesAndMergedLater() {
        pool.addProcesses(10, "", job -> true);
        pool.addJob("parcels", 400, 0.4);
        pool.runSeconds(10);

        pool.processes.removeAll(pool.listProcesses("parcels"));
        pool.runSeconds(1);

        assertThat(pool.listProcesses("parcels"))
                .map(process -> process.getPlannedCount("parcels"))
                .containsExactly(134, 134, 132);
        assertThat(pool.runSeconds(300)).isEqualTo(1);
        assertThat(pool.listProcesses("parcels")).hasSize(1);
    }

    /** The paused fraction is below that at which a process gives up its work. */
    @Test
    void processWithoutSpareCpuTimeReplacesFewerLostWriters() {
        pool.addProcesses(4, "", job -> true);
        pool.addJob("parcels", 300, 0.4);
        pool.runSeconds(10);
        List<PoolProcess> lost = pool.listProcesses("parcels");
        assertThat(lost).hasSize(1);
        PoolProcess saturated = pool.processes.get(lost.contains(pool.processes.get(0)) ? 1 : 0);
        pool.pausedFractions.put(saturated.name, 0.3f);
        pool.runSeconds(10);

        pool.processes.removeAll(lost);
        pool.runSeconds(1);

        assertThat(pool.countWriters("parcels")).isEqualTo(300);
        KnownIssue.expectFailure(
                "A third of the writers' machines fail at once",
                () -> assertThat(saturated.getPlannedCount("parcels")).isLessThan(100));
    }

    @Test
    void sliceThatFillsAProcessEndsUpAlone() {
        pool.addProcesses(10, "", job -> true);
        pool.addJob("parcels", 40, 0.2);
        pool.hotSliceCores = 0.9;
        pool.runSeconds(300);

        assertThat(pool.runSeconds(600)).isZero();
        assertThat(pool.listProcesses("parcels"))
                .map(process -> process.getPlannedCount("parcels"))
                .containsExactly(1, 39);
    }

    @Test
    void credentialLimitsTheJobsOfAProcess() {
        pool.addProcesses(5, "", "parcels"::equals);
        pool.addProcesses(1, "", "billing"::equals);
        pool.addJob("billing", 400, 3);
        pool.addJob("uncovered", 4, 0.1);
        pool.runSeconds(60);

        assertThat(pool.listProcesses("billing")).map(process -> process.name).containsExactly("p5");
        assertThat(pool.countWriters("billing")).isEqualTo(400);
        assertThat(pool.countWriters("uncovered")).isZero();
    }

    @Test
    void loadIsEvenOverZonesAndOnlyTheJobsOfALostZoneMove() {
        pool.addProcesses(500, "a", job -> true);
        pool.addProcesses(250, "b", job -> true);
        pool.addProcesses(250, "c", job -> true);
        IntStream.range(0, 1_000).forEach(index -> pool.addJob("job" + index, 24, 0.074));
        pool.runSeconds(10);
        Map<String, Integer> jobCountsByZone = pool.processes.stream()
                .collect(Collectors.toMap(
                        process -> process.zone, process -> process.plannedCounts.size(), Integer::sum));
        assertThat(jobCountsByZone.values()).containsExactlyInAnyOrder(333, 333, 334);

        pool.processes.removeIf(process -> process.zone.equals("a"));
        List<Map<String, Integer>> before = pool.copyPlan();
        pool.runSeconds(1);

        assertThat(pool.copyPlan())
                .zipSatisfy(before, (current, earlier) -> assertThat(current).containsAllEntriesOf(earlier));
        assertThat(IntStream.range(0, 1_000).map(index -> pool.countWriters("job" + index)))
                .containsOnly(24);
    }
}
