package io.epochsink.admin;

import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.TableStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;

/** The saved-through time, the source lag and the source time, for people. */
final class CompletenessText {
    private static final int MAX_LISTED_JOBS = 5;

    private CompletenessText() {}

    static void addJobRows(TextTable text, JobStatus job, TableStatus table) {
        if (job.hasSavedThroughUnixMs()) {
            text.addRow("Saved through", StatusText.formatTime(job.getSavedThroughUnixMs()));
        }
        if (job.hasSourceLagMs()) {
            text.addRow(
                    "Source lag",
                    "%s, %s offsets%s"
                            .formatted(
                                    formatLag(job),
                                    job.hasSourceLagOffsets()
                                            ? Formats.formatCount(job.getSourceLagOffsets())
                                            : "an unknown number of",
                                    job.getSlowestSlice().isEmpty()
                                            ? ""
                                            : "; the slowest slice is " + job.getSlowestSlice()));
        }
        text.addRow("Source time", formatSourceTime(job));
        if (job.hasLateRows()) {
            text.addRow(
                    "Late rows",
                    "%s saved behind the source time, %s of them by over 5 minutes"
                            .formatted(
                                    Formats.formatCount(job.getLateRows().getRowCount()),
                                    Formats.formatCount(job.getLateRows().getVeryLateRowCount())));
        }
        if (!table.getSourceTimeJobsList().isEmpty()) {
            text.addRow("Table source time", formatSourceTime(table));
        }
    }

    static String formatLag(JobStatus job) {
        if (!job.hasSourceLagMs()) {
            return "-";
        }
        return (job.hasSavedThroughUnixMs() ? "" : "over ") + Formats.formatMillis(job.getSourceLagMs());
    }

    /** Returns a paragraph of the jobs that have an event time column and hold back their table; empty if none does. */
    static String formatHeldSourceTimes(List<JobDetails> jobs) {
        StringJoiner lines = new StringJoiner("\n", "\n\n", "").setEmptyValue("");
        jobs.stream()
                .filter(job -> !job.getSpec().getEventTimeColumn().isEmpty())
                .map(JobDetails::getStatus)
                .filter(job -> !job.getSourceTimeBlockedBy().isEmpty())
                .forEach(job -> lines.add("The source time of job " + job.getName() + " is " + formatSourceTime(job)));
        return lines.toString();
    }

    static String formatSourceTime(TableStatus table) {
        if (table.getIsSourceTimeOmitted()) {
            return "unknown: omitted until the job records are read";
        }
        List<String> jobs = table.getSourceTimeJobsList();
        if (jobs.isEmpty()) {
            return StatusText.replaceEmpty(table.getSourceTime(), "unknown: a job of the table has no source time");
        }
        String names = formatJobList(jobs);
        return table.getSourceTime().isEmpty()
                ? "unknown: no source time from " + names
                : table.getSourceTime() + ", limited by " + names;
    }

    /** A dead letter has no event time, so it can belong to an hour that the source time has passed. */
    static String formatOpenDeadLetters(TableStatus table) {
        List<String> jobs = new ArrayList<>();
        new TreeMap<>(table.getDeadLettersMap()).forEach((job, counts) -> {
            long openCount = counts.getSavedCount() - counts.getReplayedCount() - counts.getDeletedCount();
            if (openCount > 0) {
                jobs.add((counts.hasReplayedCount() && counts.hasDeletedCount() ? "" : "up to ")
                        + Formats.formatCount(openCount) + " of " + job);
            }
        });
        return jobs.isEmpty() ? "none" : formatJobList(jobs) + ". Any hour can lack these records";
    }

    static Optional<String> formatLostDeadLetters(TableStatus table) {
        List<String> jobs = new TreeMap<>(table.getDeadLettersMap())
                .entrySet().stream()
                        .filter(job -> job.getValue().getLostCount() > 0)
                        .map(job -> Formats.formatCount(job.getValue().getLostCount()) + " of " + job.getKey())
                        .toList();
        return jobs.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        formatJobList(jobs)
                                + " are missing from the dead-letter table, and their staged files are deleted. If that table was rolled back, undo the rollback");
    }

    private static String formatJobList(List<String> jobs) {
        return String.join(", ", jobs.subList(0, Math.min(jobs.size(), MAX_LISTED_JOBS)))
                + (jobs.size() > MAX_LISTED_JOBS ? " and " + (jobs.size() - MAX_LISTED_JOBS) + " more" : "");
    }

    private static String formatSourceTime(JobStatus job) {
        String time = job.hasSourceTimeMicros() && job.getSourceTimeMicros() != Long.MIN_VALUE
                ? Instant.EPOCH
                        .plus(job.getSourceTimeMicros(), ChronoUnit.MICROS)
                        .toString()
                : "unknown";
        return job.getSourceTimeBlockedBy().isEmpty() ? time : time + ". " + job.getSourceTimeBlockedBy();
    }
}
