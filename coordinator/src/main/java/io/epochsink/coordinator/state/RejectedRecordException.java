package io.epochsink.coordinator.state;

/** A record's condition does not hold. It is expected in normal operation, so it has no stack trace. */
final class RejectedRecordException extends Exception {
    private static final long serialVersionUID = 1L;

    private final String reason;

    RejectedRecordException(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    String getReason() {
        return reason;
    }

    static void require(boolean condition, String reason) throws RejectedRecordException {
        if (!condition) {
            throw new RejectedRecordException(reason);
        }
    }
}
