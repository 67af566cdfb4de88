package io.epochsink.writer.staging;

import com.google.common.base.Suppliers;
import io.epochsink.parquet.FileSizeBounds;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.ColumnUnits;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.JsonBinding;
import io.epochsink.writer.record.JsonDecoder;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RecordDecoderFactory;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.RowDecoder;
import io.epochsink.writer.record.UnmatchedKeys;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Everything that staging derives from a job and its table's layout. It is compiled once and shared between threads.
 *
 * @param eventTime null if the job has no event time column
 * @param maxDecodedFileBytes the decoded size at which a partition starts another file
 */
record StagingPlan(
        JobSpec spec,
        Supplier<Function<RowBuilder, RecordDecoder>> sourceDecoders,
        JsonBinding jsonBinding,
        Field root,
        Partitioner partitioner,
        @Nullable Field eventTime,
        ParquetLayout parquetLayout,
        FileSizeBounds sizeBounds,
        long maxDecodedFileBytes) {
    /** The files of a larger partition are encoded and uploaded in parallel. */
    private static final long MAX_DECODED_FILE_BYTES = 16 << 20;

    static StagingPlan compilePlan(JobSpec configuredSpec, TableLayout layout, RecordDecoderFactory decoders) {
        JobSpec spec = ColumnUnits.resolveColumns(configuredSpec, layout);
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        Map<String, String> properties = layout.getWritePropertiesMap();
        Field root = Field.createRoot(schema);
        ParquetLayout parquetLayout = new ParquetLayout(schema, properties);
        long targetFileBytes = PropertyUtil.propertyAsLong(
                properties,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT);
        return new StagingPlan(
                spec,
                Suppliers.memoize(() -> decoders.prepareDecoders(spec, layout, root))::get,
                JsonBinding.createPlain(root, new ColumnNames(layout.getFormerFieldsList()), spec),
                root,
                new Partitioner(root, PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson())),
                findEventTime(
                        schema,
                        root,
                        layout.getRenamedEventTimeColumn().isEmpty()
                                ? spec.getEventTimeColumn()
                                : layout.getRenamedEventTimeColumn()),
                parquetLayout,
                FileSizeBounds.computeBounds(parquetLayout),
                Math.min(targetFileBytes, MAX_DECODED_FILE_BYTES));
    }

    boolean hasEventTimeZone() {
        return eventTime == null || eventTime.kind == FieldKind.TIMESTAMPTZ;
    }

    /** Returns a decoder for one thread's part of one request. */
    RecordDecoder createDecoder(RecordEncoding encoding, RowBuilder row) {
        return switch (encoding) {
            case JSON ->
                spec.getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN
                        ? sourceDecoders.get().apply(row)
                        : new JsonDecoder(spec, jsonBinding, row, new UnmatchedKeys());
            case ROW -> new RowDecoder();
            case SOURCE_DEFINED -> sourceDecoders.get().apply(row);
            case REJECTED -> throw new IllegalArgumentException("Cannot decode a record of encoding " + encoding);
        };
    }

    private static @Nullable Field findEventTime(Schema schema, Field root, String columnName) {
        if (columnName.isEmpty()) {
            return null;
        }
        NestedField column = schema.findField(columnName);
        if (column == null || column.type().typeId() != Type.TypeID.TIMESTAMP) {
            throw new IllegalArgumentException(
                    "Cannot use event time column " + columnName + ": the table has no such timestamp column");
        }
        return root.getDescendant(column.fieldId());
    }
}
