package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowHeader;
import io.epochsink.writer.record.RowValueWriter;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Validates typed rows and encodes them as {@link RecordEncoding#ROW} payloads. It is immutable and thread-safe.
 *
 * <p>Payloads identify columns by field id, so they and the encoder stay valid when columns are added, renamed,
 * reordered or widened. A slice writer of another table refuses them, unless that table has the same schema.
 * docs/records.md lists the Java class of each column type.
 */
public final class RowEncoder {
    private final byte[] header;
    private final Field root;
    private final RowValueWriter.@Nullable ValueCheck partitionCheck;
    private final Field[] selectedColumns;
    private final boolean truncatesTimestamps;

    private RowEncoder(
            byte[] header,
            Field root,
            RowValueWriter.@Nullable ValueCheck partitionCheck,
            Field[] selectedColumns,
            boolean truncatesTimestamps) {
        this.partitionCheck = partitionCheck;
        this.header = header;
        this.root = root;
        this.selectedColumns = selectedColumns;
        this.truncatesTimestamps = truncatesTimestamps;
    }

    /** Returns an encoder whose {@link #encodeValues} takes every column of the table, in order. */
    public static RowEncoder create(TableLayout layout) {
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        Field root = Field.createRoot(schema);
        PartitionSpec spec = layout.getPartitionSpecJson().isEmpty()
                ? PartitionSpec.unpartitioned()
                : PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson());
        return new RowEncoder(
                RowHeader.encodeHeader(layout),
                root,
                new Partitioner(root, spec).createValueCheck(),
                root.children,
                false);
    }

    /** Returns an encoder that drops digits finer than a microsecond, as {@code Instant.now()} may have. */
    public RowEncoder truncateTimestamps() {
        return new RowEncoder(header, root, partitionCheck, selectedColumns, true);
    }

    /**
     * Returns an encoder whose {@link #encodeValues} takes these columns, in this order. Other columns are null.
     *
     * @throws IllegalArgumentException if a name is unknown or repeated, or a required column is left out
     */
    public RowEncoder selectColumns(List<String> columnNames) {
        Field[] selected = new Field[columnNames.size()];
        @Nullable Field[] selectedByIndex = new Field[root.children.length];
        try {
            for (int index = 0; index < selected.length; index++) {
                Field column = root.getChild(columnNames.get(index));
                if (selectedByIndex[column.index] != null) {
                    throw new InvalidValueException(column, "it is named twice");
                }
                selectedByIndex[column.index] = column;
                selected[index] = column;
            }
            root.checkRequiredChildren(selectedByIndex);
        } catch (InvalidValueException e) {
            throw new IllegalArgumentException("Cannot select columns " + columnNames + ": " + e.getMessage(), e);
        }
        return new RowEncoder(header, root, partitionCheck, selected, truncatesTimestamps);
    }

    /**
     * Encodes one value per selected column. This is faster than {@link #encodeRow}.
     *
     * @throws IllegalArgumentException if a value does not fit its column
     */
    public byte[] encodeValues(@Nullable Object... values) {
        try {
            if (values.length != selectedColumns.length) {
                throw InvalidValueException.ofMalformedRecord(
                        "expected " + selectedColumns.length + " values, but found " + values.length);
            }
            RowValueWriter writer = new RowValueWriter(header, truncatesTimestamps, partitionCheck, values);
            writer.writeFields(selectedColumns, values);
            return writer.toPayload();
        } catch (InvalidValueException e) {
            throw convertFailure(e);
        }
    }

    /**
     * Encodes values by column name. A column that is left out is null.
     *
     * @throws IllegalArgumentException if a name is unknown, or a value does not fit its column
     */
    public byte[] encodeRow(Map<String, ? extends @Nullable Object> row) {
        try {
            RowValueWriter writer = new RowValueWriter(
                    header, truncatesTimestamps, partitionCheck, row.values().toArray());
            writer.writeStruct(root, row);
            return writer.toPayload();
        } catch (InvalidValueException e) {
            throw convertFailure(e);
        }
    }

    private static IllegalArgumentException convertFailure(InvalidValueException failure) {
        return new IllegalArgumentException("Cannot encode a row: " + failure.getMessage(), failure);
    }
}
