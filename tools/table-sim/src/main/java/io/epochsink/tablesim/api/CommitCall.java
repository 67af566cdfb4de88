package io.epochsink.tablesim.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One commit call as the catalog saw it. Times are wall-clock microseconds since the Unix epoch, and 0 for a step
 * that has not happened.
 *
 * @param id the index of the call among all calls, in order of arrival
 * @param callIndex the index of the call among those to {@code table}, which selects its latency draw
 * @param startedAtMicros when its latency began, after any hold and any queueing in serialized mode
 * @param appliedAtMicros when the change became visible; 0 unless the outcome is {@link Outcome#APPLIED}
 * @param tableVersion the count of changes to the table up to this one, which orders applied calls exactly
 * @param status the HTTP status of the response, or 0 if there was none
 */
public record CommitCall(
        long id,
        String table,
        long callIndex,
        long receivedAtMicros,
        long startedAtMicros,
        long appliedAtMicros,
        long repliedAtMicros,
        long latencyMicros,
        Outcome outcome,
        long tableVersion,
        int status,
        Changes changes) {
    public enum Outcome {
        PENDING,
        APPLIED,
        /** A requirement of the request failed. */
        CONFLICT,
        /** The request was invalid, or its table does not exist. */
        INVALID,
        /** An injected fault prevented the change. */
        FAULTED,
        /** The simulator stopped before it applied the call. */
        ABORTED
    }

    /**
     * What the request asked for, whether or not it was applied.
     *
     * @param mainSnapshotId the snapshot to which the request moves {@code main}, or null if it does not move it
     */
    public record Changes(
            List<AddedSnapshot> snapshots,
            @Nullable Long mainSnapshotId,
            List<Long> removedSnapshotIds,
            Map<String, String> setProperties,
            List<String> removedProperties) {}

    public record AddedSnapshot(
            long snapshotId,
            @Nullable Long parentId,
            long sequenceNumber,
            String operation,
            String manifestList,
            Map<String, String> summary) {}

    public CommitCall withStart(long timeMicros, long drawnLatencyMicros) {
        return new CommitCall(
                id,
                table,
                callIndex,
                receivedAtMicros,
                timeMicros,
                appliedAtMicros,
                repliedAtMicros,
                drawnLatencyMicros,
                outcome,
                tableVersion,
                status,
                changes);
    }

    public CommitCall withApply(long timeMicros, long version) {
        return new CommitCall(
                id,
                table,
                callIndex,
                receivedAtMicros,
                startedAtMicros,
                timeMicros,
                repliedAtMicros,
                latencyMicros,
                Outcome.APPLIED,
                version,
                status,
                changes);
    }

    public CommitCall withOutcome(Outcome value) {
        return new CommitCall(
                id,
                table,
                callIndex,
                receivedAtMicros,
                startedAtMicros,
                appliedAtMicros,
                repliedAtMicros,
                latencyMicros,
                value,
                tableVersion,
                status,
                changes);
    }

    public CommitCall withReply(long timeMicros, int httpStatus) {
        return new CommitCall(
                id,
                table,
                callIndex,
                receivedAtMicros,
                startedAtMicros,
                appliedAtMicros,
                timeMicros,
                latencyMicros,
                outcome,
                tableVersion,
                httpStatus,
                changes);
    }
}
