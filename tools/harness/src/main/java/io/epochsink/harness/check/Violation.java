package io.epochsink.harness.check;

/**
 * A broken promise.
 *
 * @param subject the job, table or process concerned
 */
public record Violation(Promise promise, String subject, String message) {
    /** The promises of docs/guarantees.md. */
    public enum Promise {
        P1,
        P2,
        P3,
        P4,
        P5,
        P6,
        P7,
        P8,
        P9,
        P10,
        /** What commits tell readers besides the rows: operations, totals, source times and retained snapshots. */
        METADATA,
        /** Once faults stop, every job saves all its events, and no process exits by itself. */
        LIVENESS
    }

    @Override
    public String toString() {
        return promise + " " + subject + ": " + message;
    }
}
