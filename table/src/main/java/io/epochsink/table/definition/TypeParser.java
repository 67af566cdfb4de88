package io.epochsink.table.definition;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Parses an Iceberg type such as {@code map<string, list<struct<id: long, price: decimal(12,2)>>>}. */
final class TypeParser {
    private static final int MAX_DEPTH = 32;
    private static final Pattern TYPE_NAME = Pattern.compile("\\s*(\\w+)\\s*(\\([^)]*\\)|\\[[^]]*])?");
    private static final Pattern FIELD_NAME = Pattern.compile("\\s*(?:`([^`]+)`|([^\\s:,<>`]+))");

    private static final Pattern COMMENT = Pattern.compile("(?i)(?:\\s*comment\\s+'([^']*)')?");

    private final String text;
    private final TypeUtil.NextID fieldIds;
    private int position;

    private TypeParser(String text, TypeUtil.NextID fieldIds) {
        this.text = text;
        this.fieldIds = fieldIds;
    }

    /** Every nested field is optional. Throws {@link IllegalArgumentException} if {@code text} is not a type. */
    static Types.NestedField parseColumn(String name, String text, TypeUtil.NextID fieldIds) {
        TypeParser parser = new TypeParser(text, fieldIds);
        Types.NestedField column = parser.readField(name, 0);
        checkArgument(text.substring(parser.position).isBlank(), "unexpected text at index %s", parser.position);
        return column;
    }

    private Types.NestedField readField(String name, int depth) {
        Type type = readType(depth);
        return Types.NestedField.optional(
                fieldIds.get(), name, type, readToken(COMMENT, "a comment").group(1));
    }

    private Type readType(int depth) {
        checkArgument(depth < MAX_DEPTH, "types are nested more than %s deep", MAX_DEPTH);
        Matcher name = readToken(TYPE_NAME, "a type");
        String parameters = Objects.requireNonNullElse(name.group(2), "");
        String typeName = (name.group(1) + parameters).toLowerCase(Locale.ROOT);
        if (!List.of("list", "map", "struct").contains(typeName)) {
            return parsePrimitive(typeName);
        }
        expectSymbol('<');
        Type type = switch (typeName) {
            case "list" -> Types.ListType.ofOptional(fieldIds.get(), readType(depth + 1));
            case "map" -> readMap(depth + 1);
            default -> readStruct(depth + 1);
        };
        expectSymbol('>');
        return type;
    }

    private static Type parsePrimitive(String name) {
        try {
            return Types.fromTypeName(name);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "'" + name + "' is not one of boolean, int, long, float, double, decimal(P,S) with P <= 38, date,"
                            + " time, timestamp, timestamptz, string, uuid, fixed[L], binary, list<T>, map<K,V>,"
                            + " struct<NAME: T, ...>",
                    e);
        }
    }

    private Type readMap(int depth) {
        Type key = readType(depth);
        expectSymbol(',');
        return Types.MapType.ofOptional(fieldIds.get(), fieldIds.get(), key, readType(depth));
    }

    private Type readStruct(int depth) {
        List<Types.NestedField> fields = new ArrayList<>();
        do {
            Matcher name = readToken(FIELD_NAME, "a field name");
            expectSymbol(':');
            fields.add(readField(name.group(name.group(1) == null ? 2 : 1), depth));
        } while (skipSymbol(','));
        return Types.StructType.of(fields);
    }

    private Matcher readToken(Pattern pattern, String description) {
        Matcher token = pattern.matcher(text).region(position, text.length());
        checkArgument(token.lookingAt(), "expected %s at index %s", description, position);
        position = token.end();
        return token;
    }

    private void expectSymbol(char symbol) {
        checkArgument(skipSymbol(symbol), "expected '%s' at index %s", symbol, position);
    }

    private boolean skipSymbol(char symbol) {
        while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
            position++;
        }
        boolean found = position < text.length() && text.charAt(position) == symbol;
        if (found) {
            position++;
        }
        return found;
    }
}
