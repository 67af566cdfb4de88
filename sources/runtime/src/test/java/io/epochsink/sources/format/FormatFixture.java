package io.epochsink.sources.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.kafkabroker.FakeRegistry;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.sources.binding.InitialColumns;
import io.epochsink.sources.binding.SchemaFileDeclarations;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.storage.DeadLetterTable;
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
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Stages Kafka records of one job as Parquet files, and reads those with Iceberg's own reader. */
final class FormatFixture {
    /** {@code reasons} and {@code rawValues} describe the dead letters, by offset. */
    record Result(List<Object> rows, Map<Long, String> reasons, Map<Long, ByteBuffer> rawValues) {}

    int maxRequestCount = 3;
    /** Whether the epoch must leave some of the records to a later one. */
    boolean expectsPartialEpoch;
    /** Whether each epoch is the first of its round, which defers a schema change after a slice's first record. */
    boolean startsRound;
    /** The index of the first record of partition 1. */
    int secondSliceIndex = Integer.MAX_VALUE;

    private final String jobUuid = UUID.randomUUID().toString();
    final JobSpec.Builder spec = JobSpec.newBuilder().setName("parcels").setTable("test.parcels");
    RecordFormats formats = new RecordFormats(FakeRegistry.CLIENT_PROPERTIES);
    private final Path directory;
    private final KafkaOptions options;
    final EvolvingTable table;
    /** Of the records that are staged. */
    String topic;
    /** The options under which the source has logged those records. */
    KafkaOptions loggedSource;

    /** The value of {@code Report.found_mappings} for the last epoch. */
    BitSet foundMappings = new BitSet();

    private int epoch;

    /** Without {@code columns}, each of the form {@code NAME TYPE}, the table is derived from the source's schema. */
    FormatFixture(Path directory, Map<String, Object> sourceKeys, String... columns) {
        this(directory, sourceKeys, null, columns);
    }

    private FormatFixture(
            Path directory, Map<String, Object> sourceKeys, EvolvingTable existingTable, String[] columns) {
        this.directory = directory;
        ObjectNode source = new ObjectMapper().valueToTree(sourceKeys);
        source.putIfAbsent("topic", source.textNode("parcels"));
        spec.setSource(SourceSpecs.resolveSpec(source.put("type", "kafka"), directory, Instant.EPOCH));
        options = (KafkaOptions) SourceSpecs.parseOptions(spec.getSource());
        for (String column : columns) {
            spec.addColumnsBuilder().setName(column.split(" ", 2)[0]).setType(column.split(" ", 2)[1]);
        }
        if (columns.length == 0 && existingTable == null) {
            spec.addAllColumns(InitialColumns.deriveColumns(options, FakeRegistry.CLIENT_PROPERTIES));
        }
        table = existingTable == null ? new EvolvingTable(spec.build()) : existingTable;
        topic = options.topics().get(0);
        loggedSource = options;
    }

    /** Returns a job in another process, with the same table and policies. */
    FormatFixture addJob(String name, Map<String, Object> sourceKeys) {
        FormatFixture job = new FormatFixture(directory, sourceKeys, table, new String[0]);
        job.spec.setName(name).setUnknownFieldPolicy(spec.getUnknownFieldPolicy());
        return job;
    }

    /** Returns this job after {@code job update}. */
    FormatFixture replaceSource(Map<String, Object> sourceKeys) {
        FormatFixture updated = addJob(spec.getName(), sourceKeys);
        updated.storeDeclarations();
        return updated;
    }

    private void storeDeclarations() {
        SchemaFileDeclarations.parseSpec(spec.build())
                .flatMap(declarations ->
                        declarations.addDeclarations(table.identitiesByJob.getOrDefault(spec.getName(), "")))
                .ifPresent(json -> table.identitiesByJob.put(spec.getName(), json));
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

    /** Returns the rows of {@code values}, none of which may be a dead letter. */
    List<Object> listRows(byte[]... values) throws IOException {
        Result result = stageValues(values);
        assertThat(result.reasons).isEmpty();
        return result.rows;
    }

    /** Returns why {@code value} is a dead letter. */
    String getReason(byte[] value) throws IOException {
        Result result = stageValues(value);
        assertThat(result.rows).isEmpty();
        return result.reasons.get(0L);
    }

    Result stageValues(byte[]... values) throws IOException {
        return stageValues(List.of(values));
    }

    Result stageValues(List<byte[]> values) throws IOException {
        return stageRecords(values.stream()
                .map(value -> new ConsumerRecord<ByteBuffer, ByteBuffer>(topic, 0, 0, null, ByteBuffer.wrap(value)))
                .toList());
    }

    /** Stages the records again after each change of the table that they request. */
    Result stageRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) throws IOException {
        for (int requestCount = 0; ; requestCount++) {
            assertThat(requestCount).as("requests for one epoch").isLessThanOrEqualTo(maxRequestCount);
            try {
                return stagePayloads(encodeRecords(records));
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof SchemaChangeException request)) {
                    throw e;
                }
                table.applyRequest(spec.getName(), request);
            }
        }
    }

    /** Returns the payloads that a source logs for the table's current columns. */
    List<Payload> encodeRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        PayloadEncoder encoder = formats.createEncoder(
                loggedSource, table.createLayout(spec.getName()).build());
        return records.stream()
                .map(record -> Objects.requireNonNullElseGet(
                        encoder.tryEncodeRecord(record),
                        () -> await().pollInSameThread()
                                .pollInterval(Duration.ofMillis(5))
                                .atMost(Duration.ofMinutes(2))
                                .until(() -> encoder.tryEncodeRecord(record), Objects::nonNull)))
                .toList();
    }

    Result stagePayloads(List<Payload> payloads) throws IOException {
        Schema schema = table.metadata.schema();
        Align align = Align.newBuilder()
                .setJobUuid(jobUuid)
                .setSpec(spec)
                .addSlices(Slice.newBuilder().setName(topic + "-0"))
                .addSlices(Slice.newBuilder().setName(topic + "-1"))
                .setResumeEpoch(startsRound ? epoch + 1 : 0)
                .setLayout(table.createLayout(spec.getName())
                        .setDataLocation(directory.toString())
                        .setDeadLetterDataLocation(directory.toString()))
                .build();
        StagedEpoch staged;
        try (ParquetEpochStager stager = ParquetEpochStager.create(Map.of(), formats)) {
            StagingInput input =
                    new StagingInput(payloads.size(), 1 << 20, () -> new PayloadCursor(payloads, secondSliceIndex));
            staged = stager.stageEpoch(
                            new StagingRequest(align, 0, ++epoch, List.of(input), new StagingLimits(99, 1 << 20)))
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join();
        }
        foundMappings = BitSet.valueOf(staged.foundMappings().toByteArray());
        Result result = new Result(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
        readFiles(staged.files(), schema, row -> result.rows.add(convertToCollections(row)));
        readFiles(staged.deadLetterFiles(), DeadLetterTable.SCHEMA, row -> {
            result.reasons.put((Long) row.get(3), (String) row.get(6));
            result.rawValues.put((Long) row.get(3), (ByteBuffer) row.get(5));
        });
        int stagedCount = result.rows.size() + result.reasons.size();
        if (expectsPartialEpoch) {
            assertThat(stagedCount).isStrictlyBetween(0, payloads.size());
        } else {
            assertThat(stagedCount).isEqualTo(payloads.size());
        }
        return result;
    }

    private void readFiles(List<StagedFile> files, Schema schema, Consumer<Record> consumer) throws IOException {
        for (StagedFile file : files) {
            String location = StagedFileNames.getStagingLocation(directory.toString(), jobUuid) + file.getName();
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
