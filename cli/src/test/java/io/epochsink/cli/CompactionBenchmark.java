package io.epochsink.cli;

import static org.apache.iceberg.types.Types.NestedField.optional;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.sun.management.OperatingSystemMXBean;
import io.epochsink.compaction.rewrite.ManifestRewriter;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.UUID;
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

/**
 * Stages rows, and then repeats their merge and their final encoding, with the CPU time of the whole process. The system
 * properties {@code write.*} are table properties, and {@code sorted=false} and {@code repeats} are options.
 *
 * <p>Usage: {@code CompactionBenchmark generator|parcels|wide ROWS ROWS_PER_FILE LOCATION [CATALOG_PROPERTIES]}
 */
public final class CompactionBenchmark {
    private static final int SLICES_PER_FILE = 125;
    private static final int SLICE_COUNT = 2_000;
    private static final EventModel EVENTS = EventModel.fromSpec(JobSpec.newBuilder()
            .setName("job-17")
            .setSource(SourceSpec.newBuilder().setType("generator").setOptionsJson("""
                    {"start_time": "2027-01-01T00:00:00Z", "events_per_second": 33000,
                     "payload_bytes": 270, "payload_bytes_p99": 1000}"""))
            .build());

    private CompactionBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int rowCount = Integer.parseInt(arguments[1]);
        Properties storageProperties = new Properties();
        if (arguments.length > 4) {
            storageProperties.load(new StringReader(Files.readString(Path.of(arguments[4]))));
        }
        try (ObjectStorage storage = ObjectStorage.create(Maps.fromProperties(storageProperties));
                ManifestRewriter rewriter =
                        new ManifestRewriter(storage, Runtime.getRuntime().maxMemory())) {
            RewriteTask merge =
                    stageFiles(storage, arguments[0], rowCount, Integer.parseInt(arguments[2]), arguments[3]);
            for (int repeat = Integer.getInteger("repeats", 3); repeat > 0; repeat--) {
                RewriteTask.Builder encoding =
                        merge.toBuilder().clearInputs().setLevel(CompactionStage.FINAL.getLevel());
                runTask("merge", rewriter, merge, rowCount).forEach(info -> encoding.addInputs(markCommitted(info)));
                runTask("final", rewriter, encoding.build(), rowCount);
                System.out.println();
            }
        }
    }

    private static List<ManifestInfo> runTask(String name, ManifestRewriter rewriter, RewriteTask task, int rowCount) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long cpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        RewriteResult result = rewriter.rewrite(task);
        System.out.printf(
                "%s: %.2f us of CPU and %.2f us elapsed per row, %,d bytes. ",
                name,
                (double) (system.getProcessCpuTime() - cpuNanos) / 1e3 / rowCount,
                (double) (System.nanoTime() - startNanos) / 1e3 / rowCount,
                result.getAddedBytes());
        return result.getLiveFilesList();
    }

    static RewriteTask stageFiles(ObjectStorage storage, String shape, int rowCount, int rowsPerFile, String root)
            throws IOException {
        Schema schema = new Schema(Streams.mapWithIndex(
                        createRow(shape, 0, rowsPerFile).stream(),
                        (value, index) -> optional(
                                (int) index + 1,
                                "c" + index,
                                Types.fromPrimitiveString(
                                        value instanceof Integer
                                                ? "int"
                                                : value.getClass().getSimpleName())))
                .toList());
        TableLocations locations = new TableLocations(UUID.randomUUID().toString(), root, root, root);
        ParquetLayout layout = new ParquetLayout(schema, Map.of());
        List<DataFile> files = IntStream.range(0, rowCount / rowsPerFile)
                .parallel()
                .mapToObj(index -> {
                    EncodedFile file = encodeFile(
                            layout,
                            IntStream.range(0, rowsPerFile)
                                    .mapToObj(row -> createRow(shape, index * rowsPerFile + row, rowsPerFile)));
                    String location = locations.createCompactedFileLocation(1);
                    storage.putObject(location, file.content());
                    return StagedFiles.toDataFile(
                            DataFiles.builder(PartitionSpec.unpartitioned()), location, file.description());
                })
                .toList();
        System.out.printf(
                "staged: %,d bytes%n",
                files.stream().mapToLong(DataFile::fileSizeInBytes).sum());
        ManifestWriter<DataFile> manifest = Manifests.createWriter(
                PartitionSpec.unpartitioned(), new ObjectStorageFileIO(storage).newOutputFile(root + "/staged.avro"));
        try (manifest) {
            manifest.addAll(files);
        }
        SortOrder order = Boolean.parseBoolean(System.getProperty("sorted", "true"))
                ? SortOrder.builderFor(schema).asc("c0").build()
                : SortOrder.unsorted();
        return RewriteTask.newBuilder()
                .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                .setLocationsJson(locations.toJson())
                .setSchemaJson(SchemaParser.toJson(schema))
                .setSortOrderJson(SortOrderParser.toJson(order))
                .addPartitionSpecsJson(PartitionSpecParser.toJson(PartitionSpec.unpartitioned()))
                .putAllWriteProperties(
                        Maps.filterKeys(Maps.fromProperties(System.getProperties()), key -> key.startsWith("write.")))
                .addInputs(markCommitted(Manifests.toInfo(manifest.toManifestFile())))
                .setLevel(CompactionStage.MERGED.getLevel())
                .setTargetFileBytes(512 << 20)
                .build();
    }

    static ManifestInfo markCommitted(ManifestInfo manifest) {
        return manifest.toBuilder().setSnapshotId(1).setSequenceNumber(1).build();
    }

    private static EncodedFile encodeFile(ParquetLayout layout, Stream<List<Object>> rows) {
        ColumnBatch batch = new ColumnBatch(layout);
        rows.forEach(row -> {
            for (int index = 0; index < row.size(); index++) {
                Object value = row.get(index);
                if (value.equals("")) {
                    batch.getColumn(index).writeLevels(0, 0);
                } else if (value instanceof String text) {
                    batch.getColumn(index).writeBytes(0, text.getBytes(StandardCharsets.US_ASCII), 0, text.length());
                } else if (value instanceof Integer number) {
                    batch.getColumn(index).writeInt(0, number);
                } else {
                    batch.getColumn(index)
                            .writeLong(
                                    0, value instanceof Double number ? Double.doubleToLongBits(number) : (Long) value);
                }
            }
            batch.commitRow(0);
        });
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        return writer.finishFile();
    }

    /** The first value is the key. An empty string stands for null. */
    static List<Object> createRow(String shape, int rowIndex, int rowsPerFile) {
        if (!shape.equals("generator")) {
            return createParcel(rowIndex, shape.equals("wide") ? 100 : 20);
        }
        int fileIndex = rowIndex / rowsPerFile;
        long epoch = (long) fileIndex * SLICES_PER_FILE / SLICE_COUNT;
        int rowsPerSlice = rowsPerFile / SLICES_PER_FILE + 1;
        int row = rowIndex % rowsPerFile;
        Event event = EVENTS.createEvent(
                (fileIndex * SLICES_PER_FILE + row / rowsPerSlice) % SLICE_COUNT,
                epoch * rowsPerSlice + row % rowsPerSlice);
        return List.of(
                event.entityId(),
                event.eventId(),
                event.job(),
                event.slice(),
                event.sourceOffset(),
                event.eventTimeMicros(),
                event.eventType(),
                event.amountCents(),
                event.distanceKm(),
                event.payload());
    }

    /** A row that compresses well: most values are from small sets, are skewed, follow from the key or are null. */
    private static List<Object> createParcel(int rowIndex, int columnCount) {
        SplittableRandom random = new SplittableRandom(rowIndex);
        int key = rowIndex / 20 + random.nextInt(300_000);
        SplittableRandom ofKey = new SplittableRandom(~key);
        List<Object> row = new ArrayList<>(
                List.of(
                        "MG" + (4_000_000_000L + key * 7L) + "GB",
                        new UUID(random.nextLong(), random.nextLong()).toString(),
                        1_800_000_000_000_000L + rowIndex / 33 * 1_000L,
                        ofKey.nextInt(200) + " Station Road " + ofKey.nextInt(900) + ", Town " + ofKey.nextInt(400)
                                + ", United Kingdom",
                        "{\"device\":\"handheld-" + random.nextInt(3_000) + "\",\"firmware\":\"4.2." + random.nextInt(5)
                                + "\",\"battery_percent\":" + random.nextInt(100)
                                + ",\"network\":\"lte\",\"status_text\":\"The parcel has been processed at the regional depot\"}"));
        while (row.size() < columnCount) {
            int skewed = (int) Math.pow(10 + row.size() * 10, random.nextDouble());
            row.add(
                    switch (row.size() % 7) {
                        case 0 -> "category-" + skewed;
                        case 1 -> (Object) skewed;
                        case 2 -> (Object) (long) ofKey.nextInt(20_000);
                        case 3 -> (Object) (ofKey.nextInt(3_000) / 100.0);
                        case 4 -> "service-level-" + ofKey.nextInt(6);
                        default -> random.nextInt(10) == 0 ? "exception code " + skewed : "";
                    });
        }
        return row;
    }
}
