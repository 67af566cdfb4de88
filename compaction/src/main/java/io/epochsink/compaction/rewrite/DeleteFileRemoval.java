package io.epochsink.compaction.rewrite;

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
    RewriteResult removeUnusedFiles() throws IOException {
        DeletedRows deletes = context.readDeletes(context.task().getInputsList());
        List<String> affected = context.task().getUnaffectedManifestsList().stream()
                .filter(manifest -> mayHaveDeletedRows(manifest, deletes))
                .map(ManifestInfo::getLocation)
                .toList();
        return affected.isEmpty()
                ? writeRemovedEntries()
                : RewriteResult.newBuilder()
                        .addAllAffectedManifestLocations(affected)
                        .build();
    }

    private boolean mayHaveDeletedRows(ManifestInfo manifest, DeletedRows deletes) {
        List<DataFile> files = new ArrayList<>();
        Manifests.forEachDataFile(manifest, context.io(), context.specs(), files::add);
        files.removeIf(file -> deletes.findCandidates(file).isEmpty());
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
