package io.epochsink.coordinator.job;

/** The coordinator's record of one writer id. It lasts until the writer leaves or its stream closes. */
final class WriterSession {
    enum Role {
        /** Waits for a round to open, or has not answered the opening of the current one. */
        STANDBY,
        /** Has joined the open round. */
        JOINED,
        /** Was aligned in the current round. */
        MEMBER
    }

    final String writerId;
    WriterStream stream;
    Role role = Role.STANDBY;
    /** Whether the writer has sent a Join since the last invitation. One that has not cannot help the job. */
    boolean waiting;
    /** The highest sequence of any Join. */
    long joinSequence;
    /** The sequence that the last Align answered; 0 if there was none. */
    long alignedSequence;

    WriterSession(String writerId, WriterStream stream) {
        this.writerId = writerId;
        this.stream = stream;
    }
}
