package io.epochsink.writer.staging;

/** A record cannot be written to the table. The message gives the reason. */
public final class BadRecordException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int slice;
    private final long offset;

    public BadRecordException(int slice, long offset, String reason) {
        super(reason);
        this.slice = slice;
        this.offset = offset;
    }

    public int getSlice() {
        return slice;
    }

    public long getOffset() {
        return offset;
    }
}
