package io.epochsink.writer.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import org.apache.iceberg.util.UUIDUtil;

/**
 * The values that a job's expressions read from one record, by the index in {@link RecordExpressions#getInputsList}. Each is a
 * String, a BigDecimal, a Boolean or a {@link Marker}.
 */
public final class InputValues {
    public enum Marker {
        MISSING,
        NULL,
        /** A value of a type that expressions do not have. */
        OPAQUE
    }

    private final Object[] values;

    public InputValues(int count) {
        values = new Object[count];
    }

    public void clearValues() {
        Arrays.fill(values, Marker.MISSING);
    }

    public Object getValue(int index) {
        return values[index];
    }

    public void setValue(int index, Object value) {
        values[index] = value;
    }

    /** Returns the value that the current row has in {@code column}, which is primitive and outside lists and maps. */
    public static Object readColumn(RowBuilder row, Field column) {
        Object value = row.getValue(column);
        if (value == null) {
            return Marker.NULL;
        }
        return switch (column.kind) {
            case BOOLEAN, DECIMAL -> value;
            case INT, LONG -> BigDecimal.valueOf(((Number) value).longValue());
            case FLOAT, DOUBLE ->
                Double.isFinite(((Number) value).doubleValue()) ? new BigDecimal(value.toString()) : Marker.OPAQUE;
            case STRING -> new String((byte[]) value, UTF_8);
            case UUID -> UUIDUtil.convert((byte[]) value).toString();
            default -> Marker.OPAQUE;
        };
    }
}
