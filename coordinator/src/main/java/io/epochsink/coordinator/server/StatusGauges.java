package io.epochsink.coordinator.server;

import com.google.common.collect.Iterables;
import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.coordinator.pool.PoolStatus;
import io.epochsink.coordinator.raft.RaftNode;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.LocalStatus;
import io.epochsink.protocol.v1.LocalStatusRequest;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.runtime.Futures;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** Gauges of this node and of the jobs that it owns, computed from their status at each scrape. */
final class StatusGauges implements MultiCollector {
    private static final List<String> PHASES = List.of("starting", "aligning", "running", "paused", "failed");
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A job for which {@code reader} returns NaN has no series. */
    private record JobGauge(String name, String help, ToDoubleFunction<JobStatus> reader) {}

    /** They grow on a node that was removed or cut off, while another node saves the job. */
    private static final List<JobGauge> AGE_GAUGES = List.of(
            new JobGauge(
                    "freshness_seconds",
                    "The age of the oldest record that can be unsaved.",
                    job -> job.getFreshnessMs() / 1e3),
            new JobGauge(
                    "source_lag_seconds",
                    "The age of the saved-through time; a lower bound until the job has one.",
                    job -> job.hasSourceLagMs() ? job.getSourceLagMs() / 1e3 : Double.NaN));

    private static final List<JobGauge> JOB_GAUGES = List.of(
            new JobGauge(
                    "source_lag_offsets",
                    "The offsets that the source has beyond the saved epoch.",
                    job -> job.hasSourceLagOffsets() ? (double) job.getSourceLagOffsets() : Double.NaN),
            new JobGauge(
                    "late_rows",
                    "The rows that were saved behind the job's source time.",
                    job -> job.hasLateRows() ? (double) job.getLateRows().getRowCount() : Double.NaN),
            new JobGauge(
                    "very_late_rows",
                    "The rows that were saved over 5 minutes behind the job's source time.",
                    job -> job.hasLateRows() ? (double) job.getLateRows().getVeryLateRowCount() : Double.NaN),
            new JobGauge(
                    "saved_through_timestamp_seconds",
                    "Every record that had reached the source by this time is saved.",
                    job -> job.hasSavedThroughUnixMs() ? job.getSavedThroughUnixMs() / 1e3 : Double.NaN),
            new JobGauge("saved_epoch", "The last saved epoch.", job -> (double) job.getSavedEpoch()),
            new JobGauge("backlog_epochs", "Epochs that are closed and not saved.", job ->
                    (double) Math.max(0, job.getClosedEpoch() - job.getSavedEpoch())),
            new JobGauge("rows", "The rows that the job has saved.", job -> (double) job.getSavedRowCount()),
            new JobGauge("dead_letters", "The records that the job has saved as dead letters.", job ->
                    (double) job.getDeadLetterCount()),
            new JobGauge("writers", "The members of the current round.", JobStatus::getWriterCount),
            new JobGauge(
                    "target_writers",
                    "The members that the job should have.",
                    job -> job.getSliceCount() == 0
                            ? job.getTargetWriterCount()
                            : Math.min(job.getTargetWriterCount(), job.getSliceCount())),
            new JobGauge("standbys", "Writers that wait for a round.", JobStatus::getStandbyCount),
            new JobGauge("missing_slices", "Slices whose report is overdue.", JobStatus::getMissingSlicesCount),
            new JobGauge(
                    "waiting_slices",
                    "Slices whose records a limit keeps out of epochs.",
                    JobStatus::getWaitingSlicesCount),
            new JobGauge(
                    "log_utilization_ratio",
                    "The used fraction of the fullest writer log.",
                    StatusGauges::getMaxLogUtilization));

    private record PoolGauge(String name, String help, ToDoubleFunction<PoolStatus> reader) {}

    private static final List<PoolGauge> POOL_GAUGES = List.of(
            new PoolGauge(
                    "processes", "The pool's processes that are connected to this node.", PoolStatus::processCount),
            new PoolGauge("capacity_cores", "The cores that the processes offer.", PoolStatus::capacityCores),
            new PoolGauge("load_cores", "The cores that the writers use.", PoolStatus::loadCores),
            new PoolGauge(
                    "spare_cores",
                    "The load that fits below the target utilization; negative above it.",
                    PoolStatus::spareCores),
            new PoolGauge(
                    "missing_writers",
                    "Writers of the pool's jobs that no process runs.",
                    PoolStatus::missingWriterCount));

    private final RaftNode member;
    private final NodeHost host;
    private final NodeStatusClient nodes;

    StatusGauges(RaftNode member, NodeHost host, NodeStatusClient nodes) {
        this.member = member;
        this.host = host;
        this.nodes = nodes;
    }

    @Override
    public MetricSnapshots collect() {
        ClusterState state = member.getState();
        // Other nodes own the jobs and tables of an excluded one, and alerts take the maximum over all nodes.
        LocalStatusRequest request = member.isExcluded()
                ? LocalStatusRequest.getDefaultInstance()
                : LocalStatusRequest.newBuilder()
                        .addAllJobs(state.getJobsMap().keySet())
                        .addAllTables(state.getTablesMap().keySet())
                        .addAllTables(state.getDeadLetterDrainsMap().keySet())
                        .build();
        LocalStatus local = awaitResult(nodes.readLocalStatus(request));
        List<JobStatus> jobs = mergeCommitterStatuses(state, local);
        var raft = member.getStatus();
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder()
                .metricSnapshot(createGauge(
                        "node_ready",
                        "1 if the node has caught up and reaches a quorum.",
                        raft.blockedBy().isEmpty() ? 1 : 0))
                .metricSnapshot(
                        createGauge("node_leader", "1 if the node is the Raft leader.", raft.isLeader() ? 1 : 0))
                .metricSnapshot(createGauge(
                        "node_streams",
                        "Open streams of writer processes.",
                        awaitResult(host.queryNode(CoordinatorNode::getStreamCount))))
                .metricSnapshot(createGauge(
                        "cluster_members",
                        "Voters and listeners.",
                        raft.members().size()))
                .metricSnapshot(
                        createGauge("cluster_live_members", "Members that can own jobs.", state.getNodesCount()))
                .metricSnapshot(createPhaseGauge(jobs))
                .metricSnapshot(createBlockerGauge(jobs));
        for (JobGauge gauge : Iterables.concat(
                raft.blockedBy().isEmpty() ? AGE_GAUGES : List.<JobGauge>of(),
                JOB_GAUGES,
                List.of(createSourceTimeGauge(state)))) {
            GaugeSnapshot.Builder snapshot =
                    GaugeSnapshot.builder().name("epochsink_job_" + gauge.name).help(gauge.help);
            jobs.stream()
                    .filter(job -> !Double.isNaN(gauge.reader.applyAsDouble(job)))
                    .forEach(job -> snapshot.dataPoint(
                            createPoint(gauge.reader.applyAsDouble(job), EventMetrics.JOB_LABEL, job.getName())));
            snapshots.metricSnapshot(snapshot.build());
        }
        List<PoolStatus> pools = awaitResult(host.queryNode(CoordinatorNode::listPoolStatuses));
        for (PoolGauge gauge : POOL_GAUGES) {
            GaugeSnapshot.Builder snapshot =
                    GaugeSnapshot.builder().name("epochsink_pool_" + gauge.name).help(gauge.help);
            pools.forEach(
                    pool -> snapshot.dataPoint(createPoint(gauge.reader.applyAsDouble(pool), "pool", pool.pool())));
            snapshots.metricSnapshot(snapshot.build());
        }
        TableGauges.addGauges(snapshots, local.getTablesList());
        return snapshots.build();
    }

    /** Gives a job that has failed, or waits for its committer, the values of {@code job status}. Other jobs need no call. */
    private List<JobStatus> mergeCommitterStatuses(ClusterState state, LocalStatus local) {
        Map<String, LocalStatusRequest.Builder> requestsByNode = new HashMap<>();
        local.getJobsList().stream()
                .filter(JobDetailsMerger::dependsOnCommitter)
                .forEach(job -> requestsByNode
                        .computeIfAbsent(
                                state.getTablesOrDefault(job.getTable(), Ownership.getDefaultInstance())
                                        .getNodeId(),
                                nodeId -> LocalStatusRequest.newBuilder())
                        .addTables(job.getTable()));
        List<LocalStatus> reports =
                new ArrayList<>(awaitResult(Futures.collectResults(requestsByNode.entrySet().stream()
                        .map(entry -> nodes.fetchStatus(
                                state, entry.getKey(), entry.getValue().build()))
                        .toList())));
        reports.add(local);
        JobDetailsMerger merger = new JobDetailsMerger(state, reports);
        return local.getJobsList().stream()
                .map(job -> JobDetailsMerger.dependsOnCommitter(job)
                        ? merger.mergeDetails(state.getJobsOrThrow(job.getName()), System.currentTimeMillis())
                                .getStatus()
                        : job)
                .toList();
    }

    private static JobGauge createSourceTimeGauge(ClusterState state) {
        return new JobGauge(
                "source_time_timestamp_seconds",
                "The source time of a job with an event time column; 0 while it has none.",
                job -> state.getJobsOrThrow(job.getName())
                                .getSpec()
                                .getEventTimeColumn()
                                .isEmpty()
                        ? Double.NaN
                        : Math.max(0, job.getSourceTimeMicros()) / 1e6);
    }

    private static GaugeSnapshot createPhaseGauge(List<JobStatus> jobs) {
        GaugeSnapshot.Builder snapshot =
                GaugeSnapshot.builder().name("epochsink_job_phase").help("1 for the job's current phase.");
        for (JobStatus job : jobs) {
            PHASES.forEach(phase -> snapshot.dataPoint(createPoint(
                    job.getPhase().equals(phase) ? 1 : 0, EventMetrics.JOB_LABEL, job.getName(), "phase", phase)));
        }
        return snapshot.build();
    }

    private static GaugeSnapshot createBlockerGauge(List<JobStatus> jobs) {
        GaugeSnapshot.Builder snapshot = GaugeSnapshot.builder()
                .name("epochsink_job_blocked")
                .help("1 for each cause that delays the job's records.");
        for (JobStatus job : jobs) {
            job.getBlockersList().stream()
                    .map(Blocker::getCause)
                    .distinct()
                    .forEach(cause ->
                            snapshot.dataPoint(createPoint(1, EventMetrics.JOB_LABEL, job.getName(), "cause", cause)));
        }
        return snapshot.build();
    }

    private static GaugeSnapshot createGauge(String name, String help, int value) {
        return GaugeSnapshot.builder()
                .name("epochsink_" + name)
                .help(help)
                .dataPoint(createPoint(value))
                .build();
    }

    static GaugeDataPointSnapshot createPoint(double value, String... labels) {
        return GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(Labels.of(labels))
                .build();
    }

    private static double getMaxLogUtilization(JobStatus job) {
        return job.getWritersList().stream()
                .filter(writer -> writer.getMaxLogBytes() > 0)
                .mapToDouble(writer -> (double) writer.getLogBytes() / writer.getMaxLogBytes())
                .max()
                .orElse(0);
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        return future.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    }
}
