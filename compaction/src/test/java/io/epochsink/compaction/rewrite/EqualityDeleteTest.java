package io.epochsink.compaction.rewrite;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A rewrite omits exactly the rows that an equality delete names, for each key type and file format. */
class EqualityDeleteTest {
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();
    private static final int KEY_FIELD_ID = 2;

    record KeyType(String name, IntFunction<Object> createValue) {}

    static Stream<Arguments> listCases() {
        LocalDateTime time = LocalDateTime.of(2027, 1, 8, 9, 0);
        return Stream.of(
                        new KeyType("fixed[2]", index -> new byte[] {2, (byte) index}),
                        new KeyType("fixed[3]", index -> new byte[] {-1, 'a', (byte) index}),
                        new KeyType("binary", index -> ByteBuffer.wrap(new byte[] {2, (byte) index})),
                        new KeyType("uuid", index -> new UUID(-1, index)),
                        new KeyType("string", index -> "é" + index),
                        new KeyType("decimal(9,2)", index -> BigDecimal.valueOf(-index, 2)),
                        new KeyType("decimal(30,2)", index -> BigDecimal.valueOf(-index, 2)),
                        new KeyType("int", index -> index),
                        new KeyType("double", index -> index == 1 ? Double.NaN : index),
                        new KeyType("date", LocalDate::ofEpochDay),
                        new KeyType("time", LocalTime::ofSecondOfDay),
                        new KeyType("timestamp", time::plusSeconds),
                        new KeyType(
                                "timestamptz", index -> time.plusSeconds(index).atOffset(ZoneOffset.UTC)))
                .flatMap(type -> Stream.of(Arguments.of(type, "avro"), Arguments.of(type, "parquet")));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void rewriteOmitsTheRowsWithDeletedKeys(KeyType type, String format, @TempDir Path directory) throws IOException {
        assertDeletedKeysArePurged(type, format, directory, 0, 1, 3);
    }

    @Test
    void keysOfOneFileMayExceedTheHeap(@TempDir Path directory) throws IOException, InterruptedException {
        RewriteMemoryTest.assertWorkerSucceeds(
                WideKeyWorker.class, 300, directory.toString().getBytes(StandardCharsets.UTF_8), directory);
    }

    @Test
    void rewriteOmitsTheRowsOfAFileWithOverHalfAMillionKeys(@TempDir Path directory) throws IOException {
        int[] keyIndexes = IntStream.range(2, 500_003).toArray();
        keyIndexes[0] = 0;
        keyIndexes[keyIndexes.length - 1] = 1;

        assertDeletedKeysArePurged(new KeyType("int", index -> index), "avro", directory, keyIndexes);
    }

    /** Applies 400 MB of keys, of which the first and the last match rows. Its standard input names a directory. */
    static final class WideKeyWorker {
        private WideKeyWorker() {}

        public static void main(String[] arguments) throws IOException {
            int[] keyIndexes = IntStream.range(2, 4_000).toArray();
            keyIndexes[0] = 0;
            keyIndexes[keyIndexes.length - 1] = 1;
            assertDeletedKeysArePurged(
                    new KeyType("string", index -> index + "k".repeat(100_000)),
                    "avro",
                    Path.of(new String(System.in.readAllBytes(), StandardCharsets.UTF_8)),
                    keyIndexes);
        }
    }

    private static void assertDeletedKeysArePurged(
            KeyType type, String format, Path directory, int... deletedKeyIndexes) throws IOException {
        Schema schema = new Schema(optional(
                1,
                "parent",
                Types.StructType.of(optional(KEY_FIELD_ID, "key", Types.fromPrimitiveString(type.name())))));
        String root = "file:" + directory;
        TableLocations locations = new TableLocations(UUID.randomUUID().toString(), root, root, root);
        try (ObjectStorage storage = ObjectStorage.create(Map.of());
                ManifestRewriter rewriter = new ManifestRewriter(storage, 256 << 20)) {
            FileIO io = new ObjectStorageFileIO(storage);
            DataWriter<Record> data = Parquet.writeData(io.newOutputFile(locations.createFinalFileLocation(1)))
                    .schema(schema)
                    .withSpec(SPEC)
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            EqualityDeleteWriter<Record> deletes =
                    createDeleteWriter(io.newOutputFile(root + "/delete." + format), schema);
            try (data;
                    deletes) {
                // Key i has 2^i rows, so the purged row count identifies the purged keys.
                data.write(createRows(schema, type, 0, 1, 1, 2, 2, 2, 2));
                IntStream.of(deletedKeyIndexes).forEach(index -> deletes.write(createRows(schema, type, index)));
            }

            RewriteResult result = rewriter.rewrite(RewriteTask.newBuilder()
                    .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                    .setLocationsJson(locations.toJson())
                    .setSchemaJson(SchemaParser.toJson(schema))
                    .setSortOrderJson(SortOrderParser.toJson(SortOrder.unsorted()))
                    .addPartitionSpecsJson(PartitionSpecParser.toJson(SPEC))
                    .addInputs(writeManifest(
                            Manifests.createWriter(SPEC, io.newOutputFile(root + "/data.avro")), data.toDataFile(), 1))
                    .addDeleteManifests(writeManifest(
                            ManifestFiles.writeDeleteManifest(2, SPEC, io.newOutputFile(root + "/deletes.avro"), null),
                            deletes.toDeleteFile(),
                            2))
                    .setLevel(CompactionStage.FINAL.getLevel())
                    .setPurgesDeletedRows(true)
                    .setTargetFileBytes(1 << 20)
                    .build());

            assertThat(result.getPurgedRowCount()).isEqualTo(3);
        }
    }

    /** Index 0 stands for a null key. */
    private static List<Record> createRows(Schema schema, KeyType type, int... keyIndexes) {
        Record parent = GenericRecord.create(schema.findType("parent").asStructType());
        return IntStream.of(keyIndexes)
                .mapToObj(index -> index == 0
                        ? parent
                        : parent.copy("key", type.createValue().apply(index)))
                .map(value -> GenericRecord.create(schema).copy("parent", value))
                .toList();
    }

    private static EqualityDeleteWriter<Record> createDeleteWriter(OutputFile file, Schema schema) throws IOException {
        return file.location().endsWith(".avro")
                ? Avro.writeDeletes(file)
                        .rowSchema(schema)
                        .withSpec(SPEC)
                        .createWriterFunc(org.apache.iceberg.data.avro.DataWriter::create)
                        .equalityFieldIds(KEY_FIELD_ID)
                        .buildEqualityWriter()
                : Parquet.writeDeletes(file)
                        .rowSchema(schema)
                        .withSpec(SPEC)
                        .createWriterFunc(GenericParquetWriter::create)
                        .equalityFieldIds(KEY_FIELD_ID)
                        .buildEqualityWriter();
    }

    private static <F extends ContentFile<F>> ManifestInfo writeManifest(
            ManifestWriter<F> writer, F file, long sequenceNumber) throws IOException {
        try (writer) {
            writer.add(file);
        }
        return Manifests.toInfo(writer.toManifestFile()).toBuilder()
                .setSequenceNumber(sequenceNumber)
                .build();
    }
}
