package io.epochsink.writer.staging;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON object to a row, or refuses it as a whole. It is thread-safe. */
final class JsonDecoder {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    /** Marks a member that was present and null, so that a duplicate of it is detected. */
    private static final Object EXPLICIT_NULL = new Object();

    private final JsonFactory factory = JsonFactory.builder()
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
    private final Field root;
    private final JsonScalars scalars;

    JsonDecoder(Field root, boolean truncatesTimestamps) {
        this.root = root;
        scalars = new JsonScalars(truncatesTimestamps);
    }

    @Nullable
    Object[] decodeRow(byte[] bytes, int offset, int length) throws InvalidValueException {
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
        try (JsonParser parser = factory.createParser(bytes, offset + skipped, length - skipped)) {
            if (parser.nextToken() == null) {
                throw new InvalidValueException("the record is empty");
            }
            @Nullable Object[] row = readStruct(root, parser);
            int end = offset + skipped + (int) parser.currentLocation().getByteOffset();
            checkOnlyWhitespace(bytes, end, offset + length);
            return row;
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

    private @Nullable Object readValue(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        if (token == JsonToken.VALUE_NULL) {
            field.checkNullAllowed();
            return null;
        }
        return switch (field.kind) {
            case STRUCT -> readStruct(field, parser);
            case LIST -> readArray(field, parser);
            case MAP -> readMap(field, parser);
            default -> scalars.convertToken(field, token, parser);
        };
    }

    private @Nullable Object[] readStruct(Field struct, JsonParser parser) throws IOException, InvalidValueException {
        if (!parser.isExpectedStartObjectToken()) {
            throw JsonScalars.createMismatch(struct, "an object", parser);
        }
        @Nullable Object[] values = new Object[struct.children.length];
        for (Field field = readName(struct, 0, parser);
                field != null;
                field = readName(struct, field.index + 1, parser)) {
            if (values[field.index] != null) {
                throw new InvalidValueException(field, "the key appears twice");
            }
            Object value = readValue(field, parser.nextToken(), parser);
            values[field.index] = value == null ? EXPLICIT_NULL : value;
        }
        for (int index = 0; index < values.length; index++) {
            if (values[index] == EXPLICIT_NULL) {
                values[index] = null;
            }
        }
        struct.checkRequiredChildren(values);
        return values;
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

    private @Nullable Object[] readArray(Field field, JsonParser parser) throws IOException, InvalidValueException {
        if (!parser.isExpectedStartArrayToken()) {
            throw JsonScalars.createMismatch(field, field.kind == FieldKind.MAP ? "an object" : "an array", parser);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            elements.add(readValue(field.children[0], token, parser));
        }
        return elements.toArray();
    }

    private @Nullable Object[] readMap(Field map, JsonParser parser) throws IOException, InvalidValueException {
        @Nullable
        Object[] entries = parser.isExpectedStartObjectToken() ? readMembers(map, parser) : readArray(map, parser);
        ExactValues.checkUniqueKeys(map, entries);
        return entries;
    }

    private @Nullable Object[] readMembers(Field map, JsonParser parser) throws IOException, InvalidValueException {
        Field[] keyAndValue = map.children[0].children;
        List<Object> entries = new ArrayList<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            Object key = scalars.convertToken(keyAndValue[0], JsonToken.FIELD_NAME, parser);
            entries.add(new @Nullable Object[] {key, readValue(keyAndValue[1], parser.nextToken(), parser)});
        }
        return entries.toArray();
    }
}
