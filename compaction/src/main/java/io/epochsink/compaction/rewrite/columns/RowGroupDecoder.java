package io.epochsink.compaction.rewrite.columns;

import static java.util.Objects.requireNonNull;

import io.epochsink.parquet.NestedLevels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Decodes row groups of one file schema into batches of the current schema. It holds one page of each column. */
final class RowGroupDecoder {
    private final MessageType fileSchema;
    private final LongConsumer onDecodedBytes;
    private final Map<ParquetColumn, Source> sources = new LinkedHashMap<>();
    private final List<Target> targets = new ArrayList<>();
    /** The indexes of the columns whose outermost field the file lacks. */
    private final List<Integer> nullColumnIndexes = new ArrayList<>();

    private BitSet deletedRows = new BitSet();
    private int rowCount;
    private int nextRow;

    /** A column of the file, and its current page. */
    private static final class Source {
        final ColumnVector page;
        final Map<ColumnConversion, ColumnVector> convertedPages = new LinkedHashMap<>();

        @Nullable
        PageDecoder decoder;

        int firstRow;
        int endRow;

        Source(ParquetColumn column) {
            page = new ColumnVector(column);
        }
    }

    /** {@code page} has the rows of the current page of {@code source}. */
    private record Target(int columnIndex, Source source, ColumnVector page, ColumnValidator validator) {}

    /** {@code onDecodedBytes} receives the size of all data before that is added to a batch. */
    RowGroupDecoder(
            MessageType fileSchema,
            @Nullable String schemaJson,
            List<ParquetColumn> columns,
            LongConsumer onDecodedBytes) {
        this.fileSchema = fileSchema;
        this.onDecodedBytes = onDecodedBytes;
        FieldIds fieldIds = new FieldIds(fileSchema, schemaJson);
        for (int index = 0; index < columns.size(); index++) {
            addTarget(index, columns.get(index), fieldIds);
        }
    }

    boolean hasFileSchema(MessageType schema) {
        return fileSchema.equals(schema);
    }

    /** {@code deletedRows} has indexes within the row group. */
    void startRowGroup(PageReadStore rowGroup, BitSet deletedRows, DecodingMemory memory) throws IOException {
        this.deletedRows = deletedRows;
        rowCount = Math.toIntExact(rowGroup.getRowCount());
        nextRow = 0;
        for (Map.Entry<ParquetColumn, Source> entry : sources.entrySet()) {
            ParquetColumn column = entry.getKey();
            entry.getValue().decoder = new PageDecoder(column, rowGroup.getPageReader(column.descriptor()), memory);
            entry.getValue().endRow = 0;
        }
        onDecodedBytes.accept(getNullBytes(rowCount));
    }

    boolean hasRows() {
        return nextRow < rowCount;
    }

    /** Appends those of the next rows that are not deleted. They take at most {@code maxBytes}, unless it is one row. */
    void readRows(RowBatch batch, long maxBytes) throws IOException {
        int decodedEndRow = rowCount;
        for (Source source : sources.values()) {
            while (source.endRow == nextRow) {
                readPage(source);
            }
            decodedEndRow = Math.min(decodedEndRow, source.endRow);
        }
        int endRow = nextRow + RowBatch.countFittingRows(decodedEndRow - nextRow, maxBytes, this::getSizeBytes);
        BitSet deleted = deletedRows.get(nextRow, endRow);
        deleted.set(endRow - nextRow);
        for (int start = deleted.nextClearBit(0); start < endRow - nextRow; ) {
            int end = deleted.nextSetBit(start);
            appendRange(nextRow + start, nextRow + end, batch);
            start = deleted.nextClearBit(end);
        }
        nextRow = endRow;
        if (!hasRows()) {
            finishRowGroup();
        }
    }

    private void addTarget(int index, ParquetColumn column, FieldIds fieldIds) {
        for (int depth = column.path().size(); depth > 0; depth--) {
            ParquetColumn fileColumn = fieldIds.findColumn(column, depth - 1).orElse(null);
            if (fileColumn != null) {
                Source source = sources.computeIfAbsent(fileColumn, Source::new);
                ColumnConversion conversion = new ColumnConversion(fileColumn, column, depth);
                ColumnVector page = conversion.isIdentity()
                        ? source.page
                        : source.convertedPages.computeIfAbsent(conversion, unused -> new ColumnVector(column));
                targets.add(new Target(index, source, page, new ColumnValidator(column)));
                return;
            }
        }
        if (ColumnConversion.isRequired(column, 0)) {
            throw ColumnConversion.createNullFailure(column);
        }
        nullColumnIndexes.add(index);
    }

    private void readPage(Source source) throws IOException {
        requireNonNull(source.decoder).readPage(source.page);
        source.firstRow = source.endRow;
        source.endRow += source.page.getRowCount();
        onDecodedBytes.accept(source.page.getSizeBytes());
        source.convertedPages.forEach((conversion, page) -> {
            conversion.convertRows(source.page, page);
            onDecodedBytes.accept(page.getSizeBytes());
        });
    }

    private long getSizeBytes(int count) {
        long sizeBytes = getNullBytes(count);
        for (Target target : targets) {
            int firstRow = nextRow - target.source().firstRow;
            sizeBytes += target.page().getSizeBytes(firstRow, firstRow + count);
        }
        return sizeBytes;
    }

    private long getNullBytes(int count) {
        return (long) count * nullColumnIndexes.size() * (Integer.BYTES + 1);
    }

    private void appendRange(int firstRow, int endRow, RowBatch batch) {
        NestedLevels previousLevels = null;
        for (Target target : targets) {
            int pageRow = target.source().firstRow;
            previousLevels =
                    target.validator().checkRows(target.page(), firstRow - pageRow, endRow - pageRow, previousLevels);
            batch.columns().get(target.columnIndex()).appendRange(target.page(), firstRow - pageRow, endRow - pageRow);
        }
        for (int columnIndex : nullColumnIndexes) {
            batch.columns().get(columnIndex).appendNulls(endRow - firstRow);
        }
    }

    private void finishRowGroup() {
        sources.forEach((column, source) -> {
            if (source.endRow != rowCount || requireNonNull(source.decoder).skipPage()) {
                throw new ParquetDecodingException(
                        "column " + column.descriptor() + " has more rows than its row group");
            }
            source.decoder = null;
        });
    }
}
