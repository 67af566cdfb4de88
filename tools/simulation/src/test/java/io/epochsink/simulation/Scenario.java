package io.epochsink.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.simulation.check.TableSettings;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.StoreProfile;
import io.epochsink.writer.WriterStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** A scripted run. Every promise is checked throughout, and at the end every record must be saved. */
final class Scenario {
    static final String JOB = "job0";

    /** The sizes of a scenario. Job i writes to table i, unless all share table 0. */
    static final class Builder {
        final Map<String, String> tableProperties = new TreeMap<>();
        BadRecordPolicy badRecordPolicy = BadRecordPolicy.BAD_RECORD_POLICY_FAIL;
        int jobCount = 1;
        int minWriterCount = 1;
        int maxSnapshotsPerRequest = 1;
        boolean sharesTable;
        int idleEpochIntervalMillis;
        int processCount = 3;
        int writersPerProcess = 2;
        int sliceCount = 12;
        /** By default the few simulated records stand for an output that is worth a file. */
        int maxInlineBytes;

        int partitionCount = 1;
        int columnCount = 1;
        int ungroupedProcessCount;
        long reportMemoryBytes = NodeSettings.DEFAULTS.job().reportMemoryBytes();
        double recordsPerSecond = 30;
        double skew = 1;
        String pool = "";
        boolean autoscale;
        long maxLogBytes = 1 << 20;

        /** Makes compaction, expiry and orphan removal happen within seconds. */
        void shortenMaintenanceIntervals() {
            tableProperties.put(TableSettings.GRACE_PERIOD, "8000");
            tableProperties.put(TableSettings.MAX_SNAPSHOTS, "1");
            tableProperties.put(TableSettings.HISTORY_RETENTION, "0");
            tableProperties.put("epochsink.rewrite.interval-ms", "1000");
        }

        /** Runs {@code script} on a cluster that has been saving epochs for a few seconds. */
        Simulation.Result run(Consumer<Scenario> script) {
            return runSeed(0, script);
        }

        /** Runs {@code script} once for each step, each time with another seed. */
        List<Simulation.Result> runEachStep(int stepCount, ObjIntConsumer<Scenario> script) {
            return IntStream.range(0, stepCount)
                    .parallel()
                    .mapToObj(step -> runSeed(step, scenario -> script.accept(scenario, step)))
                    .toList();
        }

        private Simulation.Result runSeed(long seed, Consumer<Scenario> script) {
            Simulation.Result result = Simulation.runScript(seed, false, scheduler -> {
                Scenario scenario = new Scenario(new World(scheduler, createConfiguration()));
                scenario.world.start();
                scenario.waitUntil(() -> scenario.getSavedEpoch() >= 3);
                script.accept(scenario);
                scenario.world.awaitConvergence();
            });
            assertThat(result.violation()).as("seed %d", seed).isEmpty();
            return result;
        }

        private Configuration createConfiguration() {
            List<JobSpec> jobs = IntStream.range(0, jobCount)
                    .mapToObj(index -> JobSpec.newBuilder()
                            .setName("job" + index)
                            .setTable("table" + (sharesTable ? 0 : index))
                            .setPool(pool)
                            .setAutoscale(autoscale)
                            .setWriterCount(autoscale ? 1 : processCount * writersPerProcess)
                            .setMinWriterCount(minWriterCount)
                            .setFixedSliceCount(sliceCount)
                            .setEpochIntervalMs(1_000)
                            .setIdleEpochIntervalMs(idleEpochIntervalMillis)
                            .setBadRecordPolicy(badRecordPolicy)
                            .putAllTableProperties(tableProperties)
                            .setMaxSnapshotsPerRequest(maxSnapshotsPerRequest)
                            .build())
                    .toList();
            return new Configuration(
                    3,
                    processCount,
                    writersPerProcess,
                    jobs,
                    sliceCount,
                    partitionCount,
                    columnCount,
                    ungroupedProcessCount,
                    recordsPerSecond,
                    skew,
                    maxLogBytes,
                    Duration.ofMillis(5),
                    new StoreProfile(Duration.ofMillis(300), Duration.ofSeconds(2), false, false),
                    Configuration.createSettings(reportMemoryBytes, maxInlineBytes));
        }
    }

    final World world;

    private Scenario(World world) {
        this.world = world;
    }

    void waitUntil(BooleanSupplier condition) {
        world.scheduler.runUntil(condition, Duration.ofMinutes(5));
        assertThat(world.scheduler.getViolation()).isNull();
        assertThat(condition.getAsBoolean()).as("the awaited condition").isTrue();
    }

    void runEvents(int eventCount) {
        long end = world.scheduler.getEventCount() + eventCount;
        waitUntil(() -> world.scheduler.getEventCount() >= end);
    }

    void runSeconds(double seconds) {
        world.runFor(Duration.ofMillis((long) (seconds * 1_000)));
    }

    void waitForSavedEpochs(int count) {
        long end = getSavedEpoch() + count;
        waitUntil(() -> getSavedEpoch() >= end);
    }

    /** Waits until the catalog holds a commit call, which stays held while later calls are served. */
    void holdOneCommit() {
        getTable().setHolding(true);
        waitUntil(() -> getTable().getHeldCallCount() > 0);
        getTable().setHolding(false);
    }

    void rescale(int writerCount) {
        world.alterJob(AlterJob.newBuilder().setJob(JOB).setRescaleToWriterCount(writerCount));
    }

    SimulatedTable getTable() {
        return world.getTable("table0");
    }

    JobState getJob() {
        return getJob(JOB);
    }

    JobState getJob(String name) {
        return world.getJob(name);
    }

    long getSavedEpoch() {
        return getJob().getCommitted().getEpoch();
    }

    CoordinatorMachine getOwner() {
        return world.getCoordinator(getJob().getOwner().getNodeId());
    }

    JobStatus getStatus() {
        return getOwner().getNode().getJobStatus(JOB).orElseThrow();
    }

    List<WriterStatistics> listWriterStatistics() {
        return world.writers.stream()
                .flatMap(machine -> machine.getApplications().stream())
                .map(application -> application.getWriter().getStatistics())
                .toList();
    }

    long getLargestLogBytes() {
        return listWriterStatistics().stream()
                .mapToLong(WriterStatistics::logBytes)
                .max()
                .orElseThrow();
    }

    /** Asserts that each log has refused a record, is within its limit, and accepts none for {@code seconds}. */
    void assertEveryLogStaysFull(double seconds) {
        List<WriterStatistics> before = listWriterStatistics();
        runSeconds(seconds);
        assertThat(listWriterStatistics()).zipSatisfy(before, (current, earlier) -> {
            assertThat(earlier.logFullCount()).isPositive();
            assertThat(current.appendedRecordCount()).isEqualTo(earlier.appendedRecordCount());
            assertThat(current.logBytes())
                    .isEqualTo(earlier.logBytes())
                    .isBetween(current.maxLogBytes() / 2, current.maxLogBytes());
        });
    }

    static long countBranch(List<Simulation.Result> results, String branch) {
        return results.stream()
                .mapToLong(result -> result.branchCounts().getOrDefault(branch, 0L))
                .sum();
    }
}
