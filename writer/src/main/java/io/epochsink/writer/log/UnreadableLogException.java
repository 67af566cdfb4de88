package io.epochsink.writer.log;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A cursor found its log unreadable or corrupt. */
public final class UnreadableLogException extends UncheckedIOException {
    private static final long serialVersionUID = 1L;

    private final int slice;

    UnreadableLogException(int slice, IOException cause) {
        super(cause);
        this.slice = slice;
    }

    /** Returns one of the slices that are assigned to the log. */
    public int getSlice() {
        return slice;
    }
}
