package io.epochsink.compaction.rewrite.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Draws rows in Iceberg's internal representation. Each field has its own share of nulls and number of distinct values. */
final class RandomRows {
    private static final List<Double> NULL_SHARES = List.of(0.0, 0.0, 0.2, 0.2, 0.97, 1.0);
    private static final List<Integer> DISTINCT_COUNTS = List.of(1, 4, 40, 100_000);
    private static final List<String> CHARACTERS =
            List.of("\0", "a", "b", "é", "\uFFFD", "\uD83D\uDE9A", "x".repeat(30));
    private static final List<Double> SPECIAL_NUMBERS =
            List.of(Double.NaN, 0.0, -0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

    private final Random random;
    private final Map<Integer, Distribution> distributions = new HashMap<>();

    private record Distribution(double nullShare, int distinctCount, long seed, boolean hasSpecialNumbers) {}

    RandomRows(Random random) {
        this.random = random;
    }

    List<StructLike> drawRows(Schema schema, int rowCount) {
        return Stream.generate(() -> drawStruct(schema.asStruct()))
                .limit(rowCount)
                .toList();
    }

    private StructLike drawStruct(Types.StructType type) {
        StructLike struct = GenericRecord.create(type);
        for (int index = 0; index < struct.size(); index++) {
            struct.set(index, drawValue(type.fields().get(index)));
        }
        return struct;
    }

    private @Nullable Object drawValue(Types.NestedField field) {
        Distribution distribution = distributions.computeIfAbsent(
                field.fieldId(),
                id -> new Distribution(
                        drawElement(NULL_SHARES, random),
                        drawElement(DISTINCT_COUNTS, random),
                        random.nextLong(),
                        random.nextBoolean()));
        if (field.isOptional() && random.nextDouble() < distribution.nullShare()) {
            return null;
        }
        if (field.type() instanceof Types.StructType struct) {
            return drawStruct(struct);
        }
        if (field.type() instanceof Types.ListType list) {
            return Stream.generate(() -> drawValue(list.fields().get(0)))
                    .limit(random.nextInt(4))
                    .toList();
        }
        if (field.type() instanceof Types.MapType map) {
            Map<Object, Object> entries = new LinkedHashMap<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                entries.put(
                        drawValue(map.fields().get(0)), drawValue(map.fields().get(1)));
            }
            return entries;
        }
        RandomGenerator value =
                new SplittableRandom(distribution.seed() + random.nextInt(distribution.distinctCount()));
        return drawPrimitive(field.type(), value, distribution.hasSpecialNumbers());
    }

    private static Object drawPrimitive(Type type, RandomGenerator random, boolean hasSpecialNumbers) {
        double number = hasSpecialNumbers && random.nextBoolean()
                ? drawElement(SPECIAL_NUMBERS, random)
                : random.nextGaussian();
        return switch (type.typeId()) {
            case BOOLEAN -> random.nextBoolean();
            case INTEGER -> random.nextInt() >> random.nextInt(Integer.SIZE);
            case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
            case DATE -> random.nextInt(-30_000, 30_000);
            case TIME -> random.nextLong(86_400_000_000L);
            case TIMESTAMP -> random.nextLong(-1L << 40, 1L << 40);
            case FLOAT -> (float) number;
            case DOUBLE -> number;
            case STRING ->
                Stream.generate(() -> drawElement(CHARACTERS, random))
                        .limit(random.nextInt(9))
                        .collect(Collectors.joining());
            case BINARY -> drawBytes(random.nextInt(20), random);
            case FIXED -> drawBytes(((Types.FixedType) type).length(), random);
            case UUID -> new UUID(random.nextLong(), random.nextLong());
            default -> {
                Types.DecimalType decimal = (Types.DecimalType) type;
                BigInteger limit = BigInteger.TEN.pow(1 + random.nextInt(decimal.precision()));
                yield new BigDecimal(new BigInteger(drawBytes(20, random).array()).remainder(limit), decimal.scale());
            }
        };
    }

    /** Half of the bytes are 00, 01 or FF. */
    static ByteBuffer drawBytes(int length, RandomGenerator random) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 2));
        }
        return ByteBuffer.wrap(bytes);
    }

    static <T> T drawElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
