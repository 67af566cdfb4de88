package io.epochsink.harness.bench;

import io.epochsink.harness.check.Checker;
import io.epochsink.harness.check.IsolationCheck;
import io.epochsink.harness.check.LedgerOwnerCheck;
import io.epochsink.harness.check.ReadingCheck;
import io.epochsink.harness.check.SavedThroughCheck;
import io.epochsink.harness.check.Violation;
import io.epochsink.harness.cluster.Role;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.JobHistory;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.Round;
import io.epochsink.harness.history.RunHistory;
import io.epochsink.harness.history.WriterEvent;
import io.epochsink.harness.history.WriterHistoryFiles;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.measure.Evictions;
import io.epochsink.harness.measure.Figures;
import io.epochsink.harness.measure.FloorModel;
import io.epochsink.harness.measure.GcLogs;
import io.epochsink.harness.measure.Percentiles;
import io.epochsink.harness.measure.RunTimes;
import io.epochsink.harness.measure.Throughput;
import io.epochsink.harness.measure.UnexplainedEvents;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.WallClock;
import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.StoreMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a recording and computes its figures. */
public final class ReportBuilder {
    private final RunPlan plan;
    private final Scenario scenario;
    private final Recording recording;
    private final RunHistory history;
    private final Figures figures;
    private List<Violation> ledgerViolations = List.of();
    private @Nullable Report baseline;

    public ReportBuilder(RunPlan plan, Recording recording) {
        this(plan, recording, file -> 0);
    }

    /** {@code getClockOffsetMicros} says how far the clock of a writer's history file was ahead of the catalog's. */
    public ReportBuilder(RunPlan plan, Recording recording, ToLongFunction<Path> getClockOffsetMicros) {
        this.plan = plan;
        this.scenario = plan.scenario();
        this.recording = recording;
        this.history = RunHistory.joinHistories(
                plan.createJobLoads(),
                WriterHistoryFiles.readEvents(
                        recording.writerHistoryFiles(),
                        getClockOffsetMicros,
                        (job, offset) -> JobLoad.toEventOffset(plan.getSource(job), offset)),
                recording.calls(),
                recording.observations());
        this.figures = new Figures(
                history,
                recording.faults(),
                new RunTimes(
                        plan.getLoadStartMicros(),
                        plan.getMeasureStartMicros(),
                        plan.getLoadEndMicros(),
                        recording.endMicros()),
                recording.cpuTimeline(),
                scenario.cluster().pinnedRoles().contains(Role.WRITER)
                        ? scenario.cluster().cores()
                        : 0);
    }

    /** Also checks the ledger, which needs the run's storage to be up. */
    public ReportBuilder checkLedger(TableAccess access) {
        ledgerViolations = LedgerOwnerCheck.checkOwners(history, access::findObject);
        return this;
    }

    /** {@code report} is that of the same scenario without its noisy job. Its violations count for this run too. */
    ReportBuilder setBaseline(@Nullable Report report) {
        baseline = report;
        return this;
    }

    public Report buildReport(Duration maxClockSkew) {
        List<Violation> violations = new ArrayList<>(Checker.checkHistory(
                history, new Checker.Limits(maxClockSkew, scenario.cluster().maxLogBytes(), recording.endMicros())));
        violations.addAll(ReadingCheck.checkStatuses(
                history, recording.healthyStatuses(), scenario.jobs().epochInterval()));
        violations.addAll(IsolationCheck.checkEventAges(history, recording.faults(), scenario.maxEventAge()));
        violations.addAll(SavedThroughCheck.checkTimes(
                history, maxClockSkew, scenario.cluster().launcher().isEmpty()));
        violations.addAll(ledgerViolations);
        violations.addAll(recording.violations());
        if (baseline != null) {
            baseline.violations()
                    .forEach(found -> violations.add(new Violation(
                            found.promise(), found.subject(), "without the noisy job, " + found.message())));
        }
        Map<String, RecordedSnapshot> lastSnapshots = new TreeMap<>();
        recording.snapshots().forEach(snapshot -> lastSnapshots.put(snapshot.table(), snapshot));
        List<Long> evictionTimes =
                recording.coordinatorLogs().isEmpty() ? null : Evictions.readTimesMicros(recording.coordinatorLogs());
        Throughput throughput = figures.getThroughput();
        Throughput.Interval measured =
                throughput.measureInterval(plan.getMeasureStartMicros(), plan.getLoadEndMicros());
        List<Throughput.Interval> phases = scenario.load().rateChanges().isEmpty()
                ? List.of()
                : throughput.measurePhases(scenario.load().rateChanges());
        return new Report(
                Report.FORMAT_VERSION,
                scenario.seed(),
                violations,
                history.jobs().stream()
                        .mapToLong(job -> job.getLoad().countEvents())
                        .sum(),
                countRows(Observation.Kind.FINAL_SCAN),
                countRows(Observation.Kind.DEAD_LETTERS),
                figures.getFreshness(),
                baseline == null ? null : baseline.freshnessMs(),
                figures.getFreshnessCurve(),
                figures.getFreshnessWithWarmup(),
                figures.getFreshnessBeforeFaults(),
                computeFloors(),
                figures.getCloseToSaved(),
                figures.computeEpochSteps(recording.stepSamples()),
                figures.getOverhead(0, 1),
                figures.getOverheadBeforeCall(),
                figures.getMaxStallMillis(),
                history.jobs().stream().mapToLong(job -> job.getEpochs().size()).sum(),
                history.jobs().stream().mapToLong(job -> job.getRounds().size()).sum(),
                history.jobs().stream()
                        .mapToLong(job -> UnexplainedEvents.countRounds(
                                job.getRounds().stream()
                                        .map(Round::getFirstAlignMicros)
                                        .toList(),
                                recording.faults(),
                                plan.getLoadStartMicros()))
                        .sum(),
                evictionTimes == null ? null : (long) evictionTimes.size(),
                evictionTimes == null
                        ? null
                        : UnexplainedEvents.countEvents(evictionTimes, recording.faults(), plan.getLoadStartMicros()),
                streamEvents(WriterEvent.Refusal.class)
                        .collect(Collectors.groupingBy(WriterEvent.Refusal::code, TreeMap::new, Collectors.counting())),
                streamCalls().count(),
                streamCalls().filter(CommitCall::isApplied).count(),
                recording.observations().stream()
                        .map(Observation::snapshotId)
                        .distinct()
                        .count(),
                lastSnapshots.values().stream()
                        .mapToLong(last ->
                                Long.parseLong(last.parseSnapshot().summary().getOrDefault("total-data-files", "0")))
                        .sum(),
                lastSnapshots.values().stream()
                        .mapToLong(RecordedSnapshot::metadataBytes)
                        .max()
                        .orElse(0),
                streamEvents(WriterEvent.Report.class)
                        .mapToLong(WriterEvent.Report::logBytes)
                        .max()
                        .orElse(0),
                recording.storageUsage().putRequestsPerSecond(),
                recording.storageUsage().getRequestsPerSecond(),
                recording.storageUsage().putBytesPerSecond(),
                recording.storageUsage().computeCostPerDay(),
                recording.storageUsage().inlineBytesPerSecond(),
                recording.storageUsage().computeTransferCostPerDay(),
                recording.storageUsage().excessLatency(),
                recording.storageUsage().excessLatency().exceedsLimit(),
                Stream.of("writer", "coordinator", "compactor")
                        .mapToDouble(role -> recording.usage().cpuCores().getOrDefault(role, 0.0))
                        .sum(),
                recording.usage().cpuCores(),
                recording
                        .cpuTimeline()
                        .computeCores(
                                plan.getLoadStartMicros(),
                                Math.min(
                                        plan.getLoadEndMicros(),
                                        plan.getLoadStartMicros() + WallClock.toMicros(Duration.ofMinutes(1)))),
                Throughput.roundValue(1e6
                        * recording.usage().cpuCores().getOrDefault("writer", 0.0)
                        / Math.max(1, measured.savedEventsPerSecond())),
                measured,
                scenario.load().backlog().events() == 0 ? null : throughput.measureBacklog(),
                phases,
                phases.size() < 2 ? null : Throughput.Overload.fromPhases(phases),
                recording.usage().rssBytes(),
                computeTrend(0.1, 0.2, recording.usage().earlyRssBytes()),
                computeTrend(0.9, 1, recording.usage().lateRssBytes()),
                figures.getFaults(),
                recording.faultScheduleDeviations(),
                scenario,
                figures.getFreshnessSeries());
    }

    private long countRows(Observation.Kind kind) {
        return recording.observations().stream()
                .filter(observation -> observation.kind() == kind)
                .flatMap(observation -> observation.rows().entrySet().stream())
                .filter(job -> !job.getKey().equals(JobLoad.OUTSIDE_JOB))
                .mapToLong(job -> OffsetCounts.countRows(job.getValue()))
                .sum();
    }

    private Report.Trend computeTrend(double startFraction, double endFraction, Map<String, Long> rssBytes) {
        long lengthMicros = plan.getLoadEndMicros() - plan.getMeasureStartMicros();
        long startMicros = plan.getMeasureStartMicros() + Math.round(startFraction * lengthMicros);
        long endMicros = plan.getMeasureStartMicros() + Math.round(endFraction * lengthMicros);
        long metadataBytes = recording.snapshots().stream()
                .filter(snapshot -> snapshot.timeUs() >= startMicros && snapshot.timeUs() <= endMicros)
                .mapToLong(RecordedSnapshot::metadataBytes)
                .max()
                .orElse(0);
        return new Report.Trend(
                figures.getOverhead(startFraction, endFraction),
                metadataBytes,
                rssBytes,
                GcLogs.readRetainedHeapBytes(recording.coordinatorGcLogs(), startMicros, endMicros));
    }

    /** Runs the ideal committers on the latencies that the first table's calls drew from the start of the load. */
    private Map<String, Percentiles> computeFloors() {
        String table = plan.getTables().get(0);
        long firstCallIndex = streamCalls()
                .filter(call -> call.table().equals(table) && call.receivedMicros() < plan.getLoadStartMicros())
                .count();
        Latency latency = scenario.store().commitLatency().toLatency();
        boolean serialized = scenario.store().mode() == StoreMode.SERIALIZED;
        var workload = new FloorModel.Workload(
                history.getJobsOfTable(table).size(),
                WallClock.toMicros(scenario.jobs().epochInterval()),
                WallClock.toMicros(scenario.warmup()),
                WallClock.toMicros(scenario.duration()),
                serialized,
                index -> latency.getDraw(scenario.seed(), table, firstCallIndex + index)
                        .latencyMicros());
        Map<String, Percentiles> floors = new LinkedHashMap<>();
        for (FloorModel.Policy policy : FloorModel.Policy.values()) {
            if (!(serialized && policy.isHedged())) {
                floors.put(policy.name().toLowerCase(Locale.ROOT), FloorModel.computeFreshness(policy, workload));
            }
        }
        return floors;
    }

    private Stream<CommitCall> streamCalls() {
        return history.callsByTable().values().stream().flatMap(List::stream);
    }

    private <T extends WriterEvent> Stream<T> streamEvents(Class<T> type) {
        return history.jobs().stream().flatMap((JobHistory job) -> job.getEvents(type).stream());
    }
}
