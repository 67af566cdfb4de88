package io.epochsink.sources.schema;

/** A schema cannot be used. */
public final class SchemaException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public enum Reason {
        /** The registry gave no valid answer, so a later request can succeed. */
        UNAVAILABLE,
        /** The registry refused the credentials, which an operator can repair. */
        UNAUTHORIZED,
        /** The registry answered that it has no such schema. */
        NOT_FOUND,
        INVALID
    }

    private final Reason reason;

    public SchemaException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
