package io.epochsink.writer.staging;

import java.nio.ByteBuffer;

/** Reads records in the order in which they were appended. A record is valid until the next call of {@link #next}. */
public interface RecordCursor extends AutoCloseable {
    /** Moves to the next record, and returns false if there is none. */
    boolean next();

    int getSlice();

    long getOffset();

    RecordEncoding getEncoding();

    /** Returns the record's bytes, between the position and the limit of a buffer with an accessible array. */
    ByteBuffer getPayload();

    @Override
    void close();
}
