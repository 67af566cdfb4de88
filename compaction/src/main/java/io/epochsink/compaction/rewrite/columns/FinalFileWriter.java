package io.epochsink.compaction.rewrite.columns;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    /** Sizes are checked after each step, which takes up to this many bytes for each thread. */
    private static final long MAX_STEP_BYTES = 1 << 20;

    /** The steps that nearly fill a row group take this fraction of its size. */
    private static final int LAST_STEP_DIVISOR = 16;

    /** A row group whose estimated size was its limit ends if its real size is at least this share of that. */
    private static final double MIN_ROW_GROUP_FILL = 0.875;

    private final OutputFormat format;
    private final UploadOutputFile upload;
    private final long maxFileBytes;
    private final ParquetFileWriter file;
    private final List<ColumnChunkWriter> columns;
    private final ParallelLoop loop;
    private final List<PageCompressor.Buffers> buffersByThread;
    /** The indexes of the columns, the largest first, so that the threads finish a step together. */
    private final List<Integer> columnOrder;

    private long rowGroupRowCount;
    private int rowGroupCount;

    private interface ColumnStep {
        void runStep(ColumnChunkWriter column, int columnIndex) throws IOException;
    }

    /** Writes one chunk of each column. */
    interface ChunkSource {
        void writeChunks(ParquetFileWriter file) throws IOException;
    }

    FinalFileWriter(OutputFormat format, UploadOutputFile upload, long maxFileBytes, ParallelLoop loop)
            throws IOException {
        this.loop = loop;
        this.format = format;
        this.upload = upload;
        this.maxFileBytes = maxFileBytes;
        buffersByThread = Stream.generate(PageCompressor.Buffers::new)
                .limit(loop.threadCount())
                .toList();
        columns = format.getColumnSettings().stream()
                .map(settings -> new ColumnChunkWriter(
                        settings, new PageCompressor(format.getProperties(), buffersByThread.get(0))))
                .toList();
        columnOrder = new ArrayList<>(IntStream.range(0, columns.size()).boxed().toList());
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
        long freeBytes = limitBytes - sumColumns(ColumnChunkWriter::estimateChunkBytes);
        long stepBytes = Math.max(freeBytes / 2, limitBytes / LAST_STEP_DIVISOR);
        int endRow = batch.findEndRow(firstRow, Math.min(MAX_STEP_BYTES * loop.threadCount(), stepBytes));
        columnOrder.sort(
                Comparator.comparingLong(index -> -batch.columns().get(index).getSizeBytes()));
        forEachColumn((column, index) -> column.appendRows(batch.columns().get(index), firstRow, endRow));
        rowGroupRowCount += endRow - firstRow;
        if (sumColumns(ColumnChunkWriter::getLargestPageBytes) >= OutputFormat.MAX_OPEN_PAGE_BYTES
                || sumColumns(ColumnChunkWriter::estimateChunkBytes) >= limitBytes) {
            forEachColumn((column, index) -> column.endCommonPage());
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
        return rowGroupCount >= format.getMaxRowGroupCount() || maxFileBytes - file.getPos() <= slackBytes;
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

    private void forEachColumn(ColumnStep step) throws IOException {
        loop.forEachItem(columnOrder, (index, threadIndex) -> {
            columns.get(index).setBuffers(buffersByThread.get(threadIndex));
            step.runStep(columns.get(index), index);
        });
    }

    private long sumColumns(ToLongFunction<ColumnChunkWriter> function) {
        return columns.stream().mapToLong(function).sum();
    }
}
