package io.epochsink.flink.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.measure.Freshness;
import io.epochsink.harness.measure.ResourceSampler;
import io.epochsink.harness.measure.ResourceUsage;
import io.epochsink.harness.measure.RunTimes;
import io.epochsink.harness.measure.Stalls;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.events.EventModel;
import io.epochsink.tablesim.api.CommitCall;
import io.epochsink.tablesim.api.TableSimClient;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;

/** Runs one scenario on Flink against a fresh simulator: start, load with faults, drain, and check. */
final class FlinkRun {
    private static final String SIMULATOR_ROLE = "table-sim";

    private final Scenario scenario;
    private final FlinkOptions options;
    private final Path directory;
    private final Path catalogPropertiesFile;

    FlinkRun(Scenario scenario, FlinkOptions options, Path directory) {
        this.scenario = scenario;
        this.options = options;
        this.directory = directory;
        this.catalogPropertiesFile = directory.resolve("catalog.properties");
    }

    static void checkSupported(Scenario scenario) {
        if (scenario.load().source() != Scenario.Source.GENERATOR
                || scenario.store().storage() != Scenario.Storage.SIMULATOR
                || scenario.load().badRecordFraction() > 0) {
            throw new IllegalArgumentException("Cannot run scenario " + scenario.name()
                    + " on Flink: expected the generator source, the simulator's storage and no bad records");
        }
        FlinkFaults.checkSupported(scenario);
    }

    FlinkReport runScenario() throws IOException {
        PortAllocator ports = new PortAllocator(directory);
        try (ChildProcesses processes = new ChildProcesses(directory)) {
            Map<String, String> catalogProperties = startSimulator(processes);
            FlinkCluster cluster = new FlinkCluster(scenario, options, directory, processes, ports);
            cluster.startCluster(scenario);
            try (TableAccess access =
                    new TableAccess(catalogProperties, Runtime.getRuntime().availableProcessors())) {
                return runLoad(
                        processes,
                        cluster,
                        access,
                        new TableSimClient(URI.create(requireNonNull(catalogProperties.get("uri")))));
            }
        } finally {
            ports.releasePorts();
        }
    }

    private FlinkReport runLoad(
            ChildProcesses processes, FlinkCluster cluster, TableAccess access, TableSimClient simulator)
            throws IOException {
        RunPlan preliminaryPlan = new RunPlan(scenario, 0);
        createTables(access, preliminaryPlan.getTables());
        cluster.submitJobs(createSpecs(preliminaryPlan), catalogPropertiesFile);
        RunPlan plan =
                new RunPlan(scenario, Instant.now().plus(scenario.startDelay()).toEpochMilli());
        cluster.startLoad(createSpecs(plan));
        System.out.println("Every Flink job has completed a checkpoint; starting the load");

        CompletableFuture<ResourceUsage> usage = Threads.startCall(
                "resource-sampler",
                () -> ResourceSampler.measureUsage(
                        processes::getRunningRoles, plan.getMeasureStartMicros(), plan.getLoadEndMicros()));
        List<InjectedFault> faults = new FlinkFaults(plan, cluster, simulator).injectFaults();
        WallClock.sleepUntil(plan.getLoadEndMicros());
        List<JobLoad> loads = plan.createJobLoads();
        long eventCount = loads.stream().mapToLong(JobLoad::countEvents).sum();
        WallClock.waitUntil(
                scenario.drainTimeout(),
                Duration.ofMillis(500),
                () -> countRows(access, plan.getTables()) >= eventCount);
        processes.killProcesses(role -> !role.equals(SIMULATOR_ROLE));
        // A call outlives its caller, so the table is final only when every call has been answered.
        WallClock.waitUntil(
                scenario.drainTimeout(),
                Duration.ofMillis(500),
                () -> simulator.getHistory(0).stream().allMatch(call -> call.repliedAtMicros() > 0));
        RunTimes times = new RunTimes(
                plan.getLoadStartMicros(),
                plan.getMeasureStartMicros(),
                plan.getLoadEndMicros(),
                WallClock.getMicros());

        System.out.println("Reading every snapshot and every row");

        List<CommitCall> history = simulator.getHistory(0);
        TableCheck check = new TableCheck(loads);
        plan.getTables().forEach(table -> check.checkTable(access, table, history));
        check.finishCheck(times.endMicros());
        Freshness freshness = new Freshness(times);
        loads.forEach(load -> freshness.addJob(load, check.getProgress(load)));
        return new FlinkReport(
                FlinkReport.FORMAT_VERSION,
                scenario.seed(),
                check.getViolations(),
                eventCount,
                check.getRowCount(),
                freshness.getMeasured(),
                freshness.getCurve(),
                history.size(),
                usage.join().cpuCores(),
                usage.join().rssBytes(),
                measureStalls(loads, check, faults, times),
                scenario,
                options.getSinkClass().name(),
                options.loadFlinkConfiguration(),
                options.loadTableProperties());
    }

    private static List<JobSpec> createSpecs(RunPlan plan) {
        return plan.createJobDefinitions().stream()
                .map(definition -> RunPlan.parseJobDefinition(definition).buildSpec(Instant.EPOCH))
                .toList();
    }

    private static List<FlinkReport.FaultStall> measureStalls(
            List<JobLoad> loads, TableCheck check, List<InjectedFault> faults, RunTimes times) {
        List<Stalls> stalls = loads.stream()
                .map(load -> new Stalls(load, check.getProgress(load), faults, times))
                .toList();
        return IntStream.range(0, faults.size())
                .mapToObj(index -> new FlinkReport.FaultStall(
                        faults.get(index).type(),
                        faults.get(index).detail(),
                        (faults.get(index).startMicros() - times.loadStartMicros()) / 1e6,
                        stalls.stream()
                                        .mapToLong(job -> job.getStallMicros(index))
                                        .max()
                                        .orElseThrow()
                                / 1e3,
                        stalls.stream()
                                        .mapToLong(job -> job.getCatchUpMicros(index))
                                        .max()
                                        .orElseThrow()
                                / 1e3))
                .toList();
    }

    /** Returns the catalog properties of the started simulator. */
    Map<String, String> startSimulator(ChildProcesses processes) throws IOException {
        List<String> command = Processes.createLauncherCommand(
                "table-sim",
                "--listen=127.0.0.1:0",
                "--data-directory=" + directory.resolve("store"),
                "--properties-file=" + catalogPropertiesFile);
        command.addAll(scenario.getSimulatorArguments());
        processes.startProcess(SIMULATOR_ROLE, SIMULATOR_ROLE, command);
        if (!WallClock.waitUntil(Duration.ofMinutes(1), () -> Files.exists(catalogPropertiesFile))) {
            throw new IllegalStateException("table-sim did not start; see " + processes.getLogFile(SIMULATOR_ROLE));
        }
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(catalogPropertiesFile)) {
            properties.load(reader);
        }
        return Maps.fromProperties(properties);
    }

    private void createTables(TableAccess access, List<String> names) {
        Schema schema = new Schema(IntStream.range(0, EventModel.COLUMNS.size())
                .mapToObj(index -> Types.NestedField.optional(
                        index + 1,
                        EventModel.COLUMNS.get(index).getName(),
                        Types.fromPrimitiveString(EventModel.COLUMNS.get(index).getType())))
                .toList());
        List<TableIdentifier> tables =
                names.stream().map(TableIdentifier::parse).toList();
        tables.stream().map(TableIdentifier::namespace).distinct().forEach(access.getCatalog()::createNamespace);
        tables.forEach(table -> access.getCatalog()
                .buildTable(table, schema)
                .withProperties(options.loadTableProperties())
                .create());
    }

    private static long countRows(TableAccess access, List<String> tables) {
        long rowCount = 0;
        for (String table : tables) {
            Snapshot snapshot = access.loadTable(table).currentSnapshot();
            rowCount += snapshot == null ? 0 : Long.parseLong(snapshot.summary().getOrDefault("total-records", "0"));
        }
        return rowCount;
    }
}
