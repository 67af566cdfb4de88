package io.epochsink.table.api;

import java.time.Duration;

/** The result of {@link TableStore#buildRequest}. */
public sealed interface BuildResult {
    /** A view has the snapshot {@code snapshotId} only if the request was applied. It is the new head, if main moves. */
    record Built(CommitRequest request, long snapshotId, Duration uploadDuration) implements BuildResult {
        public Built(CommitRequest request, long snapshotId) {
            this(request, snapshotId, Duration.ZERO);
        }
    }

    /** The job's epoch can never be committed to this table. */
    record Uncommittable(String job, String reason) implements BuildResult {}

    /** The job's change of the schema is not valid on this base. */
    record InvalidSchema(CommitIntent.JobSchema change, String reason) implements BuildResult {}

    /** The tag or branch {@code name} cannot be restored, because a file that it needs is missing or was read damaged. */
    record Unrestorable(String name, String reason) implements BuildResult {}

    /** The intents add no snapshot, because no rewrite among them is valid on this base. */
    record NothingToCommit() implements BuildResult {}
}
