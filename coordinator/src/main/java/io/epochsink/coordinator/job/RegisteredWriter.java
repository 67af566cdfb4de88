package io.epochsink.coordinator.job;

import static com.google.common.base.Preconditions.checkState;

/** The coordinator's record of one writer id. It lasts until the writer leaves or its stream closes. */
final class RegisteredWriter {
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
    private Role role = Role.STANDBY;
    boolean supportsGroups;
    /** Whether the writer has sent a Join since the last invitation. One that has not cannot help the job. */
    boolean waiting;
    /** The highest sequence of any Join. */
    long joinSequence;
    /** The sequence that the last Align answered; 0 if there was none. */
    long alignedSequence;

    RegisteredWriter(String writerId, WriterStream stream) {
        this.writerId = writerId;
        this.stream = stream;
    }

    Role getRole() {
        return role;
    }

    void markJoined() {
        checkState(role == Role.STANDBY, "Writer %s joins a round while its role is %s", writerId, role);
        role = Role.JOINED;
    }

    /** Only a writer that joined the open round is admitted (P8). */
    void markAligned() {
        checkState(role == Role.JOINED, "Writer %s is aligned while its role is %s", writerId, role);
        role = Role.MEMBER;
        alignedSequence = joinSequence;
    }

    void markStandby() {
        role = Role.STANDBY;
    }
}
