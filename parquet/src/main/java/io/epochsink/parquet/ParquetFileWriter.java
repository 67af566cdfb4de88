package io.epochsink.parquet;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.EncodedRowGroup;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Encodes one Parquet file in memory. */
public final class ParquetFileWriter {
    /** Readers parse this syntax. The version names the subset of Parquet that this class writes. */
    static final String CREATED_BY = "epochsink version 1.0.0 (build plain)";

    static final String SCHEMA_KEY = "iceberg.schema";

    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final double MAX_ROW_GROUP_OVERSHOOT = 1.25;
    /** A merge ends the pages of all columns after this many bytes, which bounds its memory and that of the file's readers. */
    private static final long MAX_OPEN_PAGE_BYTES = 16 << 20;

    /** Above the size of a staged row group. Only the row groups of merged files can be larger. */
    private static final long MAX_CONCATENATED_INPUT_BYTES = 48 << 20;

    private static final long MIN_APPENDED_PAGE_BYTES = 16 << 10;

    /**
     * New buffers would allocate twice the size of a small file. They are shared, because a pool can have far more threads
     * than encode at once; see journal/many-jobs.md.
     */
    private static final Queue<ColumnWriter.PageBuffers> FREE_PAGE_BUFFERS =
            new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

    private static final int MAX_RETAINED_PAGE_BYTES = 2 << 20;

    private static final ColumnOrder TYPE_ORDER = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());

    private final ParquetLayout layout;
    private final ColumnWriter[] columns;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<byte[]> output = new ArrayList<>(List.of(MAGIC));
    private long outputBytes = MAGIC.length;
    private long drainedBytes;
    private long rowGroupBytes;
    private long rowGroupBlockBytes;
    private long rowGroupRowCount;
    private long bytesSinceCommonPageEnd;

    public ParquetFileWriter(ParquetLayout layout) {
        this.layout = layout;
        columns = new ColumnWriter[layout.getColumns().size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = new ColumnWriter(layout.getColumns().get(index), layout.getCodec());
        }
    }

    /** Returns the size of blocks below which {@link #appendBlocks} makes pages that compress badly. */
    public static long getMinAppendBytes(ParquetLayout layout) {
        return MIN_APPENDED_PAGE_BYTES * layout.getColumns().size();
    }

    /** Writes the blocks, and ends the row group. A page or row group ends only between blocks. */
    public void writeBlocks(List<RowBlock> blocks) {
        writeBlocks(blocks, true);
    }

    private void writeBlocks(List<RowBlock> blocks, boolean endsRowGroup) {
        int start = 0;
        for (int end = 1; end <= blocks.size(); end++) {
            rowGroupBlockBytes += blocks.get(end - 1).getSizeBytes();
            boolean isFull = rowGroupBlockBytes >= layout.getRowGroupBytes();
            if (isFull || end == blocks.size()) {
                writePages(blocks.subList(start, end), isFull || endsRowGroup);
                start = end;
            }
        }
    }

    /** Compresses the blocks, and leaves the row group open for more. It retains only the compressed pages. */
    public void appendBlocks(List<RowBlock> blocks) {
        writeBlocks(blocks, false);
        columns[0].releaseBuffers();
    }

    /** Compresses the blocks for another writer of the same layout. This writer must have no rows, and keeps only its buffers. */
    public CompressedRows compressBlocks(List<RowBlock> blocks) {
        writePages(blocks, false);
        CompressedRows rows = new CompressedRows(
                Arrays.stream(columns).map(ColumnWriter::takePages).toList(),
                rowGroupRowCount,
                blocks.stream().mapToLong(RowBlock::getSizeBytes).sum());
        rowGroupBytes = 0;
        rowGroupRowCount = 0;
        return rows;
    }

    /** Like {@link #appendBlocks}, for the result of {@link #compressBlocks}. No page may be open. */
    public void appendCompressedRows(CompressedRows rows) {
        for (int index = 0; index < columns.length; index++) {
            long previousBytes = columns[index].getChunkBytes();
            columns[index].appendPages(rows.columns.get(index));
            rowGroupBytes += columns[index].getChunkBytes() - previousBytes;
        }
        rowGroupRowCount += rows.rowCount;
        rowGroupBlockBytes += rows.blockBytes;
        if (rowGroupBlockBytes >= layout.getRowGroupBytes()) {
            finishRowGroup();
        }
    }

    /** Returns the size of the pages that are compressed so far. */
    public long getSizeBytes() {
        return outputBytes + rowGroupBytes;
    }

    /** Writes one column after another, so that only one page is open, however wide the table is. */
    private void writePages(List<RowBlock> blocks, boolean endsRowGroup) {
        for (int index = 0; index < columns.length; index++) {
            ColumnWriter column = columns[index];
            for (RowBlock block : blocks) {
                column.appendBlock(block, index);
                if (column.isPageFull(layout)) {
                    flushPage(column, false);
                }
            }
            flushPage(column, endsRowGroup);
            column.swapBuffers(columns[(index + 1) % columns.length]);
        }
        blocks.forEach(block -> rowGroupRowCount += block.getRowCount());
        if (endsRowGroup) {
            finishRowGroup();
        }
    }

    /** Returns the rows that {@link #appendBlocks} has received, which must fit one row group. */
    EncodedRowGroup exportRowGroup() {
        checkState(rowGroups.isEmpty(), "The blocks exceed a row group of %s bytes", layout.getRowGroupBytes());
        EncodedRowGroup.Builder rowGroup = EncodedRowGroup.newBuilder();
        for (ColumnWriter column : columns) {
            rowGroup.addColumns(column.exportChunk());
        }
        return rowGroup.build();
    }

    /** Copies what {@link #exportRowGroup} returned for an equal layout, as a row group of its own. */
    void writeRowGroup(EncodedRowGroup rowGroup, int rowCount) {
        finishRowGroup();
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendChunk(rowGroup.getColumns(index));
        }
        rowGroupRowCount = rowCount;
        finishRowGroup();
    }

    /** Completes the file. The writer cannot be used afterwards. */
    public EncodedFile finishFile() {
        finishRowGroup();
        StagedFile.Builder description = StagedFile.newBuilder();
        for (RowGroup rowGroup : rowGroups) {
            description.setRowCount(description.getRowCount() + rowGroup.getNum_rows());
            description.addSplitOffsets(rowGroup.getFile_offset());
        }
        for (ColumnWriter column : columns) {
            ColumnStatistics statistics = column.createFileStatistics();
            if (statistics != null) {
                description.addColumns(statistics);
            }
        }
        ByteSink footer = encodeFooter(description.getRowCount());
        output.add(footer.toByteArray());
        outputBytes += footer.getSize();
        return new EncodedFile(
                drainOutput(getDrainableBytes()),
                description.setSizeBytes(outputBytes).build());
    }

    /** Returns the size of the finished row groups that are still in memory. */
    long getDrainableBytes() {
        return outputBytes - drainedBytes;
    }

    /** Removes and returns at least {@code minBytes} of the drainable bytes. {@link #finishFile} then returns only the rest. */
    byte[] drainOutput(long minBytes) {
        int bufferCount = 0;
        long byteCount = 0;
        while (byteCount < minBytes) {
            byteCount += output.get(bufferCount++).length;
        }
        List<byte[]> drained = output.subList(0, bufferCount);
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(byteCount));
        drained.forEach(content::put);
        drained.clear();
        drainedBytes += byteCount;
        return content.array();
    }

    /** Appended rows cannot be split, so a row group ends early if they would take it far beyond its size. */
    void reserveBytes(long compressedBytes) {
        if (rowGroupBytes + compressedBytes > layout.getRowGroupBytes() * MAX_ROW_GROUP_OVERSHOOT) {
            finishRowGroup();
        }
    }

    /**
     * The caller appends the same rows to every column, and then calls {@link #finishRows}.
     *
     * @param inputBytes the uncompressed size of those rows
     */
    void appendPage(int columnIndex, byte[] page, int entryCount, long inputBytes) {
        ColumnWriter column = columns[columnIndex];
        long pageBytes = (long) page.length + entryCount;
        // A large input has common page ends inside it. Concatenation removes them, so only small pages get it.
        boolean keepsPageEnds = inputBytes > MAX_CONCATENATED_INPUT_BYTES
                && column.getOpenPageBytes() + pageBytes > MAX_OPEN_PAGE_BYTES / columns.length;
        if (keepsPageEnds) {
            flushPage(column, false);
        }
        column.appendPage(page, entryCount);
        bytesSinceCommonPageEnd += pageBytes;
        if (keepsPageEnds) {
            flushPage(column, false);
            column.releaseBuffers();
        } else if (column.isPageFull(layout)) {
            flushPage(column, false);
        }
    }

    void finishRows(long rowCount) {
        rowGroupRowCount += rowCount;
        boolean endsAllPages = bytesSinceCommonPageEnd >= MAX_OPEN_PAGE_BYTES;
        for (ColumnWriter column : columns) {
            if (endsAllPages) {
                flushPage(column, false);
                column.releaseBuffers();
            } else if (column.isPageFull(layout)) {
                flushPage(column, false);
            }
        }
        if (endsAllPages) {
            bytesSinceCommonPageEnd = 0;
        }
        if (rowGroupBytes >= layout.getRowGroupBytes()) {
            finishRowGroup();
        }
    }

    private void flushPage(ColumnWriter column, boolean endsChunk) {
        long previousBytes = column.getChunkBytes();
        ColumnWriter.PageBuffers buffers = Objects.requireNonNullElseGet(
                FREE_PAGE_BUFFERS.poll(), () -> new ColumnWriter.PageBuffers(new ByteSink(0), new ByteSink(0)));
        try {
            column.flushPage(buffers, endsChunk);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode a Parquet page", e);
        } finally {
            if (buffers.uncompressed().getArray().length <= MAX_RETAINED_PAGE_BYTES) {
                FREE_PAGE_BUFFERS.offer(buffers);
            }
        }
        rowGroupBytes += column.getChunkBytes() - previousBytes;
    }

    void finishRowGroup() {
        if (rowGroupRowCount == 0) {
            return;
        }
        long startOffset = outputBytes;
        long uncompressedBytes = 0;
        List<ColumnChunk> chunks = new ArrayList<>(columns.length);
        for (ColumnWriter column : columns) {
            flushPage(column, true);
            ColumnChunk chunk = column.finishChunk(output, outputBytes);
            chunks.add(chunk);
            outputBytes += chunk.getMeta_data().getTotal_compressed_size();
            uncompressedBytes += chunk.getMeta_data().getTotal_uncompressed_size();
        }
        rowGroups.add(new RowGroup(chunks, uncompressedBytes, rowGroupRowCount)
                .setFile_offset(startOffset)
                .setTotal_compressed_size(outputBytes - startOffset));
        rowGroupBytes = 0;
        rowGroupBlockBytes = 0;
        rowGroupRowCount = 0;
    }

    private ByteSink encodeFooter(long rowCount) {
        FileMetaData metadata = new FileMetaData(1, layout.getSchemaElements(), rowCount, rowGroups)
                .setKey_value_metadata(List.of(new KeyValue(SCHEMA_KEY).setValue(layout.getSchemaJson())))
                .setCreated_by(CREATED_BY)
                .setColumn_orders(Collections.nCopies(columns.length, TYPE_ORDER));
        ByteSink footer = new ByteSink(4 * layout.getSchemaJson().length());
        try {
            Util.writeFileMetaData(metadata, footer);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode a Parquet footer", e);
        }
        footer.writeInt(footer.getSize());
        footer.write(MAGIC);
        return footer;
    }
}
