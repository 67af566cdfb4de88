package io.epochsink.admin;

import static io.epochsink.admin.Formats.formatBytes;
import static io.epochsink.admin.Formats.formatCount;
import static io.epochsink.admin.Formats.formatMillis;

import io.epochsink.protocol.EpochStep;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.ClusterStatus;
import io.epochsink.protocol.v1.EpochTimeline;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.NodeStatus;
import io.epochsink.protocol.v1.RefusalSummary;
import io.epochsink.protocol.v1.RoundSummary;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.WriterStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Status for people. What blocks a job comes first. */
final class StatusText {
    private static String describeNodeState(ClusterStatus cluster, NodeStatus node) {
        if (node.getIsDiskStalled()) {
            return "disk stalled";
        }
        if (!cluster.getHasQuorum()) {
            return "unknown";
        }
        return node.getDraining() ? "draining" : node.getIsSlow() ? "slow" : node.getLive() ? "live" : "down";
    }

    private static final int MAX_HISTORY_ROWS = 5;
    private static final int MAX_LISTED_SLICES = 12;

    private StatusText() {}

    static String formatJob(JobDetails details) {
        JobStatus job = details.getStatus();
        List<String> sections = new ArrayList<>(List.of(formatOverview(job, details.getCommitter())));
        if (job.getRecentEpochsCount() > 0) {
            sections.add(formatSteps(job.getRecentEpochsList()));
        }
        if (job.getRecentRoundsCount() > 0) {
            sections.add(formatRounds(job.getRecentRoundsList()));
        }
        if (job.getRecentRefusalsCount() > 0) {
            sections.add(formatRefusals(job.getRecentRefusalsList()));
        }
        return String.join("\n\n", sections);
    }

    static String formatJobs(List<JobDetails> jobs) {
        if (jobs.isEmpty()) {
            return "No jobs.";
        }
        TextTable table = new TextTable();
        table.addRow(
                "JOB",
                "TABLE",
                "PHASE",
                "OWNER",
                "WRITERS",
                "SAVED EPOCH",
                "ROWS",
                "OPEN DEAD LETTERS",
                "FRESHNESS",
                "SOURCE LAG",
                "BLOCKED BY");
        for (JobDetails details : jobs) {
            JobStatus job = details.getStatus();
            table.addRow(
                    job.getName(),
                    job.getTable(),
                    job.getPhase(),
                    replaceEmpty(job.getOwner(), "-"),
                    job.getWriterCount() + "/" + job.getTargetWriterCount(),
                    job.getSavedEpoch(),
                    formatCount(job.getSavedRowCount()),
                    formatOpenDeadLetters(job),
                    formatFreshness(job),
                    CompletenessText.formatLag(job),
                    replaceEmpty(job.getBlockedBy(), "-"));
        }
        return table + CompletenessText.formatHeldSourceTimes(jobs);
    }

    static String formatCluster(ClusterStatus cluster, List<JobDetails> jobs) {
        TextTable table = new TextTable();
        table.addRow("NODE", "STATE", "RAFT ROLE", "ADDRESS", "RAFT ADDRESS", "JOBS", "COMMITTERS");
        for (NodeStatus node : cluster.getNodesList()) {
            table.addRow(
                    node.getId(),
                    describeNodeState(cluster, node),
                    replaceEmpty(node.getRaftRole(), "-"),
                    replaceEmpty(node.getAddress(), "-"),
                    replaceEmpty(node.getRaftAddress(), "-"),
                    node.getJobsCount(),
                    node.getTablesCount());
        }
        if (!cluster.getHasQuorum()) {
            return "NO QUORUM on node %s: %s%n%n%s".formatted(cluster.getAnsweredBy(), cluster.getBlockedBy(), table);
        }
        return "Cluster %s, as node %s sees it%n%n%s%n%n%s"
                .formatted(cluster.getClusterUuid(), cluster.getAnsweredBy(), table, formatJobs(jobs));
    }

    private static String formatSteps(List<EpochTimeline> epochs) {
        TextTable table = new TextTable();
        table.addRow("STEP AFTER THE CLOSE", "MEDIAN", "MAXIMUM");
        for (EpochStep step : EpochStep.values()) {
            long[] micros = epochs.stream()
                    .flatMapToLong(epoch -> step.findMicros(epoch).stream())
                    .sorted()
                    .toArray();
            if (micros.length > 0) {
                table.addRow(
                        step.getName(),
                        micros[micros.length / 2] / 1_000 + " ms",
                        micros[micros.length - 1] / 1_000 + " ms");
            }
        }
        return table.toString();
    }

    private static String formatOverview(JobStatus job, TableStatus committer) {
        TextTable table = new TextTable();
        table.addRow("Job", job.getName() + " -> " + job.getTable());
        table.addRow("Phase", job.getPhase());
        table.addRow("Blocked by", replaceEmpty(job.getBlockedBy(), "nothing"));
        if (job.getBlockersCount() > 0) {
            table.addRow(
                    "Cause",
                    job.getBlockersList().stream()
                            .map(Blocker::getCause)
                            .distinct()
                            .collect(Collectors.joining(", ")));
        }
        if (job.getUnmatchedMappingsCount() > 0) {
            table.addRow(
                    "Unmatched mappings",
                    String.join(", ", job.getUnmatchedMappingsList()) + ": no record has had a value");
        }
        if (job.getWaitingSlicesCount() > 0) {
            table.addRow("Waiting slices", formatSlices(job.getWaitingSlicesList()));
        }
        if (job.getMissingSlicesCount() > 0) {
            table.addRow("Missing slices", formatSlices(job.getMissingSlicesList()));
        }
        table.addRow(
                "Saved",
                "epoch %d, %s rows, %s dead letters"
                        .formatted(
                                job.getSavedEpoch(),
                                formatCount(job.getSavedRowCount()),
                                formatCount(job.getDeadLetterCount())));
        if (committer.containsLostEpochs(job.getJobUuid())) {
            table.addRow("Rolled back", "main " + committer.getLostEpochsOrThrow(job.getJobUuid()));
        }
        if (job.getDeadLetterCount() > 0) {
            table.addRow("Open dead letters", formatOpenDeadLetters(job));
        }
        table.addRow("Freshness", formatFreshness(job));
        table.addRow(
                "Backlog",
                "%d epochs closed, %d of them prepared"
                        .formatted(
                                Math.max(0, job.getClosedEpoch() - job.getSavedEpoch()),
                                Math.max(0, job.getPreparedEpoch() - job.getSavedEpoch())));
        CompletenessText.addJobRows(table, job, committer);
        table.addRow(
                "Writers",
                "%d of %d, with %d sessions and %d standbys, for %d slices"
                        .formatted(
                                job.getWriterCount(),
                                job.getTargetWriterCount(),
                                job.getSessionCount(),
                                job.getStandbyCount(),
                                job.getSliceCount()));
        job.getWritersList().stream()
                .filter(writer -> writer.getMaxLogBytes() > 0)
                .max(Comparator.comparingDouble(StatusText::getLogFraction))
                .ifPresent(writer -> table.addRow(
                        "Fullest log",
                        "%d%% (%s of %s), writer %s"
                                .formatted(
                                        Math.round(100 * getLogFraction(writer)),
                                        formatBytes(writer.getLogBytes()),
                                        formatBytes(writer.getMaxLogBytes()),
                                        writer.getWriterId())));
        job.getWritersList().stream()
                .filter(writer -> writer.getReportDelayMs() > 0)
                .max(Comparator.comparingLong(WriterStatus::getReportDelayMs))
                .ifPresent(writer -> table.addRow(
                        "Slowest report",
                        "%s, writer %s on %s"
                                .formatted(
                                        formatMillis(writer.getReportDelayMs()),
                                        writer.getWriterId(),
                                        writer.getProcess())));
        table.addRow(
                "Owner",
                "%s, term %d, round %d".formatted(replaceEmpty(job.getOwner(), "none"), job.getTerm(), job.getRound()));
        table.addRow(
                "Committer",
                "%s, %d calls in flight, %s"
                        .formatted(
                                replaceEmpty(committer.getOwner(), "none"),
                                committer.getCallsInFlight(),
                                replaceEmpty(committer.getPolicy(), "policy unknown")));
        return table.toString();
    }

    private static String formatRounds(List<RoundSummary> rounds) {
        TextTable table = new TextTable();
        table.addRow("ROUND", "OPENED", "DURATION", "WRITERS", "MOVED SLICES", "RESUME EPOCH", "REASON");
        for (RoundSummary round : getLatest(rounds)) {
            boolean isAligned = round.getAlignedUnixMs() != 0;
            table.addRow(
                    round.getRound().getNumber(),
                    formatTime(round.getOpenedUnixMs()),
                    isAligned ? formatMillis(round.getAlignedUnixMs() - round.getOpenedUnixMs()) : "not aligned",
                    round.getMemberCount(),
                    round.getMovedSliceCount(),
                    isAligned ? round.getResumeEpoch() : "-",
                    round.getReason());
        }
        return table.toString();
    }

    private static String formatRefusals(List<RefusalSummary> refusals) {
        TextTable table = new TextTable();
        table.addRow("REFUSED", "WRITER", "CODE", "REASON");
        for (RefusalSummary refusal : getLatest(refusals)) {
            table.addRow(
                    formatTime(refusal.getUnixMs()), refusal.getWriterId(), refusal.getCode(), refusal.getReason());
        }
        return table.toString();
    }

    private static String formatSlices(List<Integer> slices) {
        String listed =
                slices.stream().limit(MAX_LISTED_SLICES).map(String::valueOf).collect(Collectors.joining(", "));
        int omittedCount = slices.size() - MAX_LISTED_SLICES;
        return omittedCount > 0 ? listed + " and " + omittedCount + " more" : listed;
    }

    private static String formatOpenDeadLetters(JobStatus job) {
        return job.hasOpenDeadLetterCount() ? formatCount(job.getOpenDeadLetterCount()) : "unknown";
    }

    private static String formatFreshness(JobStatus job) {
        return job.getFreshnessMs() == 0 ? "-" : formatMillis(job.getFreshnessMs());
    }

    static String formatTime(long unixMillis) {
        return Instant.ofEpochMilli(unixMillis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    private static double getLogFraction(WriterStatus writer) {
        return (double) writer.getLogBytes() / writer.getMaxLogBytes();
    }

    private static <T> List<T> getLatest(List<T> history) {
        return history.subList(Math.max(0, history.size() - MAX_HISTORY_ROWS), history.size());
    }

    static String replaceEmpty(String text, String replacement) {
        return text.isEmpty() ? replacement : text;
    }
}
