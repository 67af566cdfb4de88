package io.epochsink.writer.staging;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.RandomDistribution;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;

/** Generates schemas over every type of Iceberg format version 2, with rows as Iceberg's generic records. */
final class RandomTables {
    private static final String[] PRIMITIVE_TYPES = ("boolean;int;long;float;double;decimal(9,2);decimal(18,0);"
                    + "decimal(38,10);date;time;timestamp;timestamptz;string;uuid;fixed[3];binary")
            .split(";", -1);
    private static final String[] NAME_PREFIXES = {"field_", "Größe ", "1st-"};
    private static final String[] TEXT_PARTS = {
        "a", "b", "?", " ", "\"", "\\", "\n", "\0", "é", "東", "😀", "\uDBFF\uDFFF"
    };

    record Table(Schema schema, List<Record> rows) {}

    private RandomTables() {}

    static Arbitrary<Table> generateTables() {
        return generateStructTypes(3).flatMap(struct -> {
            AtomicInteger lastId = new AtomicInteger();
            Schema schema = new Schema(TypeUtil.assignFreshIds(struct, lastId::incrementAndGet)
                    .asStructType()
                    .fields());
            return generateValues(schema.asStruct())
                    .map(Record.class::cast)
                    .list()
                    .ofMinSize(1)
                    .ofMaxSize(60)
                    .withSizeDistribution(RandomDistribution.uniform())
                    .map(rows -> new Table(schema, rows));
        });
    }

    private static Arbitrary<Type> generateStructTypes(int depth) {
        return Combinators.combine(generateTypes(depth - 1), Arbitraries.of(true, false), Arbitraries.of(NAME_PREFIXES))
                .as((type, isOptional, prefix) ->
                        isOptional ? NestedField.optional(0, prefix, type) : NestedField.required(0, prefix, type))
                .list()
                .ofMinSize(1)
                .ofMaxSize(2 * depth + 1)
                .map(fields -> {
                    List<NestedField> named = new ArrayList<>();
                    fields.forEach(field -> named.add(NestedField.from(field)
                            .withName(field.name() + named.size())
                            .build()));
                    return Types.StructType.of(named);
                });
    }

    private static Arbitrary<Type> generateTypes(int depth) {
        Arbitrary<Type> primitives = Arbitraries.of(PRIMITIVE_TYPES).map(Types::fromPrimitiveString);
        if (depth == 0) {
            return primitives;
        }
        Arbitrary<Type> children = generateTypes(depth - 1);
        Arbitrary<Boolean> flags = Arbitraries.of(true, false);
        // Iceberg's generic records hold fixed values as arrays, which cannot be the keys of a Java map.
        Arbitrary<Type> keys = primitives.filter(type -> type.typeId() != Type.TypeID.FIXED);
        return Arbitraries.oneOf(
                primitives,
                primitives,
                primitives,
                generateStructTypes(depth),
                Combinators.combine(children, flags)
                        .as((element, isOptional) -> isOptional
                                ? Types.ListType.ofOptional(0, element)
                                : Types.ListType.ofRequired(0, element)),
                Combinators.combine(keys, children, flags)
                        .as((key, value, isOptional) -> isOptional
                                ? Types.MapType.ofOptional(0, 1, key, value)
                                : Types.MapType.ofRequired(0, 1, key, value)));
    }

    private static Arbitrary<Object> generateFieldValues(NestedField field) {
        return generateValues(field.type()).injectNull(field.isOptional() ? 0.2 : 0);
    }

    private static Arbitrary<Object> generateValues(Type type) {
        List<NestedField> fields = type.isNestedType() ? type.asNestedType().fields() : List.of();
        Arbitrary<?> values = switch (type.typeId()) {
            case BOOLEAN -> Arbitraries.of(true, false);
            case INTEGER -> Arbitraries.integers();
            case LONG -> Arbitraries.longs();
            case FLOAT ->
                Arbitraries.oneOf(
                        Arbitraries.integers().map(Float::intBitsToFloat),
                        Arbitraries.of(0f, -0f, 1.5f, Float.NEGATIVE_INFINITY));
            case DOUBLE ->
                Arbitraries.oneOf(
                        Arbitraries.longs().map(Double::longBitsToDouble),
                        Arbitraries.of(0d, -0d, -1.5d, Double.POSITIVE_INFINITY));
            case DECIMAL -> {
                Types.DecimalType decimal = (Types.DecimalType) type;
                BigInteger limit = BigInteger.TEN.pow(decimal.precision()).subtract(BigInteger.ONE);
                yield Arbitraries.bigIntegers()
                        .between(limit.negate(), limit)
                        .map(unscaled -> new BigDecimal(unscaled, decimal.scale()));
            }
            case DATE -> Arbitraries.integers().between(-700_000, 2_900_000).map(day -> LocalDate.ofEpochDay(day));
            case TIME ->
                Arbitraries.longs().between(0, 86_399_999_999L).map(micros -> LocalTime.ofNanoOfDay(micros * 1_000));
            case TIMESTAMP ->
                Arbitraries.longs().between(-(1L << 55), 1L << 57).map(micros -> {
                    LocalDateTime time = DateTimeUtil.timestampFromMicros(micros);
                    return ((Types.TimestampType) type).shouldAdjustToUTC() ? time.atOffset(ZoneOffset.UTC) : time;
                });
            case STRING -> Arbitraries.of(TEXT_PARTS).list().ofMaxSize(24).map(parts -> String.join("", parts));
            case UUID ->
                Combinators.combine(Arbitraries.longs(), Arbitraries.longs()).as(UUID::new);
            case FIXED -> Arbitraries.bytes().array(byte[].class).ofSize(3);
            case BINARY -> Arbitraries.bytes().array(byte[].class).ofMaxSize(24).map(ByteBuffer::wrap);
            case LIST -> generateFieldValues(fields.get(0)).list().ofMaxSize(4);
            case MAP ->
                Combinators.combine(generateFieldValues(fields.get(0)), generateFieldValues(fields.get(1)))
                        .as((key, value) -> Arrays.asList(key, value))
                        .list()
                        .ofMaxSize(3)
                        .map(entries -> {
                            Map<Object, Object> map = new LinkedHashMap<>();
                            entries.forEach(entry -> map.put(entry.get(0), entry.get(1)));
                            return map;
                        });
            default ->
                Combinators.combine(fields.stream()
                                .map(RandomTables::generateFieldValues)
                                .toList())
                        .as(fieldValues -> {
                            Record record = GenericRecord.create(type.asStructType());
                            for (int index = 0; index < fields.size(); index++) {
                                record.set(index, fieldValues.get(index));
                            }
                            return record;
                        });
        };
        return values.asGeneric();
    }

    /** Converts to what {@link RowEncoder} takes. The result also has value equality, unlike a record with arrays. */
    static Object convertToJava(Object value) {
        if (value instanceof Record record) {
            Map<String, Object> fields = new HashMap<>();
            record.struct()
                    .fields()
                    .forEach(field -> fields.put(field.name(), convertToJava(record.getField(field.name()))));
            return fields;
        }
        if (value instanceof List<?> list) {
            return list.stream().map(RandomTables::convertToJava).toList();
        }
        if (value instanceof Map<?, ?> map) {
            Map<Object, Object> entries = new LinkedHashMap<>();
            map.forEach((key, entry) -> entries.put(key, convertToJava(entry)));
            return entries;
        }
        return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
}
