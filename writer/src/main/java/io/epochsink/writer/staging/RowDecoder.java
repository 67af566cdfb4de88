package io.epochsink.writer.staging;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a {@link RecordEncoding#ROW} payload against the current schema, which may have evolved since the row was
 * encoded. It is thread-safe.
 *
 * <pre>
 * payload = VERSION struct
 * struct  = (varint(field id + 1) value)* 0     null fields are left out
 * value   = NULL_TAG | FieldKind.tag body
 * body    = zigzag varint                       boolean, integers, days, microseconds
 *         | IEEE 754, little-endian             float, double
 *         | varint(length) bytes                string, binary, fixed, uuid
 *         | varint(scale) varint(length) bytes  decimal, unscaled and big-endian
 *         | varint(count) value*                list; a map's values are structs of key and value
 *         | struct
 * </pre>
 */
final class RowDecoder {
    static final int VERSION = 1;
    static final int NULL_TAG = 0;
    static final int END_OF_STRUCT = 0;

    private final Field root;

    RowDecoder(Field root) {
        this.root = root;
    }

    @Nullable
    Object[] decodeRow(byte[] bytes, int offset, int length) throws InvalidValueException {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        try {
            int version = input.readRawByte();
            if (version != VERSION) {
                throw new InvalidValueException("the typed row has format version " + version + ", not " + VERSION);
            }
            @Nullable Object[] row = readStruct(root, input);
            if (!input.isAtEnd()) {
                throw new InvalidValueException("the typed row has trailing bytes");
            }
            return row;
        } catch (IOException | NumberFormatException e) {
            throw new InvalidValueException("the typed row is truncated or malformed");
        }
    }

    private static @Nullable Object[] readStruct(Field struct, CodedInputStream input)
            throws IOException, InvalidValueException {
        @Nullable Object[] values = new Object[struct.children.length];
        int expectedIndex = 0;
        for (int key = input.readRawVarint32(); key != END_OF_STRUCT; key = input.readRawVarint32()) {
            Field field = struct.getChild(key - 1, expectedIndex);
            values[field.index] = readValue(field, input);
            expectedIndex = field.index + 1;
        }
        struct.checkRequiredChildren(values);
        return values;
    }

    private static @Nullable Object readValue(Field field, CodedInputStream input)
            throws IOException, InvalidValueException {
        int tag = input.readRawByte();
        if (tag != field.kind.tag) {
            return readNullOrPromoted(field, tag, input);
        }
        return switch (field.kind) {
            case BOOLEAN -> input.readBool();
            case INT, DATE -> ExactValues.convertToInt(field, input.readSInt64());
            case LONG, TIME, TIMESTAMP, TIMESTAMPTZ -> input.readSInt64();
            case FLOAT -> input.readFloat();
            case DOUBLE -> input.readDouble();
            case DECIMAL -> {
                int scale = input.readRawVarint32();
                yield ExactValues.convertToDecimal(field, new BigDecimal(new BigInteger(input.readByteArray()), scale));
            }
            case STRING, BINARY -> input.readByteArray();
            case UUID, FIXED -> ExactValues.convertToFixed(field, input.readByteArray());
            case STRUCT -> readStruct(field, input);
            case LIST -> readElements(field, input);
            case MAP -> {
                @Nullable Object[] entries = readElements(field, input);
                ExactValues.checkUniqueKeys(field, entries);
                yield entries;
            }
        };
    }

    private static @Nullable Object readNullOrPromoted(Field field, int tag, CodedInputStream input)
            throws IOException, InvalidValueException {
        if (tag == NULL_TAG) {
            field.checkNullAllowed();
            return null;
        }
        if (tag == FieldKind.INT.tag && field.kind == FieldKind.LONG) {
            return input.readSInt64();
        }
        if (tag == FieldKind.FLOAT.tag && field.kind == FieldKind.DOUBLE) {
            return (double) input.readFloat();
        }
        throw new InvalidValueException(field, "the typed row was encoded for another type, with tag " + tag);
    }

    private static @Nullable Object[] readElements(Field field, CodedInputStream input)
            throws IOException, InvalidValueException {
        int count = input.readRawVarint32();
        if (count < 0 || count > RecordLimits.MAX_RECORD_BYTES) {
            throw new InvalidValueException(field, "the typed row has an invalid element count " + count);
        }
        @Nullable Object[] elements = new Object[count];
        for (int index = 0; index < count; index++) {
            elements[index] = readValue(field.children[0], input);
        }
        return elements;
    }
}
