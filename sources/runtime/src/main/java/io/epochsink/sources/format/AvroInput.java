package io.epochsink.sources.format;

import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RecordLimits;
import org.apache.avro.Schema;

/** The parts of Avro's binary encoding that do not depend on a column. */
final class AvroInput {
    /** Nulls and empty records take no bytes, so a record's length does not bound the time to skip it. */
    private static final int MAX_SKIPPED_VALUE_COUNT = 4 * RecordLimits.MAX_RECORD_BYTES;

    private final ByteReader input;
    private int skippedValueCount;

    AvroInput(ByteReader input) {
        this.input = input;
    }

    void startRecord() {
        skippedValueCount = 0;
    }

    /** Reads the index of an enum's symbol or of a union's branch. */
    int readIndex(int count) throws InvalidValueException {
        long index = input.readSignedVarint();
        if (index < 0 || index >= count) {
            throw InvalidValueException.ofMalformedRecord("the record does not match its schema: an enum or union with "
                    + count + " choices has the index " + index);
        }
        return (int) index;
    }

    /** Calls {@code item} for each item of an array or map. */
    void readItems(ValueReader item) throws InvalidValueException {
        for (long count = input.readSignedVarint(); count != 0; count = input.readSignedVarint()) {
            if (count < 0) {
                // The block's size in bytes follows a negative count.
                input.readVarint();
            }
            for (long remaining = Math.abs(count); remaining != 0; remaining--) {
                item.readValue();
            }
        }
    }

    /** Passes a string, bytes or fixed value, and returns the index at which its content starts. */
    int skipContent(Schema type) throws InvalidValueException {
        return input.skipBytes(type.getType() == Schema.Type.FIXED ? type.getFixedSize() : input.readSignedVarint());
    }

    void skipValue(Schema type, int depth) throws InvalidValueException {
        if (depth > RecordLimits.MAX_NESTING_DEPTH || ++skippedValueCount > MAX_SKIPPED_VALUE_COUNT) {
            throw InvalidValueException.ofMalformedRecord("the record exceeds the limit of "
                    + RecordLimits.MAX_NESTING_DEPTH + " levels or " + MAX_SKIPPED_VALUE_COUNT + " values");
        }
        switch (type.getType()) {
            case NULL -> {}
            case BOOLEAN -> input.skipBytes(1);
            case INT, LONG, ENUM -> input.readVarint();
            case FLOAT -> input.skipBytes(Float.BYTES);
            case DOUBLE -> input.skipBytes(Double.BYTES);
            case STRING, BYTES, FIXED -> skipContent(type);
            case UNION ->
                skipValue(type.getTypes().get(readIndex(type.getTypes().size())), depth);
            case ARRAY -> readItems(() -> skipValue(type.getElementType(), depth + 1));
            case MAP ->
                readItems(() -> {
                    input.skipBytes(input.readSignedVarint());
                    skipValue(type.getValueType(), depth + 1);
                });
            case RECORD -> {
                for (Schema.Field field : type.getFields()) {
                    skipValue(field.schema(), depth + 1);
                }
            }
        }
    }
}
