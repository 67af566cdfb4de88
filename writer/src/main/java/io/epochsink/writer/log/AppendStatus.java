package io.epochsink.writer.log;

/** The outcome of an append to a {@link SliceAppender}. */
public enum AppendStatus {
    APPENDED,
    LOG_FULL,
    REVOKED
}
