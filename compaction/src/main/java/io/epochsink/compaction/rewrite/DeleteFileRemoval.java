package io.epochsink.compaction.rewrite;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;

/**
 * The execution of one task whose inputs are delete manifests. It relies on no earlier purge: it applies the delete files
 * to every data file that they may affect, and removes them only if they name no row.
 */
record DeleteFileRemoval(TaskContext context, GroupCompactor compactor) {
    /** A few minutes of reading key columns. A further task continues the verification. */
    private static final long MAX_SCANNED_ROWS = 500_000_000;

    private static final int FILES_PER_BATCH = 16;

    RewriteResult removeUnusedFiles() throws IOException {
        DeletedRows deletes = context.readDeletes(context.task().getInputsList());
        long verifiedCount = context.task().getVerifiedFileCount();
        long scannedRowCount = 0;
        long manifestStart = 0;
        for (ManifestInfo manifest : context.task().getUnaffectedManifestsList()) {
            for (List<DataFile> batch :
                    Lists.partition(readFiles(manifest, verifiedCount - manifestStart), FILES_PER_BATCH)) {
                if (scannedRowCount >= getMaxScannedRows()) {
                    return RewriteResult.newBuilder()
                            .setVerifiedFileCount(verifiedCount)
                            .build();
                }
                List<DataFile> candidates = batch.stream()
                        .filter(file -> !deletes.findCandidates(file).isEmpty())
                        .toList();
                if (mayHaveDeletedRows(candidates, deletes)) {
                    return RewriteResult.newBuilder()
                            .addAffectedManifestLocations(manifest.getLocation())
                            .build();
                }
                scannedRowCount +=
                        candidates.stream().mapToLong(DataFile::recordCount).sum();
                verifiedCount += batch.size();
            }
            manifestStart += ManifestCounts.countLiveFiles(manifest);
        }
        return writeRemovedEntries();
    }

    /** Like the work of other tasks, it scales with the target file size. */
    private long getMaxScannedRows() {
        return Longs.constrainToRange(context.task().getTargetFileBytes(), 1, MAX_SCANNED_ROWS);
    }

    private List<DataFile> readFiles(ManifestInfo manifest, long skippedCount) {
        List<DataFile> files = new ArrayList<>();
        if (skippedCount < ManifestCounts.countLiveFiles(manifest)) {
            Manifests.forEachDataFile(manifest, context.io(), context.specs(), files::add);
        }
        return files.stream().skip(skippedCount).toList();
    }

    private boolean mayHaveDeletedRows(List<DataFile> files, DeletedRows deletes) {
        return !files.stream()
                        .allMatch(file -> context.locations().isOwnFile(file.location()) && deletes.canResolve(file))
                || compactor.hasDeletedRows(context, files, deletes);
    }

    private RewriteResult writeRemovedEntries() throws IOException {
        RewriteResult.Builder result = RewriteResult.newBuilder();
        ManifestWriter<DeleteFile> writer = ManifestFiles.writeDeleteManifest(
                Manifests.TABLE_FORMAT_VERSION,
                context.getInputSpec(),
                context.createManifestFile(context.task().getLevel()),
                null);
        try (writer) {
            for (DeleteFile file :
                    DeleteFiles.readManifests(context.task().getInputsList(), context.io(), context.specs())) {
                writer.delete(file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber());
                result.setRemovedBytes(result.getRemovedBytes() + file.fileSizeInBytes());
                if (DeleteFiles.isEqualityDelete(file)) {
                    result.setRemovedEqualityDeleteCount(result.getRemovedEqualityDeleteCount() + file.recordCount());
                } else {
                    result.setRemovedPositionDeleteCount(result.getRemovedPositionDeleteCount() + file.recordCount());
                }
            }
        }
        return result.setRemovedFiles(Manifests.toInfo(writer.toManifestFile())).build();
    }
}
