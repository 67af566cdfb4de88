package io.epochsink.compaction.rewrite.rows;

import io.epochsink.storage.ByteSink;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortKey;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.util.ByteBuffers;

/** Encodes a row's sort key so that the unsigned lexicographic order of keys is the table's sort order. */
final class SortKeyEncoder {
    private static final int DECIMAL_BYTES = 16;

    private final List<SortField> fields;
    private final SortKey values;

    SortKeyEncoder(Schema schema, SortOrder order) {
        fields = order.fields();
        values = new SortKey(schema, order);
    }

    void encodeKey(StructLike row, ByteSink target) {
        values.wrap(row);
        for (int index = 0; index < fields.size(); index++) {
            SortField field = fields.get(index);
            Object value = values.get(index, Object.class);
            target.write((value == null) == (field.nullOrder() == NullOrder.NULLS_FIRST) ? 0 : 1);
            if (value == null) {
                continue;
            }
            int start = target.getSize();
            encodeValue(value, target);
            if (field.direction() == SortDirection.DESC) {
                byte[] key = target.getArray();
                for (int offset = start; offset < target.getSize(); offset++) {
                    key[offset] = (byte) ~key[offset];
                }
            }
        }
    }

    /** No encoding is a prefix of another of the same type, so encodings can be concatenated and inverted. */
    private static void encodeValue(Object value, ByteSink target) {
        if (value instanceof String text) {
            encodeBytes(text.getBytes(StandardCharsets.UTF_8), target);
        } else if (value instanceof Long || value instanceof Integer) {
            encodeUnsigned(((Number) value).longValue() ^ Long.MIN_VALUE, target);
        } else if (value instanceof Double || value instanceof Float) {
            long bits = Double.doubleToLongBits(((Number) value).doubleValue());
            encodeUnsigned(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, target);
        } else if (value instanceof Boolean flag) {
            target.write(flag ? 1 : 0);
        } else if (value instanceof BigDecimal decimal) {
            byte[] unscaled = decimal.unscaledValue().toByteArray();
            target.write(decimal.signum() < 0 ? 0 : 1);
            target.writeRepeated(decimal.signum() < 0 ? -1 : 0, DECIMAL_BYTES - unscaled.length);
            target.write(unscaled);
        } else if (value instanceof UUID uuid) {
            encodeUnsigned(uuid.getMostSignificantBits(), target);
            encodeUnsigned(uuid.getLeastSignificantBits(), target);
        } else {
            encodeBytes(ByteBuffers.toByteArray((ByteBuffer) value), target);
        }
    }

    private static void encodeUnsigned(long value, ByteSink target) {
        // The sink is little-endian.
        target.writeLong(Long.reverseBytes(value));
    }

    /** Escapes 00 as 00 01, and ends with 00 00. */
    private static void encodeBytes(byte[] bytes, ByteSink target) {
        for (byte value : bytes) {
            target.write(value);
            if (value == 0) {
                target.write(1);
            }
        }
        target.writeRepeated(0, 2);
    }
}
