package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.ValueStatistics;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.FieldMetrics;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Buffers one column's open page, and the compressed pages, the dictionary and the Bloom filter of its open chunk. */
final class ColumnChunkWriter {
    /** Fewer values say too little about the following chunks. */
    private static final int MIN_SAMPLE_VALUE_COUNT = 1_000;

    private static final int MAX_DICTIONARY_BACKOFF_CHUNKS = 7;

    private final ColumnSettings settings;
    private final ParquetColumn column;
    private final PageEncoder encoder;
    private final PageCompressor compressor;
    private final ValueStatistics fileStatistics;
    private final ColumnVector page;
    private ColumnChunkPageWriteStore store;
    private PageWriter pages;
    private @Nullable ValueDictionary dictionary;
    private @Nullable BloomFilter bloomFilter;
    /** The stored size of the last page, as a share of its size in memory. */
    private double compressionRatio = 1;
    /** Grows with each consecutive chunk whose dictionary saved nothing on its first page. */
    private int dictionaryBackoffChunks;
    /** How many of the next chunks try no dictionary. */
    private int remainingPlainChunks;
    /** The size in memory of the largest page that has ended since {@link #endCommonPage}. */
    private long largestPageBytes;

    ColumnChunkWriter(ColumnSettings settings, PageCompressor compressor) {
        this.settings = settings;
        this.compressor = compressor;
        column = settings.column();
        encoder = new PageEncoder(column, settings.isVersion2());
        fileStatistics = new ValueStatistics(settings.leaf());
        page = new ColumnVector(column);
        startChunk();
    }

    void appendRows(ColumnVector source, int firstRow, int endRow) throws IOException {
        for (int row = firstRow; row < endRow; ) {
            int start = row;
            row += RowBatch.countFittingRows(
                    Math.min(endRow - start, settings.pageRowLimit() - page.getRowCount()),
                    settings.pageBytes() - page.getSizeBytes(),
                    count -> source.getSizeBytes(start, start + count));
            page.appendRange(source, start, row);
            if (page.getRowCount() == settings.pageRowLimit() || page.getSizeBytes() >= settings.pageBytes()) {
                flushPage();
            }
        }
    }

    void setBuffers(PageCompressor.Buffers buffers) {
        compressor.setBuffers(buffers);
    }

    /** Returns the size of the largest page since {@link #endCommonPage}. The buffer keeps that size, and a reader needs it. */
    long getLargestPageBytes() {
        return Math.max(largestPageBytes, page.getSizeBytes());
    }

    long getDictionaryMemoryBytes() {
        return dictionary == null ? 0 : dictionary.getMemoryBytes();
    }

    long estimateChunkBytes() {
        return pages.getMemSize()
                + (dictionary == null ? 0 : dictionary.getPageBytes())
                + (long) Math.ceil(compressionRatio * (double) page.getSizeBytes());
    }

    /** Ends the open page. The caller does so for all columns at the same row. */
    void endCommonPage() throws IOException {
        flushPage();
        largestPageBytes = 0;
    }

    private void flushPage() throws IOException {
        if (page.getRowCount() == 0) {
            return;
        }
        largestPageBytes = getLargestPageBytes();
        ValueStatistics statistics = addStatistics(page);
        int valueCount = (int) (statistics.getValueCount() - statistics.getNullCount());
        addToBloomFilter();
        PageEncoder.Values values = encodeValues(valueCount);
        long previousBytes = pages.getMemSize();
        encoder.writePage(
                page,
                values,
                settings.hasStatistics()
                        ? PageStatistics.convertToParquet(column, settings.leaf(), statistics)
                        : Statistics.noopStats(column.getType()),
                valueCount,
                pages);
        compressionRatio = (double) (pages.getMemSize() - previousBytes) / (double) page.getSizeBytes();
        page.clearRows();
    }

    /** Counts a row group that is copied to the file in {@link #findFieldMetrics}. */
    void addFieldMetrics(PageReadStore rowGroup) throws IOException {
        if (PageStatistics.needsFieldMetrics(settings.leaf())) {
            PageDecoder decoder = new PageDecoder(
                    column, rowGroup.getPageReader(column.descriptor()), DecodingMemory.createForHeap());
            ColumnVector rows = page.createEmptyCopy();
            for (long rowCount = 0; rowCount < rowGroup.getRowCount(); rowCount += rows.getRowCount()) {
                decoder.readPage(rows);
                addStatistics(rows);
            }
        }
    }

    private ValueStatistics addStatistics(ColumnVector rows) {
        ValueStatistics statistics = new ValueStatistics(settings.leaf());
        rows.addToStatistics(statistics);
        if (PageStatistics.needsFieldMetrics(settings.leaf())) {
            fileStatistics.addStatistics(statistics);
        }
        return statistics;
    }

    void finishChunk(ParquetFileWriter file) throws IOException {
        endCommonPage();
        finishDictionary();
        if (bloomFilter != null) {
            store.getBloomFilterWriter(column.descriptor()).writeBloomFilter(bloomFilter);
        }
        store.flushToFileWriter(file);
        startChunk();
    }

    /** Returns the file's metrics of this column, unless they follow from the footer. */
    Optional<FieldMetrics<?>> findFieldMetrics() {
        return PageStatistics.needsFieldMetrics(settings.leaf())
                ? Optional.of(PageStatistics.convertToIceberg(settings.leaf(), fileStatistics))
                : Optional.empty();
    }

    private void startChunk() {
        store = new ColumnChunkPageWriteStore(
                compressor,
                column.toSchema(),
                HeapByteBufferAllocator.getInstance(),
                ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH);
        pages = store.getPageWriter(column.descriptor());
        dictionary = settings.hasDictionary() && encoder.supportsDictionary() && remainingPlainChunks == 0
                ? new ValueDictionary()
                : null;
        remainingPlainChunks = Math.max(0, remainingPlainChunks - 1);
        bloomFilter = null;
    }

    private PageEncoder.Values encodeValues(int valueCount) throws IOException {
        if (dictionary != null) {
            Optional<BytesInput> ids = dictionary.encodePage(page, valueCount, settings.dictionaryBytes());
            if (ids.isPresent()) {
                dictionaryBackoffChunks = 0;
                return encoder.wrapIds(ids.get());
            }
            if (dictionary.getPageBytes() == 0 && valueCount >= MIN_SAMPLE_VALUE_COUNT) {
                remainingPlainChunks = dictionaryBackoffChunks;
                dictionaryBackoffChunks = Math.min(2 * dictionaryBackoffChunks + 1, MAX_DICTIONARY_BACKOFF_CHUNKS);
            }
            finishDictionary();
        }
        return encoder.encodeValues(page);
    }

    private void finishDictionary() throws IOException {
        Optional<DictionaryPage> dictionaryPage =
                Optional.ofNullable(dictionary).flatMap(used -> used.createPage(encoder.getDictionaryPageEncoding()));
        if (dictionaryPage.isPresent()) {
            compressor.resetLevel();
            pages.writeDictionaryPage(dictionaryPage.get());
            compressor.resetLevel();
        }
        dictionary = null;
    }

    /** The hash of a value is that of its plain encoding without a length prefix. */
    private void addToBloomFilter() {
        if (bloomFilter == null) {
            bloomFilter = settings.bloomFilterFactory().map(Supplier::get).orElse(null);
        }
        for (int offset = 0; bloomFilter != null && offset < page.values.getSize(); offset = page.getValueEnd(offset)) {
            int start = page.getContentOffset(offset);
            bloomFilter.insertHash(bloomFilter.hash(
                    Binary.fromReusedByteArray(page.values.getArray(), start, page.getValueEnd(offset) - start)));
        }
    }
}
