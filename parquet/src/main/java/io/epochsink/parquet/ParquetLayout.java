package io.epochsink.parquet;

import io.epochsink.parquet.SchemaConverter.ConvertedSchema;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.parquet.format.SchemaElement;

/** An Iceberg schema and a table's write properties, compiled once and shared by any number of file writers. */
public final class ParquetLayout {
    /** Writers buffer a row group in memory, so they cap the table's setting. */
    private static final long MAX_ROW_GROUP_BYTES = 32 << 20;

    private final ConvertedSchema convertedSchema;
    private final String schemaJson;
    private final PageCodec codec;
    private final long pageBytes;
    private final long pageValueLimit;
    private final long rowGroupBytes;

    /** Throws {@link IllegalArgumentException} if a type or a property is not supported. */
    public ParquetLayout(Schema schema, Map<String, String> tableProperties) {
        this(schema, schema, tableProperties);
    }

    /** The properties name columns as {@code tableSchema} does, which may be newer than {@code schema}. */
    ParquetLayout(Schema schema, Schema tableSchema, Map<String, String> tableProperties) {
        MetricsConfig metricsConfig = MetricsConfig.from(tableProperties, tableSchema, null);
        convertedSchema = SchemaConverter.convertSchema(schema, fieldId -> {
            String name = tableSchema.findColumnName(fieldId);
            return name == null ? MetricsModes.None.get() : metricsConfig.columnMode(name);
        });
        schemaJson = SchemaParser.toJson(schema);
        codec = PageCodec.parseProperties(tableProperties);
        rowGroupBytes = Math.min(
                MAX_ROW_GROUP_BYTES,
                PropertyUtil.propertyAsLong(
                        tableProperties,
                        TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
                        TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES_DEFAULT));
        pageBytes = Math.min(
                rowGroupBytes,
                PropertyUtil.propertyAsLong(
                        tableProperties,
                        TableProperties.PARQUET_PAGE_SIZE_BYTES,
                        TableProperties.PARQUET_PAGE_SIZE_BYTES_DEFAULT));
        pageValueLimit = PropertyUtil.propertyAsLong(
                tableProperties,
                TableProperties.PARQUET_PAGE_ROW_LIMIT,
                TableProperties.PARQUET_PAGE_ROW_LIMIT_DEFAULT);
    }

    List<SchemaElement> getSchemaElements() {
        return convertedSchema.elements();
    }

    public List<LeafColumn> getColumns() {
        return convertedSchema.columns();
    }

    String getSchemaJson() {
        return schemaJson;
    }

    PageCodec getCodec() {
        return codec;
    }

    public boolean isPageFull(int valueCount, long valueBytes) {
        return valueCount >= pageValueLimit || valueBytes >= pageBytes;
    }

    public long getRowGroupBytes() {
        return rowGroupBytes;
    }
}
