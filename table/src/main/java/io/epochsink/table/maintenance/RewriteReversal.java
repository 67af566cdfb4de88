package io.epochsink.table.maintenance;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CommittedRewrite;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.SnapshotFiles;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/** Checks the outputs of {@code rewrite} in {@code table}, and prepares its reversal. Methods block. */
public record RewriteReversal(
        ObjectStorage storage,
        Executor executor,
        LoadedTable table,
        List<ManifestInfo> headManifests,
        CommittedRewrite rewrite) {

    /** Returns a manifest or data file that the rewrite has added, the head references, and storage lacks. */
    public Optional<String> findMissingOutput() {
        List<ManifestInfo> outputs = rewrite.listOutputs(headManifests);
        List<ManifestInfo> readManifests = new ArrayList<>();
        List<ManifestInfo> mergedManifests = new ArrayList<>();
        outputs.forEach(manifest -> (manifest.getAddedFileCount() > 0 ? readManifests : mergedManifests).add(manifest));
        if (outputs.size() != rewrite.outputCount()) {
            // Another client may have moved the outputs into its own manifests.
            headManifests.stream()
                    .filter(manifest -> manifest.getSequenceNumber() > rewrite.sequenceNumber()
                            && manifest.getExistingFileCount() > 0)
                    .forEach(readManifests::add);
        }
        return SnapshotFiles.findMissingManifest(storage, executor, mergedManifests)
                .or(() -> SnapshotFiles.findMissingFile(storage, executor, table, readManifests, this::isOutput));
    }

    /** Throws {@link IllegalStateException} if the inputs cannot replace the outputs. */
    public Rewrite prepareReversal(long lease) {
        try {
            return reverseManifests(lease);
        } catch (IllegalStateException changedByOtherClient) {
            return new PartitionReversal(this, lease).prepareReversal();
        }
    }

    /** It needs no file of the rewrite's snapshot. */
    private Rewrite reverseManifests(long lease) {
        String list = rewrite.baseManifestList();
        Rewrite reversal = rewrite.createReversal(
                table.getVersion(), ManifestLists.parseList(list, storage.getObject(list)), headManifests, lease);
        Optional<String> missingInput = SnapshotFiles.findMissingFile(
                storage, executor, table, reversal.result().getLiveFilesList(), file -> true);
        checkState(missingInput.isEmpty(), "its input %s is missing too", missingInput.orElse(""));
        List<ManifestInfo> deleteManifests = Rewrite.ManifestIndex.create(headManifests).deleteManifests().stream()
                .filter(manifest -> manifest.getSequenceNumber() > rewrite.sequenceNumber())
                .toList();
        checkState(
                !RewriteFiles.hasConflict(new ObjectStorageFileIO(storage), table, reversal, deleteManifests),
                "another client has deleted rows of its outputs by position");
        RewriteResult.Builder result = reversal.result().toBuilder();
        for (ManifestInfo removal : writeRemovals(reversal.task().getInputsList(), lease)) {
            // A manifest has one partition spec, and one without live files may be among live_files.
            if (result.hasRemovedFiles()) {
                result.addLiveFiles(removal);
            } else {
                result.setRemovedFiles(removal);
            }
        }
        return new Rewrite(reversal.tableUuid(), reversal.task(), result.build(), reversal.checkedDeleteManifests())
                .withCheckedDeletes(deleteManifests);
    }

    private boolean isOutput(ContentFile<?> file) {
        return Objects.equals(file.fileSequenceNumber(), rewrite.sequenceNumber());
    }

    /** Writes the outputs as {@code DELETED} entries, by which another client's concurrent delete of their rows fails its validation. */
    private List<ManifestInfo> writeRemovals(List<ManifestInfo> outputs, long lease) {
        return Multimaps.index(outputs, ManifestInfo::getSpecId).asMap().entrySet().stream()
                .filter(spec -> spec.getValue().stream().anyMatch(manifest -> manifest.getAddedFileCount() > 0))
                .map(spec -> writeRemoval(spec.getKey(), spec.getValue(), lease))
                .toList();
    }

    private ManifestInfo writeRemoval(int specId, Collection<ManifestInfo> outputs, long lease) {
        FileIO io = new ObjectStorageFileIO(storage);
        String location = table.getLocations().createRewrittenManifestLocation(lease, CompactionStage.OPEN.getLevel());
        ManifestWriter<DataFile> writer =
                Manifests.createWriter(table.getMetadata().spec(specId), io.newOutputFile(location));
        try (writer) {
            for (ManifestInfo manifest : outputs) {
                try {
                    VerifiedManifest.download(manifest, io)
                            .forEachDataFile(table.getMetadata().specsById(), List.of("*"), file -> {
                                if (isOutput(file)) {
                                    writer.delete(
                                            file, requireNonNull(file.dataSequenceNumber()), file.fileSequenceNumber());
                                }
                            });
                } catch (NotFoundException missingManifest) {
                    // No client can have found its files.
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write manifest " + location, e);
        }
        return Manifests.toInfo(writer.toManifestFile());
    }
}
