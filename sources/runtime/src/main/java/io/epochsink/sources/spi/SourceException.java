package io.epochsink.sources.spi;

/** The source cannot be read without losing or repeating records, so the job must stop. */
public final class SourceException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SourceException(String reason) {
        super(reason);
    }
}
