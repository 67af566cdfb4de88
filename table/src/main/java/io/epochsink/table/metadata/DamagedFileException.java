package io.epochsink.table.metadata;

import io.epochsink.storage.ObjectStorage;

/**
 * What was read of a file is truncated, or differs from what the metadata that names it says. The stored object may be intact,
 * so callers retry. They take a step that cannot be undone only if {@link #isStoredObjectDamaged}.
 */
public final class DamagedFileException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int UNKNOWN_LENGTH = -1;

    private final String location;
    private final int readBytes;

    /** {@code content} is all that a read of the whole file returned. */
    public DamagedFileException(String location, byte[] content, String reason) {
        this(location, content.length, reason);
    }

    public DamagedFileException(String location, String reason) {
        this(location, UNKNOWN_LENGTH, reason);
    }

    public DamagedFileException(String location, Exception cause) {
        this(location, cause.toString());
        initCause(cause);
    }

    private DamagedFileException(String location, int readBytes, String reason) {
        super("File " + location + " is damaged: " + reason);
        this.location = location;
        this.readBytes = readBytes;
    }

    /** Returns false if the stored object is longer than what the read returned. It blocks. */
    public boolean isStoredObjectDamaged(ObjectStorage storage) {
        return readBytes == UNKNOWN_LENGTH || storage.getObjectSize(location).orElse(0) <= readBytes;
    }
}
