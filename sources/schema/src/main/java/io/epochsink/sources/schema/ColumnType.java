package io.epochsink.sources.schema;

import com.google.common.collect.ImmutableMap;
import io.epochsink.protocol.v1.Column;
import io.epochsink.sources.options.ColumnMapping;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The Iceberg type that holds a value of a record.
 *
 * @param text in the syntax of a job file's {@code columns}
 * @param fields in order: those of a struct, the element of a list, or the key and value of a map
 * @param aliases the other names of the field that has this type
 * @param comment of the field that has this type; empty for none
 */
public record ColumnType(String text, Map<String, ColumnType> fields, Set<String> aliases, String comment) {
    /** Named types that refer to one another can expand exponentially. */
    private static final int MAX_TEXT_LENGTH = 200_000;

    private ColumnType(String text, Map<String, ColumnType> fields) {
        this(text, fields, Set.of(), "");
    }

    static ColumnType ofName(String name) {
        return new ColumnType(name, Map.of());
    }

    static ColumnType ofList(ColumnType element) {
        return new ColumnType("list<" + element.text + ">", Map.of("element", element));
    }

    static ColumnType ofMap(ColumnType key, ColumnType value) {
        return new ColumnType("map<" + key.text + ", " + value.text + ">", ImmutableMap.of("key", key, "value", value));
    }

    /** Parquet has no empty struct, so that becomes a boolean that is true where the value is present. */
    static ColumnType ofStruct(Map<String, ColumnType> fields) {
        String text = fields.entrySet().stream()
                .map(field -> "`" + field.getKey() + "`: " + field.getValue().formatWithComment())
                .collect(Collectors.joining(", ", "struct<", ">"));
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new SchemaException(
                    SchemaException.Reason.INVALID, "its columns need more than " + MAX_TEXT_LENGTH + " characters");
        }
        if (fields.keySet().stream().anyMatch(name -> name.contains("`"))) {
            throw new SchemaException(SchemaException.Reason.INVALID, "a field name contains a backtick");
        }
        return fields.isEmpty() ? ofName("boolean") : new ColumnType(text, fields);
    }

    public boolean isStruct() {
        return text.startsWith("struct<");
    }

    ColumnType withAliases(Set<String> names) {
        return new ColumnType(text, fields, names, comment);
    }

    /** The comment identifies the field, so it is also its alias. */
    ColumnType withComment(String identity) {
        return new ColumnType(text, fields, Set.of(identity), identity);
    }

    private String formatWithComment() {
        return comment.isEmpty() ? text : text + " comment '" + comment + "'";
    }

    /** Returns the fields of this struct as columns. A mapped top-level field appears only under its new name. */
    public List<Column> listColumns(List<ColumnMapping> mappings) {
        Map<String, String> typesByName = new LinkedHashMap<>();
        fields.forEach((name, type) -> typesByName.put(name, type.formatWithComment()));
        for (ColumnMapping mapping : mappings) {
            if (mapping.origin() == ColumnMapping.Origin.VALUE && mapping.path().size() == 1) {
                typesByName.remove(mapping.path().get(0));
            }
        }
        mappings.forEach(mapping -> findMappedType(mapping).ifPresent(type -> typesByName.put(mapping.column(), type)));
        return typesByName.entrySet().stream()
                .map(column -> Column.newBuilder()
                        .setName(column.getKey())
                        .setType(column.getValue())
                        .build())
                .toList();
    }

    private Optional<String> findMappedType(ColumnMapping mapping) {
        return switch (mapping.origin()) {
            case KEY, HEADER, TOPIC -> Optional.of("string");
            case TIMESTAMP -> Optional.of("timestamptz");
            case PARTITION -> Optional.of("int");
            case OFFSET -> Optional.of("long");
            case VALUE -> {
                Optional<ColumnType> type = Optional.of(this);
                for (String name : mapping.path()) {
                    type = type.map(parent -> parent.isStruct() ? parent.fields.get(name) : null);
                }
                yield type.map(ColumnType::text);
            }
        };
    }
}
