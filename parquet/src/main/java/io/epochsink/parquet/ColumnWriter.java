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
    private final int maxDefinitionLevel;
    private final boolean isRepeated;
    private final PageCodec codec;
    private final ValueStatistics fileStatistics;
    private long fileBytes;

    private final List<byte[]> chunkPages = new ArrayList<>();
    private PageCodec chunkCodec;
    private ValueStatistics chunkStatistics;
    private long chunkBytes;
    private long chunkUncompressedBytes;

    // The open page. It has one definition level per entry even if the column is required, and one byte per boolean.
    private ByteSink repetitionLevels = new ByteSink(0);
    private ByteSink definitionLevels = new ByteSink(0);
    private ByteSink values = new ByteSink(0);

    /** Scratch space that the columns of one file share. */
    record PageBuffers(ByteSink uncompressed, ByteSink compressed) {}

    ColumnWriter(LeafColumn column, PageCodec codec) {
        this.column = column;
        this.codec = codec;
        chunkCodec = codec;
        physicalType = column.physicalType();
        maxDefinitionLevel = column.maxDefinitionLevel();
        isRepeated = column.maxRepetitionLevel() > 0;
        fileStatistics = new ValueStatistics(column);
        chunkStatistics = new ValueStatistics(column);
    }

    /** Appends the entries of an uncompressed page that this class wrote for an equal column. */
    void appendPage(byte[] page, int entryCount) {
        ByteBuffer source = PhysicalType.wrapBytes(page);
        if (isRepeated) {
            LevelCodec.decodeLevels(source, entryCount, column.maxRepetitionLevel(), repetitionLevels);
        }
        int firstEntry = definitionLevels.getSize();
        if (maxDefinitionLevel > 0) {
            LevelCodec.decodeLevels(source, entryCount, maxDefinitionLevel, definitionLevels);
        } else {
            definitionLevels.writeRepeated(0, entryCount);
        }
        if (physicalType == PhysicalType.BOOLEAN) {
            int presentCount = 0;
            for (int index = firstEntry; index < definitionLevels.getSize(); index++) {
                presentCount += definitionLevels.getArray()[index] == (byte) maxDefinitionLevel ? 1 : 0;
            }
            LevelCodec.unpackBits(source, presentCount, 1, values);
        } else {
            values.write(page, source.position(), source.remaining());
        }
    }

    void appendBlock(RowBlock block, int columnIndex) {
        block.copyColumnTo(columnIndex, isRepeated, repetitionLevels, definitionLevels, values);
    }

    boolean isPageFull(ParquetLayout layout) {
        return layout.isPageFull(definitionLevels.getSize(), values.getSize());
    }

    /** Returns the compressed size of the pages that the open chunk has. */
    long getChunkBytes() {
        return chunkBytes;
    }

    /** Compresses the open page. It must be called between rows. */
    void flushPage(PageBuffers buffers, boolean endsChunk) throws IOException {
        int entryCount = definitionLevels.getSize();
        if (entryCount == 0) {
            return;
        }
        ByteSink page = buffers.uncompressed();
        encodePage(entryCount, page);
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

        chunkStatistics.addPage(entryCount, values.getArray(), values.getSize());
        repetitionLevels.truncate(0);
        definitionLevels.truncate(0);
        values.truncate(0);
    }

    private void encodePage(int entryCount, ByteSink page) {
        page.truncate(0);
        if (isRepeated) {
            LevelCodec.encodeLevels(repetitionLevels.getArray(), entryCount, column.maxRepetitionLevel(), page);
        }
        if (maxDefinitionLevel > 0) {
            LevelCodec.encodeLevels(definitionLevels.getArray(), entryCount, maxDefinitionLevel, page);
        }
        if (physicalType == PhysicalType.BOOLEAN) {
            LevelCodec.packBits(values.getArray(), 0, values.getSize(), 1, page);
        } else {
            page.write(values.getArray(), 0, values.getSize());
        }
    }

    /** Frees the buffers of an empty page. */
    void releaseBuffers() {
        repetitionLevels = new ByteSink(0);
        definitionLevels = new ByteSink(0);
        values = new ByteSink(0);
    }

    /** Exchanges the buffers of two empty pages, so that columns that are written in turn share one set. */
    void swapBuffers(ColumnWriter other) {
        ByteSink ownRepetitionLevels = repetitionLevels;
        ByteSink ownDefinitionLevels = definitionLevels;
        ByteSink ownValues = values;
        repetitionLevels = other.repetitionLevels;
        definitionLevels = other.definitionLevels;
        values = other.values;
        other.repetitionLevels = ownRepetitionLevels;
        other.definitionLevels = ownDefinitionLevels;
        other.values = ownValues;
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
        chunkPages.clear();
        chunkCodec = codec;
        chunkStatistics = new ValueStatistics(column);
        chunkBytes = 0;
        chunkUncompressedBytes = 0;
        return new ColumnChunk(0).setMeta_data(metadata);
    }

    @Nullable
    ColumnStatistics createFileStatistics() {
        return StatisticsConverter.convertToIceberg(column, fileStatistics, fileBytes);
    }
}
