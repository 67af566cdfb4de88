package io.epochsink.writer.record;

import com.google.protobuf.CodedOutputStream;
import io.epochsink.storage.ByteSink;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Validates Java values and writes a {@link RowHeader} and one payload in the format that {@link RowDecoder} defines. */
public final class RowValueWriter {
    /** The field id and the tag of a value, and a number or the length of a string. */
    private static final int FIXED_BYTES_PER_VALUE = 14;

    /** A further condition on integers, decimals, strings and bytes. */
    public interface ValueCheck {
        /** {@code value} has the form of {@link RowBuilder#getValue}. */
        void checkValue(Field field, Object value) throws InvalidValueException;
    }

    private final @Nullable ValueCheck check;
    private final ByteSink output;
    private final int headerLength;
    private final boolean truncatesTimestamps;

    /** {@code values} are those of the row's top-level fields. They only determine the initial capacity. */
    public RowValueWriter(
            byte[] header, boolean truncatesTimestamps, @Nullable ValueCheck check, @Nullable Object[] values) {
        this.check = check;
        this.truncatesTimestamps = truncatesTimestamps;
        long capacity = header.length + FIXED_BYTES_PER_VALUE * (values.length + 1L);
        for (Object value : values) {
            capacity += value instanceof String text ? text.length() : 0;
        }
        output = new ByteSink((int) Math.min(capacity, RecordLimits.MAX_RECORD_BYTES));
        output.write(header);
        headerLength = header.length;
        output.write(RowDecoder.VERSION);
    }

    public byte[] toPayload() throws InvalidValueException {
        RecordLimits.checkRecordSize(output.getSize() - headerLength);
        return output.toByteArray();
    }

    /** Writes a struct whose {@code fields} have {@code values}, by position. */
    public void writeFields(Field[] fields, @Nullable Object[] values) throws InvalidValueException {
        for (int index = 0; index < fields.length; index++) {
            Object value = values[index];
            if (value == null) {
                fields[index].checkNullAllowed();
            } else {
                output.writeVarint(fields[index].id + 1L);
                writeValue(fields[index], value);
            }
        }
        output.write(RowDecoder.END_OF_STRUCT);
    }

    public void writeStruct(Field struct, Map<?, ?> valuesByName) throws InvalidValueException {
        @Nullable Object[] values = new Object[struct.children.length];
        for (Map.Entry<?, ?> entry : valuesByName.entrySet()) {
            values[struct.getChild(String.valueOf(entry.getKey())).index] = entry.getValue();
        }
        writeFields(struct.children, values);
    }

    private void writeValue(Field field, Object value) throws InvalidValueException {
        output.write(field.kind.tag);
        switch (field.kind) {
            case BOOLEAN -> output.write(castValue(field, value, Boolean.class) ? 1 : 0);
            case INT -> {
                int number = ExactValues.convertToInt(field, convertInteger(field, value));
                if (check != null) {
                    check.checkValue(field, number);
                }
                writeSigned(number);
            }
            case LONG -> {
                long number = convertInteger(field, value);
                if (check != null) {
                    check.checkValue(field, number);
                }
                writeSigned(number);
            }
            case FLOAT -> output.writeInt(Float.floatToIntBits(castValue(field, value, Float.class)));
            case DOUBLE ->
                output.writeLong(Double.doubleToLongBits(
                        value instanceof Float number ? number.doubleValue() : castValue(field, value, Double.class)));
            case DECIMAL -> {
                BigDecimal decimal = ExactValues.convertToDecimal(field, castValue(field, value, BigDecimal.class));
                output.writeVarint(checkValue(field, decimal).scale());
                writeBytes(decimal.unscaledValue().toByteArray());
            }
            case DATE ->
                writeSigned(ExactValues.convertToDate(
                        field, castValue(field, value, LocalDate.class).toEpochDay()));
            case TIME -> {
                LocalTime time = castValue(field, value, LocalTime.class);
                writeInstant(field, time.atDate(LocalDate.EPOCH).toInstant(ZoneOffset.UTC));
            }
            case TIMESTAMP ->
                writeInstant(field, castValue(field, value, LocalDateTime.class).toInstant(ZoneOffset.UTC));
            case TIMESTAMPTZ -> writeInstant(field, convertInstant(field, value));
            case STRING ->
                writeBytes(checkValue(
                        field,
                        ExactValues.convertToUtf8(
                                field,
                                castValue(field, value, CharSequence.class).toString())));
            case UUID -> writeBytes(UUIDUtil.convert(castValue(field, value, UUID.class)));
            case FIXED -> {
                byte[] bytes = convertBytes(field, value);
                ExactValues.checkFixedLength(field, bytes.length);
                writeBytes(checkValue(field, bytes));
            }
            case BINARY -> writeBytes(checkValue(field, convertBytes(field, value)));
            case STRUCT -> writeStruct(field, castValue(field, value, Map.class));
            case LIST -> writeList(field.children[0], castValue(field, value, Collection.class));
            case MAP -> writeMap(field.children[0], castValue(field, value, Map.class));
        }
    }

    private <T> T checkValue(Field field, T value) throws InvalidValueException {
        if (check != null) {
            check.checkValue(field, value);
        }
        return value;
    }

    private void writeList(Field element, Collection<?> values) throws InvalidValueException {
        output.writeVarint(values.size());
        for (Object value : values) {
            if (value == null) {
                element.checkNullAllowed();
                output.write(RowDecoder.NULL_TAG);
            } else {
                writeValue(element, value);
            }
        }
    }

    private void writeMap(Field entryStruct, Map<?, ?> map) throws InvalidValueException {
        checkUniqueKeys(entryStruct.children[0], map);
        output.writeVarint(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            output.write(FieldKind.STRUCT.tag);
            writeFields(entryStruct.children, new @Nullable Object[] {entry.getKey(), entry.getValue()});
        }
    }

    /** Keys that are not equal in Java, such as {@code 1} and {@code 1L}, can have one encoding. */
    private void checkUniqueKeys(Field keyField, Map<?, ?> map) throws InvalidValueException {
        if (map.size() < 2
                || (!(map instanceof IdentityHashMap) && map.keySet().stream().allMatch(String.class::isInstance))) {
            return;
        }
        Set<ByteBuffer> encodedKeys = new HashSet<>();
        int start = output.getSize();
        for (Object key : map.keySet()) {
            if (key != null) {
                writeValue(keyField, key);
                if (!encodedKeys.add(ByteBuffer.wrap(Arrays.copyOfRange(output.getArray(), start, output.getSize())))) {
                    throw new InvalidValueException(
                            keyField, "duplicate key " + InvalidValueException.quoteText(key.toString()));
                }
                output.truncate(start);
            }
        }
    }

    private void writeInstant(Field field, Instant instant) throws InvalidValueException {
        writeSigned(
                ExactValues.convertToMicros(field, instant.getEpochSecond(), instant.getNano(), truncatesTimestamps));
    }

    private void writeSigned(long value) {
        output.writeVarint(CodedOutputStream.encodeZigZag64(value));
    }

    private void writeBytes(byte[] bytes) {
        output.writeVarint(bytes.length);
        output.write(bytes);
    }

    private static long convertInteger(Field field, Object value) throws InvalidValueException {
        return value instanceof Integer || value instanceof Short || value instanceof Byte
                ? ((Number) value).longValue()
                : castValue(field, value, Long.class);
    }

    private static Instant convertInstant(Field field, Object value) throws InvalidValueException {
        if (value instanceof OffsetDateTime dateTime) {
            return dateTime.toInstant();
        }
        return value instanceof ZonedDateTime dateTime ? dateTime.toInstant() : castValue(field, value, Instant.class);
    }

    private static byte[] convertBytes(Field field, Object value) throws InvalidValueException {
        return value instanceof ByteBuffer buffer
                ? ByteBuffers.toByteArray(buffer)
                : castValue(field, value, byte[].class);
    }

    private static <T> T castValue(Field field, Object value, Class<T> expected) throws InvalidValueException {
        if (!expected.isInstance(value)) {
            throw new InvalidValueException(
                    field,
                    "expected a " + expected.getTypeName() + ", but found a "
                            + value.getClass().getTypeName());
        }
        return expected.cast(value);
    }
}
