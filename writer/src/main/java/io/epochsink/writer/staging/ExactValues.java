package io.epochsink.writer.staging;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The conversions that JSON and typed rows share. Each returns the same value in the column's form, or refuses. */
final class ExactValues {
    static final long MICROS_PER_SECOND = 1_000_000;
    static final long SECONDS_PER_DAY = 86_400;

    private static final int NANOS_PER_MICRO = 1_000;
    private static final long MIN_EPOCH_DAY = LocalDate.of(0, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private ExactValues() {}

    static int convertToInt(Field field, long value) throws InvalidValueException {
        if ((int) value != value) {
            throw new InvalidValueException(field, value + " is out of range");
        }
        return (int) value;
    }

    static BigDecimal convertToDecimal(Field field, BigDecimal value) throws InvalidValueException {
        Types.DecimalType type = (Types.DecimalType) field.type;
        if (value.signum() == 0) {
            return BigDecimal.valueOf(0, type.scale());
        }
        // Both checks come before setScale, whose cost grows with the exponent.
        if ((long) value.precision() - value.scale() > type.precision() - type.scale()) {
            throw new InvalidValueException(field, value + " has too many digits before the decimal point");
        }
        if (value.scale() > type.scale() && value.stripTrailingZeros().scale() > type.scale()) {
            throw new InvalidValueException(field, value + " has too many digits after the decimal point");
        }
        return value.setScale(type.scale(), RoundingMode.UNNECESSARY);
    }

    /** Refuses years beyond 0000 to 9999, which many readers cannot represent. */
    static int convertToDate(Field field, long epochDay) throws InvalidValueException {
        if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
            throw new InvalidValueException(field, "the year is outside 0000 to 9999");
        }
        return (int) epochDay;
    }

    /** Converts seconds since the epoch, or since midnight, and the nanoseconds of that second. */
    static long convertToMicros(Field field, long seconds, int nanos, boolean truncatesTimestamps)
            throws InvalidValueException {
        convertToDate(field, Math.floorDiv(seconds, SECONDS_PER_DAY));
        if (nanos % NANOS_PER_MICRO != 0 && !truncatesTimestamps) {
            throw new InvalidValueException(
                    field,
                    "the value is finer than a microsecond, which the column cannot hold;"
                            + " set truncate_timestamps in the job to drop the extra digits");
        }
        return seconds * MICROS_PER_SECOND + nanos / NANOS_PER_MICRO;
    }

    static byte[] convertToFixed(Field field, byte[] value) throws InvalidValueException {
        int length = field.type instanceof Types.FixedType fixed ? fixed.length() : 2 * Long.BYTES;
        if (value.length != length) {
            throw new InvalidValueException(field, "expected " + length + " bytes, but found " + value.length);
        }
        return value;
    }

    static byte[] convertToUtf8(Field field, String text) throws InvalidValueException {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (!RecordLimits.isExactUtf8(text, bytes)) {
            throw new InvalidValueException(field, "the text has an unpaired UTF-16 surrogate");
        }
        return bytes;
    }

    static void checkUniqueKeys(Field map, @Nullable Object[] entries) throws InvalidValueException {
        Set<MapKey> keys = new HashSet<>();
        for (Object entry : entries) {
            if (entry instanceof Object[] pair && !keys.add(new MapKey(pair[0]))) {
                String key = pair[0] instanceof byte[] text && map.children[0].children[0].kind == FieldKind.STRING
                        ? InvalidValueException.quoteText(new String(text, StandardCharsets.UTF_8))
                        : "of entry " + keys.size();
                throw new InvalidValueException(map, "duplicate key " + key);
            }
        }
    }

    private static final class MapKey {
        private final Object[] wrapped;

        MapKey(Object value) {
            wrapped = new Object[] {value};
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof MapKey key && Arrays.deepEquals(wrapped, key.wrapped);
        }

        @Override
        public int hashCode() {
            return Arrays.deepHashCode(wrapped);
        }
    }
}
