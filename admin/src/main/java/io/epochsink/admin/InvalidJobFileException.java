package io.epochsink.admin;

/** A job file cannot be used. The message names the file, the line, the key and the cause. */
public final class InvalidJobFileException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    InvalidJobFileException(String message) {
        super(message);
    }
}
