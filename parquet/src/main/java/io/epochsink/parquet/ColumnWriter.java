package io.epochsink.parquet;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.EncodedColumnChunk;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Buffers one column's open page and the compressed pages of its open chunk. Pages are plain-encoded, version 1. */
final class ColumnWriter {
    private static final List<Encoding> ENCODINGS = List.of(Encoding.PLAIN, Encoding.RLE);

    private final LeafColumn column;
    private final PhysicalType physicalType;
    private final PageCodec codec;
    private final ValueStatistics fileStatistics;
    private long fileBytes;

    private final List<byte[]> chunkPages = new ArrayList<>();
    private PageCodec chunkCodec;
    private ValueStatistics chunkStatistics;
    private long chunkBytes;
    private long chunkUncompressedBytes;

    private ColumnEntries openPage;

    /** Scratch space that the columns of one file share. */
    record PageBuffers(ByteSink uncompressed, ByteSink compressed) {}

    ColumnWriter(LeafColumn column, PageCodec codec) {
        this.column = column;
        this.codec = codec;
        chunkCodec = codec;
        physicalType = column.physicalType();
        openPage = new ColumnEntries(ColumnEntries.Shape.ofColumn(column));
        fileStatistics = ValueStatistics.createWithBoundPrefixes(column);
        chunkStatistics = ValueStatistics.createWithBoundPrefixes(column);
    }

    /** Appends the entries of an uncompressed page that this class wrote for an equal column. */
    void appendPage(byte[] page, int entryCount) {
        ByteBuffer source = PhysicalType.wrapBytes(page);
        openPage.decodeLevels(source, entryCount);
        openPage.decodePlainValues(source, entryCount);
    }

    void appendBlock(RowBlock block, int columnIndex) {
        block.copyColumnTo(columnIndex, openPage);
    }

    boolean isPageFull(ParquetLayout layout) {
        return layout.isPageFull(openPage.getEntryCount(), openPage.values.getSize());
    }

    long getOpenPageBytes() {
        return (long) openPage.getEntryCount() + openPage.values.getSize();
    }

    /** Returns the compressed size of the pages that the open chunk has. */
    long getChunkBytes() {
        return chunkBytes;
    }

    /** Compresses the open page. It must be called between rows. */
    void flushPage(PageBuffers buffers, boolean endsChunk) throws IOException {
        int entryCount = openPage.getEntryCount();
        if (entryCount == 0) {
            return;
        }
        ByteSink page = buffers.uncompressed();
        page.truncate(0);
        openPage.encodeLevels(page);
        openPage.encodePlainValues(page);
        ByteSink compressed = buffers.compressed();
        if (endsChunk && chunkPages.isEmpty()) {
            chunkCodec = codec.selectChunkCodec(page.getSize());
        }
        chunkCodec.compressPage(page, compressed);
        CRC32 checksum = new CRC32();
        checksum.update(compressed.getArray(), 0, compressed.getSize());
        PageHeader header = new PageHeader(PageType.DATA_PAGE, page.getSize(), compressed.getSize())
                .setCrc((int) checksum.getValue())
                .setData_page_header(new DataPageHeader(entryCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
        page.truncate(0);
        Util.writePageHeader(header, page);
        chunkUncompressedBytes += (long) page.getSize() + header.getUncompressed_page_size();
        page.write(compressed.getArray(), 0, compressed.getSize());
        chunkPages.add(page.toByteArray());
        chunkBytes += page.getSize();

        chunkStatistics.addPage(openPage);
        openPage.truncateEntries(0, 0);
    }

    /** Frees the buffers of an empty page. */
    void releaseBuffers() {
        openPage = new ColumnEntries(openPage.shape);
    }

    /** Exchanges the buffers of two empty pages, so that columns that are written in turn share one set. */
    void swapBuffers(ColumnWriter other) {
        openPage.swapBuffers(other.openPage);
    }

    /** Returns a copy of the flushed pages of the open chunk. */
    EncodedColumnChunk exportChunk() {
        checkState(chunkCodec.equals(codec), "The chunk of column %s is not in the table's codec", column.path());
        EncodedColumnChunk.Builder chunk = EncodedColumnChunk.newBuilder()
                .setPages(ByteString.copyFrom(
                        chunkPages.stream().map(ByteString::copyFrom).toList()))
                .setUncompressedBytes(Math.toIntExact(chunkUncompressedBytes));
        chunkStatistics.populateChunk(chunk);
        return chunk.build();
    }

    /** Appends what {@link #exportChunk} returned for an equal column. The open page must be empty. */
    void appendChunk(EncodedColumnChunk chunk) {
        chunkPages.add(chunk.getPages().toByteArray());
        chunkBytes += chunk.getPages().size();
        chunkUncompressedBytes += chunk.getUncompressedBytes();
        chunkStatistics.addChunk(chunk);
    }

    /** Removes the flushed pages of the open chunk, which must be in the table's codec. */
    CompressedRows.ColumnPages takePages() {
        var pages = new CompressedRows.ColumnPages(List.copyOf(chunkPages), chunkUncompressedBytes, chunkStatistics);
        clearChunk();
        return pages;
    }

    /** Appends what {@link #takePages} returned for an equal column. The open page must be empty. */
    void appendPages(CompressedRows.ColumnPages pages) {
        for (byte[] page : pages.pages()) {
            chunkPages.add(page);
            chunkBytes += page.length;
        }
        chunkUncompressedBytes += pages.uncompressedBytes();
        chunkStatistics.addStatistics(pages.statistics());
    }

    /** Moves the flushed pages to {@code output}, where they start at {@code fileOffset}. */
    ColumnChunk finishChunk(List<byte[]> output, long fileOffset) {
        ColumnMetaData metadata = new ColumnMetaData(
                        physicalType.getThriftType(),
                        ENCODINGS,
                        column.path(),
                        chunkCodec.thriftCodec(),
                        chunkStatistics.getValueCount(),
                        chunkUncompressedBytes,
                        chunkBytes,
                        fileOffset)
                .setStatistics(StatisticsConverter.convertToParquet(column, chunkStatistics));
        output.addAll(chunkPages);
        fileStatistics.addStatistics(chunkStatistics);
        fileBytes += chunkBytes;
        clearChunk();
        return new ColumnChunk(0).setMeta_data(metadata);
    }

    private void clearChunk() {
        chunkPages.clear();
        chunkCodec = codec;
        chunkStatistics = ValueStatistics.createWithBoundPrefixes(column);
        chunkBytes = 0;
        chunkUncompressedBytes = 0;
    }

    @Nullable
    ColumnStatistics createFileStatistics() {
        return StatisticsConverter.convertToIceberg(column, fileStatistics, fileBytes);
    }
}
