package io.epochsink.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.epochsink.protocol.v1.ComputedColumn;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.RecordExpressions;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares two specs in the terms of a job file. */
final class SpecDifferences {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int MAX_VALUE_LENGTH = 200;
    private static final Map<String, String> KEYS_BY_FIELD_NAME = Map.of(
            "deduplication", "deduplicate",
            "min_writer_count", "min_writers",
            "bad_record_policy", "on_bad_record",
            "unknown_field_policy", "on_unknown_field");

    private SpecDifferences() {}

    /** Returns a line {@code KEY: OLD -> NEW} for each difference, in order of key. Derived fields are not compared. */
    static List<String> listDifferences(JobSpec current, JobSpec updated) {
        Map<String, String> oldValues = flattenSpec(current);
        Map<String, String> newValues = flattenSpec(updated);
        return new TreeSet<>(Sets.union(oldValues.keySet(), newValues.keySet()))
                .stream()
                        .filter(key -> !Objects.equals(oldValues.get(key), newValues.get(key)))
                        .map(key -> "%s: %s -> %s"
                                .formatted(
                                        key, abbreviateValue(oldValues.get(key)), abbreviateValue(newValues.get(key))))
                        .map(Formats::removeControlCharacters)
                        .toList();
    }

    private static Map<String, String> flattenSpec(JobSpec spec) {
        Map<String, String> values = new TreeMap<>();
        spec.getColumnsList().forEach(column -> values.put("columns." + column.getName(), column.getType()));
        spec.getColumnTimestampUnitsList()
                .forEach(entry -> values.put(
                        "column_timestamp_units." + entry.getColumn(),
                        formatValue(entry.getUnit().getValueDescriptor())));
        spec.getTablePropertiesMap().forEach((key, value) -> values.put("table_properties." + key, value));
        values.put("writers", spec.getAutoscale() ? "(follows the load)" : String.valueOf(spec.getWriterCount()));
        values.put("source.type", spec.getSource().getType());
        try {
            flattenJson("source", MAPPER.readTree(spec.getSource().getOptionsJson()), values);
        } catch (JsonProcessingException error) {
            throw new UncheckedIOException(error);
        }
        flattenExpressions(spec.getExpressions(), values);
        // The other fields need no code of their own, so a new field is compared too.
        Message otherFields = spec.toBuilder()
                .clearColumns()
                .clearInitialColumns()
                .clearColumnTimestampUnits()
                .clearTableProperties()
                .clearWriterCount()
                .clearAutoscale()
                .clearSource()
                .clearExpressions()
                .clearFixedSliceCount()
                .build();
        flattenMessage("", otherFields, values);
        return values;
    }

    /** A spec has no text of a computed column, so its value is a hash, which also covers the inputs that it can name. */
    private static void flattenExpressions(RecordExpressions expressions, Map<String, String> values) {
        if (expressions.hasFilter()) {
            values.put("filter", expressions.getFilterText());
        }
        for (ComputedColumn column : expressions.getColumnsList()) {
            RecordExpressions definition = expressions.toBuilder()
                    .clearFilter()
                    .clearFilterText()
                    .clearColumns()
                    .addColumns(column)
                    .build();
            values.put(
                    "source.mapping." + column.getColumn(),
                    "(computed, hash %s)".formatted(Hashing.crc32().hashBytes(definition.toByteArray())));
        }
    }

    private static void flattenJson(String key, JsonNode node, Map<String, String> values) {
        if (node.isObject()) {
            node.properties().forEach(entry -> flattenJson(key + "." + entry.getKey(), entry.getValue(), values));
        } else if (!node.isMissingNode()) {
            values.put(key, node.isTextual() ? node.asText() : node.toString());
        }
    }

    private static void flattenMessage(String prefix, Message message, Map<String, String> values) {
        message.getAllFields().forEach((field, value) -> {
            String key = prefix + KEYS_BY_FIELD_NAME.getOrDefault(field.getName(), field.getName());
            if (value instanceof Message child) {
                flattenMessage(key + ".", child, values);
            } else if (isDuration(field) && value instanceof Number millis) {
                long count = millis.longValue();
                values.put(key.replaceFirst("_ms$", ""), count % 1_000 == 0 ? count / 1_000 + "s" : count + "ms");
            } else {
                values.put(key, formatValue(value));
            }
        });
    }

    private static boolean isDuration(FieldDescriptor field) {
        return field.getName().endsWith("_ms");
    }

    private static String formatValue(Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(SpecDifferences::formatValue).collect(Collectors.joining(", ", "[", "]"));
        }
        if (value instanceof EnumValueDescriptor constant) {
            String prefix = CaseFormat.UPPER_CAMEL.to(
                    CaseFormat.UPPER_UNDERSCORE, constant.getType().getName());
            return constant.getName().replace(prefix + "_", "").toLowerCase(Locale.ROOT);
        }
        return value.toString().strip();
    }

    private static String abbreviateValue(@Nullable String value) {
        if (value == null) {
            return "(default)";
        }
        return value.length() <= MAX_VALUE_LENGTH
                ? value
                : "(%,d characters, hash %s)"
                        .formatted(value.length(), Hashing.crc32().hashString(value, UTF_8));
    }
}
