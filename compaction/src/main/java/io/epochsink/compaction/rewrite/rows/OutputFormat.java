package io.epochsink.compaction.rewrite.rows;

import io.epochsink.runtime.FairShares;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.PropertyUtil;

/** How a table's final files are written: by Iceberg's Parquet writer, with the table's properties. Thread-safe. */
public final class OutputFormat {
    /** For the dictionaries of all columns together, unless the table sets their size. */
    public static final long MAX_DICTIONARY_BYTES = 32 << 20;

    /** A writer holds the footer, the page indexes and the Bloom filters of every row group until its file ends. */
    private static final int MAX_COLUMN_CHUNKS_PER_FILE = 32_000;

    /** A dictionary is abandoned unless the first page repeats its values, so it is not much larger than a few compressed pages. */
    private static final long VALUES_PER_DICTIONARY = 8L * TableProperties.PARQUET_PAGE_ROW_LIMIT_DEFAULT;

    private static final int MIN_ROW_GROUP_LIMIT = 4;
    private static final long DEFAULT_ROW_GROUP_BYTES = 32 << 20;

    /** A lookup reads one row group of each sorted file; see journal/final-files.md. */
    private static final long DEFAULT_SORTED_ROW_GROUP_BYTES = 16 << 20;

    /** A row group is held in memory, both when it is written and when it is read again. */
    private static final long MAX_ROW_GROUP_BYTES = 128 << 20;

    private final Schema schema;
    private final SortOrder order;
    private final Map<String, String> properties;

    public OutputFormat(Schema schema, SortOrder order, Map<String, String> tableProperties) {
        this.schema = schema;
        this.order = order.fields().stream().anyMatch(field -> field.transform() instanceof UnknownTransform)
                ? SortOrder.unsorted()
                : order;
        properties = new HashMap<>(tableProperties);
        properties.putIfAbsent(
                TableProperties.PARQUET_COMPRESSION, TableProperties.PARQUET_COMPRESSION_DEFAULT_SINCE_1_4_0);
        // By default a writer checks its buffers only every 10,000 rows, in which large rows would exhaust the heap.
        if (!properties.containsKey(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT)) {
            properties.put(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, "1");
            properties.putIfAbsent(TableProperties.PARQUET_ROW_GROUP_CHECK_MAX_RECORD_COUNT, "16");
        }
        long rowGroupBytes = PropertyUtil.propertyAsLong(
                properties,
                TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
                order.isSorted() ? DEFAULT_SORTED_ROW_GROUP_BYTES : DEFAULT_ROW_GROUP_BYTES);
        properties.put(
                TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
                Long.toString(Math.min(rowGroupBytes, MAX_ROW_GROUP_BYTES)));
        // Iceberg's Java library compares UUIDs as signed and other readers as unsigned, so no bound is safe for both.
        MetricsConfig metrics = MetricsConfig.from(tableProperties, schema, this.order);
        TypeUtil.indexById(schema.asStruct()).forEach((id, field) -> {
            if (field.type().typeId() == Type.TypeID.UUID) {
                String name = schema.findColumnName(id);
                properties.put(TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX + name, "false");
                if (!(metrics.columnMode(name) instanceof MetricsModes.None)) {
                    properties.put(TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + name, "counts");
                }
            }
        });
    }

    /** Returns the number of Parquet columns. */
    public static int countColumns(Schema schema) {
        return (int) TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .count();
    }

    /** Returns after how many row groups a final file is full. */
    public static int getMaxRowGroupCount(int columnCount) {
        return Math.max(MIN_ROW_GROUP_LIMIT, MAX_COLUMN_CHUNKS_PER_FILE / columnCount);
    }

    /**
     * Returns a format whose dictionaries fit {@link #MAX_DICTIONARY_BYTES}. Parquet has one limit for all columns, so it is
     * the max-min fair share of the columns that need most.
     *
     * @param sampler returns the compressed size of a value of each column of an input
     */
    OutputFormat limitDictionaries(Supplier<List<Double>> sampler) {
        if (properties.containsKey(TableProperties.PARQUET_DICT_SIZE_BYTES)
                || (long) countColumns(schema) * TableProperties.PARQUET_DICT_SIZE_BYTES_DEFAULT
                        <= MAX_DICTIONARY_BYTES) {
            return this;
        }
        long share = FairShares.computeLevel(
                MAX_DICTIONARY_BYTES,
                sampler.get().stream()
                        .mapToLong(valueBytes -> Math.min(
                                (long) (valueBytes * VALUES_PER_DICTIONARY),
                                TableProperties.PARQUET_DICT_SIZE_BYTES_DEFAULT)));
        Map<String, String> limited = new HashMap<>(properties);
        limited.put(
                TableProperties.PARQUET_DICT_SIZE_BYTES,
                Long.toString(Math.min(share, TableProperties.PARQUET_DICT_SIZE_BYTES_DEFAULT)));
        return new OutputFormat(schema, order, limited);
    }

    /** Returns the limit on the dictionaries of all columns together. */
    public long getDictionaryBytes() {
        String columnBytes = properties.get(TableProperties.PARQUET_DICT_SIZE_BYTES);
        return columnBytes == null ? MAX_DICTIONARY_BYTES : Long.parseLong(columnBytes) * countColumns(schema);
    }

    public long getRowGroupBytes() {
        return PropertyUtil.propertyAsLong(properties, TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, 0);
    }

    /** Returns the largest size of the Bloom filters of one row group. */
    public long getBloomFilterBytes() {
        return PropertyUtil.propertiesWithPrefix(properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX)
                        .values()
                        .stream()
                        .filter(Boolean::parseBoolean)
                        .count()
                * PropertyUtil.propertyAsLong(
                        properties,
                        TableProperties.PARQUET_BLOOM_FILTER_MAX_BYTES,
                        TableProperties.PARQUET_BLOOM_FILTER_MAX_BYTES_DEFAULT);
    }

    Schema getSchema() {
        return schema;
    }

    public SortOrder getOrder() {
        return order;
    }

    FileAppender<StructLike> createAppender(OutputFile file) throws IOException {
        return Parquet.write(file)
                .schema(schema)
                .setAll(properties)
                .metricsConfig(MetricsConfig.from(properties, schema, order))
                .createWriterFunc(InternalWriter::createWriter)
                .build();
    }
}
