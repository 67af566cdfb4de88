package io.epochsink.sources.schema;

import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.schema.SourceType.Member;
import io.epochsink.sources.schema.SourceType.Scalar;
import io.epochsink.sources.schema.SourceType.Struct;
import io.epochsink.writer.record.TimeCount.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** An Avro schema. */
public record AvroSchema(Schema schema) implements RecordSchema {
    static AvroSchema parseTexts(Map<String, String> texts) {
        // Registries accept invalid defaults and names. No default is used here, and names are checked as columns.
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        return new AvroSchema(
                texts.values().stream().map(parser::parse).toList().get(texts.size() - 1));
    }

    /** Returns the branches of a union, or else the type itself. Those other than null are its {@link SourceType.Union}. */
    public static List<Schema> listBranches(Schema type) {
        return type.isUnion() ? type.getTypes() : List.of(type);
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.AVRO;
    }

    @Override
    public SourceType deriveRecordType(Optional<String> messageName) {
        return convertUnion(schema, new HashMap<>());
    }

    /** Members are named by type and not by index, so that a reordered or extended union misplaces no value. */
    private static SourceType convertUnion(Schema type, Map<String, Struct> recordsByName) {
        Struct members = new Struct(Struct.UNION_NAME, Set.of(), null);
        Map<String, Long> countsByName =
                listBranches(type).stream().collect(Collectors.groupingBy(Schema::getName, Collectors.counting()));
        for (Schema branch : listBranches(type)) {
            if (branch.getType() != Schema.Type.NULL) {
                boolean isAmbiguous = countsByName.getOrDefault(branch.getName(), 0L) > 1;
                members.addField(new Member(
                        "as_" + (isAmbiguous ? branch.getFullName().replace('.', '_') : branch.getName()),
                        0,
                        isAmbiguous ? Set.of("as_" + branch.getName()) : listSimpleAliases(branch, "as_"),
                        convertBranch(branch, recordsByName)));
            }
        }
        return new SourceType.Union(members);
    }

    private static SourceType convertBranch(Schema type, Map<String, Struct> recordsByName) {
        return switch (type.getType()) {
            case RECORD -> convertRecord(type, recordsByName);
            case ARRAY -> new SourceType.ListOf(convertUnion(type.getElementType(), recordsByName));
            case MAP -> new SourceType.MapOf(Scalar.ofName("string"), convertUnion(type.getValueType(), recordsByName));
            default -> convertScalar(type);
        };
    }

    /** Avro resolves a record by its name without the namespace. */
    private static Struct convertRecord(Schema record, Map<String, Struct> recordsByName) {
        Struct struct = recordsByName.get(record.getFullName());
        if (struct == null) {
            struct = new Struct(record.getName(), listSimpleAliases(record, ""), null);
            recordsByName.put(record.getFullName(), struct);
            for (Schema.Field field : record.getFields()) {
                struct.addField(
                        new Member(field.name(), 0, field.aliases(), convertUnion(field.schema(), recordsByName)));
            }
        }
        return struct;
    }

    private static Set<String> listSimpleAliases(Schema type, String prefix) {
        return Set.of(Schema.Type.RECORD, Schema.Type.ENUM, Schema.Type.FIXED).contains(type.getType())
                ? type.getAliases().stream()
                        .map(alias -> prefix + alias.substring(alias.lastIndexOf('.') + 1))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    private static Scalar convertScalar(Schema type) {
        if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
            return Scalar.ofDecimal(decimal.getPrecision(), decimal.getScale());
        }
        String name = type.getLogicalType() == null ? "" : type.getLogicalType().getName();
        int unitsPerSecond = name.endsWith("millis") ? 1_000 : name.endsWith("micros") ? 1_000_000 : 1_000_000_000;
        return switch (name) {
            case "uuid" -> Scalar.ofName("uuid");
            case "big-decimal" -> Scalar.UNBOUNDED_DECIMAL;
            case "date" -> Scalar.ofCount("date", Kind.DATE, 1);
            case "time-millis", "time-micros" -> Scalar.ofCount("time", Kind.TIME_OF_DAY, unitsPerSecond);
            case "timestamp-millis", "timestamp-micros", "timestamp-nanos" ->
                Scalar.ofCount("timestamptz", Kind.INSTANT, unitsPerSecond);
            case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" ->
                Scalar.ofCount("timestamp", Kind.LOCAL_TIMESTAMP, unitsPerSecond);
            default -> convertPhysicalType(type);
        };
    }

    private static Scalar convertPhysicalType(Schema type) {
        String connectName = Objects.requireNonNullElse(type.getProp("connect.name"), "");
        return switch (type.getType()) {
            case INT, LONG -> ConnectTypes.findIntegerType(connectName).orElseGet(() -> Scalar.ofName(type.getName()));
            case STRING, ENUM -> ConnectTypes.getStringType(connectName);
            case BYTES -> Scalar.ofName("binary");
            case FIXED -> Scalar.ofName(type.getFixedSize() == 0 ? "binary" : "fixed[" + type.getFixedSize() + "]");
            default -> Scalar.ofName(type.getName());
        };
    }
}
