package io.epochsink.sources.schema;

import io.epochsink.sources.options.FormatOptions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** An Avro schema. */
public record AvroSchema(Schema schema) implements RecordSchema {

    private static final int MAX_DECIMAL_PRECISION = 38;

    static AvroSchema parseTexts(Map<String, String> texts) {
        // Registries accept invalid defaults, and no default is used here.
        Schema.Parser parser = new Schema.Parser().setValidateDefaults(false);
        return new AvroSchema(
                texts.values().stream().map(parser::parse).toList().get(texts.size() - 1));
    }

    /** Returns the name of the logical type of {@code type}, or the empty string. */
    public static String getLogicalTypeName(Schema type) {
        return type.getLogicalType() == null ? "" : type.getLogicalType().getName();
    }

    /**
     * A union of several types is a struct with a field for each. The fields are named by type and not by index, so that a
     * reordered or extended union misplaces no value.
     */
    public static String getMemberName(Schema member, List<Schema> members) {
        boolean isAmbiguous = members.stream()
                        .filter(other -> other.getName().equals(member.getName()))
                        .count()
                > 1;
        return "as_" + (isAmbiguous ? member.getFullName().replace('.', '_') : member.getName());
    }

    public static List<Schema> listNonNullBranches(Schema union) {
        return union.getTypes().stream()
                .filter(branch -> branch.getType() != Schema.Type.NULL)
                .toList();
    }

    @Override
    public FormatOptions.Format getFormat() {
        return FormatOptions.Format.AVRO;
    }

    @Override
    public ColumnType deriveRowType(Optional<String> messageName) {
        return convertType(schema, new HashSet<>());
    }

    private static ColumnType convertType(Schema type, Set<String> enclosingNames) {
        return switch (type.getType()) {
            case RECORD -> convertRecord(type, enclosingNames);
            case ARRAY -> ColumnType.ofList(convertType(type.getElementType(), enclosingNames));
            case MAP -> ColumnType.ofMap(ColumnType.ofName("string"), convertType(type.getValueType(), enclosingNames));
            case UNION -> {
                Map<String, ColumnType> members = new LinkedHashMap<>();
                listNonNullBranches(type)
                        .forEach(branch -> members.put(
                                getMemberName(branch, listNonNullBranches(type)), convertType(branch, enclosingNames)));
                yield members.size() == 1 ? members.values().iterator().next() : ColumnType.ofStruct(members);
            }
            default -> ColumnType.ofName(convertScalar(type));
        };
    }

    /** No column type is recursive, so a record inside itself keeps its Avro encoding. */
    private static ColumnType convertRecord(Schema record, Set<String> enclosingNames) {
        if (!enclosingNames.add(record.getFullName())) {
            return ColumnType.ofName("binary");
        }
        Map<String, ColumnType> fields = new LinkedHashMap<>();
        record.getFields()
                .forEach(field -> fields.put(
                        field.name(),
                        convertType(field.schema(), enclosingNames).withAliases(field.aliases())));
        enclosingNames.remove(record.getFullName());
        return ColumnType.ofStruct(fields);
    }

    private static String convertScalar(Schema type) {
        if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
            return decimal.getPrecision() > MAX_DECIMAL_PRECISION
                    ? "string"
                    : "decimal(" + decimal.getPrecision() + "," + decimal.getScale() + ")";
        }
        return switch (getLogicalTypeName(type)) {
            case "date", "uuid" -> getLogicalTypeName(type);
            case "time-millis", "time-micros" -> "time";
            case "timestamp-millis", "timestamp-micros", "timestamp-nanos" -> "timestamptz";
            case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" -> "timestamp";
            default ->
                switch (type.getType()) {
                    case BYTES -> "binary";
                    case FIXED -> "fixed[" + type.getFixedSize() + "]";
                    case ENUM, NULL -> "string";
                    default -> type.getType().getName();
                };
        };
    }
}
