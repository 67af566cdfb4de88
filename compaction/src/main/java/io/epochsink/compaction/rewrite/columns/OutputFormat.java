package io.epochsink.compaction.rewrite.columns;

import com.google.common.collect.Streams;
import io.epochsink.parquet.LeafColumn;
import io.epochsink.parquet.ParquetLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.parquet.schema.MessageType;

/** How a table's final files are written. Thread-safe. */
public final class OutputFormat {
    /** The pages of all columns end when their largest ones take this much memory, which bounds that of the writer and of readers. */
    public static final long MAX_OPEN_PAGE_BYTES = 24 << 20;

    /** A writer holds the footer, the page indexes and the Bloom filters of every row group until its file ends. */
    private static final int MAX_COLUMN_CHUNKS_PER_FILE = 32_000;

    private static final long MAX_BLOOM_FILTER_BYTES_PER_FILE = 128 << 20;

    private static final int MIN_ROW_GROUP_LIMIT = 4;
    private static final long DEFAULT_ROW_GROUP_BYTES = 32 << 20;

    /** A lookup reads one row group of each sorted file; see journal/final-files.md. */
    private static final long DEFAULT_SORTED_ROW_GROUP_BYTES = 16 << 20;

    /** A row group is held in memory, both when it is written and when it is read again. */
    private static final long MAX_ROW_GROUP_BYTES = 128 << 20;

    private final Schema schema;
    private final SortOrder order;
    private final Map<String, String> properties;
    private final MessageType fileSchema;
    private final List<ParquetColumn> columns;
    private final List<LeafColumn> leafColumns;
    private final long rowGroupBytes;
    private final int maxRowGroupCount;

    public OutputFormat(Schema schema, SortOrder order, Map<String, String> tableProperties) {
        this.schema = schema;
        // A field in a list or map has no accessor.
        this.order = order.fields().stream()
                        .anyMatch(field -> field.transform() instanceof UnknownTransform
                                || schema.accessorForField(field.sourceId()) == null)
                ? SortOrder.unsorted()
                : order;
        fileSchema = ParquetSchemaUtil.convert(schema, "table");
        columns = ParquetColumn.listColumns(fileSchema);
        leafColumns = new ParquetLayout(schema, tableProperties).getColumns();
        rowGroupBytes = Math.min(
                MAX_ROW_GROUP_BYTES,
                PropertyUtil.propertyAsLong(
                        tableProperties,
                        TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
                        order.isSorted() ? DEFAULT_SORTED_ROW_GROUP_BYTES : DEFAULT_ROW_GROUP_BYTES));
        maxRowGroupCount = getMaxRowGroupCount(columns.size(), tableProperties);
        properties = new HashMap<>(tableProperties);
        // Iceberg's Java library compares UUIDs as signed and other readers as unsigned, so no bound is safe for both.
        MetricsConfig metrics = getMetricsConfig();
        for (LeafColumn column : leafColumns) {
            if (column.icebergType().typeId() == Type.TypeID.UUID) {
                String name = schema.findColumnName(column.fieldId());
                properties.put(TableProperties.PARQUET_COLUMN_STATS_ENABLED_PREFIX + name, "false");
                if (!(metrics.columnMode(name) instanceof MetricsModes.None)) {
                    properties.put(TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + name, "counts");
                }
            }
        }
    }

    /** Returns the number of Parquet columns. */
    public static int countColumns(Schema schema) {
        return (int) TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .count();
    }

    /** Returns after how many row groups a final file is full. */
    public static int getMaxRowGroupCount(int columnCount, Map<String, String> properties) {
        long filterCount = PropertyUtil.propertiesWithPrefix(
                        properties, TableProperties.PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX)
                .values()
                .stream()
                .filter(Boolean::parseBoolean)
                .count();
        long filterBytes = filterCount == 0 ? 0 : filterCount * ColumnSettings.getMaxBloomFilterBytes(properties);
        return (int) Math.max(
                MIN_ROW_GROUP_LIMIT,
                Math.min(
                        MAX_COLUMN_CHUNKS_PER_FILE / columnCount,
                        MAX_BLOOM_FILTER_BYTES_PER_FILE / Math.max(1, filterBytes)));
    }

    public int getMaxRowGroupCount() {
        return maxRowGroupCount;
    }

    public long getRowGroupBytes() {
        return rowGroupBytes;
    }

    /** Returns the memory of all dictionaries, with their hash tables, at which a row group ends. */
    public long getDictionaryMemoryBytes() {
        return Math.max(rowGroupBytes, DEFAULT_ROW_GROUP_BYTES);
    }

    /** Returns the largest size of the Bloom filters of one row group. */
    public long getBloomFilterBytes() {
        return getColumnSettings().stream()
                        .filter(column -> column.bloomFilterFactory().isPresent())
                        .count()
                * ColumnSettings.getMaxBloomFilterBytes(properties);
    }

    public SortOrder getOrder() {
        return order;
    }

    Schema getSchema() {
        return schema;
    }

    MessageType getFileSchema() {
        return fileSchema;
    }

    List<ParquetColumn> getColumns() {
        return columns;
    }

    List<LeafColumn> getLeafColumns() {
        return leafColumns;
    }

    Map<String, String> getProperties() {
        return properties;
    }

    MetricsConfig getMetricsConfig() {
        return MetricsConfig.from(properties, schema, order);
    }

    /** Returns the same modes for the names in the file, in which special characters are escaped. */
    MetricsConfig getFooterMetricsConfig() {
        MetricsConfig metrics = getMetricsConfig();
        Schema escaped = ParquetSchemaUtil.convert(fileSchema);
        Map<String, String> modes = new HashMap<>();
        for (LeafColumn column : leafColumns) {
            modes.put(
                    TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + escaped.findColumnName(column.fieldId()),
                    metrics.columnMode(schema.findColumnName(column.fieldId())).toString());
        }
        return MetricsConfig.from(modes, escaped, SortOrder.unsorted());
    }

    List<ColumnSettings> getColumnSettings() {
        return Streams.zip(
                        columns.stream(),
                        leafColumns.stream(),
                        (column, leaf) -> ColumnSettings.parseProperties(
                                column, leaf, schema.findColumnName(leaf.fieldId()), properties))
                .toList();
    }
}
