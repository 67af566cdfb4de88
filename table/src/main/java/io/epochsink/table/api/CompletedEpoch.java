package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * An epoch whose reports cover every slice exactly once.
 *
 * @param job the job in the round of the reports
 * @param previous the checkpoint of the preceding epoch
 * @param checkpoint this epoch's checkpoint, without digest and store state
 * @param closedAtUnixMillis when the coordinator closed the epoch
 * @param reports by member index
 * @param extraRequestCount how many requests beyond one for each object may be spent, on average, to store the epoch sooner
 */
public record CompletedEpoch(
        JobState job,
        Checkpoint previous,
        Checkpoint checkpoint,
        long closedAtUnixMillis,
        List<Report> reports,
        double extraRequestCount) {
    /** The keys enter the replicated log with every epoch. */
    private static final int MAX_UNMATCHED_KEY_CHARACTERS = 2_048;

    public CompletedEpoch(
            JobState job, Checkpoint previous, Checkpoint checkpoint, long closedAtUnixMillis, List<Report> reports) {
        this(job, previous, checkpoint, closedAtUnixMillis, reports, 0);
    }

    public CompletedEpoch withExtraRequestCount(double requestCount) {
        return new CompletedEpoch(job, previous, checkpoint, closedAtUnixMillis, reports, requestCount);
    }

    /** Returns the record of this epoch without its checkpoint and manifest. */
    public PreparedEpoch.Builder toPreparedEpoch() {
        PreparedEpoch.Builder prepared = PreparedEpoch.newBuilder()
                .setPreviousDigest(previous.getDigest())
                .setClosedAtUnixMs(closedAtUnixMillis);
        Set<String> keys = new TreeSet<>();
        reports.forEach(report -> keys.addAll(report.getUnmatchedKeysList()));
        // The decoding of a dead letter stops at its first error, so its other keys are unknown.
        boolean isComplete = checkpoint.getTotalDeadLetterCount() == previous.getTotalDeadLetterCount()
                && reports.stream().anyMatch(Report::getListsUnmatchedKeys)
                && reports.stream()
                        .allMatch(report -> report.getListsUnmatchedKeys()
                                || report.getFilesCount() + report.getInlineRowsCount() == 0)
                && keys.stream().mapToLong(String::length).sum() <= MAX_UNMATCHED_KEY_CHARACTERS;
        return isComplete ? prepared.setListsUnmatchedKeys(true).addAllUnmatchedKeys(keys) : prepared;
    }
}
