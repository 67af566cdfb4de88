package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.PageCodec;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.TableProperties;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Compresses the pages of one column. If the table sets no zstd level, it regularly compresses a page with Iceberg's default
 * level and with a faster one, and continues with the faster one unless its result was larger.
 */
final class PageCompressor implements BytesInputCompressor {
    private static final PageCodec DEFAULT_ZSTD = createZstdCodec(3);
    private static final PageCodec FAST_ZSTD = createZstdCodec(1);
    private static final int PAGES_PER_COMPARISON = 32;

    private final boolean selectsLevel;
    private Buffers buffers;
    private PageCodec codec;
    private long pageCount;

    /** Scratch space that the columns of one thread share. */
    record Buffers(ByteSink page, ByteSink result, ByteSink otherResult) {
        Buffers() {
            this(new ByteSink(0), new ByteSink(0), new ByteSink(0));
        }
    }

    PageCompressor(Map<String, String> properties, Buffers buffers) {
        this.buffers = buffers;
        codec = PageCodec.parseProperties(properties);
        selectsLevel = codec.thriftCodec() == CompressionCodec.ZSTD
                && !properties.containsKey(TableProperties.PARQUET_COMPRESSION_LEVEL);
    }

    static PageCodec createZstdCodec(int level) {
        return PageCodec.parseProperties(Map.of(TableProperties.PARQUET_COMPRESSION_LEVEL, Integer.toString(level)));
    }

    void setBuffers(Buffers buffers) {
        this.buffers = buffers;
    }

    /** Makes the next page a comparison. Call it when the kind of the pages' content changes. */
    void resetLevel() {
        pageCount = 0;
    }

    /** The result is valid until the next call with the same buffers. */
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
        buffers.page().truncate(0);
        page.writeAllTo(buffers.page());
        ByteSink result = buffers.result();
        if (selectsLevel && pageCount++ % PAGES_PER_COMPARISON == 0) {
            FAST_ZSTD.compressPage(buffers.page(), result);
            DEFAULT_ZSTD.compressPage(buffers.page(), buffers.otherResult());
            boolean isFastLarger = result.getSize() > buffers.otherResult().getSize();
            codec = isFastLarger ? DEFAULT_ZSTD : FAST_ZSTD;
            result = isFastLarger ? buffers.otherResult() : result;
        } else {
            codec.compressPage(buffers.page(), result);
        }
        return BytesInput.from(result.getArray(), 0, result.getSize());
    }

    @Override
    public CompressionCodecName getCodecName() {
        return CompressionCodecName.fromParquet(codec.thriftCodec());
    }

    @Override
    public void release() {}
}
