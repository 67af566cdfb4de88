package io.epochsink.table.api;

/** The result of {@link TableStore#buildRequest}. */
public sealed interface BuildResult {
    record Built(CommitRequest request) implements BuildResult {}

    /** A file of the job's epoch no longer exists, so the epoch must be discarded and staged again. */
    record MissingFile(String job, String location) implements BuildResult {}

    /** The job's epoch can never be committed to this table. */
    record Uncommittable(String job, String reason) implements BuildResult {}

    /** No pending rewrite is valid on this base. */
    record NothingToCommit() implements BuildResult {}
}
