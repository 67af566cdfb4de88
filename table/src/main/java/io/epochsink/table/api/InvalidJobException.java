package io.epochsink.table.api;

/** A job cannot write to its table, and a retry will not change that. The message is for the operator. */
public final class InvalidJobException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InvalidJobException(String message) {
        super(message);
    }
}
