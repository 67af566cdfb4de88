package io.epochsink.sources.format;

import io.epochsink.sources.format.ModelSchema.Kind;
import io.epochsink.sources.format.ModelSchema.ModelField;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes the current version of a {@link ModelSchema}, and records of it in which no two values are equal. */
final class ModelTexts {
    /** The integers or the strings of a field, within one branch of the union around it. */
    record Origin(ModelField field, boolean isString, boolean isInSecondBranch) {}

    /** {@code originsByValue} is keyed by the text of each value, other than the record's id. */
    record SentRecord(long id, String text, Map<String, Origin> originsByValue) {}

    private final Random random;
    private Map<String, Origin> originsByValue = new HashMap<>();
    private long lastValue;

    ModelTexts(Random random) {
        this.random = random;
    }

    static String formatAvroFields(ModelField struct) {
        return joinChildren(
                struct,
                ", ",
                field -> "{'name': '%s', 'aliases': [%s], 'type': ['null', %s]}"
                        .formatted(
                                field.name,
                                field.aliases.stream().map("'%s'"::formatted).collect(Collectors.joining(", ")),
                                formatAvroType(field, false)
                                        + (field.hasSecondBranch ? ", " + formatAvroType(field, true) : "")));
    }

    static String formatMessage(ModelField struct, String firstField) {
        String fields = joinChildren(
                struct,
                " ",
                field -> switch (field.kind) {
                            case INT -> "optional int32";
                            case LONG -> "optional int64";
                            case STRING -> "optional string";
                            case STRUCT -> field.typeName;
                            case LIST -> "repeated " + field.typeName;
                        }
                        + " " + field.name + " = " + field.number + ";");
        return "message " + struct.typeName + " { " + firstField + fields + " } "
                + joinChildren(struct, "", field -> field.isNested() ? formatMessage(field, "") : "");
    }

    static String formatJsonSchema(ModelField field) {
        String object = "{'properties': {"
                + joinChildren(field, ", ", child -> "'" + child.name + "': " + formatJsonSchema(child)) + "}}";
        return switch (field.kind) {
            case INT, LONG -> "{'type': 'integer'}";
            case STRING -> "{'type': 'string'}";
            case STRUCT -> object;
            case LIST -> "{'type': 'array', 'items': " + object + "}";
        };
    }

    SentRecord createRecord(ModelField root, String format) {
        originsByValue = new HashMap<>();
        long id = ++lastValue;
        String fields = formatFields(root, format, false);
        return new SentRecord(
                id,
                format.equals("protobuf") ? "id: " + id + ", " + fields : "{'id': " + id + ", " + fields + "}",
                originsByValue);
    }

    private String formatFields(ModelField struct, String format, boolean isSecondBranch) {
        return joinChildren(struct, ", ", field -> {
            boolean takesSecondBranch = field.hasSecondBranch && field.kind != Kind.STRING && random.nextBoolean();
            String value = formatValue(field, format, takesSecondBranch, isSecondBranch);
            return switch (format) {
                case "avro" -> "'%s': {'%s': %s}".formatted(field.name, getBranchName(field, takesSecondBranch), value);
                case "json" -> "'" + field.name + "': " + value;
                default -> field.name + ": " + value;
            };
        });
    }

    private String formatValue(ModelField field, String format, boolean takesSecondBranch, boolean isInSecondBranch) {
        if (field.isNested()) {
            String object = "{" + formatFields(field, format, takesSecondBranch) + "}";
            return field.kind == Kind.LIST ? "[" + object + "]" : object;
        }
        boolean isString = field.kind == Kind.STRING || takesSecondBranch;
        String value =
                isString ? "00" + ++lastValue : Long.toString(++lastValue + (field.kind == Kind.LONG ? 1L << 40 : 0));
        originsByValue.put(value, new Origin(field, isString, isInSecondBranch));
        return isString ? "'" + value + "'" : value;
    }

    private static String formatAvroType(ModelField field, boolean isSecondBranch) {
        String record = "{'type': 'record', 'name': '%s', 'fields': [%s]}"
                .formatted(field.typeName + (isSecondBranch ? "b" : ""), formatAvroFields(field));
        return switch (field.kind) {
            case STRUCT -> record;
            case LIST -> "{'type': 'array', 'items': " + record + "}";
            case STRING -> isSecondBranch ? "'boolean'" : "'string'";
            case INT, LONG -> "'" + getBranchName(field, isSecondBranch) + "'";
        };
    }

    private static String getBranchName(ModelField field, boolean isSecondBranch) {
        return switch (field.kind) {
            case STRUCT -> field.typeName + (isSecondBranch ? "b" : "");
            case LIST -> "array";
            default -> isSecondBranch ? "string" : field.kind.name().toLowerCase(Locale.ROOT);
        };
    }

    private static String joinChildren(ModelField struct, String separator, Function<ModelField, String> formatField) {
        return struct.children.stream().map(formatField).collect(Collectors.joining(separator));
    }
}
