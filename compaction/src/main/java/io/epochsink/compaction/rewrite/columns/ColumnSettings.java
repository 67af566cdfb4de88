package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.parquet.LeafColumn;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.values.bloomfilter.AdaptiveBlockSplitBloomFilter;
import org.apache.parquet.column.values.bloomfilter.BlockSplitBloomFilter;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.schema.PrimitiveType;

/**
 * The {@code write.parquet.*} properties that apply to one column, with the meaning that they have for Iceberg's writer.
 *
 * @param bloomFilterFactory creates the filter of one chunk
 */
record ColumnSettings(
        ParquetColumn column,
        LeafColumn leaf,
        boolean isVersion2,
        int pageBytes,
        int pageRowLimit,
        boolean hasDictionary,
        int dictionaryBytes,
        boolean hasStatistics,
        Optional<Supplier<BloomFilter>> bloomFilterFactory) {
    ColumnSettings {
        checkArgument(
                pageRowLimit > 0,
                "%s is %s, expected at least 1",
                TableProperties.PARQUET_PAGE_ROW_LIMIT,
                pageRowLimit);
    }

    /** {@code name} is the column's full name in the table's schema. */
    static ColumnSettings parseProperties(
            ParquetColumn column, LeafColumn leaf, String name, Map<String, String> properties) {
        return new ColumnSettings(
                column,
                leaf,
                WriterVersion.fromString(properties.getOrDefault(
                                TableProperties.PARQUET_PAGE_VERSION, TableProperties.PARQUET_PAGE_VERSION_DEFAULT))
                        == WriterVersion.PARQUET_2_0,
                PropertyUtil.propertyAsInt(
                        properties,
                        TableProperties.PARQUET_PAGE_SIZE_BYTES,
                        TableProperties.PARQUET_PAGE_SIZE_BYTES_DEFAULT),
                PropertyUtil.propertyAsInt(
                        properties,
                        TableProperties.PARQUET_PAGE_ROW_LIMIT,
                        TableProperties.PARQUET_PAGE_ROW_LIMIT_DEFAULT),
                PropertyUtil.propertyAsBoolean(
                        properties, TableProperties.PARQUET_DICT_ENCODING_ENABLED_COLUMN_PREFIX + name, true),
                PropertyUtil.propertyAsInt(
                        properties,
                        TableProperties.PARQUET_DICT_SIZE_BYTES,
                        TableProperties.PARQUET_DICT_SIZE_BYTES_DEFAULT),
                PropertyUtil.propertyAsBoolean(
                        properties, TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX + name, true),
                findBloomFilterFactory(column, name, properties));
    }

    static int getMaxBloomFilterBytes(Map<String, String> properties) {
        return PropertyUtil.propertyAsInt(
                properties,
                TableProperties.PARQUET_BLOOM_FILTER_MAX_BYTES,
                TableProperties.PARQUET_BLOOM_FILTER_MAX_BYTES_DEFAULT);
    }

    /** The format defines no hash of a boolean. */
    private static Optional<Supplier<BloomFilter>> findBloomFilterFactory(
            ParquetColumn column, String name, Map<String, String> properties) {
        if (!PropertyUtil.propertyAsBoolean(
                        properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX + name, false)
                || column.getTypeName() == PrimitiveType.PrimitiveTypeName.BOOLEAN) {
            return Optional.empty();
        }
        int maxBytes = getMaxBloomFilterBytes(properties);
        double falsePositiveRate = PropertyUtil.propertyAsDouble(
                properties,
                TableProperties.PARQUET_BLOOM_FILTER_COLUMN_FPP_PREFIX + name,
                TableProperties.PARQUET_BLOOM_FILTER_COLUMN_FPP_DEFAULT);
        Long distinctCount = PropertyUtil.propertyAsNullableLong(
                properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_NDV_PREFIX + name);
        if (distinctCount != null) {
            int sizeBytes = BlockSplitBloomFilter.optimalNumOfBits(distinctCount, falsePositiveRate) / Byte.SIZE;
            return Optional.of(() -> new BlockSplitBloomFilter(sizeBytes, maxBytes));
        }
        return Optional.of(
                PropertyUtil.propertyAsBoolean(properties, TableProperties.PARQUET_BLOOM_FILTER_ADAPTIVE_ENABLED, false)
                        ? () -> new AdaptiveBlockSplitBloomFilter(
                                maxBytes,
                                ParquetProperties.DEFAULT_BLOOM_FILTER_CANDIDATES_NUMBER,
                                falsePositiveRate,
                                column.descriptor())
                        : () -> new BlockSplitBloomFilter(maxBytes, maxBytes));
    }
}
