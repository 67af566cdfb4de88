package io.epochsink.sources.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.SchemaFiles;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON Schema. It gives the types of new columns and the units of times; records are checked against the table.
 *
 * @param recursiveType like {@code recordType}, but it also declares the fields below each recursive reference
 */
record JsonSchema(SourceType recordType, SourceType recursiveType) implements RecordSchema {
    /** A string column also takes the JSON text of an object or array whose type is open or recursive. */
    private static final Scalar STRING = Scalar.ofName("string");
    /** Definitions that refer to one another can expand exponentially. */
    private static final int MAX_TYPE_COUNT = 50_000;

    private static final int MAX_REFERENCE_DEPTH = 64;

    static JsonSchema parseTexts(Map<String, String> texts) throws IOException {
        Converter converter = new Converter();
        converter.mentionsUnit = texts.values().stream().anyMatch(ConnectTypes::mentionsIntegerType);
        ObjectMapper mapper = new ObjectMapper();
        for (Map.Entry<String, String> text : texts.entrySet()) {
            converter.documents.put(text.getKey(), mapper.readTree(text.getValue()));
        }
        String rootName = List.copyOf(texts.keySet()).get(texts.size() - 1);
        SourceType recordType = converter.convertDocument(rootName);
        return new JsonSchema(
                recordType,
                converter.hasOmittedRecursion ? converter.createWithRecursion().convertDocument(rootName) : recordType);
    }

    @Override
    public List<SourceType> listDeclaringTypes() {
        return List.of(recursiveType);
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.JSON;
    }

    @Override
    public SourceType deriveRecordType(Optional<String> messageName) {
        return recordType;
    }

    private static final List<String> TYPE_KEYWORDS =
            List.of("type", "$ref", "allOf", "oneOf", "anyOf", "const", "enum", "not");

    private record EnclosingSchema(int valueDepth, SourceType.Recursion reference) {}

    /** Each method returns nothing for a schema that names no type, such as one that only lists required keys. */
    private static final class Converter {
        private final Map<String, JsonNode> documents = new LinkedHashMap<>();
        private final IdentityHashMap<JsonNode, EnclosingSchema> enclosingSchemas = new IdentityHashMap<>();
        /** The types of schemas that define no column, and only declare the units of conditions or key patterns. */
        private final Set<SourceType> unitOnlyTypes = Sets.newIdentityHashSet();
        /** The number of objects and arrays around the value whose schema is being converted. */
        private int valueDepth;

        private int typeCount;
        /** Patterns have their own limit, so that they cannot invalidate the schema. */
        private int patternTypeCount;

        private int patternDepth;

        /** Without a unit of time, the types of keys outside {@code properties} change no value. */
        private boolean mentionsUnit;

        private boolean keepsRecursion;
        private boolean hasOmittedRecursion;

        private Converter createWithRecursion() {
            Converter converter = new Converter();
            converter.documents.putAll(documents);
            converter.keepsRecursion = true;
            return converter;
        }

        private SourceType convertDocument(String name) {
            return convertReference("#", name).map(Converter::convertOpenObject).orElse(STRING);
        }

        /** A value satisfies the schema's own keywords, its reference, all of {@code allOf}, and one alternative. */
        private Optional<SourceType> convertSchema(JsonNode schema, String documentName) {
            int count = patternDepth > 0 ? ++patternTypeCount : ++typeCount;
            if (count > MAX_TYPE_COUNT || enclosingSchemas.size() > MAX_REFERENCE_DEPTH) {
                throw new IllegalArgumentException("it expands to more than " + MAX_TYPE_COUNT + " types or "
                        + MAX_REFERENCE_DEPTH + " nested references");
            }
            List<Optional<SourceType>> parts = new ArrayList<>();
            if (schema.path("$ref").isTextual()) {
                parts.add(convertReference(schema.get("$ref").asText(), documentName));
            }
            schema.path("allOf").forEach(part -> parts.add(convertSchema(part, documentName)));
            JsonNode names = schema.path("type");
            parts.add(mergeAlternatives((names.isArray() ? names.valueStream() : Stream.of(names))
                    .map(name -> convertNamedType(name.asText("object"), schema, documentName))));
            parts.add(mergeAlternatives(Stream.of("oneOf", "anyOf")
                    .flatMap(key -> schema.path(key).valueStream())
                    .map(branch -> convertSchema(branch, documentName))));
            // Kafka Connect writes the name of a logical type as the title, which also applies to the alternatives.
            Optional<SourceType> titled =
                    ConnectTypes.findIntegerType(schema.path("title").asText()).map(SourceType.class::cast);
            if (names.isMissingNode() || names.asText().equals("number")) {
                parts.add(titled);
            }
            Optional<SourceType> type = reduceTypes(parts.stream(), /* isChoice= */ false);
            if (schema.path("title").asText().equals(ConnectTypes.DECIMAL_NAME)
                    && type.orElse(STRING) instanceof Scalar scalar) {
                return Optional.of(scalar.withTextOrigin(Scalar.TextOrigin.CONNECT_DECIMAL));
            }
            return mentionsUnit ? addConditionalUnits(type, schema, documentName) : type;
        }

        /** Conditions are not evaluated, so their branches are alternatives. They define no columns. */
        private Optional<SourceType> addConditionalUnits(
                Optional<SourceType> type, JsonNode schema, String documentName) {
            List<Optional<SourceType>> branches = Stream.concat(
                            Stream.of(schema.path("then"), schema.path("else")),
                            Stream.of("dependentSchemas", "dependencies")
                                    .flatMap(key -> schema.path(key).valueStream()))
                    .map(branch -> convertForUnits(branch, documentName))
                    .toList();
            if (branches.stream().flatMap(Optional::stream).noneMatch(JsonTypes::hasUnit)) {
                return type;
            }
            List<SourceType> alternatives = branches.stream()
                    .map(branch -> JsonTypes.combineTypes(
                            Stream.concat(type.stream(), branch.stream()).toList(), false))
                    .toList();
            SourceType result = JsonTypes.attachUnits(type.orElse(STRING), JsonTypes.combineTypes(alternatives, true));
            if (type.stream().allMatch(unitOnlyTypes::contains)) {
                unitOnlyTypes.add(result);
            }
            return Optional.of(result);
        }

        /** Converts the schema of a property or an item. One without any keyword of a type also allows a number. */
        private SourceType convertChild(JsonNode schema, String documentName) {
            valueDepth++;
            try {
                boolean allowsAnyType = (schema.isObject() || schema.asBoolean())
                        && TYPE_KEYWORDS.stream().noneMatch(schema::has);
                return convertSchema(schema, documentName)
                        .map(Converter::convertOpenObject)
                        .orElse(allowsAnyType ? JsonTypes.STRING_OR_NUMBER : STRING);
            } finally {
                valueDepth--;
            }
        }

        /** A new column holds the text of an object that has neither properties nor a pattern with a unit. */
        private static SourceType convertOpenObject(SourceType type) {
            return type instanceof Struct object && object.getFields().isEmpty() && !JsonTypes.hasUnit(object)
                    ? JsonTypes.combineTypes(List.of(object), true)
                    : type;
        }

        /** The items of a tuple share one column, so their schemas are alternatives. */
        private SourceType convertArray(JsonNode schema, String documentName) {
            SourceType element = convertChild(schema.path("items"), documentName);
            List<SourceType> alternatives = Stream.of("prefixItems", "items", "additionalItems")
                    .map(schema::path)
                    .flatMap(items -> items.isArray()
                            ? items.valueStream()
                            : Stream.of(items).filter(item -> !item.equals(schema.path("items"))))
                    .flatMap(item -> convertChildForUnits(item, documentName).stream())
                    .collect(Collectors.toCollection(ArrayList::new));
            if (alternatives.isEmpty()) {
                return new SourceType.ListOf(element);
            }
            alternatives.add(element);
            return new SourceType.ListOf(JsonTypes.attachUnits(element, JsonTypes.combineTypes(alternatives, true)));
        }

        private Optional<SourceType> mergeAlternatives(Stream<Optional<SourceType>> alternatives) {
            return reduceTypes(alternatives, /* isChoice= */ true);
        }

        /** Returns the type of a value that satisfies all of {@code parts}, or one if they are a choice. */
        private Optional<SourceType> reduceTypes(Stream<Optional<SourceType>> parts, boolean isChoice) {
            BinaryOperator<SourceType> merge = isChoice ? JsonTypes::mergeTypes : JsonTypes::overlayType;
            List<SourceType> types = parts.flatMap(Optional::stream).toList();
            Optional<SourceType> columnType =
                    types.stream().filter(type -> !unitOnlyTypes.contains(type)).reduce(merge);
            if (columnType.isEmpty()) {
                Optional<SourceType> merged = types.stream().reduce(merge);
                merged.ifPresent(unitOnlyTypes::add);
                return merged;
            }
            return types.stream().noneMatch(unitOnlyTypes::contains)
                    ? columnType
                    : Optional.of(JsonTypes.attachUnits(columnType.get(), JsonTypes.combineTypes(types, isChoice)));
        }

        /** Kafka Connect writes the name of a logical type as the title. */
        private Optional<SourceType> convertNamedType(String name, JsonNode schema, String documentName) {
            String title = schema.path("title").asText();
            return switch (name) {
                case "null" -> Optional.empty();
                case "object" -> convertObject(schema, documentName);
                case "array" -> Optional.of(convertArray(schema, documentName));
                case "boolean" -> Optional.of(Scalar.ofName("boolean"));
                case "integer" ->
                    Optional.of(ConnectTypes.findIntegerType(title).orElse(Scalar.ofName("long")));
                case "number" -> Optional.of(Scalar.ofName("double"));
                default ->
                    Optional.of(
                            switch (schema.path("format").asText()) {
                                case "date-time" -> Scalar.ofName("timestamptz");
                                case "date", "uuid" ->
                                    Scalar.ofName(schema.get("format").asText());
                                default -> ConnectTypes.getStringType(title);
                            });
            };
        }

        private Optional<SourceType> convertReference(String reference, String documentName) {
            String[] parts = reference.split("#", 2);
            String targetName = parts[0].isEmpty() ? documentName : findDocumentName(parts[0], documentName);
            JsonNode document = documents.get(targetName);
            JsonNode target = document == null ? null : findFragment(document, parts.length == 1 ? "" : parts[1]);
            if (target == null) {
                throw new IllegalArgumentException("cannot resolve $ref " + reference);
            }

            SourceType.Recursion recursion = new SourceType.Recursion();
            EnclosingSchema enclosing =
                    enclosingSchemas.putIfAbsent(target, new EnclosingSchema(valueDepth, recursion));
            if (enclosing != null) {
                hasOmittedRecursion = !mentionsUnit;
                // A reference to a schema of the same value declares nothing, and would never resolve.
                return Optional.of(
                        (mentionsUnit || keepsRecursion) && enclosing.valueDepth < valueDepth
                                ? JsonTypes.combineTypes(List.of(enclosing.reference), true)
                                : STRING);
            }
            try {
                Optional<SourceType> type = convertSchema(target, targetName);
                recursion.target = type.orElse(STRING);
                return type;
            } finally {
                enclosingSchemas.remove(target);
            }
        }

        /** A fragment is a JSON pointer, which may be percent-encoded, or an anchor. Drafts up to 7 declare that as an id. */
        private static @Nullable JsonNode findFragment(JsonNode document, String fragment) {
            if (fragment.isEmpty() || fragment.startsWith("/")) {
                JsonNode literal = document.at(fragment);
                JsonNode target = literal.isMissingNode()
                        ? document.at(URLDecoder.decode(fragment.replace("+", "%2B"), UTF_8))
                        : literal;
                return target.isMissingNode() ? null : target;
            }
            return Streams.stream(Traverser.<JsonNode>forTree(node -> node).breadthFirst(document))
                    .filter(node -> Stream.of("$anchor", "$dynamicAnchor")
                                    .anyMatch(key -> node.path(key).asText().equals(fragment))
                            || Stream.of("$id", "id")
                                    .anyMatch(key -> node.path(key).asText().equals("#" + fragment)))
                    .findFirst()
                    .orElse(null);
        }

        /** A reference is the name of a registry's reference, the {@code $id} of a document, or a relative path. */
        private String findDocumentName(String location, String referrerName) {
            return documents.entrySet().stream()
                    .filter(document -> document.getKey().equals(location)
                            || document.getValue().path("$id").asText().equals(location))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .filter(name -> !documents.containsKey(SchemaFiles.resolveName(referrerName, location)))
                    .orElse(SchemaFiles.resolveName(referrerName, location));
        }

        /** Converts a schema that defines no column. Returns nothing if no schema declares a unit. */
        private Optional<SourceType> convertForUnits(JsonNode schema, String documentName) {
            if (!mentionsUnit || schema.isEmpty()) {
                return Optional.empty();
            }
            patternDepth++;
            try {
                return convertSchema(schema, documentName);
            } catch (IllegalArgumentException unresolvable) {
                return Optional.of(new SourceType.Unknown());
            } finally {
                patternDepth--;
            }
        }

        private Optional<SourceType> convertChildForUnits(JsonNode schema, String documentName) {
            valueDepth++;
            try {
                return convertForUnits(schema, documentName);
            } finally {
                valueDepth--;
            }
        }

        private Optional<SourceType> convertObject(JsonNode schema, String documentName) {
            Map<String, SourceType> fields = new LinkedHashMap<>();
            schema.path("properties")
                    .forEachEntry((name, property) -> fields.put(name, convertChild(property, documentName)));
            JsonNode values = schema.path("additionalProperties");
            Struct object = Struct.ofProperties(fields);
            if (mentionsUnit) {
                schema.path("patternProperties").forEachEntry((pattern, property) -> {
                    SourceType type =
                            convertChildForUnits(property, documentName).orElse(STRING);
                    (JsonTypes.hasUnit(type) ? object.typesByPattern : object.plainTypesByPattern)
                            .put(new KeyPattern(pattern), type);
                });
            }
            if (!fields.isEmpty()
                    || !object.typesByPattern.isEmpty()
                    || (values.isEmpty() && object.declaresOtherKeys())) {
                convertChildForUnits(values, documentName).ifPresent(type -> {
                    if (JsonTypes.hasUnit(type)) {
                        // These exclude their keys from additionalProperties.
                        object.typesByPattern.putAll(object.plainTypesByPattern);
                    }
                    (JsonTypes.hasUnit(type) ? object.typesByPattern : object.plainTypesByPattern)
                            .put(new KeyPattern(""), type);
                });
                if (fields.isEmpty() && values.isEmpty()) {
                    unitOnlyTypes.add(object);
                }
                return Optional.of(object);
            }
            return values.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new SourceType.MapOf(STRING, convertChild(values, documentName)));
        }
    }
}
