package io.epochsink.sources.schema;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Infers the type of a JSON record that has no schema. */
public final class JsonTypes {
    private static final ColumnType STRING = ColumnType.ofName("string");
    private static final int MAX_DEPTH = 30;
    private static final int MAX_FIELD_COUNT = 1_000;
    /** Bounds the time for a long array. Later elements do not contribute fields. */
    private static final int MAX_SAMPLE_COUNT = 100;

    private JsonTypes() {}

    /** Passes the value at the parser's token, and returns its type; null for a null. */
    public static @Nullable ColumnType inferType(JsonParser parser) throws IOException {
        if (parser.getParsingContext().getNestingDepth() > MAX_DEPTH || !parser.hasCurrentToken()) {
            throw new IOException("The record is empty, or has more than " + MAX_DEPTH + " levels");
        }
        return switch (parser.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_TRUE, VALUE_FALSE -> ColumnType.ofName("boolean");
            case VALUE_NUMBER_INT ->
                ColumnType.ofName(
                        parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER ? "decimal(38,0)" : "long");
            case VALUE_NUMBER_FLOAT -> ColumnType.ofName("double");
            case START_OBJECT -> inferObject(parser);
            case START_ARRAY -> inferArray(parser);
            default -> STRING;
        };
    }

    private static ColumnType inferObject(JsonParser parser) throws IOException {
        Map<String, ColumnType> fields = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            ColumnType type = inferType(parser);
            if (type != null && fields.size() <= MAX_FIELD_COUNT) {
                fields.put(name, type);
            }
        }
        return fields.isEmpty() ? STRING : ColumnType.ofStruct(fields);
    }

    private static ColumnType inferArray(JsonParser parser) throws IOException {
        ColumnType merged = null;
        for (int count = 0; parser.nextToken() != JsonToken.END_ARRAY; count++) {
            ColumnType type = count < MAX_SAMPLE_COUNT ? inferType(parser) : null;
            parser.skipChildren();
            if (type != null) {
                merged = merged == null ? type : mergeTypes(merged, type);
            }
        }
        return ColumnType.ofList(merged == null ? STRING : merged);
    }

    private static ColumnType mergeTypes(ColumnType first, ColumnType second) {
        if (first.isStruct() && second.isStruct()) {
            Map<String, ColumnType> fields = new LinkedHashMap<>(first.fields());
            second.fields().forEach((name, type) -> fields.merge(name, type, JsonTypes::mergeTypes));
            return ColumnType.ofStruct(fields);
        }
        return first.text().equals("long") && second.text().equals("double") ? second : first;
    }
}
