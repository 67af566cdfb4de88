package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.FormerField;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.schema.InitialColumns;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.writer.Payload;
import io.epochsink.writer.PayloadCursor;
import io.epochsink.writer.record.SchemaChangeException;
import io.epochsink.writer.staging.ParquetEpochStager;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingLimits;
import io.epochsink.writer.staging.StagingRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.TypeUtil;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Stages Kafka records of one job as Parquet files, and reads those with Iceberg's own reader. */
final class FormatFixture {
    /** {@code reasons} and {@code rawValues} describe the dead letters, by offset. */
    record Result(List<Object> rows, Map<Long, String> reasons, Map<Long, ByteBuffer> rawValues) {}

    final JobSpec.Builder spec = JobSpec.newBuilder().setName("parcels").setTable("test.parcels");
    private final RecordFormats formats = new RecordFormats(FakeRegistry.CLIENT_PROPERTIES);
    private final Path directory;
    private final KafkaOptions options;
    final List<FormerField> formerFields = new ArrayList<>();
    private int epoch;

    /** Without {@code columns}, each of the form {@code NAME TYPE}, the table is derived from the source's schema. */
    FormatFixture(Path directory, Map<String, Object> sourceKeys, String... columns) {
        this.directory = directory;
        ObjectNode source = new ObjectMapper().valueToTree(sourceKeys);
        spec.setSource(
                SourceSpecs.resolveSpec(source.put("type", "kafka").put("topic", "parcels"), directory, Instant.EPOCH));
        options = (KafkaOptions) SourceSpecs.parseOptions(spec.getSource());
        for (String column : columns) {
            spec.addColumnsBuilder().setName(column.split(" ", 2)[0]).setType(column.split(" ", 2)[1]);
        }
        if (columns.length == 0) {
            spec.addAllColumns(InitialColumns.deriveColumns(options, FakeRegistry.CLIENT_PROPERTIES));
        }
    }

    /** Returns {@code value} truncated, or with one byte replaced. */
    static byte[] corruptValue(byte[] value, Random random) {
        byte[] corrupt = Arrays.copyOf(value, random.nextInt(4) == 0 ? random.nextInt(value.length + 1) : value.length);
        if (corrupt.length == value.length && value.length > 0) {
            corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
        }
        return corrupt;
    }

    List<String> listColumns() {
        return spec.getColumnsList().stream()
                .map(column -> column.getName() + " " + column.getType().replace("`", ""))
                .toList();
    }

    /** Returns the leaf columns, as {@code PATH TYPE}, of the schema that {@code value} requests under add_column. */
    List<String> listRequestedColumns(byte[] value) {
        spec.setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN);
        Throwable error = catchThrowable(() -> stageValues(List.of(value)));
        assertThat(error).hasCauseInstanceOf(SchemaChangeException.class);
        Schema schema = SchemaParser.fromJson(((SchemaChangeException) error.getCause()).getSchemaJson());
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .map(field -> schema.findColumnName(field.fieldId()) + " " + field.type())
                .toList();
    }

    Result stageValues(List<byte[]> values) throws IOException {
        return stageRecords(values.stream()
                .map(value -> new ConsumerRecord<ByteBuffer, ByteBuffer>("parcels", 0, 0, null, ByteBuffer.wrap(value)))
                .toList());
    }

    Result stageRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) throws IOException {
        Schema schema = TableDefinition.parse(spec.build()).schema();
        Align align = Align.newBuilder()
                .setJobUuid("uuid")
                .setSpec(spec)
                .setLayout(TableLayout.newBuilder()
                        .addAllFormerFields(formerFields)
                        .setSchemaJson(SchemaParser.toJson(schema))
                        .setPartitionSpecJson(PartitionSpecParser.toJson(PartitionSpec.unpartitioned()))
                        .setDataLocation(directory.toString())
                        .setDeadLetterDataLocation(directory.toString()))
                .build();
        List<Payload> payloads = records.stream()
                .map(formats.createEncoder(options.format())::tryEncodeRecord)
                .toList();
        if (payloads.stream().anyMatch(Objects::isNull)) {
            // A schema is still being fetched.
            return stageRecords(records);
        }
        StagedEpoch staged;
        try (ParquetEpochStager stager = ParquetEpochStager.create(Map.of(), formats)) {
            StagingInput input = new StagingInput(payloads.size(), 1 << 20, () -> new PayloadCursor(payloads));
            staged = stager.stageEpoch(
                            new StagingRequest(align, 0, ++epoch, List.of(input), new StagingLimits(99, 1 << 20)))
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join();
        }
        Result result = new Result(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
        readFiles(staged.files(), schema, row -> result.rows.add(convertToCollections(row)));
        readFiles(staged.deadLetterFiles(), DeadLetterTable.SCHEMA, row -> {
            result.reasons.put((Long) row.get(3), (String) row.get(6));
            result.rawValues.put((Long) row.get(3), (ByteBuffer) row.get(5));
        });
        assertThat(result.rows.size() + result.reasons.size()).isEqualTo(records.size());
        return result;
    }

    private void readFiles(List<StagedFile> files, Schema schema, Consumer<Record> consumer) throws IOException {
        for (StagedFile file : files) {
            String location = StagedFileNames.getStagingLocation(directory.toString(), "uuid") + file.getName();
            try (CloseableIterable<Record> rows = Parquet.read(org.apache.iceberg.Files.localInput(location))
                    .project(schema)
                    .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
                    .build()) {
                rows.forEach(consumer);
            }
        }
    }

    /** A struct becomes a map without its null fields. */
    private static Object convertToCollections(Object value) {
        Map<Object, Object> converted = new HashMap<>();
        if (value instanceof Record record) {
            record.struct()
                    .fields()
                    .forEach(field -> converted.compute(
                            field.name(), (name, unused) -> convertToCollections(record.getField(field.name()))));
            return converted;
        }
        if (value instanceof Map<?, ?> map) {
            map.forEach((key, entry) -> converted.put(key, convertToCollections(entry)));
            return converted;
        }
        if (value instanceof List<?> list) {
            return list.stream().map(FormatFixture::convertToCollections).toList();
        }
        return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
}
