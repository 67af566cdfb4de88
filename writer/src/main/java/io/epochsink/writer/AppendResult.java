package io.epochsink.writer;

/** The outcome of an append. */
public enum AppendResult {
    /** The record is in the writer's log. It is not saved yet. */
    APPENDED,
    /** The log has no space for this slice. Repeat the call after {@link SliceWriter#whenWritable}. */
    LOG_FULL,
    /** The slice writer was revoked or its writer is closing, so it accepts no more records. */
    REVOKED
}
