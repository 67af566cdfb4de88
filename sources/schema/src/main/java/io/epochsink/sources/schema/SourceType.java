package io.epochsink.sources.schema;

import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.TimeCount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The type of a value in a record, in terms that Avro, Protobuf and JSON share. */
public sealed interface SourceType extends JsonBinding.Declaration {
    /** Returns the type of a list's elements or a map's values. Unlike {@link #findItem}, repeated calls end. */
    default Optional<SourceType> findItemType() {
        return Optional.empty();
    }

    @Override
    default @Nullable SourceType findItem() {
        return findItemType().orElse(null);
    }

    @Override
    default @Nullable SourceType findMember(String name) {
        return null;
    }

    /** Returns each struct in {@code types}, at any depth, and the members of each union. */
    static List<Struct> listStructs(List<SourceType> types) {
        Set<Struct> structs = new LinkedHashSet<>();
        Queue<SourceType> remaining = new ArrayDeque<>(types);
        for (SourceType type = remaining.poll(); type != null; type = remaining.poll()) {
            if (type instanceof Struct struct && structs.add(struct)) {
                struct.getFields().forEach(field -> remaining.add(field.type()));
            } else if (type instanceof Union union) {
                remaining.add(union.members());
            } else {
                type.findItemType().ifPresent(remaining::add);
            }
        }
        return List.copyOf(structs);
    }

    /**
     * A value without parts.
     *
     * @param columnType of a new column for it
     * @param timeCount null unless it is an integer that stands for a date or time
     * @param textOrigin what a string column holds of it
     */
    record Scalar(Type.PrimitiveType columnType, @Nullable TimeCount timeCount, TextOrigin textOrigin)
            implements SourceType {
        public static final int MAX_DECIMAL_PRECISION = 38;
        static final Scalar UNBOUNDED_DECIMAL = new Scalar(Types.StringType.get(), null, TextOrigin.DECIMAL_DIGITS);
        static final Scalar PROTOBUF_ENUM = new Scalar(Types.StringType.get(), null, TextOrigin.ENUM_SYMBOL);

        public enum TextOrigin {
            VALUE,
            /** Of a decimal that no decimal column holds in general. */
            DECIMAL_DIGITS,
            /** Of a Protobuf enum, which the record has as a number. */
            ENUM_SYMBOL,
            /** Of a JSON value with alternatives, one of which is a number. */
            NUMBER_ALTERNATIVE,
            /** Of a Kafka Connect decimal in JSON, which is a number or a Base64 string. */
            CONNECT_DECIMAL
        }

        @Override
        public boolean hasAlternatives() {
            return timeCount != null
                    && (columnType.equals(Types.StringType.get()) || textOrigin == TextOrigin.NUMBER_ALTERNATIVE);
        }

        @Override
        public boolean isConnectDecimal() {
            return textOrigin == TextOrigin.CONNECT_DECIMAL;
        }

        Scalar withTextOrigin(TextOrigin origin) {
            return new Scalar(columnType, timeCount, origin);
        }

        static Scalar ofName(String columnType) {
            return new Scalar(Types.fromPrimitiveString(columnType), null, TextOrigin.VALUE);
        }

        static Scalar ofDecimal(int precision, int scale) {
            boolean fits = precision > 0 && precision <= MAX_DECIMAL_PRECISION && scale >= 0 && scale <= precision;
            return fits
                    ? new Scalar(Types.DecimalType.of(precision, scale), null, TextOrigin.VALUE)
                    : UNBOUNDED_DECIMAL;
        }

        static Scalar ofCount(String columnType, TimeCount.Kind kind, int unitsPerSecond) {
            return new Scalar(
                    Types.fromPrimitiveString(columnType), new TimeCount(kind, unitsPerSecond), TextOrigin.VALUE);
        }
    }

    /** A JSON value whose declaration cannot be determined, so that a count of time at any depth may have any unit. */
    record Unknown() implements SourceType {
        @Override
        public SourceType findItem() {
            return this;
        }

        @Override
        public SourceType findMember(String name) {
            return this;
        }

        @Override
        public TimeCount timeCount() {
            return TimeCount.AMBIGUOUS;
        }

        @Override
        public boolean hasAlternatives() {
            return true;
        }
    }

    /**
     * The declarations of one JSON value, which a new column holds as text. Its parts are combined when a decoder reaches them.
     *
     * @param isChoice whether the value satisfies one of {@code parts}, and not all
     */
    record Combination(List<SourceType> parts, boolean isChoice) implements SourceType {
        @Override
        public @Nullable SourceType findItem() {
            return combineParts(SourceType::findItem);
        }

        @Override
        public @Nullable SourceType findMember(String name) {
            return combineParts(part -> part.findMember(name));
        }

        @Override
        public @Nullable TimeCount timeCount() {
            return JsonTypes.reduceToScalar(this).timeCount();
        }

        @Override
        public boolean hasAlternatives() {
            return true;
        }

        @Override
        public boolean isConnectDecimal() {
            return parts.stream().anyMatch(SourceType::isConnectDecimal);
        }

        private @Nullable SourceType combineParts(Function<SourceType, @Nullable SourceType> findChild) {
            List<SourceType> children = parts.stream()
                    .map(part -> findChild.apply(part instanceof Recursion recursion ? recursion.getTarget() : part))
                    .filter(Objects::nonNull)
                    .toList();
            return children.isEmpty() ? null : JsonTypes.combineTypes(children, isChoice);
        }
    }

    /** A {@code $ref} to the JSON Schema of an enclosing value. It is always a part of a {@link Combination}. */
    final class Recursion implements SourceType {
        /** Set once, before parsing ends. */
        @Nullable
        SourceType target;

        public SourceType getTarget() {
            return target == null ? Scalar.ofName("string") : target;
        }
    }

    record ListOf(SourceType element) implements SourceType {
        @Override
        public Optional<SourceType> findItemType() {
            return Optional.of(element);
        }
    }

    /** If {@code declaration} is not null, it declares the values of this JSON object, and {@code value} only defines a new column. */
    record MapOf(SourceType key, SourceType value, @Nullable SourceType declaration) implements SourceType {
        MapOf(SourceType key, SourceType value) {
            this(key, value, null);
        }

        @Override
        public boolean hasAlternatives() {
            return declaration != null;
        }

        @Override
        public Optional<SourceType> findItemType() {
            return Optional.of(value);
        }

        @Override
        public @Nullable SourceType findMember(String name) {
            return declaration == null ? value : declaration.findMember(name);
        }
    }

    /**
     * The branches of an Avro union, other than null, each named {@code as_TYPE}. Any other Avro value is a union of one
     * branch, because another version of its schema can have more.
     */
    record Union(Struct members) implements SourceType {}

    /**
     * A field of a struct, or a branch of a union.
     *
     * @param number 0 unless it is a Protobuf field
     */
    record Member(String name, int number, Set<String> aliases, SourceType type) {
        public Member(String name, SourceType type) {
            this(name, 0, Set.of(), type);
        }
    }

    /** A record, message or object. It can contain itself, so it equals only itself. It does not change after parsing. */
    final class Struct implements SourceType {
        /** The name of the members of every union. */
        public static final String UNION_NAME = "union";

        private final String name;
        private final Set<String> aliases;
        private final @Nullable Scalar scalarForm;
        private final List<Member> fields = new ArrayList<>();
        private final Map<String, SourceType> typesByName = new HashMap<>();

        /** The types of a JSON object's other keys, by a pattern that occurs in them. The first match applies. */
        final Map<KeyPattern, SourceType> typesByPattern = new LinkedHashMap<>();
        /** Like {@link #typesByPattern}, for types without a unit. Another alternative can give their keys one. */
        final Map<KeyPattern, SourceType> plainTypesByPattern = new LinkedHashMap<>();
        /** If it is not null, it declares all keys of this JSON object, whose fields then only define new columns. */
        @Nullable
        SourceType declaration;

        Struct(String name, Set<String> aliases, @Nullable Scalar scalarForm) {
            this.name = name;
            this.aliases = aliases;
            this.scalarForm = scalarForm;
        }

        static Struct ofProperties(Map<String, SourceType> typesByName) {
            Struct object = new Struct("", Set.of(), null);
            typesByName.forEach((name, type) -> object.addField(new Member(name, type)));
            return object;
        }

        void addField(Member field) {
            fields.add(field);
            typesByName.put(field.name(), field.type());
        }

        /** Returns the name within which its fields have an identity; empty for a JSON object. */
        public String getName() {
            return name;
        }

        public String getSimpleName() {
            return name.substring(name.lastIndexOf('.') + 1);
        }

        public Set<String> getAliases() {
            return aliases;
        }

        /** Returns the single value as which a new column holds a well-known message, or null. */
        public @Nullable Scalar findScalarForm() {
            return scalarForm;
        }

        public List<Member> getFields() {
            return Collections.unmodifiableList(fields);
        }

        @Override
        public @Nullable SourceType findProperty(String fieldName) {
            return typesByName.get(fieldName);
        }

        @Override
        public @Nullable SourceType findMember(String key) {
            if (declaration != null) {
                return declaration.findMember(key);
            }
            SourceType property = findProperty(key);
            if (property != null) {
                return property;
            }
            for (Map.Entry<KeyPattern, SourceType> entry : typesByPattern.entrySet()) {
                KeyPattern.Result result = entry.getKey().matchKey(key);
                if (result != KeyPattern.Result.MISMATCH) {
                    return result == KeyPattern.Result.MATCH ? entry.getValue() : new Unknown();
                }
            }
            for (Map.Entry<KeyPattern, SourceType> entry : plainTypesByPattern.entrySet()) {
                if (entry.getKey().matchKey(key) == KeyPattern.Result.MATCH) {
                    return entry.getValue();
                }
            }
            return null;
        }

        /** Returns whether {@link #findMember} can differ from {@link #findProperty}. */
        boolean declaresOtherKeys() {
            return declaration != null || !typesByPattern.isEmpty() || !plainTypesByPattern.isEmpty();
        }
    }
}
