package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileWriter;

/** Writes one final file. It decides where row groups end; parquet-java writes the indexes, the Bloom filters and the footer. */
final class FinalFileWriter implements AutoCloseable {
    /** Sizes are checked after each step. */
    private static final long MAX_STEP_BYTES = 1 << 20;

    private static final int MIN_STEPS_PER_ROW_GROUP = 16;
    /** A row group whose estimated size was its limit ends if its real size is at least this share of that. */
    private static final double MIN_ROW_GROUP_FILL = 0.875;

    private final OutputFormat format;
    private final UploadOutputFile upload;
    private final long maxFileBytes;
    private final ParquetFileWriter file;
    private final List<ColumnChunkWriter> columns;
    private long rowGroupRowCount;
    private int rowGroupCount;

    /** Writes one chunk of each column. */
    interface ChunkSource {
        void writeChunks(ParquetFileWriter file) throws IOException;
    }

    FinalFileWriter(OutputFormat format, UploadOutputFile upload, long maxFileBytes) throws IOException {
        this.format = format;
        this.upload = upload;
        this.maxFileBytes = maxFileBytes;
        PageCompressor.Buffers buffers = new PageCompressor.Buffers();
        columns = format.getColumnSettings().stream()
                .map(settings -> new ColumnChunkWriter(settings, new PageCompressor(format.getProperties(), buffers)))
                .toList();
        file = new ParquetFileWriter(
                upload,
                format.getFileSchema(),
                ParquetFileWriter.Mode.CREATE,
                format.getRowGroupBytes(),
                0,
                ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH,
                ParquetProperties.DEFAULT_STATISTICS_TRUNCATE_LENGTH,
                true);
        file.start();
    }

    /** Writes at least one row of {@code batch} from {@code firstRow} on, and returns the index after the last. */
    int writeRows(RowBatch batch, int firstRow) throws IOException {
        long limitBytes = Math.min(format.getRowGroupBytes(), maxFileBytes - file.getPos());
        int endRow = batch.findEndRow(firstRow, Math.min(MAX_STEP_BYTES, limitBytes / MIN_STEPS_PER_ROW_GROUP));
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).appendRows(batch.columns().get(index), firstRow, endRow);
        }
        rowGroupRowCount += endRow - firstRow;
        if (sumColumns(ColumnChunkWriter::getOpenPageBytes) >= OutputFormat.MAX_OPEN_PAGE_BYTES
                || sumColumns(ColumnChunkWriter::estimateChunkBytes) >= limitBytes) {
            for (ColumnChunkWriter column : columns) {
                column.flushPage();
            }
            if (sumColumns(ColumnChunkWriter::estimateChunkBytes) >= limitBytes * MIN_ROW_GROUP_FILL) {
                finishRowGroup();
            }
        }
        if (sumColumns(ColumnChunkWriter::getDictionaryMemoryBytes) >= format.getDictionaryMemoryBytes()) {
            finishRowGroup();
        }
        return endRow;
    }

    /** Ends the open row group, and adds an encoded one. Its {@code pages} are decoded only for metrics that a footer lacks. */
    void copyRowGroup(PageReadStore pages, ChunkSource chunks) throws IOException {
        finishRowGroup();
        for (ColumnChunkWriter column : columns) {
            column.addFieldMetrics(pages);
        }
        writeRowGroup(pages.getRowCount(), chunks);
    }

    /** Returns whether the file has reached its size or its number of row groups. */
    boolean isFull() throws IOException {
        double slackBytes = (1 - MIN_ROW_GROUP_FILL) * (double) Math.min(format.getRowGroupBytes(), maxFileBytes);
        return rowGroupCount >= OutputFormat.getMaxRowGroupCount(columns.size())
                || maxFileBytes - file.getPos() <= slackBytes;
    }

    /** Blocks until the file is stored. {@code partition} holds the file's partition. */
    DataFile finishFile(DataFiles.Builder partition) throws IOException {
        finishRowGroup();
        file.end(Map.of("iceberg.schema", SchemaParser.toJson(format.getSchema())));
        upload.completeUpload();
        return partition
                .withPath(upload.getPath())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(upload.getWrittenBytes())
                .withMetrics(ParquetUtil.footerMetrics(
                        file.getFooter(),
                        columns.stream().flatMap(column -> column.findFieldMetrics().stream()),
                        format.getFooterMetricsConfig()))
                .withSplitOffsets(ParquetUtil.getSplitOffsets(file.getFooter()))
                .withSortOrder(format.getOrder())
                .build();
    }

    /** Discards an unfinished file. */
    @Override
    public void close() {
        upload.close();
    }

    private void finishRowGroup() throws IOException {
        if (rowGroupRowCount == 0) {
            return;
        }
        writeRowGroup(rowGroupRowCount, target -> {
            for (ColumnChunkWriter column : columns) {
                column.finishChunk(target);
            }
        });
        rowGroupRowCount = 0;
    }

    private void writeRowGroup(long rowCount, ChunkSource chunks) throws IOException {
        file.startBlock(rowCount);
        chunks.writeChunks(file);
        file.endBlock();
        rowGroupCount++;
    }

    private long sumColumns(ToLongFunction<ColumnChunkWriter> function) {
        return columns.stream().mapToLong(function).sum();
    }
}
