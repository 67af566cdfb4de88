package io.epochsink.compaction.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four tables are compacted at once, in a child process with a small heap that exits if it runs out of memory. */
class RewriteMemoryTest {
    private static final int TABLE_COUNT = 4;

    /** String and binary columns alternate. A value is unique in its column, and is padded with a constant to {@code valueBytes}. */
    record Shape(int columnCount, int valueBytes, int partitionCount, int filesPerPartition, int rowsPerFile) {}

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "wide rows in many partitions, 2000, 8, 10, 1, 1, false, 100, 400",
        "wide rows with unique values, 2000, 4, 1, 2, 1000, false, 100, 800",
        "merge of compressible wide rows, 2000, 200, 1, 10, 50, false, 1, 400",
        "sort of large records in many partitions, 1, 100000, 8, 1, 500, true, 100, 400",
        "large compressible records in one file, 2, 500000, 1, 20, 30, false, 100, 400",
        "sort of very large records, 1, 4000000, 1, 30, 5, true, 100, 400"
    })
    void tasksStayWithinTheHeap(
            String name,
            int columnCount,
            int valueBytes,
            int partitionCount,
            int filesPerPartition,
            int rowsPerFile,
            boolean isSorted,
            int level,
            int heapMegabytes,
            @TempDir Path directory)
            throws IOException, InterruptedException {
        RewriteTask task = createTask(
                        new Shape(columnCount, valueBytes, partitionCount, filesPerPartition, rowsPerFile),
                        isSorted,
                        directory)
                .setLevel(level)
                .build();
        assertWorkerSucceeds(Worker.class, heapMegabytes, task.toByteArray(), directory);
    }

    static void assertWorkerSucceeds(Class<?> mainClass, int heapMegabytes, byte[] input, Path directory)
            throws IOException, InterruptedException {
        Path log = directory.resolve("worker.log");
        Process worker = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + heapMegabytes + "m",
                        "-XX:+UseG1GC",
                        "-XX:ActiveProcessorCount=4",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectInput(Files.write(directory.resolve("task"), input).toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(worker.waitFor(5, TimeUnit.MINUTES)).isTrue();
            assertThat(worker.exitValue()).as("%s", Files.readString(log)).isZero();
        } finally {
            worker.destroyForcibly();
        }
    }

    /** Executes the task on its standard input once for each table. */
    static final class Worker {
        private Worker() {}

        public static void main(String[] arguments) throws IOException {
            RewriteTask task = RewriteTask.parseFrom(System.in);
            try (ObjectStorage storage = ObjectStorage.create(Map.of());
                    RewriteExecutor executor = new LocalRewriteExecutor(storage, TABLE_COUNT)) {
                for (CompletableFuture<RewriteResult> result : Stream.generate(() -> executor.execute(task))
                        .limit(TABLE_COUNT)
                        .toList()) {
                    assertThat(Manifests.sumDataManifests(
                                    result.join().getLiveFilesList(), ManifestInfo::getAddedRowCount))
                            .isEqualTo(task.getInputs(0).getAddedRowCount());
                }
            }
        }
    }

    private static RewriteTask.Builder createTask(Shape shape, boolean isSorted, Path directory) throws IOException {
        Schema schema = new Schema(IntStream.rangeClosed(1, shape.columnCount())
                .mapToObj(id -> Types.NestedField.optional(
                        id, "c" + id, id % 2 == 1 ? Types.StringType.get() : Types.BinaryType.get()))
                .toList());
        PartitionSpec spec = PartitionSpec.builderFor(schema)
                .bucket("c1", shape.partitionCount())
                .build();
        String root = "file:" + directory;
        TableLocations locations = new TableLocations(UUID.randomUUID().toString(), root, root, root);
        try (ObjectStorage storage = ObjectStorage.create(Map.of())) {
            ManifestWriter<DataFile> manifest =
                    Manifests.createWriter(spec, new ObjectStorageFileIO(storage).newOutputFile(root + "/input.avro"));
            try (manifest) {
                for (int fileIndex = 0; fileIndex < shape.filesPerPartition(); fileIndex++) {
                    EncodedFile file = encodeFile(schema, shape, fileIndex * shape.rowsPerFile());
                    for (int partition = 0; partition < shape.partitionCount(); partition++) {
                        String location = locations.createCompactedFileLocation(1);
                        storage.putObject(location, file.content());
                        manifest.add(StagedFiles.toDataFile(
                                DataFiles.builder(spec).withPartitionValues(List.of(Integer.toString(partition))),
                                location,
                                file.description()));
                    }
                }
            }
            return RewriteTask.newBuilder()
                    .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                    .setLocationsJson(locations.toJson())
                    .setSchemaJson(SchemaParser.toJson(schema))
                    .setSortOrderJson(SortOrderParser.toJson(
                            isSorted ? SortOrder.builderFor(schema).desc("c1").build() : SortOrder.unsorted()))
                    .addPartitionSpecsJson(PartitionSpecParser.toJson(spec))
                    .addInputs(Manifests.toInfo(manifest.toManifestFile()))
                    .setTargetFileBytes(512 << 20);
        }
    }

    private static EncodedFile encodeFile(Schema schema, Shape shape, int firstRowIndex) {
        ParquetLayout layout = new ParquetLayout(schema, Map.of());
        ColumnBatch batch = new ColumnBatch(layout);
        for (int rowIndex = firstRowIndex; rowIndex < firstRowIndex + shape.rowsPerFile(); rowIndex++) {
            byte[] value = Strings.padEnd(Integer.toString(rowIndex), shape.valueBytes(), 'x')
                    .getBytes(StandardCharsets.UTF_8);
            for (int column = 0; column < shape.columnCount(); column++) {
                batch.getColumn(column).writeBytes(0, value, 0, value.length);
            }
            batch.commitRow(0);
        }
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        return writer.finishFile();
    }
}
