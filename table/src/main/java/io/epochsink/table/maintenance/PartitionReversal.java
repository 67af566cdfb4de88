package io.epochsink.table.maintenance;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CommittedRewrite;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.SnapshotFiles;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.PartitionSet;

/**
 * Reverses a rewrite only in the partitions that lack an output, file by file, and so keeps what other clients have changed since. No
 * rewrite moves a row to another partition. Unlike {@link RewriteReversal}, it needs the rewrite's own manifests. Methods block.
 */
final class PartitionReversal {
    private final ObjectStorage storage;
    private final FileIO io;
    private final Executor executor;
    private final LoadedTable table;
    private final Map<Integer, PartitionSpec> specs;
    private final List<ManifestInfo> headManifests;
    private final CommittedRewrite rewrite;
    private final long lease;
    private final RewriteTask.Builder task = RewriteTask.newBuilder();
    private final RewriteResult.Builder result = RewriteResult.newBuilder().setIsReversal(true);

    PartitionReversal(RewriteReversal source, long lease) {
        storage = source.storage();
        io = new ObjectStorageFileIO(storage);
        executor = source.executor();
        table = source.table();
        specs = table.getMetadata().specsById();
        headManifests = source.headManifests();
        rewrite = source.rewrite();
        this.lease = lease;
    }

    /** Throws {@link IllegalStateException} if another client has changed an output in such a partition. */
    Rewrite prepareReversal() {
        Rewrite.ManifestIndex head = Rewrite.ManifestIndex.create(headManifests);
        Map<ManifestInfo, List<DataFile>> liveOutputs = readDataFiles(
                head.dataManifests().stream()
                        .filter(manifest -> manifest.getSequenceNumber() >= rewrite.sequenceNumber())
                        .toList(),
                this::isOutput);
        PartitionSet partitions = PartitionSet.create(specs);
        SnapshotFiles.listMissingFiles(storage, executor, flattenFiles(liveOutputs))
                .forEach(file -> partitions.add(file.specId(), file.partition()));
        checkState(!partitions.isEmpty(), "none of its data files is missing");
        Predicate<DataFile> isAffected = file -> partitions.contains(file.specId(), file.partition());

        List<DataFile> resultFiles = flattenFiles(readDataFiles(listOutputManifests(), isAffected));
        List<DataFile> outputs = resultFiles.stream().filter(this::isOutput).toList();
        List<DeleteFile> headDeletes = DeleteFiles.readManifests(head.deleteManifests(), io, specs);
        checkUnchanged(outputs, flattenFiles(liveOutputs), headDeletes);

        List<ManifestInfo> baseManifests = readList(rewrite.baseManifestList());
        Rewrite.ManifestIndex replaced = Rewrite.ManifestIndex.create(rewrite.listInputs(baseManifests));
        Set<String> resultLocations = getLocations(resultFiles);
        Map<ManifestInfo, List<DataFile>> inputs = readDataFiles(
                replaced.dataManifests(), isAffected.and(file -> !resultLocations.contains(file.location())));
        checkPresent(flattenFiles(inputs));
        long returnedRowCount = countRows(flattenFiles(inputs)) - countRows(outputs);
        checkState(
                returnedRowCount >= 0 && returnedRowCount <= rewrite.purgedRowCount(),
                "the inputs in %s have another row count than the outputs",
                rewrite.baseManifestList());
        result.setPurgedRowCount(-returnedRowCount);

        if (returnedRowCount > 0) {
            // A delete manifest that the rewrite's snapshot dropped named no row of the inputs.
            List<ManifestInfo> applied =
                    new ArrayList<>(Rewrite.ManifestIndex.create(baseManifests).deleteManifests());
            applied.removeAll(replaced.deleteManifests());
            restoreDeleteFiles(applied, flattenFiles(inputs), getLocations(headDeletes));
        }
        inputs.forEach(this::restoreInputs);
        liveOutputs.forEach((manifest, files) ->
                removeOutputs(manifest, files.stream().filter(isAffected).toList()));
        task.addAllDeleteManifests(head.deleteManifests())
                .setPlannedSequenceNumber(
                        table.getVersion().lastSequenceNumber().value())
                .setMaxBaseSequenceNumber(lease);
        Rewrite reversal = new Rewrite(
                table.getVersion().uuid(), task.build(), result.build(), Rewrite.getLocations(head.deleteManifests()));
        reversal.findValidationError().ifPresent(error -> {
            throw new IllegalStateException(error);
        });
        return reversal;
    }

    private boolean isOutput(DataFile file) {
        return Objects.equals(file.fileSequenceNumber(), rewrite.sequenceNumber());
    }

    private List<ManifestInfo> listOutputManifests() {
        List<ManifestInfo> outputs = rewrite.listOutputs(headManifests);
        if (outputs.size() != rewrite.outputCount()) {
            Snapshot snapshot = table.getMetadata().snapshot(rewrite.snapshotId());
            checkState(snapshot != null, "snapshot %s has expired", rewrite.snapshotId());
            outputs = rewrite.listOutputs(readList(requireNonNull(snapshot).manifestListLocation()));
        }
        checkState(outputs.size() == rewrite.outputCount(), "snapshot %s lacks a manifest", rewrite.snapshotId());
        return Rewrite.ManifestIndex.create(outputs).dataManifests();
    }

    /** A row of an output has no known position in the inputs. */
    private void checkUnchanged(List<DataFile> outputs, List<DataFile> liveOutputs, List<DeleteFile> headDeletes) {
        checkState(
                getLocations(liveOutputs).containsAll(getLocations(outputs)),
                "another client has removed an output in the partition of the missing one");
        DeletedRows deletes = openDeletes(headDeletes.stream()
                .filter(delete -> !DeleteFiles.isEqualityDelete(delete))
                .toList());
        checkState(
                outputs.stream().allMatch(file -> deletes.findCandidates(file).isEmpty()),
                "another client has deleted rows by position in the partition of the missing output");
    }

    private void checkPresent(List<? extends ContentFile<?>> files) {
        Set<String> missing = getLocations(SnapshotFiles.listMissingFiles(storage, executor, files));
        checkState(
                missing.isEmpty(),
                "its inputs are missing too: %s",
                missing.stream().limit(3).toList());
    }

    /** Another client drops a delete file once the rewrite has purged its rows, which return with {@code inputs}. */
    private void restoreDeleteFiles(List<ManifestInfo> manifests, List<DataFile> inputs, Set<String> liveLocations) {
        for (ManifestInfo manifest : manifests) {
            VerifiedManifest content = VerifiedManifest.download(manifest, io);
            DeletedRows dropped = openDeletes(content.readDeleteFiles(specs).stream()
                    .filter(delete -> !liveLocations.contains(delete.location()))
                    .toList());
            List<DeleteFile> files = inputs.stream()
                    .flatMap(input -> dropped.findCandidates(input).stream())
                    .distinct()
                    .toList();
            if (files.isEmpty()) {
                continue;
            }
            checkPresent(files);
            List<Long> snapshotIds = content.readSnapshotIds();
            writeManifest(
                    ManifestFiles.writeDeleteManifest(
                            Manifests.TABLE_FORMAT_VERSION, getSpec(manifest), createFile(manifest), null),
                    writer -> files.forEach(file -> copyEntry(writer, file, snapshotIds)),
                    result::addLiveFiles);
            for (DeleteFile file : files) {
                if (DeleteFiles.isEqualityDelete(file)) {
                    result.setRemovedEqualityDeleteCount(result.getRemovedEqualityDeleteCount() - file.recordCount());
                } else {
                    result.setRemovedPositionDeleteCount(result.getRemovedPositionDeleteCount() - file.recordCount());
                }
            }
            result.setAddedBytes(result.getAddedBytes() + sumBytes(files));
        }
    }

    private void restoreInputs(ManifestInfo manifest, List<DataFile> inputs) {
        copyEntries(manifest, getLocations(inputs)::contains);
        result.setAddedBytes(result.getAddedBytes() + sumBytes(inputs));
    }

    /** The outputs become {@code DELETED} entries, by which another client's concurrent delete of their rows fails its validation. */
    private void removeOutputs(ManifestInfo manifest, List<DataFile> outputs) {
        if (outputs.isEmpty()) {
            return;
        }
        task.addInputs(manifest);
        copyEntries(manifest, Predicate.not(getLocations(outputs)::contains));
        writeManifest(
                Manifests.createWriter(getSpec(manifest), createFile(manifest)),
                writer -> outputs.forEach(file ->
                        writer.delete(file, requireNonNull(file.dataSequenceNumber()), file.fileSequenceNumber())),
                result.hasRemovedFiles() ? result::addLiveFiles : result::setRemovedFiles);
        result.setRemovedBytes(result.getRemovedBytes() + sumBytes(outputs));
    }

    private void copyEntries(ManifestInfo manifest, Predicate<String> isCopied) {
        VerifiedManifest content = VerifiedManifest.download(manifest, io);
        List<Long> snapshotIds = content.readSnapshotIds();
        writeManifest(
                Manifests.createWriter(getSpec(manifest), createFile(manifest)),
                writer -> content.forEachDataFile(specs, List.of("*"), file -> {
                    if (isCopied.test(file.location())) {
                        copyEntry(writer, file, snapshotIds);
                    }
                }),
                copy -> {
                    if (copy.getExistingFileCount() > 0) {
                        result.addLiveFiles(copy);
                    }
                });
    }

    private static <F extends ContentFile<F>> void copyEntry(ManifestWriter<F> writer, F file, List<Long> snapshotIds) {
        writer.existing(
                file,
                snapshotIds.get(Math.toIntExact(requireNonNull(file.pos()))),
                requireNonNull(file.dataSequenceNumber()),
                file.fileSequenceNumber());
    }

    private static <F extends ContentFile<F>> void writeManifest(
            ManifestWriter<F> writer, Consumer<ManifestWriter<F>> addEntries, Consumer<ManifestInfo> onStored) {
        try (writer) {
            addEntries.accept(writer);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a manifest of the reversal", e);
        }
        onStored.accept(Manifests.toInfo(writer.toManifestFile()));
    }

    /** The copy of an entry would lose a partition value whose type is unknown or not portable. */
    private PartitionSpec getSpec(ManifestInfo manifest) {
        PartitionSpec spec = requireNonNull(specs.get(manifest.getSpecId()));
        checkState(
                Manifests.hasSourceColumns(spec, table.getMetadata().schema())
                        && TableChecks.findUnportableField(spec).isEmpty(),
                "the partition values of %s cannot be copied",
                manifest.getLocation());
        return spec;
    }

    private OutputFile createFile(ManifestInfo source) {
        int level = Math.max(TableLocations.getManifestLevel(source.getLocation()), CompactionStage.MERGED.getLevel());
        return io.newOutputFile(table.getLocations().createRewrittenManifestLocation(lease, level));
    }

    private DeletedRows openDeletes(List<DeleteFile> files) {
        return new DeletedRows(storage, List.of(table.getMetadata().schema()), new DeleteFiles(files, specs));
    }

    private List<ManifestInfo> readList(String location) {
        return ManifestLists.parseList(location, storage.getObject(location));
    }

    /** Omits the manifests without a selected file. */
    private Map<ManifestInfo, List<DataFile>> readDataFiles(
            List<ManifestInfo> manifests, Predicate<DataFile> isSelected) {
        Map<ManifestInfo, List<DataFile>> filesByManifest = new LinkedHashMap<>();
        for (ManifestInfo manifest : manifests) {
            VerifiedManifest.download(manifest, io).forEachDataFile(specs, List.of("*"), file -> {
                if (isSelected.test(file)) {
                    filesByManifest
                            .computeIfAbsent(manifest, unused -> new ArrayList<>())
                            .add(file.copyWithoutStats());
                }
            });
        }
        return filesByManifest;
    }

    private static List<DataFile> flattenFiles(Map<ManifestInfo, List<DataFile>> filesByManifest) {
        return filesByManifest.values().stream().flatMap(List::stream).toList();
    }

    private static Set<String> getLocations(Collection<? extends ContentFile<?>> files) {
        return files.stream().map(ContentFile::location).collect(Collectors.toSet());
    }

    private static long countRows(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::recordCount).sum();
    }

    private static long sumBytes(List<? extends ContentFile<?>> files) {
        return files.stream().mapToLong(ContentFile::fileSizeInBytes).sum();
    }
}
