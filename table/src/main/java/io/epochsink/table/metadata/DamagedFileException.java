package io.epochsink.table.metadata;

/** A stored file is truncated, or differs from what the metadata that names it says. */
public final class DamagedFileException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DamagedFileException(String location, String reason) {
        super("File " + location + " is damaged: " + reason);
    }

    public DamagedFileException(String location, Exception cause) {
        this(location, cause.toString());
        initCause(cause);
    }
}
