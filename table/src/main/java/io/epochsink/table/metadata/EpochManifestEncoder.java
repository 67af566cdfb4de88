package io.epochsink.table.metadata;

import static io.epochsink.table.metadata.AvroFiles.NULL_BRANCH;
import static io.epochsink.table.metadata.AvroFiles.VALUE_BRANCH;
import static io.epochsink.table.metadata.AvroFiles.writePresence;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Encodes the manifests of epochs for one table, schema and partition spec, straight from the writers' reports. It is
 * thread-safe. This is on the commit path; journal/commit-path.md compares it with Iceberg's manifest writer.
 */
public final class EpochManifestEncoder {
    private static final int STATUS_ADDED = 1;
    /** In the order of their fields. */
    private static final List<StatisticsMap> STATISTICS_MAPS = List.of(
            new StatisticsMap(ColumnStatistics::hasSizeBytes, (column, out) -> out.writeLong(column.getSizeBytes())),
            new StatisticsMap(ColumnStatistics::hasValueCount, (column, out) -> out.writeLong(column.getValueCount())),
            new StatisticsMap(ColumnStatistics::hasNullCount, (column, out) -> out.writeLong(column.getNullCount())),
            new StatisticsMap(ColumnStatistics::hasNanCount, (column, out) -> out.writeLong(column.getNanCount())),
            new StatisticsMap(
                    ColumnStatistics::hasLowerBound,
                    (column, out) -> out.writeBytes(column.getLowerBound().toByteArray())),
            new StatisticsMap(
                    ColumnStatistics::hasUpperBound,
                    (column, out) -> out.writeBytes(column.getUpperBound().toByteArray())));

    private final TableLocations locations;
    private final PartitionSpec spec;
    private final org.apache.avro.Schema entrySchema;
    private final Map<String, String> metadata;

    public record EncodedManifest(EpochManifest description, ByteString content) {}

    private record StatisticsMap(
            Predicate<ColumnStatistics> hasValue, AvroFiles.RecordEncoder<ColumnStatistics> value) {}

    /** {@code spec} is bound to the schema in which the files were written. */
    public EpochManifestEncoder(TableLocations locations, PartitionSpec spec) {
        this.locations = locations;
        this.spec = spec;
        entrySchema = createEntrySchema(spec.partitionType());
        metadata = Map.of(
                "schema", SchemaParser.toJson(spec.schema()),
                "schema-id", Integer.toString(spec.schema().schemaId()),
                "partition-spec",
                        JsonUtil.parse(
                                PartitionSpecParser.toJson(spec),
                                json -> json.get("fields").toString()),
                "partition-spec-id", Integer.toString(spec.specId()),
                "content", "data");
    }

    public TableLocations getLocations() {
        return locations;
    }

    /** Returns nothing if {@code files} is empty. */
    public Optional<EncodedManifest> encodeManifest(String jobUuid, long epoch, List<StagedFile> files) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        files.forEach(file -> StagedFileChecks.checkFile(file, spec.schema()));
        String directory = StagedFileNames.getStagingLocation(locations.data(), jobUuid);
        ManifestPartitions partitions = new ManifestPartitions(
                spec.partitionType(),
                entrySchema
                        .getField("data_file")
                        .schema()
                        .getField(DataFile.PARTITION_NAME)
                        .schema());
        // Uncompressed: deflate would take longer than the upload of the bytes that it saves.
        byte[] content = AvroFiles.encodeFile(
                entrySchema,
                CodecFactory.nullCodec(),
                metadata,
                files,
                (file, out) -> encodeEntry(directory, file, partitions, out));
        EpochManifest description = EpochManifest.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setTableUuid(locations.tableUuid())
                .setManifest(ManifestInfo.newBuilder()
                        .setLocation(locations.createEpochManifestLocation(jobUuid, epoch))
                        .setSizeBytes(content.length)
                        .setSpecId(spec.specId())
                        .setAddedFileCount(files.size())
                        .setAddedRowCount(files.stream()
                                .mapToLong(StagedFile::getRowCount)
                                .sum())
                        .addAllPartitions(partitions.summarizeFields()))
                .setDataBytes(files.stream().mapToLong(StagedFile::getSizeBytes).sum())
                .build();
        return Optional.of(new EncodedManifest(description, ByteString.copyFrom(content)));
    }

    private static org.apache.avro.Schema createEntrySchema(Types.StructType partitionType) {
        Types.StructType dataFile = Types.StructType.of(
                DataFile.CONTENT.asRequired(),
                DataFile.FILE_PATH,
                DataFile.FILE_FORMAT,
                required(DataFile.PARTITION_ID, DataFile.PARTITION_NAME, partitionType),
                DataFile.RECORD_COUNT,
                DataFile.FILE_SIZE,
                DataFile.COLUMN_SIZES,
                DataFile.VALUE_COUNTS,
                DataFile.NULL_VALUE_COUNTS,
                DataFile.NAN_VALUE_COUNTS,
                DataFile.LOWER_BOUNDS,
                DataFile.UPPER_BOUNDS,
                DataFile.KEY_METADATA,
                DataFile.SPLIT_OFFSETS,
                DataFile.EQUALITY_IDS,
                DataFile.SORT_ORDER_ID);
        return AvroSchemaUtil.convert(
                new Schema(
                        required(0, "status", Types.IntegerType.get()),
                        optional(1, "snapshot_id", Types.LongType.get()),
                        optional(3, "sequence_number", Types.LongType.get()),
                        optional(4, "file_sequence_number", Types.LongType.get()),
                        required(2, "data_file", dataFile)),
                "manifest_entry");
    }

    private static void encodeEntry(String directory, StagedFile file, ManifestPartitions partitions, Encoder out)
            throws IOException {
        out.writeInt(STATUS_ADDED);
        // The snapshot id and both sequence numbers are inherited, so that any request can add the manifest as it is.
        out.writeIndex(NULL_BRANCH);
        out.writeIndex(NULL_BRANCH);
        out.writeIndex(NULL_BRANCH);
        out.writeInt(FileContent.DATA.id());
        out.writeString(directory + file.getName());
        out.writeString(FileFormat.PARQUET.name());
        out.writeFixed(partitions.encodePartition(file).toByteArray());
        out.writeLong(file.getRowCount());
        out.writeLong(file.getSizeBytes());
        for (StatisticsMap map : STATISTICS_MAPS) {
            encodeStatistics(file.getColumnsList(), map, out);
        }
        out.writeIndex(NULL_BRANCH); // key_metadata
        if (writePresence(file.getSplitOffsetsCount() > 0, out)) {
            out.writeArrayStart();
            out.setItemCount(file.getSplitOffsetsCount());
            for (int index = 0; index < file.getSplitOffsetsCount(); index++) {
                out.startItem();
                out.writeLong(file.getSplitOffsets(index));
            }
            out.writeArrayEnd();
        }
        out.writeIndex(NULL_BRANCH); // equality_ids
        out.writeIndex(NULL_BRANCH); // sort_order_id
    }

    /** Avro maps have string keys, so Iceberg stores these as arrays of key and value. */
    private static void encodeStatistics(List<ColumnStatistics> columns, StatisticsMap map, Encoder out)
            throws IOException {
        int count = 0;
        for (ColumnStatistics column : columns) {
            count += map.hasValue().test(column) ? 1 : 0;
        }
        out.writeIndex(VALUE_BRANCH);
        out.writeArrayStart();
        out.setItemCount(count);
        for (ColumnStatistics column : columns) {
            if (map.hasValue().test(column)) {
                out.startItem();
                out.writeInt(column.getFieldId());
                map.value().encodeRecord(column, out);
            }
        }
        out.writeArrayEnd();
    }
}
