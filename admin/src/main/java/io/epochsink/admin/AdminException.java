package io.epochsink.admin;

import io.grpc.Status;

/** An administration call was refused, or no coordinator answered it in time. The message is for the operator. */
public final class AdminException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Status.Code code;

    AdminException(Status.Code code, String message) {
        super(message);
        this.code = code;
    }

    /** Returns the reason, such as {@code NOT_FOUND} for an unknown job or {@code UNAVAILABLE} after a timeout. */
    public Status.Code getCode() {
        return code;
    }

    /** Returns whether the cluster has refused the change, so that it cannot take effect later. */
    public boolean isRefusal() {
        return code == Status.Code.FAILED_PRECONDITION;
    }
}
