package io.epochsink.writer.record;

import java.nio.ByteBuffer;

/** Decodes the records of one format. An instance is used by one thread at a time. */
public interface RecordDecoder {
    /**
     * Writes the record's values to the children of {@link RowBuilder#getRoot}. The caller starts and ends the row, and
     * discards it after an exception. Temporary memory must not exceed a small multiple of {@code length}.
     *
     * @throws InvalidValueException if the record is a bad record
     */
    void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException;

    /** Returns the part of a bad record's payload that the dead-letter table keeps. */
    default ByteBuffer getRawBytes(ByteBuffer payload) {
        return payload;
    }
}
