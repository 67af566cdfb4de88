package io.epochsink.writer.staging;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RecordLimits;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.RowValueWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Applies a partition spec to decoded rows, with Iceberg's own transforms. It is thread-safe. */
final class Partitioner {
    private static final Set<Type.TypeID> BYTES_TYPES =
            Set.of(Type.TypeID.STRING, Type.TypeID.BINARY, Type.TypeID.FIXED);
    private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    /** One per partition field; null for the void transform, whose source column may have been dropped. */
    private final @Nullable BoundTransform[] transforms;

    private record BoundTransform(
            Field source, Function<Object, Object> function, Type resultType, boolean isTruncate) {}

    Partitioner(Field root, PartitionSpec spec) {
        transforms = new BoundTransform[spec.fields().size()];
        for (int index = 0; index < transforms.length; index++) {
            transforms[index] = bindTransform(root, spec.fields().get(index));
        }
    }

    @SuppressWarnings("unchecked") // convertToIcebergValue supplies the class that the bound type requires.
    private static @Nullable BoundTransform bindTransform(Field root, PartitionField field) {
        Transform<Object, Object> transform = (Transform<Object, Object>) field.transform();
        if (transform.isVoid()) {
            return null;
        }
        Field source = root.getDescendant(field.sourceId());
        Type sourceType = source.type;
        return new BoundTransform(
                source,
                bindFunction(transform, sourceType),
                transform.getResultType(sourceType),
                transform.toString().startsWith("truncate"));
    }

    /**
     * Iceberg computes hours and days through {@code java.time}, which costs as much as decoding a typed row. Its release
     * 1.12 also puts a time before 1970 that is 0.999999 s after the start of a partition into the previous one.
     */
    private static Function<Object, Object> bindFunction(Transform<Object, Object> transform, Type sourceType) {
        Function<Object, Object> function = transform.bind(sourceType);
        if (!(sourceType instanceof Types.TimestampType)) {
            return function;
        }
        return switch (transform.toString()) {
            case "hour" -> micros -> (int) Math.floorDiv((Long) micros, MICROS_PER_HOUR);
            case "day" -> micros -> (int) Math.floorDiv((Long) micros, MICROS_PER_DAY);
            case "month", "year" ->
                micros -> function.apply((Long) micros - Math.floorMod((Long) micros, MICROS_PER_DAY));
            default -> function;
        };
    }

    /** Returns the row's partition tuple, which can be used as a hash key. An equal one is returned as {@code previous}. */
    List<@Nullable Object> computePartition(RowBuilder row, List<@Nullable Object> previous)
            throws InvalidValueException {
        List<@Nullable Object> tuple = previous;
        for (int index = 0; index < transforms.length; index++) {
            BoundTransform transform = transforms[index];
            Object value = transform == null ? null : row.getValue(transform.source());
            Object result = transform == null || value == null ? null : applyTransform(transform, value);
            if (!Objects.equals(result, tuple.get(index))) {
                tuple = new ArrayList<>(tuple);
                tuple.set(index, result);
            }
        }
        return tuple;
    }

    /** Returns a check that refuses the values that {@link #computePartition} refuses; null if there are none. */
    RowValueWriter.@Nullable ValueCheck createValueCheck() {
        List<BoundTransform> checked = Arrays.stream(transforms)
                .filter(transform -> transform != null
                        && (transform.isTruncate()
                                || BYTES_TYPES.contains(transform.resultType().typeId())))
                .toList();
        return checked.isEmpty()
                ? null
                : (field, value) -> {
                    for (BoundTransform transform : checked) {
                        if (transform.source().equals(field)
                                && !(value instanceof byte[] bytes
                                        && bytes.length <= RecordLimits.MAX_PARTITION_VALUE_BYTES)) {
                            var unused = applyTransform(transform, value);
                        }
                    }
                };
    }

    /** Returns the tuple of a row whose values are all null. */
    List<@Nullable Object> createNullPartition() {
        return Arrays.asList(new Object[transforms.length]);
    }

    List<PartitionValue> serializePartition(List<@Nullable Object> tuple) {
        List<PartitionValue> values = new ArrayList<>(tuple.size());
        for (int index = 0; index < transforms.length; index++) {
            BoundTransform transform = transforms[index];
            PartitionValue.Builder value = PartitionValue.newBuilder();
            if (transform != null && tuple.get(index) != null) {
                value.setValue(ByteString.copyFrom(Conversions.toByteBuffer(transform.resultType(), tuple.get(index))
                        .duplicate()));
            }
            values.add(value.build());
        }
        return values;
    }

    private static Object applyTransform(BoundTransform transform, Object value) throws InvalidValueException {
        Field field = transform.source();
        Object result = transform.function().apply(convertToIcebergValue(field, value));
        if (result instanceof BigDecimal decimal
                && decimal.precision() > ((Types.DecimalType) transform.resultType()).precision()) {
            throw new InvalidValueException(field, "the partition value " + decimal + " exceeds the type's precision");
        }
        // Truncation wraps around near the type's minimum, and readers' filters would then skip the row's partition.
        if (transform.isTruncate()
                && (value instanceof Integer || value instanceof Long)
                && ((Number) result).longValue() > ((Number) value).longValue()) {
            throw new InvalidValueException(field, "the partition value of " + value + " is below the type's minimum");
        }
        if (value instanceof byte[] source && source.length > RecordLimits.MAX_PARTITION_VALUE_BYTES) {
            int sizeBytes =
                    Conversions.toByteBuffer(transform.resultType(), result).remaining();
            if (sizeBytes > RecordLimits.MAX_PARTITION_VALUE_BYTES) {
                throw new InvalidValueException(
                        field,
                        "the partition value has " + sizeBytes + " bytes; the limit is "
                                + RecordLimits.MAX_PARTITION_VALUE_BYTES);
            }
        }
        return result;
    }

    private static Object convertToIcebergValue(Field field, Object value) {
        return switch (field.kind) {
            case STRING -> new String((byte[]) value, StandardCharsets.UTF_8);
            case UUID -> UUIDUtil.convert((byte[]) value);
            case FIXED, BINARY -> ByteBuffer.wrap((byte[]) value);
            default -> value;
        };
    }
}
