package io.epochsink.compaction.rewrite.columns;

import io.epochsink.parquet.LevelCodec;
import io.epochsink.storage.ByteSink;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.factory.DefaultV2ValuesWriterFactory;
import org.apache.parquet.io.api.Binary;

/** Encodes the levels and values of a column's pages, with the encodings that parquet-java uses for the table's page version. */
final class PageEncoder {
    private static final ParquetProperties VERSION_2_WITHOUT_DICTIONARY = ParquetProperties.builder()
            .withWriterVersion(WriterVersion.PARQUET_2_0)
            .withDictionaryEncoding(false)
            // The default factory is static, and uses the properties that were built last in the process.
            .withValuesWriterFactory(new DefaultV2ValuesWriterFactory())
            .build();

    private final ParquetColumn column;
    private final boolean isVersion2;

    record Values(BytesInput bytes, Encoding encoding) {}

    PageEncoder(ParquetColumn column, boolean isVersion2) {
        this.column = column;
        this.isVersion2 = isVersion2;
    }

    boolean supportsDictionary() {
        return switch (column.getTypeName()) {
            case BOOLEAN -> false;
            case FIXED_LEN_BYTE_ARRAY -> isVersion2;
            default -> true;
        };
    }

    @SuppressWarnings("deprecation")
    Encoding getDictionaryPageEncoding() {
        return isVersion2 ? Encoding.PLAIN : Encoding.PLAIN_DICTIONARY;
    }

    @SuppressWarnings("deprecation")
    Values wrapIds(BytesInput ids) {
        return new Values(ids, isVersion2 ? Encoding.RLE_DICTIONARY : Encoding.PLAIN_DICTIONARY);
    }

    /** Encodes without a dictionary. */
    Values encodeValues(ColumnVector page) {
        if (isVersion2) {
            ValuesWriter writer = VERSION_2_WITHOUT_DICTIONARY.newValuesWriter(column.descriptor());
            for (int offset = 0; offset < page.values.getSize(); offset = page.getValueEnd(offset)) {
                writeValue(page, offset, writer);
            }
            return new Values(writer.getBytes(), writer.getEncoding());
        }
        ByteSink values = page.values;
        if (page.shape.isBoolean()) {
            values = new ByteSink(page.values.getSize() / Byte.SIZE + 1);
            page.encodePlainValues(values);
        }
        return new Values(BytesInput.from(values.getArray(), 0, values.getSize()), Encoding.PLAIN);
    }

    void writePage(ColumnVector page, Values values, Statistics<?> statistics, int valueCount, PageWriter target)
            throws IOException {
        int entryCount = page.definitionLevels.getSize();
        SizeStatistics sizes = PageStatistics.computeSizes(column, page, valueCount);
        if (isVersion2) {
            target.writePageV2(
                    page.getRowCount(),
                    entryCount - valueCount,
                    entryCount,
                    encodeVersion2Levels(page.repetitionLevels, page.shape.maxRepetitionLevel()),
                    encodeVersion2Levels(page.definitionLevels, page.shape.maxDefinitionLevel()),
                    values.encoding(),
                    values.bytes(),
                    statistics,
                    sizes,
                    null);
        } else {
            ByteSink levels = new ByteSink(16);
            page.encodeLevels(levels);
            target.writePage(
                    BytesInput.concat(BytesInput.from(levels.getArray(), 0, levels.getSize()), values.bytes()),
                    entryCount,
                    page.getRowCount(),
                    statistics,
                    sizes,
                    null,
                    Encoding.RLE,
                    Encoding.RLE,
                    values.encoding());
        }
    }

    /** They have no length prefix. */
    private static BytesInput encodeVersion2Levels(ByteSink levels, int maxLevel) {
        if (maxLevel == 0) {
            return BytesInput.empty();
        }
        ByteSink encoded = new ByteSink(16);
        LevelCodec.encodeLevels(levels.getArray(), levels.getSize(), maxLevel, encoded);
        return BytesInput.from(encoded.getArray(), Integer.BYTES, encoded.getSize() - Integer.BYTES);
    }

    private void writeValue(ColumnVector page, int offset, ValuesWriter writer) {
        int start = page.getContentOffset(offset);
        switch (column.getTypeName()) {
            case BOOLEAN -> writer.writeBoolean(page.values.getArray()[offset] != 0);
            case INT32 -> writer.writeInteger(page.values.getInt(offset));
            case INT64 -> writer.writeLong(page.values.getLong(offset));
            case FLOAT -> writer.writeFloat(Float.intBitsToFloat(page.values.getInt(offset)));
            case DOUBLE -> writer.writeDouble(Double.longBitsToDouble(page.values.getLong(offset)));
            default ->
                writer.writeBytes(
                        Binary.fromReusedByteArray(page.values.getArray(), start, page.getValueEnd(offset) - start));
        }
    }
}
