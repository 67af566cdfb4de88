package io.epochsink.cli;

import com.sun.management.OperatingSystemMXBean;
import io.epochsink.compaction.rewrite.ManifestRewriter;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.rows.StoredParquetFile;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.column.statistics.BinaryStatistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.api.Binary;

/**
 * The price of the key-range pass, and the bytes of the row groups whose bounds include a key, before and after it.
 *
 * <p>Usage: {@code KeyRangeBenchmark generator|parcels|wide ROWS ROWS_PER_FILE LOCATION TARGET_FILE_BYTES KEY_RANGE_FILES...}
 */
public final class KeyRangeBenchmark {
    private static final int KEY_COUNT = 50;

    private KeyRangeBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int rowCount = Integer.parseInt(arguments[1]);
        int rowsPerFile = Integer.parseInt(arguments[2]);
        List<Binary> keys = new ArrayList<>();
        for (long index = 0; index < KEY_COUNT; index++) {
            keys.add(Binary.fromString((String) CompactionBenchmark.createRow(
                            arguments[0], (int) (index * (rowCount - 997) / KEY_COUNT), rowsPerFile)
                    .get(0)));
        }
        try (ObjectStorage storage = ObjectStorage.create(Map.of());
                ManifestRewriter rewriter = new ManifestRewriter(
                        storage, (long) (0.6 * Runtime.getRuntime().maxMemory()))) {
            RewriteTask.Builder task =
                    CompactionBenchmark.stageFiles(storage, arguments[0], rowCount, rowsPerFile, arguments[3])
                            .toBuilder()
                            .setLevel(CompactionStage.FINAL.getLevel())
                            .setTargetFileBytes(Long.parseLong(arguments[4]));
            List<ManifestInfo> finalManifests = measurePass(storage, rewriter, task.build(), rowCount, keys);
            task.clearInputs()
                    .addAllInputs(finalManifests)
                    .setLevel(CompactionStage.KEY_RANGE_FINISHED_LEVEL)
                    .setInactiveSequenceNumber(1);
            for (int index = 5; index < arguments.length; index++) {
                measurePass(
                        storage,
                        rewriter,
                        task.setKeyRangeFileCount(Integer.parseInt(arguments[index]))
                                .build(),
                        rowCount,
                        keys);
            }
        }
    }

    private static List<ManifestInfo> measurePass(
            ObjectStorage storage, ManifestRewriter rewriter, RewriteTask task, int rowCount, List<Binary> keys) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long cpuNanos = system.getProcessCpuTime();
        List<ManifestInfo> manifests = runTasks(rewriter, task);
        double microsPerRow = (double) (system.getProcessCpuTime() - cpuNanos) / 1e3 / rowCount;
        List<DataFile> files = new ArrayList<>();
        for (ManifestInfo manifest : manifests) {
            VerifiedManifest.download(manifest, new ObjectStorageFileIO(storage))
                    .forEachDataFile(
                            Map.of(0, PartitionSpec.unpartitioned()), List.of("*"), file -> files.add(file.copy()));
        }
        System.out.printf(
                "key-range-files %d: %.2f us of CPU per row, %d files of %,d bytes, %,d bytes for one key%n",
                task.getKeyRangeFileCount(),
                microsPerRow,
                files.size(),
                files.stream().mapToLong(DataFile::fileSizeInBytes).sum(),
                files.stream()
                                .mapToLong(file -> sumMatchingBytes(storage, file, keys))
                                .sum()
                        / keys.size());
        return manifests;
    }

    /** Also runs the tasks for the pending manifests of {@code task}. */
    private static List<ManifestInfo> runTasks(ManifestRewriter rewriter, RewriteTask task) {
        List<ManifestInfo> manifests = new ArrayList<>();
        for (ManifestInfo output : rewriter.rewrite(task).getLiveFilesList()) {
            ManifestInfo committed = CompactionBenchmark.markCommitted(output);
            CompactionStage stage = CompactionStage.ofLevel(TableLocations.getManifestLevel(output.getLocation()));
            manifests.addAll(
                    stage == CompactionStage.PENDING || stage == CompactionStage.KEY_RANGE_PENDING
                            ? runTasks(
                                    rewriter,
                                    task.toBuilder()
                                            .clearInputs()
                                            .addInputs(committed)
                                            .build())
                            : List.of(committed));
        }
        return manifests;
    }

    private static long sumMatchingBytes(ObjectStorage storage, DataFile file, List<Binary> keys) {
        long totalBytes = 0;
        for (BlockMetaData rowGroup : new StoredParquetFile(storage, file)
                .openReader(options -> options)
                .getRowGroups()) {
            BinaryStatistics bounds =
                    (BinaryStatistics) rowGroup.getColumns().get(0).getStatistics();
            totalBytes += rowGroup.getCompressedSize()
                    * keys.stream()
                            .filter(key -> bounds.compareMinToValue(key) <= 0 && bounds.compareMaxToValue(key) >= 0)
                            .count();
        }
        return totalBytes;
    }
}
