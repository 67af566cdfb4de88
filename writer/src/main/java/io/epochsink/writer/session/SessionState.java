package io.epochsink.writer.session;

import io.epochsink.runtime.EventLoop;

/** How far a {@link WriterSession} is from being a member of a round. */
sealed interface SessionState {
    /** There is no stream to the job's owner. */
    record Disconnected() implements SessionState {}

    sealed interface Connected extends SessionState {
        NodeConnection owner();
    }

    /** {@code timer} sends the next Join. An Align for an earlier Join of this sequence is still accepted. */
    record Waiting(NodeConnection owner, EventLoop.Timer timer) implements Connected {}

    /** A Join is unanswered, and {@code timer} repeats it. */
    record Joining(NodeConnection owner, EventLoop.Timer timer) implements Connected {}

    /** The writer has accepted an Align. */
    record Member(NodeConnection owner) implements Connected {}

    default void cancelTimer() {
        if (this instanceof Waiting waiting) {
            waiting.timer().cancel();
        } else if (this instanceof Joining joining) {
            joining.timer().cancel();
        }
    }
}
