package io.epochsink.coordinator.raft;

/** The leader has refused a request for a reason that a retry does not change. */
public final class RequestRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    RequestRefusedException(String reason) {
        super(reason);
    }
}
