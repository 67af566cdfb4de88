package io.epochsink.writer.record;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.Set;

/**
 * Decodes a typed row against the current schema, which may have evolved since the row was
 * encoded.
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
public final class RowDecoder implements RecordDecoder {
    static final int VERSION = 1;
    static final int NULL_TAG = 0;
    static final int END_OF_STRUCT = 0;

    private boolean hasBadRecord;
    private byte[] recordBytes = {};
    private int recordStart;

    /** A row names its columns by id, so only a bad one can have a value for a column that the schema lacks. */
    @Override
    public Optional<Set<String>> getUnmatchedKeys() {
        return hasBadRecord ? Optional.empty() : Optional.of(Set.of());
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        recordBytes = bytes;
        recordStart = offset;
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        try {
            int version = input.readRawByte();
            if (version != VERSION) {
                throw InvalidValueException.ofMalformedRecord(
                        "the typed row has format version " + version + ", not " + VERSION);
            }
            readFields(row.getRoot(), input, row);
            if (!input.isAtEnd()) {
                throw InvalidValueException.ofMalformedRecord("the typed row has trailing bytes");
            }
        } catch (InvalidValueException e) {
            hasBadRecord = true;
            throw e;
        } catch (IOException | NumberFormatException e) {
            throw InvalidValueException.ofMalformedRecord("the typed row is truncated or malformed");
        }
    }

    private void readFields(Field struct, CodedInputStream input, RowBuilder row)
            throws IOException, InvalidValueException {
        int expectedIndex = 0;
        for (int key = input.readRawVarint32(); key != END_OF_STRUCT; key = input.readRawVarint32()) {
            Field field = struct.getChild(key - 1, expectedIndex);
            readValue(field, input, row);
            expectedIndex = field.index + 1;
        }
    }

    private void readValue(Field field, CodedInputStream input, RowBuilder row)
            throws IOException, InvalidValueException {
        int tag = input.readRawByte();
        if (tag != field.kind.tag) {
            readNullOrPromoted(field, tag, input, row);
            return;
        }
        switch (field.kind) {
            case BOOLEAN -> row.writeBoolean(field, input.readBool());
            case INT, DATE -> row.writeInt(field, ExactValues.convertToInt(field, input.readSInt64()));
            case LONG, TIME, TIMESTAMP, TIMESTAMPTZ -> row.writeLong(field, input.readSInt64());
            case FLOAT -> row.writeFloat(field, input.readFloat());
            case DOUBLE -> row.writeDouble(field, input.readDouble());
            case DECIMAL -> {
                int scale = input.readRawVarint32();
                row.writeDecimal(field, new BigDecimal(new BigInteger(input.readByteArray()), scale));
            }
            case STRING, BINARY, UUID, FIXED -> {
                int length = input.readRawVarint32();
                int start = recordStart + input.getTotalBytesRead();
                input.skipRawBytes(length);
                row.writeBytes(field, recordBytes, start, length);
            }
            case STRUCT -> {
                row.startStruct(field);
                readFields(field, input, row);
                row.endStruct(field);
            }
            case LIST, MAP -> readElements(field, input, row);
        }
    }

    private static void readNullOrPromoted(Field field, int tag, CodedInputStream input, RowBuilder row)
            throws IOException, InvalidValueException {
        if (tag == NULL_TAG) {
            row.writeNull(field);
        } else if (tag == FieldKind.INT.tag && field.kind == FieldKind.LONG) {
            row.writeLong(field, input.readSInt64());
        } else if (tag == FieldKind.FLOAT.tag && field.kind == FieldKind.DOUBLE) {
            row.writeDouble(field, input.readFloat());
        } else {
            throw new InvalidValueException(field, "the typed row was encoded for another type, with tag " + tag);
        }
    }

    private void readElements(Field list, CodedInputStream input, RowBuilder row)
            throws IOException, InvalidValueException {
        int count = input.readRawVarint32();
        if (count < 0 || count > RecordLimits.MAX_RECORD_BYTES) {
            throw new InvalidValueException(list, "the typed row has an invalid element count " + count);
        }
        row.startList(list);
        for (int index = 0; index < count; index++) {
            row.startElement(list);
            readValue(list.children[0], input, row);
        }
        row.endList(list);
    }
}
