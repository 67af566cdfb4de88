package io.epochsink.sources.format;

import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;

/** Reads the value at the position of a {@link ByteReader} into the row for which it was compiled. */
interface ValueReader {
    void readValue() throws InvalidValueException;

    static ValueReader ofFailure(InvalidValueException failure) {
        return () -> {
            throw failure;
        };
    }

    static ValueReader ofSequence(ValueReader[] readers) {
        return () -> {
            for (ValueReader reader : readers) {
                reader.readValue();
            }
        };
    }

    static ValueReader ofStruct(RowBuilder row, Field struct, ValueReader content) {
        return () -> {
            row.startStruct(struct);
            content.readValue();
            row.endStruct(struct);
        };
    }
}
