package io.epochsink.table.audit;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Checks the data files of the head of {@code main}: each is listed once, exists, and the rows add up. */
final class LiveFileAuditor {
    private static final int FILES_PER_TASK = 64;

    private LiveFileAuditor() {}

    /** {@code externalRowCount} is the net number of rows that no job's watermark accounts for. */
    record Result(long fileCount, long rowCount, long externalRowCount) {}

    static Result auditFiles(
            LoadedTable table, List<ManifestInfo> manifests, ObjectStorage storage, Executor executor) {
        Map<String, Long> sizes = new TreeMap<>();
        AtomicLong rowCount = new AtomicLong();
        for (ManifestInfo manifest : manifests) {
            if (!manifest.getHoldsDeleteFiles()) {
                Manifests.forEachDataFile(
                        manifest,
                        new ObjectStorageFileIO(storage),
                        table.getMetadata().specsById(),
                        file -> {
                            if (sizes.put(file.location(), file.fileSizeInBytes()) != null) {
                                throw new DiscrepancyException(
                                        "data file " + file.location() + " is in the table twice");
                            }
                            rowCount.addAndGet(file.recordCount());
                        });
            }
        }
        long externalRowCount = checkRowCount(table, rowCount.get());
        List<CompletableFuture<Void>> checks = Lists.partition(List.copyOf(sizes.entrySet()), FILES_PER_TASK).stream()
                .map(files -> CompletableFuture.runAsync(
                        () -> files.forEach(file -> checkSize(storage, file.getKey(), file.getValue())), executor))
                .toList();
        checks.forEach(CompletableFuture::join);
        return new Result(sizes.size(), rowCount.get(), externalRowCount);
    }

    /** Compaction mixes epochs, so only the total can be compared. Each commit records what other clients changed. */
    private static long checkRowCount(LoadedTable table, long rowCount) {
        Lineage lineage = table.getLineage();
        long watermarkRowCount = table.getWatermarks().values().stream()
                .mapToLong(JobWatermark::rowCount)
                .sum();
        long actual = table.getHeadSnapshotId() == lineage.snapshotId() ? rowCount : lineage.rowCount();
        if (actual != lineage.watermarkRowCount() + lineage.externalRowCount()) {
            throw new DiscrepancyException(
                    "snapshot %d of table %s has %d rows, expected %d from the ledger and %d from other clients"
                            .formatted(
                                    lineage.snapshotId(),
                                    table.getName(),
                                    actual,
                                    lineage.watermarkRowCount(),
                                    lineage.externalRowCount()));
        }
        return rowCount - watermarkRowCount;
    }

    private static void checkSize(ObjectStorage storage, String location, long expectedBytes) {
        OptionalLong size = storage.getObjectSize(location);
        if (size.isEmpty()) {
            throw new DiscrepancyException("data file " + location + " is missing");
        }
        if (size.getAsLong() != expectedBytes) {
            throw new DiscrepancyException(
                    "data file %s has %d bytes, expected %d".formatted(location, size.getAsLong(), expectedBytes));
        }
    }
}
