package io.epochsink.writer.staging;

import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import java.util.Map;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.TimestampType;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Everything that staging derives from a job and its table's layout. It is compiled once and shared between threads.
 *
 * @param eventTime null if the job has no event time column
 */
record StagingPlan(
        JsonDecoder jsonDecoder,
        RowDecoder rowDecoder,
        Partitioner partitioner,
        @Nullable FieldAccessor eventTime,
        boolean hasEventTimeZone,
        ParquetLayout parquetLayout,
        long targetFileBytes) {

    static StagingPlan compilePlan(JobSpec spec, TableLayout layout) {
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        Map<String, String> properties = layout.getWritePropertiesMap();
        Field root = Field.createRoot(schema);
        return new StagingPlan(
                new JsonDecoder(root, spec.getTruncateTimestamps()),
                new RowDecoder(root),
                new Partitioner(root, PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson())),
                findEventTime(schema, root, spec.getEventTimeColumn()),
                spec.getEventTimeColumn().isEmpty()
                        || TimestampType.withZone().equals(schema.findType(spec.getEventTimeColumn())),
                new ParquetLayout(schema, properties),
                PropertyUtil.propertyAsLong(
                        properties,
                        TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                        TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT));
    }

    private static @Nullable FieldAccessor findEventTime(Schema schema, Field root, String columnName) {
        if (columnName.isEmpty()) {
            return null;
        }
        NestedField column = schema.findField(columnName);
        if (column == null || column.type().typeId() != Type.TypeID.TIMESTAMP) {
            throw new IllegalArgumentException(
                    "Cannot use event time column " + columnName + ": the table has no such timestamp column");
        }
        return new FieldAccessor(root, column.fieldId());
    }
}
