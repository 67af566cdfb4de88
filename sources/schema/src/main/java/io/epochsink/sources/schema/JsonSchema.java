package io.epochsink.sources.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.sources.options.FormatOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A JSON Schema. It only defines the columns of a new table; records are checked against the table.
 *
 * @param documents the schemas that a {@code $ref} can name
 */
record JsonSchema(JsonNode root, Map<String, JsonNode> documents) implements RecordSchema {
    /** A string column also takes the JSON text of an object or array whose type is open or recursive. */
    private static final ColumnType STRING = ColumnType.ofName("string");

    static JsonSchema parseTexts(Map<String, String> texts) throws IOException {
        Map<String, JsonNode> documents = new LinkedHashMap<>();
        ObjectMapper mapper = new ObjectMapper();
        for (Map.Entry<String, String> text : texts.entrySet()) {
            documents.put(text.getKey(), mapper.readTree(text.getValue()));
        }
        return new JsonSchema(List.copyOf(documents.values()).get(documents.size() - 1), documents);
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.JSON;
    }

    @Override
    public ColumnType deriveRowType(Optional<String> messageName) {
        return convertType(root, new HashSet<>(List.of(root)));
    }

    private ColumnType convertType(JsonNode type, Set<JsonNode> enclosing) {
        if (type.has("$ref")) {
            return convertReference(type.get("$ref").asText(), enclosing);
        }
        List<JsonNode> branches = Stream.of("oneOf", "anyOf", "allOf")
                .flatMap(key -> type.path(key).valueStream())
                .filter(branch -> !branch.path("type").asText().equals("null"))
                .toList();
        if (branches.size() == 1 && !type.has("type")) {
            return convertType(branches.get(0), enclosing);
        }
        String name = type.path("type").isArray()
                ? type.get("type")
                        .valueStream()
                        .map(JsonNode::asText)
                        .filter(text -> !text.equals("null"))
                        .collect(Collectors.joining(" "))
                : type.path("type").asText("object");
        return switch (name) {
            case "boolean" -> ColumnType.ofName("boolean");
            case "integer" -> ColumnType.ofName("long");
            case "number" -> ColumnType.ofName("double");
            case "array" -> ColumnType.ofList(convertType(type.path("items"), enclosing));
            case "object" -> convertObject(type, enclosing);
            default ->
                switch (type.path("format").asText()) {
                    case "date-time" -> ColumnType.ofName("timestamptz");
                    case "date", "uuid" -> ColumnType.ofName(type.get("format").asText());
                    default -> STRING;
                };
        };
    }

    private ColumnType convertReference(String reference, Set<JsonNode> enclosing) {
        String[] parts = reference.split("#", 2);
        JsonNode document = parts[0].isEmpty() ? root : documents.get(parts[0]);
        String pointer = parts.length == 1 ? "" : parts[1];
        if (document == null
                || !(pointer.isEmpty() || pointer.startsWith("/"))
                || document.at(pointer).isMissingNode()) {
            throw new SchemaException(SchemaException.Reason.INVALID, "cannot resolve $ref " + reference);
        }
        JsonNode target = document.at(pointer);
        if (!enclosing.add(target)) {
            return STRING;
        }
        ColumnType converted = new JsonSchema(document, documents).convertType(target, enclosing);
        enclosing.remove(target);
        return converted;
    }

    private ColumnType convertObject(JsonNode type, Set<JsonNode> enclosing) {
        Map<String, ColumnType> fields = new LinkedHashMap<>();
        type.path("properties").forEachEntry((name, property) -> fields.put(name, convertType(property, enclosing)));
        if (!fields.isEmpty()) {
            return ColumnType.ofStruct(fields);
        }
        JsonNode values = type.path("additionalProperties");
        return values.isEmpty() ? STRING : ColumnType.ofMap(STRING, convertType(values, enclosing));
    }
}
