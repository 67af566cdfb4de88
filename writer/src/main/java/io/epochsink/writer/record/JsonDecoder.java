package io.epochsink.writer.record;

import com.google.common.base.Utf8;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.JsonReader.Token;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON object to a row, or refuses it as a whole. */
public final class JsonDecoder implements RecordDecoder {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    /** A schema registry's serializer writes a zero byte and a schema id before the JSON. */
    private static final int REGISTRY_HEADER_BYTES = 5;

    private final JsonReader reader = new JsonReader();
    private final JsonScalars scalars;
    private final boolean ignoresUnknownFields;
    private @Nullable JsonKeys[] keysByOrdinal = {};

    /** All calls of {@link #decodeRecord} must use the same schema. */
    public JsonDecoder(JobSpec spec) {
        scalars = new JsonScalars(reader, spec);
        ignoresUnknownFields = spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE;
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        reader.startRecord(bytes, offset, length, measurePrefix(bytes, offset, length));
        try {
            if (reader.countRemainingBytes() == 0) {
                throw InvalidValueException.ofMalformedRecord("the record is empty");
            }
            readFields(row.getRoot(), reader.readToken(), row);
            int trailingBytes = reader.countRemainingBytes();
            if (trailingBytes > 0) {
                throw InvalidValueException.ofMalformedRecord(
                        "the record has " + trailingBytes + " bytes after its JSON object");
            }
        } catch (InvalidValueException e) {
            // A wrong encoding is the cause of whatever else was found.
            int prefixLength = measurePrefix(bytes, offset, length);
            throw Utf8.isWellFormed(bytes, offset + prefixLength, length - prefixLength)
                    ? e
                    : InvalidValueException.ofMalformedRecord("the record is not valid UTF-8");
        }
    }

    private static int measurePrefix(byte[] bytes, int offset, int length) {
        if (length > REGISTRY_HEADER_BYTES && bytes[offset] == 0) {
            return REGISTRY_HEADER_BYTES;
        }
        int markLength = BYTE_ORDER_MARK.length;
        boolean hasMark = length >= markLength
                && bytes[offset] == BYTE_ORDER_MARK[0]
                && Arrays.equals(bytes, offset, offset + markLength, BYTE_ORDER_MARK, 0, markLength);
        return hasMark ? markLength : 0;
    }

    private void readValue(Field field, RowBuilder row) throws InvalidValueException {
        Token token = reader.readToken();
        if (token == Token.NULL) {
            row.writeNull(field);
        } else if (field.children.length == 0) {
            scalars.writeToken(field, token, row);
        } else if (field.kind == FieldKind.STRUCT) {
            row.startStruct(field);
            readFields(field, token, row);
            row.endStruct(field);
        } else if (field.kind == FieldKind.MAP && token == Token.OBJECT) {
            readMembers(field, row);
        } else {
            readArray(field, token, row);
        }
    }

    private void readFields(Field struct, Token token, RowBuilder row) throws InvalidValueException {
        if (token != Token.OBJECT) {
            throw scalars.createMismatch(struct, "an object", token);
        }
        JsonKeys keys = getKeys(struct, row);
        JsonKeys.Key key = keys.start;
        for (boolean isFirst = true; reader.moveToNextItem('}', isFirst); isFirst = false) {
            key = keys.readKey(key, reader);
            if (key.field != null) {
                readValue(key.field, row);
            } else {
                skipUnknownField(struct, key.name);
            }
        }
    }

    /** A null loses nothing, so it is skipped under every policy. */
    private void skipUnknownField(Field struct, String name) throws InvalidValueException {
        Token token = reader.readToken();
        if (token != Token.NULL && !ignoresUnknownFields) {
            throw new InvalidValueException(
                    DeadLetterReason.UNKNOWN_FIELD,
                    struct,
                    "the table has no field " + InvalidValueException.quoteText(name)
                            + "; add the column, or set on_unknown_field in the job");
        }
        reader.skipValue(token);
    }

    private void readArray(Field list, Token token, RowBuilder row) throws InvalidValueException {
        if (token != Token.ARRAY) {
            throw scalars.createMismatch(list, list.kind == FieldKind.MAP ? "an object" : "an array", token);
        }
        row.startList(list);
        for (boolean isFirst = true; reader.moveToNextItem(']', isFirst); isFirst = false) {
            row.startElement(list);
            readValue(list.children[0], row);
        }
        row.endList(list);
    }

    private void readMembers(Field map, RowBuilder row) throws InvalidValueException {
        Field entry = map.children[0];
        row.startList(map);
        for (boolean isFirst = true; reader.moveToNextItem('}', isFirst); isFirst = false) {
            row.startElement(map);
            row.startStruct(entry);
            reader.readKey();
            scalars.writeToken(entry.children[0], Token.KEY, row);
            readValue(entry.children[1], row);
            row.endStruct(entry);
        }
        row.endList(map);
    }

    private JsonKeys getKeys(Field struct, RowBuilder row) {
        if (keysByOrdinal.length == 0) {
            keysByOrdinal = new JsonKeys[row.getRoot().endOrdinal];
        }
        JsonKeys keys = keysByOrdinal[struct.ordinal];
        if (keys == null) {
            keys = new JsonKeys(struct);
            keysByOrdinal[struct.ordinal] = keys;
        }
        return keys;
    }
}
