package io.epochsink.writer.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.UnsafeByteOperations;
import io.epochsink.protocol.v1.JobSpec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON object to a row, or refuses it as a whole. */
public final class JsonDecoder implements RecordDecoder {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    /** A factory's symbol table retains the keys that it has read, so it is replaced after this much input. */
    private static final int MAX_BYTES_PER_FACTORY = 1 << 20;

    private static final JsonFactory PROTOTYPE = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            // Whether a record is valid must not depend on the names that earlier records put in the symbol table.
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            // Python's json module writes NaN and Infinity without quotes.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(RecordLimits.MAX_NESTING_DEPTH)
                    .maxNumberLength(JsonScalars.MAX_NUMBER_LENGTH)
                    .maxNameLength(RecordLimits.MAX_RECORD_BYTES)
                    .build())
            .build();

    private final JsonScalars scalars;
    private JsonFactory factory = PROTOTYPE.copy();
    private long factoryBytes;

    public JsonDecoder(JobSpec spec) {
        scalars = new JsonScalars(spec.getTruncateTimestamps());
    }

    @Override
    public void decodeRecord(byte[] bytes, int offset, int length, RowBuilder row) throws InvalidValueException {
        JsonFactory currentFactory = factory;
        factoryBytes += length;
        if (factoryBytes > MAX_BYTES_PER_FACTORY) {
            factory = PROTOTYPE.copy();
            factoryBytes = 0;
        }
        // Jackson accepts overlong sequences and encoded surrogates.
        if (!UnsafeByteOperations.unsafeWrap(bytes, offset, length).isValidUtf8()) {
            throw new InvalidValueException("the record is not valid UTF-8");
        }
        // In valid UTF-8, this first byte is followed by two more.
        boolean hasMark = length > 0
                && bytes[offset] == BYTE_ORDER_MARK[0]
                && bytes[offset + 1] == BYTE_ORDER_MARK[1]
                && bytes[offset + 2] == BYTE_ORDER_MARK[2];
        int skipped = hasMark ? BYTE_ORDER_MARK.length : 0;
        try (JsonParser parser = currentFactory.createParser(bytes, offset + skipped, length - skipped)) {
            if (parser.nextToken() == null) {
                throw new InvalidValueException("the record is empty");
            }
            readFields(row.getRoot(), parser, row);
            int end = offset + skipped + (int) parser.currentLocation().getByteOffset();
            checkOnlyWhitespace(bytes, end, offset + length);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position = location == null ? "" : " at byte " + (skipped + location.getByteOffset());
            throw new InvalidValueException("invalid JSON" + position + ": " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new InvalidValueException("invalid JSON: " + e.getMessage());
        }
    }

    private static void checkOnlyWhitespace(byte[] bytes, int start, int end) throws InvalidValueException {
        for (int index = start; index < end; index++) {
            byte next = bytes[index];
            if (next != ' ' && next != '\t' && next != '\r' && next != '\n') {
                throw new InvalidValueException("the record has " + (end - index) + " bytes after its JSON object");
            }
        }
    }

    private void readValue(Field field, JsonToken token, JsonParser parser, RowBuilder row)
            throws IOException, InvalidValueException {
        if (token == JsonToken.VALUE_NULL) {
            row.writeNull(field);
        } else if (field.kind == FieldKind.STRUCT) {
            row.startStruct(field);
            readFields(field, parser, row);
            row.endStruct(field);
        } else if (field.kind == FieldKind.MAP && token == JsonToken.START_OBJECT) {
            readMembers(field, parser, row);
        } else if (field.kind == FieldKind.MAP || field.kind == FieldKind.LIST) {
            readArray(field, parser, row);
        } else {
            scalars.writeToken(field, token, parser, row);
        }
    }

    private void readFields(Field struct, JsonParser parser, RowBuilder row) throws IOException, InvalidValueException {
        if (!parser.isExpectedStartObjectToken()) {
            throw JsonScalars.createMismatch(struct, "an object", parser);
        }
        for (Field field = readName(struct, 0, parser);
                field != null;
                field = readName(struct, field.index + 1, parser)) {
            readValue(field, parser.nextToken(), parser, row);
        }
    }

    /** Returns null at the end of the object. A name in the order of the schema is matched without being decoded. */
    private static @Nullable Field readName(Field struct, int expectedIndex, JsonParser parser)
            throws IOException, InvalidValueException {
        if (expectedIndex == struct.children.length) {
            parser.nextToken();
        } else if (parser.nextFieldName(struct.children[expectedIndex].jsonName)) {
            return struct.children[expectedIndex];
        }
        return parser.hasToken(JsonToken.FIELD_NAME) ? struct.getChild(parser.currentName()) : null;
    }

    private void readArray(Field list, JsonParser parser, RowBuilder row) throws IOException, InvalidValueException {
        if (!parser.isExpectedStartArrayToken()) {
            throw JsonScalars.createMismatch(list, list.kind == FieldKind.MAP ? "an object" : "an array", parser);
        }
        row.startList(list);
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            row.startElement(list);
            readValue(list.children[0], token, parser, row);
        }
        row.endList(list);
    }

    private void readMembers(Field map, JsonParser parser, RowBuilder row) throws IOException, InvalidValueException {
        Field entry = map.children[0];
        row.startList(map);
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            row.startElement(map);
            row.startStruct(entry);
            scalars.writeToken(entry.children[0], JsonToken.FIELD_NAME, parser, row);
            readValue(entry.children[1], parser.nextToken(), parser, row);
            row.endStruct(entry);
        }
        row.endList(map);
    }
}
