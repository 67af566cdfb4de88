package io.epochsink.harness.bench;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import io.epochsink.admin.AdminException;
import io.epochsink.harness.check.ReadingCheck.HealthyStatus;
import io.epochsink.harness.check.Violation;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.fault.FaultContext;
import io.epochsink.harness.fault.FaultInjector;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.JsonlFiles;
import io.epochsink.harness.load.OffsetHistory;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.measure.CpuTimeline;
import io.epochsink.harness.measure.EpochSteps;
import io.epochsink.harness.measure.ResourceSampler;
import io.epochsink.harness.measure.ResourceUsage;
import io.epochsink.harness.measure.StorageUsage;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import io.epochsink.tablesim.api.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a scenario on a local cluster: start, load with faults, drain, and check. */
public final class BenchRun {
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofMinutes(2);
    /** Lets the last Saved reach every writer's history. */
    private static final Duration NOTIFICATION_DELAY = Duration.ofSeconds(1);

    private static final String OFFSET_HISTORY_ID = "source-offsets";

    private final BenchCluster bench;
    private final LocalCluster cluster;
    private final RunPlan plan;
    private final TableAccess access;
    private final JsonlFiles jsonlFiles;
    private final OffsetHistory offsetHistory;
    private final Map<String, ObjectNode> jobDefinitions = new ConcurrentSkipListMap<>();

    private BenchRun(BenchCluster bench, RunPlan plan, TableAccess access) {
        this.bench = bench;
        this.cluster = bench.getCluster();
        this.plan = plan;
        this.access = access;
        this.jsonlFiles = new JsonlFiles(cluster.getDirectory().resolve("events"));
        this.offsetHistory =
                new OffsetHistory(ClusterPlanner.getHistoryFile(cluster.getDirectory(), OFFSET_HISTORY_ID));
        for (ObjectNode job : plan.createJobDefinitions()) {
            String name = job.path("name").asText();
            jobDefinitions.put(
                    name,
                    switch (plan.getSource(name)) {
                        case GENERATOR -> job;
                        case JSONL -> jsonlFiles.replaceSource(job);
                        case KAFKA ->
                            bench.findKafka().orElseThrow().getTopics().replaceSource(job);
                    });
        }
    }

    /** Runs {@code scenario} with its files in the empty {@code directory}, and prints its progress. */
    public static Report runScenario(
            Scenario scenario, Path directory, Duration progressInterval, @Nullable Report baseline)
            throws IOException, InterruptedException {
        // Rejects an invalid job before any process starts.
        new RunPlan(scenario, 0).createJobLoads();
        try (var bench = new BenchCluster(scenario, directory)) {
            System.out.printf(
                    "Starting %d processes in %s%n",
                    bench.getCluster().getProcesses().size(), directory);
            bench.startProcesses(scenario);
            int threadCount = Math.max(4, Runtime.getRuntime().availableProcessors());
            try (var access = new TableAccess(bench.getCluster().getFile().catalog(), threadCount)) {
                var plan = new RunPlan(
                        scenario, Instant.now().plus(scenario.startDelay()).toEpochMilli());
                Recording recording = new BenchRun(bench, plan, access).recordRun(progressInterval);
                Report report = new ReportBuilder(plan, recording)
                        .checkLedger(access)
                        .setBaseline(baseline)
                        .buildReport(Duration.ZERO);
                JobProgress.printEvent(
                        plan, "the check took " + (WallClock.getMicros() - recording.endMicros()) / 1_000_000 + " s");
                return report;
            }
        }
    }

    private Recording recordRun(Duration progressInterval) {
        CompletableFuture<Void> kafkaProducers = bench.findKafka()
                .map(kafka ->
                        kafka.getTopics().startProducers(plan.createJobLoads(Scenario.Source.KAFKA), offsetHistory))
                .orElse(CompletableFuture.completedFuture(null));
        List<JobLoad> fileLoads = plan.createJobLoads(Scenario.Source.JSONL);
        jsonlFiles.createFiles(fileLoads);
        var isDrained = new AtomicBoolean();
        CompletableFuture<CpuTimeline> cpuTimeline =
                Threads.startCall("cpu-sampler", () -> CpuTimeline.recordTimeline(this::listProcesses, isDrained::get));
        startJobs();
        fileLoads.forEach(this::waitForSlices);
        CompletableFuture<Void> producers =
                CompletableFuture.allOf(kafkaProducers, jsonlFiles.startProducers(fileLoads, offsetHistory));
        List<TableWatcher> watchers = TableWatcher.createWatchers(access, plan);
        watchers.forEach(TableWatcher::startReaders);
        var injector = new FaultInjector(new FaultContext(
                plan,
                jobDefinitions,
                offsetHistory,
                cluster,
                bench.getPlanner(),
                bench.getNetwork(),
                bench.getAdmin(),
                bench.getSecurity(),
                bench.getSimulator(),
                access,
                this::printEvent));
        CompletableFuture<Void> faults = Threads.startTask("faults", injector::injectFaults);
        CompletableFuture<ResourceUsage> usage = Threads.startCall(
                "resource-sampler",
                () -> ResourceSampler.measureUsage(
                        this::listProcesses, plan.getMeasureStartMicros(), plan.getLoadEndMicros()));
        var progress = new JobProgress(bench.getAdmin(), access, plan.createJobLoads());
        CompletableFuture<RecentEpochs> recentEpochs =
                Threads.startCall("epoch-sampler", () -> progress.readRecentEpochs(plan));
        CompletableFuture<StorageUsage> storageUsage = Threads.startCall(
                "storage-sampler",
                () -> StorageUsage.measureUsage(
                                bench.getSimulator(), plan.getMeasureStartMicros(), plan.getLoadEndMicros())
                        .withInlineBytesPerSecond(recentEpochs.join().inlineBytesPerSecond()));
        List<String> metricsAddresses = bench.listMetricsAddresses();
        CompletableFuture<Set<HealthyStatus>> healthyMetrics = Threads.startCall(
                "metrics-sampler",
                () -> MetricsSampler.sampleHealthyJobs(
                        metricsAddresses, plan.scenario().reader().statusInterval(), plan.getLoadEndMicros()));
        progress.printUntilLoadEnd(plan, progressInterval);
        producers.join();
        faults.join();

        List<Violation> violations =
                new ArrayList<>(progress.waitUntilDrained(plan.scenario().drainTimeout()));
        injector.replayRemainingDeadLetters().ifPresent(violations::add);
        WallClock.sleepFor(NOTIFICATION_DELAY);
        long endMicros = WallClock.getMicros();
        isDrained.set(true);
        violations.addAll(injector.findCrashes());
        if (!metricsAddresses.isEmpty() && healthyMetrics.join().isEmpty()) {
            printEvent("no scrape of the metrics showed a healthy job, so P10 is checked on the status only");
        }
        printEvent(progress.formatProgress());
        violations.addAll(
                stopAndAuditTables(injector.getInjectedFaults().isEmpty() ? List.of() : plan.getTables(), watchers));
        readTables(watchers);
        return createRecording(
                watchers,
                injector,
                usage.join(),
                cpuTimeline.join(),
                storageUsage.join(),
                recentEpochs.join().stepSamples(),
                Sets.union(progress.getHealthyStatuses(), healthyMetrics.join()),
                violations,
                endMicros);
    }

    /** Submits the jobs. The store is immediate meanwhile, so that they align before the load starts. */
    private void startJobs() {
        Settings settings = bench.getSimulator().getSettings();
        bench.getSimulator().updateSettings(current -> Settings.IMMEDIATE);
        bench.getStartup()
                .submitJobs(jobDefinitions.values().stream()
                        .map(RunPlan::parseJobDefinition)
                        .toList());
        bench.getSimulator().updateSettings(current -> settings);
        bench.getStartup().waitForAlignment();
        printEvent(
                WallClock.getMicros() <= plan.getLoadStartMicros()
                        ? "aligned"
                        : "aligned after the start of the load, which counts against freshness; raise start_delay");
    }

    private void waitForSlices(JobLoad load) {
        checkState(
                WallClock.waitUntil(DISCOVERY_TIMEOUT, Duration.ofMillis(100), () -> hasAllSlices(load)),
                "Job %s has not discovered its %s files within %s",
                load.name(),
                load.getSliceCount(),
                DISCOVERY_TIMEOUT);
    }

    private boolean hasAllSlices(JobLoad load) {
        try {
            return bench.getAdmin().getJob(load.name()).getStatus().getSliceCount() == load.getSliceCount();
        } catch (AdminException e) {
            return false;
        }
    }

    /**
     * Audits one batch of {@code tables} beside the committers, stops the system, and audits the rest. Committers take
     * CPU time from the audits, and add empty snapshots for them to read.
     */
    private List<Violation> stopAndAuditTables(List<String> tables, List<TableWatcher> watchers) {
        if (!tables.isEmpty()) {
            printEvent("auditing every table");
        }
        Map<String, String> catalog = plan.scenario().reader().immediateAudit()
                ? TableAccess.bypassStorageLatency(cluster.getFile().catalog())
                : cluster.getFile().catalog();
        int batchSize = Math.min(tables.size(), TableAudits.MAX_CONCURRENT_AUDITS);
        List<Violation> violations = new ArrayList<>(TableAudits.auditTables(tables.subList(0, batchSize), catalog));
        cluster.killProcesses(Role.WRITER);
        cluster.killProcesses(Role.COMPACTOR);
        cluster.killProcesses(Role.COORDINATOR);
        watchers.forEach(TableWatcher::requestStop);
        violations.addAll(TableAudits.auditTables(tables.subList(batchSize, tables.size()), catalog));
        return violations;
    }

    private void readTables(List<TableWatcher> watchers) {
        printEvent("reading every snapshot and every row");
        watchers.parallelStream().forEach(TableWatcher::finishReading);
        printEvent("checking the histories");
    }

    private Recording createRecording(
            List<TableWatcher> watchers,
            FaultInjector injector,
            ResourceUsage usage,
            CpuTimeline cpuTimeline,
            StorageUsage storageUsage,
            List<EpochSteps.Sample> stepSamples,
            Set<HealthyStatus> healthyStatuses,
            List<Violation> violations,
            long endMicros) {
        return new Recording(
                Stream.concat(
                                cluster.getProcesses(Role.WRITER).stream().map(ClusterProcess::getId),
                                Stream.of(OFFSET_HISTORY_ID))
                        .map(id -> ClusterPlanner.getHistoryFile(cluster.getDirectory(), id))
                        .filter(file -> file.toFile().exists())
                        .toList(),
                bench.getSimulator().getHistory(0).stream()
                        .map(CommitCall::fromSimulator)
                        .toList(),
                watchers.stream()
                        .flatMap(watcher -> watcher.getSnapshots().stream())
                        .toList(),
                watchers.stream()
                        .flatMap(watcher -> watcher.getObservations().stream())
                        .toList(),
                injector.getInjectedFaults(),
                injector.getScheduleDeviations(),
                usage,
                cpuTimeline,
                storageUsage,
                stepSamples,
                cluster.getProcesses(Role.COORDINATOR).stream()
                        .map(ClusterProcess::getLogFile)
                        .toList(),
                cluster.getProcesses(Role.COORDINATOR).stream()
                        .map(ClusterProcess::getGcLogFile)
                        .filter(file -> file.toFile().exists())
                        .toList(),
                healthyStatuses,
                violations,
                endMicros);
    }

    private Map<ProcessHandle, String> listProcesses() {
        Map<ProcessHandle, String> roles = new HashMap<>(Map.of(ProcessHandle.current(), "harness"));
        for (ClusterProcess process : cluster.getProcesses()) {
            process.findHandle()
                    .ifPresent(handle -> roles.put(handle, process.getRole().getLabel()));
        }
        bench.findKafka().ifPresent(kafka -> roles.put(kafka.getBrokerProcess(), "kafka"));
        return roles;
    }

    private void printEvent(String text) {
        JobProgress.printEvent(plan, text);
    }
}
