package io.epochsink.table.rewrite;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.epochsink.parquet.ParquetMerger;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.io.FileIO;

/** Executes rewrite tasks. It is thread-safe. */
public final class ManifestRewriter implements AutoCloseable {
    private final ObjectStorage storage;
    private final ParquetMerger merger;

    public ManifestRewriter(ObjectStorage storage) {
        this.storage = storage;
        merger = new ParquetMerger();
    }

    /** Blocks until every file of the result is stored. */
    public RewriteResult rewrite(RewriteTask task) {
        checkArgument(
                task.getFormatVersion() == StoredMessages.FORMAT_VERSION,
                "Cannot execute a rewrite task of format version %s, expected %s",
                task.getFormatVersion(),
                StoredMessages.FORMAT_VERSION);
        try {
            return new Execution(task).rewriteInputs();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a manifest of table " + task.getTable(), e);
        }
    }

    @Override
    public void close() {
        merger.close();
    }

    private record CompactedFile(DataFile file, long dataSequenceNumber) {}

    private final class Execution {
        private final RewriteTask task;
        private final ObjectStorage tableStorage;
        private final FileIO io;
        private final TableLocations locations;
        private final Schema schema;
        private final Map<Integer, PartitionSpec> specs = new HashMap<>();
        private final PartitionSpec spec;

        Execution(RewriteTask task) {
            this.task = task;
            tableStorage = storage.withProperties(task.getStoragePropertiesList());
            io = new ObjectStorageFileIO(tableStorage);
            locations = TableLocations.parseJson(TableLocations.LAYOUT_KEY, task.getLocationsJson());
            schema = SchemaParser.fromJson(task.getSchemaJson());
            for (String json : task.getPartitionSpecsJsonList()) {
                PartitionSpec parsed = PartitionSpecParser.fromJson(schema, json);
                specs.put(parsed.specId(), parsed);
            }
            spec = requireNonNull(specs.get(task.getInputs(0).getSpecId()), "The task lacks the spec of its inputs");
        }

        RewriteResult rewriteInputs() throws IOException {
            List<InputManifest> inputs = task.getInputsList().stream()
                    .map(info -> new InputManifest(info, io, specs))
                    .toList();
            List<List<DataFile>> groups = selectGroups(inputs);
            if (groups.isEmpty() && inputs.size() == 1) {
                return RewriteResult.getDefaultInstance();
            }
            List<CompactedFile> added =
                    groups.stream().flatMap(this::compactFiles).toList();
            List<DataFile> removed = groups.stream().flatMap(List::stream).toList();
            RewriteResult.Builder result = RewriteResult.newBuilder()
                    .setLiveFiles(writeLiveFiles(inputs, added, removed))
                    .setAddedBytes(added.stream()
                            .mapToLong(output -> output.file().fileSizeInBytes())
                            .sum())
                    .setRemovedBytes(removed.stream()
                            .mapToLong(DataFile::fileSizeInBytes)
                            .sum());
            if (!removed.isEmpty()) {
                result.setRemovedFiles(writeRemovedFiles(removed));
            }
            return result.build();
        }

        /** Other clients' files are never compacted: they may use encodings or name mappings that ours do not. */
        private List<List<DataFile>> selectGroups(List<InputManifest> inputs) {
            if (task.getTargetFileBytes() == 0) {
                return List.of();
            }
            List<DataFile> ownFiles = inputs.stream()
                    .flatMap(input -> input.getFiles().stream())
                    .filter(file -> locations.parseFileName(file.location()).isPresent())
                    .sorted(Comparator.comparingLong(DataFile::dataSequenceNumber))
                    .toList();
            DeleteFiles deletes = DeleteFiles.readManifests(task.getDeleteManifestsList(), io, specs);
            return FileGrouper.groupFiles(ownFiles, spec, deletes, task.getTargetFileBytes());
        }

        private Stream<CompactedFile> compactFiles(List<DataFile> group) {
            List<ParquetMerger.MergedFile> outputs = merger.mergeFiles(
                    tableStorage,
                    group.stream()
                            .map(file -> new ParquetMerger.Input(
                                    file.location(), file.fileSizeInBytes(), file.recordCount()))
                            .toList(),
                    schema,
                    task.getWritePropertiesMap(),
                    () -> locations.createCompactedFileLocation(task.getMaxBaseSequenceNumber()));
            DataFiles.Builder builder = DataFiles.builder(spec);
            if (spec.isPartitioned()) {
                builder.withPartition(group.get(0).partition());
            }
            long dataSequenceNumber =
                    group.stream().mapToLong(DataFile::dataSequenceNumber).max().orElseThrow();
            return outputs.stream()
                    .map(output -> new CompactedFile(
                            StagedFiles.toDataFile(builder, output.location(), output.description()),
                            dataSequenceNumber));
        }

        private ManifestInfo writeLiveFiles(
                List<InputManifest> inputs, List<CompactedFile> added, List<DataFile> removed) throws IOException {
            Set<DataFile> removedFiles = Sets.newIdentityHashSet();
            removedFiles.addAll(removed);
            ManifestWriter<DataFile> writer = createWriter();
            try (writer) {
                added.forEach(output -> writer.add(output.file(), output.dataSequenceNumber()));
                for (InputManifest input : inputs) {
                    for (DataFile file : input.getFiles()) {
                        if (!removedFiles.contains(file)) {
                            writer.existing(
                                    file,
                                    input.getAddingSnapshotId(file),
                                    file.dataSequenceNumber(),
                                    file.fileSequenceNumber());
                        }
                    }
                }
            }
            return Manifests.toInfo(writer.toManifestFile());
        }

        private ManifestInfo writeRemovedFiles(List<DataFile> removed) throws IOException {
            ManifestWriter<DataFile> writer = createWriter();
            try (writer) {
                removed.forEach(file ->
                        writer.delete(file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber()));
            }
            return Manifests.toInfo(writer.toManifestFile());
        }

        private ManifestWriter<DataFile> createWriter() {
            return Manifests.createWriter(
                    spec,
                    io.newOutputFile(locations.createRewrittenManifestLocation(
                            task.getMaxBaseSequenceNumber(), task.getLevel())));
        }
    }
}
