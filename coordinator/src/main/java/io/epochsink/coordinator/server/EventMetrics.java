package io.epochsink.coordinator.server;

import com.google.common.collect.Sets;
import io.epochsink.coordinator.node.NodeObserver;
import io.epochsink.coordinator.state.DeadLetterDrains;
import io.epochsink.protocol.EpochStep;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundSummary;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.CallOutcome;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Counters and histograms of the events on this node. A job's series continue on its next owner. */
final class EventMetrics implements NodeObserver {
    static final String JOB_LABEL = "job_name";
    private static final double[] BUCKET_SECONDS = {
        0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.25, 1.5, 2, 2.5, 3, 4, 5, 10, 30, 60, 300
    };

    private static final double[] STEP_BUCKET_SECONDS = {
        0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10
    };

    private final PrometheusRegistry registry;
    private final Counter rounds;
    private final Counter refusals;
    private final Counter savedRows;
    private final Counter savedFiles;
    private final Counter inlineBytes;
    private final Counter sessionTimeouts;
    private final Histogram roundDuration;
    private final Histogram freshness;
    private final Histogram closeToSaved;
    private final Histogram commitCallDuration;
    private final Histogram epochSteps;
    private ClusterState previousState = ClusterState.getDefaultInstance();
    private Set<String> mainTables = Set.of();

    EventMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        rounds = addCounter("rounds", "Alignment rounds opened.", JOB_LABEL);
        refusals = addCounter("refusals", "Writers' messages that were refused.", JOB_LABEL, "code");
        savedRows = addCounter("saved_rows", "Rows in saved epochs.", JOB_LABEL);
        savedFiles = addCounter("saved_files", "Files in saved epochs, each of which cost one PUT.", JOB_LABEL);
        inlineBytes = addCounter(
                "inline_bytes", "Compressed rows of saved epochs that writers sent to this node.", JOB_LABEL);
        sessionTimeouts = addCounter("session_timeouts", "Streams closed because the writer process was silent.");
        roundDuration =
                addHistogram("round_duration", "From a round's opening until its members are aligned.", JOB_LABEL);
        freshness =
                addHistogram("epoch_freshness", "From the previous epoch's close until an epoch is saved.", JOB_LABEL);
        closeToSaved =
                addHistogram("epoch_close_to_saved", "From an epoch's scheduled close until it is saved.", JOB_LABEL);
        commitCallDuration = addHistogram("commit_call_duration", "The catalog's commit calls.", "table", "outcome");
        epochSteps = addHistogram(
                "epoch_step",
                "From an epoch's scheduled close until it passes a step.",
                STEP_BUCKET_SECONDS,
                "table",
                "step");
    }

    @Override
    public void onRoundOpened(String job) {
        rounds.labelValues(job).inc();
    }

    @Override
    public void onRoundAligned(String job, RoundSummary round) {
        roundDuration.labelValues(job).observe((round.getAlignedUnixMs() - round.getOpenedUnixMs()) / 1e3);
    }

    @Override
    public void onRefusal(String job, RefusalCode code) {
        refusals.labelValues(job, code.name().replace("REFUSAL_CODE_", "").toLowerCase(Locale.ROOT))
                .inc();
    }

    @Override
    public void onEpochSaved(String job, EpochTimeline epoch) {
        savedRows.labelValues(job).inc(epoch.getRowCount());
        savedFiles.labelValues(job).inc(epoch.getFileCount());
        inlineBytes.labelValues(job).inc(epoch.getInlineBytes());
        freshness.labelValues(job).observe(epoch.getFreshnessMs() / 1e3);
        closeToSaved.labelValues(job).observe(epoch.getSavedMicros() / 1e6);
        if (previousState.containsJobs(job)) {
            String table = previousState.getJobsOrThrow(job).getSpec().getTable();
            for (EpochStep step : EpochStep.values()) {
                step.findMicros(epoch)
                        .ifPresent(micros ->
                                epochSteps.labelValues(table, step.getName()).observe(micros / 1e6));
            }
        }
    }

    @Override
    public void onCommitCallEnded(String table, CallOutcome outcome, Duration latency) {
        if (!hasCommitter(table)) {
            // The call has outlived the table's last job.
            return;
        }
        commitCallDuration
                .labelValues(table, outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT))
                .observe(latency.toNanos() / 1e9);
    }

    @Override
    public void onSessionTimeout() {
        sessionTimeouts.inc();
    }

    /** Removes the series of deleted jobs, and of tables that have no job left. */
    @Override
    public void onClusterState(ClusterState state, boolean isProgressOnly) {
        if (isProgressOnly && state.getPendingRequestsList().equals(previousState.getPendingRequestsList())) {
            return;
        }
        for (String job : Sets.difference(
                previousState.getJobsMap().keySet(), state.getJobsMap().keySet())) {
            Stream.of(rounds, refusals, savedRows, savedFiles, inlineBytes, roundDuration, freshness, closeToSaved)
                    .forEach(metric -> metric.removeIf(labels -> labels.get(0).equals(job)));
        }
        Set<String> previousTables = mainTables;
        mainTables = DeadLetterDrains.listCommittedTables(state);
        if (!mainTables.containsAll(previousTables)) {
            Stream.of(commitCallDuration, epochSteps)
                    .forEach(metric -> metric.removeIf(labels -> !hasCommitter(labels.get(0))));
        }
        previousState = state;
    }

    private boolean hasCommitter(String table) {
        return mainTables.contains(table)
                || mainTables.stream().map(DeadLetterTable::getTableName).anyMatch(table::equals);
    }

    private Counter addCounter(String name, String help, String... labelNames) {
        return Counter.builder()
                .name("epochsink_" + name + "_total")
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }

    private Histogram addHistogram(String name, String help, String... labelNames) {
        return addHistogram(name, help, BUCKET_SECONDS, labelNames);
    }

    private Histogram addHistogram(String name, String help, double[] bucketSeconds, String... labelNames) {
        return Histogram.builder()
                .name("epochsink_" + name + "_seconds")
                .help(help)
                .labelNames(labelNames)
                .classicOnly()
                .classicUpperBounds(bucketSeconds)
                .withoutExemplars()
                .register(registry);
    }
}
