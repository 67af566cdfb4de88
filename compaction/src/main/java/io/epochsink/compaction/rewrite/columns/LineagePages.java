package io.epochsink.compaction.rewrite.columns;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.SchemaParser;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a row group, with further ones for the row lineage that its rows inherit from their manifest entry. A file of
 * epochsink has either no lineage columns, or a value in both for every row.
 */
record LineagePages(PageReadStore storedPages, long firstRowId, long sequenceNumber) implements PageReadStore {
    private static final int ROWS_PER_PAGE = 20_000;
    private static final PrimitiveType ROW_ID = createType(MetadataColumns.ROW_ID);
    private static final PrimitiveType SEQUENCE_NUMBER = createType(MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER);

    /** Returns {@code rowGroup}, which starts at {@code firstPosition} of {@code file}, with both columns if the file has row ids. */
    static InputFile.RowGroup addInheritedColumns(InputFile.RowGroup rowGroup, DataFile file, int firstPosition) {
        MessageType stored = rowGroup.schema();
        if (file.firstRowId() == null
                || stored.getFields().stream().anyMatch(field -> ROW_ID.getId().equals(field.getId()))) {
            return rowGroup;
        }
        List<Type> fields = new ArrayList<>(stored.getFields());
        fields.addAll(List.of(ROW_ID, SEQUENCE_NUMBER));
        return new InputFile.RowGroup(
                rowGroup.location(),
                new MessageType(stored.getName(), fields),
                rowGroup.schemaJson() == null
                        ? null
                        : SchemaParser.toJson(
                                MetadataColumns.schemaWithRowLineage(SchemaParser.fromJson(rowGroup.schemaJson()))),
                new LineagePages(rowGroup.pages(), file.firstRowId() + firstPosition, file.dataSequenceNumber()),
                rowGroup.uncompressedBytes(),
                rowGroup.deletedRows());
    }

    @Override
    public PageReader getPageReader(ColumnDescriptor column) {
        if (column.getPrimitiveType().equals(ROW_ID)) {
            return new ArithmeticSequence(firstRowId, 1, getRowCount());
        }
        return column.getPrimitiveType().equals(SEQUENCE_NUMBER)
                ? new ArithmeticSequence(sequenceNumber, 0, getRowCount())
                : storedPages.getPageReader(column);
    }

    @Override
    public long getRowCount() {
        return storedPages.getRowCount();
    }

    /** A required column has no levels. */
    private static PrimitiveType createType(org.apache.iceberg.types.Types.NestedField field) {
        return Types.required(PrimitiveType.PrimitiveTypeName.INT64)
                .id(field.fieldId())
                .named(field.name());
    }

    private static final class ArithmeticSequence implements PageReader {
        private final long firstValue;
        private final long step;
        private final long rowCount;
        private long nextRow;

        ArithmeticSequence(long firstValue, long step, long rowCount) {
            this.firstValue = firstValue;
            this.step = step;
            this.rowCount = rowCount;
        }

        @Override
        public @Nullable DictionaryPage readDictionaryPage() {
            return null;
        }

        @Override
        public long getTotalValueCount() {
            return rowCount;
        }

        @Override
        public @Nullable DataPage readPage() {
            int count = (int) Math.min(ROWS_PER_PAGE, rowCount - nextRow);
            if (count == 0) {
                return null;
            }
            ByteBuffer values = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            for (int index = 0; index < count; index++) {
                values.putLong(firstValue + step * nextRow++);
            }
            return new DataPageV1(
                    BytesInput.from(values.array()),
                    count,
                    values.capacity(),
                    null,
                    Encoding.RLE,
                    Encoding.RLE,
                    Encoding.PLAIN);
        }
    }
}
