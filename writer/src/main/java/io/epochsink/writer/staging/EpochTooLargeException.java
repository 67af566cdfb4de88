package io.epochsink.writer.staging;

/** The files of an epoch would not fit in one report. Nothing was uploaded. */
public final class EpochTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int maxRecordCount;

    public EpochTooLargeException(int maxRecordCount, String reason) {
        super("Cannot stage more than " + maxRecordCount + " of the epoch's records: " + reason);
        this.maxRecordCount = maxRecordCount;
    }

    /** Returns how many of its first records the epoch should keep: at least 1, and fewer than it has. */
    public int getMaxRecordCount() {
        return maxRecordCount;
    }
}
