package io.epochsink.compaction.rewrite.rows;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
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
    /** For the dictionaries of all columns together. */
    public static final long MAX_DICTIONARY_BYTES = 16 << 20;

    /** A writer holds the footer, the page indexes and the Bloom filters of every row group until its file ends. */
    private static final int MAX_COLUMN_CHUNKS_PER_FILE = 32_000;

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
        long dictionaryBytes = PropertyUtil.propertyAsLong(
                properties, TableProperties.PARQUET_DICT_SIZE_BYTES, TableProperties.PARQUET_DICT_SIZE_BYTES_DEFAULT);
        properties.put(
                TableProperties.PARQUET_DICT_SIZE_BYTES,
                Long.toString(Math.min(dictionaryBytes, MAX_DICTIONARY_BYTES / countColumns(schema))));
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
