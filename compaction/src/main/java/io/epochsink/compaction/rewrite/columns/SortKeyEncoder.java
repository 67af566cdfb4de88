package io.epochsink.compaction.rewrite.columns;

import com.google.common.collect.Lists;
import io.epochsink.parquet.LeafColumn;
import io.epochsink.storage.ByteSink;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Encodes sort keys so that their unsigned lexicographic order is the table's sort order. No encoding of a value is a prefix
 * of another of the same type, so encodings can be concatenated and inverted.
 */
final class SortKeyEncoder {
    private static final int DECIMAL_BYTES = 16;

    private final List<Field> fields = new ArrayList<>();

    /** {@code transform} is null for the identity. */
    private record Field(
            int columnIndex,
            LeafColumn column,
            @Nullable Function<Object, @Nullable Object> transform,
            boolean isDescending,
            boolean hasNullsFirst) {}

    @SuppressWarnings("unchecked")
    SortKeyEncoder(List<LeafColumn> columns, SortOrder order) {
        List<Integer> fieldIds = Lists.transform(columns, LeafColumn::fieldId);
        for (SortField field : order.fields()) {
            int index = fieldIds.indexOf(field.sourceId());
            LeafColumn column = columns.get(index);
            fields.add(new Field(
                    index,
                    column,
                    field.transform().isIdentity()
                            ? null
                            : (Function<Object, @Nullable Object>)
                                    field.transform().bind(column.icebergType()),
                    field.direction() == SortDirection.DESC,
                    field.nullOrder() == NullOrder.NULLS_FIRST));
        }
    }

    /** Appends the keys of those rows of {@code batch} that {@code keys} lacks. */
    void appendKeys(RowBatch batch, ColumnVector keys) {
        ByteSink target = keys.values;
        for (int row = keys.getRowCount(); row < batch.getRowCount(); row++) {
            int lengthOffset = target.allocate(Integer.BYTES);
            for (int index = 0; index < fields.size(); index++) {
                Field field = fields.get(index);
                encodeField(field, batch.columns().get(field.columnIndex()), row, target);
            }
            target.setInt(lengthOffset, target.getSize() - lengthOffset - Integer.BYTES);
        }
        keys.definitionLevels.writeRepeated(0, batch.getRowCount() - keys.getRowCount());
        keys.indexRows();
    }

    private static void encodeField(Field field, ColumnVector vector, int row, ByteSink target) {
        int offset = vector.getValueOffset(row);
        Object value = offset == vector.getValueOffset(row + 1) ? null : vector.readValue(field.column(), offset);
        if (value != null && field.transform() != null) {
            value = field.transform()
                    .apply(convertToIceberg(value, field.column().icebergType()));
        }
        target.write((value == null) == field.hasNullsFirst() ? 0 : 1);
        if (value == null) {
            return;
        }
        int start = target.getSize();
        encodeValue(value, target);
        if (field.isDescending()) {
            byte[] key = target.getArray();
            for (int index = start; index < target.getSize(); index++) {
                key[index] = (byte) ~key[index];
            }
        }
    }

    private static Object convertToIceberg(Object value, Type type) {
        if (!(value instanceof byte[] bytes)) {
            return value;
        }
        return type instanceof Types.StringType
                ? new String(bytes, StandardCharsets.UTF_8)
                : Conversions.fromByteBuffer(type, ByteBuffer.wrap(bytes));
    }

    private static void encodeValue(Object value, ByteSink target) {
        if (value instanceof byte[] bytes) {
            encodeBytes(ByteBuffer.wrap(bytes), target);
        } else if (value instanceof Long || value instanceof Integer) {
            encodeUnsigned(((Number) value).longValue() ^ Long.MIN_VALUE, target);
        } else if (value instanceof Double || value instanceof Float) {
            long bits = Double.doubleToLongBits(((Number) value).doubleValue());
            encodeUnsigned(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, target);
        } else if (value instanceof Boolean flag) {
            target.write(flag ? 1 : 0);
        } else if (value instanceof BigDecimal decimal) {
            byte[] bytes = decimal.unscaledValue().toByteArray();
            target.write(decimal.signum() < 0 ? 0 : 1);
            target.writeRepeated(decimal.signum() < 0 ? -1 : 0, DECIMAL_BYTES - bytes.length);
            target.write(bytes);
        } else if (value instanceof ByteBuffer bytes) {
            encodeBytes(bytes, target);
        } else {
            encodeBytes(StandardCharsets.UTF_8.encode(((CharSequence) value).toString()), target);
        }
    }

    private static void encodeUnsigned(long value, ByteSink target) {
        // The sink is little-endian.
        target.writeLong(Long.reverseBytes(value));
    }

    /** Escapes 00 as 00 01, and ends with 00 00. */
    private static void encodeBytes(ByteBuffer bytes, ByteSink target) {
        int start = bytes.arrayOffset() + bytes.position();
        int end = start + bytes.remaining();
        byte[] array = bytes.array();
        for (int index = start; index < end; index++) {
            if (array[index] == 0) {
                target.write(array, start, index + 1 - start);
                target.write(1);
                start = index + 1;
            }
        }
        target.write(array, start, end - start);
        target.write(0);
        target.write(0);
    }
}
