package io.epochsink.table.metadata;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.InvalidJobException;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Refuses the parts of a writer's file description that readers trust. One bound that cannot be decoded fails every
 * filtered scan of the table, and split offsets out of order make a scan skip or repeat rows.
 */
final class StagedFileChecks {
    private static final int UUID_BYTES = 16;

    private StagedFileChecks() {}

    /** Throws {@link InvalidJobException} if a bound or a split offset is malformed. */
    static void checkFile(StagedFile file, Schema schema) {
        long previousOffset = -1;
        for (int index = 0; index < file.getSplitOffsetsCount(); index++) {
            long offset = file.getSplitOffsets(index);
            if (offset <= previousOffset || offset >= file.getSizeBytes()) {
                throw new InvalidJobException("The split_offsets of staged file %s must increase and be below %d"
                        .formatted(file.getName(), file.getSizeBytes()));
            }
            previousOffset = offset;
        }
        for (ColumnStatistics column : file.getColumnsList()) {
            Type type = schema.findType(column.getFieldId());
            if (type != null
                    && ((column.hasLowerBound() && !isValidValue(type, column.getLowerBound()))
                            || (column.hasUpperBound() && !isValidValue(type, column.getUpperBound())))) {
                throw new InvalidJobException("A bound of field id %d in staged file %s is not a serialized %s"
                        .formatted(column.getFieldId(), file.getName(), type));
            }
        }
    }

    /** Returns whether {@code value} is in Iceberg's single-value serialization. A bound may be a prefix of a value. */
    static boolean isValidValue(Type type, ByteString value) {
        return switch (type.typeId()) {
            case BOOLEAN -> value.size() == 1;
            case INTEGER, FLOAT, DATE -> value.size() == Integer.BYTES;
            case LONG, DOUBLE, TIME, TIMESTAMP -> value.size() == Long.BYTES;
            case UUID -> value.size() == UUID_BYTES;
            case FIXED -> value.size() <= ((Types.FixedType) type).length();
            case DECIMAL -> !value.isEmpty();
            case STRING -> value.isValidUtf8();
            case BINARY -> true;
            default -> false;
        };
    }
}
