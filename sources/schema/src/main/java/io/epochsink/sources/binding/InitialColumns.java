package io.epochsink.sources.binding;

import io.epochsink.protocol.v1.Column;
import io.epochsink.sources.options.ColumnMapping;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SourceType;
import io.epochsink.storage.MetadataColumnNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/** Derives the columns of a new table from the schema of a job's source. */
public final class InitialColumns {
    private final SourceSchemas schemas;
    private final String topic;
    private final NewColumns newColumns;

    private InitialColumns(SourceSchemas schemas, String topic) {
        this.schemas = schemas;
        this.topic = topic;
        newColumns = new NewColumns(topic, true, 0);
    }

    /**
     * Returns the columns of the job's schema file, or else of its subject's latest version; none if it has neither.
     *
     * @throws SchemaException if the schema is unavailable or invalid, or lacks a mapped field
     */
    public static List<Column> deriveColumns(KafkaOptions source, Map<String, String> clientProperties) {
        SourceSchemas schemas = new SourceSchemas(source, clientProperties);
        String firstTopic = source.topics().get(0);
        String subject = source.format().subject().orElse(source.getValueSubject(firstTopic));
        String topic = source.topics().stream()
                .filter(name -> source.getValueSubject(name).equals(subject))
                .findFirst()
                .orElse(firstTopic);
        return schemas.parseSchemaFile()
                .or(() -> schemas.fetchValueSchema(subject))
                .map(latest -> latest.schema().deriveRecordType(source.format().messageName()))
                .map(type -> new InitialColumns(schemas, topic)
                        .listColumns(type, source.format().mappings()))
                .orElse(List.of());
    }

    /** Throws {@link SchemaException} if the job has a schema file that is invalid or lacks a mapped field. It does no I/O. */
    public static void checkSchemaFile(KafkaOptions source) {
        new SourceSchemas(source, Map.of()).parseSchemaFile().ifPresent(file -> {
            List<SourceType> types =
                    List.of(file.schema().deriveRecordType(source.format().messageName()));
            for (ColumnMapping mapping : source.format().mappings()) {
                if (SourceSchemas.findMissingField(mapping, ColumnMapping.Origin.VALUE, types)
                        .isPresent()) {
                    throw createMissingFieldError(mapping);
                }
            }
        });
    }

    /** A mapped top-level field appears only under its new name. */
    private List<Column> listColumns(SourceType recordType, List<ColumnMapping> mappings) {
        Map<String, String> typesByName = new LinkedHashMap<>();
        Type rowType = newColumns.defineType(recordType, List.of());
        if (rowType.isStructType()) {
            rowType.asStructType().fields().forEach(field -> typesByName.put(field.name(), formatField(field)));
        }
        for (ColumnMapping mapping : mappings) {
            if (mapping.origin() == ColumnMapping.Origin.VALUE && mapping.path().size() == 1) {
                RouteMatcher.findField(recordType, mapping.path()).ifPresent(field -> typesByName.remove(field.name()));
            }
        }
        mappings.forEach(mapping -> typesByName.put(mapping.column(), formatMappedType(mapping, recordType)));
        for (String name : typesByName.keySet()) {
            if (MetadataColumnNames.isReserved(name)) {
                throw new SchemaException(
                        SchemaException.Reason.INVALID,
                        "engines have a metadata column " + name + "; map the field to a column of another name");
            }
        }
        return typesByName.entrySet().stream()
                .map(column -> Column.newBuilder()
                        .setName(column.getKey())
                        .setType(column.getValue())
                        .build())
                .toList();
    }

    private String formatMappedType(ColumnMapping mapping, SourceType recordType) {
        return switch (mapping.origin()) {
            case HEADER, TOPIC -> "string";
            case TIMESTAMP -> "timestamptz";
            case PARTITION -> "int";
            case OFFSET -> "long";
            case VALUE -> formatTypeAt(recordType, mapping.path(), mapping);
            case KEY ->
                schemas.fetchKeyType(topic)
                        .map(type -> formatTypeAt(
                                type,
                                mapping.path().isEmpty() ? TableBinder.findOnlyField(type) : mapping.path(),
                                mapping))
                        .orElse("string");
        };
    }

    private String formatTypeAt(SourceType root, List<String> path, ColumnMapping mapping) {
        SourceType type = path.isEmpty()
                ? root
                : RouteMatcher.findField(root, path)
                        .orElseThrow(() -> createMissingFieldError(mapping))
                        .type();
        return formatType(newColumns.defineType(type, List.of()));
    }

    private static SchemaException createMissingFieldError(ColumnMapping mapping) {
        return new SchemaException(SchemaException.Reason.INVALID, SourceSchemas.describeMissingField(mapping));
    }

    /** Returns the type and comment in the syntax of a job file's {@code columns}. */
    private static String formatField(NestedField field) {
        Optional<String> comment = Optional.ofNullable(field.doc());
        if (field.name().contains("`") || comment.orElse("").contains("'")) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID, "the field name " + field.name() + " contains a backtick or quote");
        }
        return formatType(field.type())
                + comment.map(" comment '%s'"::formatted).orElse("");
    }

    private static String formatType(Type type) {
        return switch (type.typeId()) {
            case STRUCT ->
                type.asStructType().fields().stream()
                        .map(field -> "`" + field.name() + "`: " + formatField(field))
                        .collect(Collectors.joining(", ", "struct<", ">"));
            case LIST -> "list<" + formatType(type.asListType().elementType()) + ">";
            case MAP ->
                "map<" + formatType(type.asMapType().keyType()) + ", "
                        + formatType(type.asMapType().valueType()) + ">";
            default -> type.toString();
        };
    }
}
