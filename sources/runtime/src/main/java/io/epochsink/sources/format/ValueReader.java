package io.epochsink.sources.format;

import io.epochsink.writer.record.InvalidValueException;

/** Reads the value at the position of a {@link ByteReader} into the row for which it was compiled. */
interface ValueReader {
    void readValue() throws InvalidValueException;
}
