package io.epochsink.compaction.rewrite.columns;

import com.google.protobuf.ByteString;
import io.epochsink.storage.ByteSink;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DecimalUtil;

/** Encodes Iceberg's {@code initial-default}, which a rewrite must store because its output has every column. */
final class InitialDefaults {
    private InitialDefaults() {}

    static List<ParquetColumn> addDefaults(List<ParquetColumn> columns, Schema schema) {
        return columns.stream()
                .map(column -> new ParquetColumn(
                        column.path(),
                        column.descriptor(),
                        encodeDefault(
                                column,
                                schema.findField(column.getType().getId().intValue()))))
                .toList();
    }

    private static ByteString encodeDefault(ParquetColumn column, Types.NestedField field) {
        Object value = field.initialDefault();
        if (value == null) {
            return ByteString.EMPTY;
        }
        ByteSink output = new ByteSink(0);
        if (field.type() instanceof Types.DecimalType type) {
            BigInteger unscaled = ((BigDecimal) value).unscaledValue();
            switch (column.getTypeName()) {
                case INT32 -> output.writeInt(unscaled.intValueExact());
                case INT64 -> output.writeLong(unscaled.longValueExact());
                default -> {
                    return ByteString.copyFrom(DecimalUtil.toReusedFixLengthBytes(
                            type.precision(), type.scale(), (BigDecimal) value, new byte[column.getValueWidth()]));
                }
            }
        } else {
            // For all other types, Iceberg's serialization of a single value is Parquet's plain encoding.
            byte[] bytes = ByteBuffers.toByteArray(Conversions.toByteBuffer(field.type(), value));
            if (column.getValueWidth() == 0) {
                output.writeInt(bytes.length);
            }
            output.write(bytes, 0, bytes.length);
        }
        return ByteString.copyFrom(output.getArray(), 0, output.getSize());
    }
}
