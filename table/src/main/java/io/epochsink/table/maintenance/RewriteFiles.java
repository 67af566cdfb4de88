package io.epochsink.table.maintenance;

import static io.epochsink.table.api.CommittedRewrite.sumResults;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;

/** The Iceberg side of a rewrite: its task, the check of its files, and its snapshot. */
public final class RewriteFiles {
    /** A rewrite can have thousands of outputs, one for each partition, and its check must end within one call's timeout. */
    private static final Prefetcher.Window SIZE_CHECK_WINDOW = new Prefetcher.Window(64, Long.MAX_VALUE);

    private RewriteFiles() {}

    /** An earlier schema has the type of a source column that was dropped. */
    public static LiveManifest describeManifest(LoadedTable table, ManifestInfo manifest) {
        TableMetadata metadata = table.getMetadata();
        PartitionSpec spec = metadata.spec(manifest.getSpecId());
        boolean hasDroppedFixedColumn = spec.fields().stream()
                .filter(field ->
                        field.transform().isIdentity() && metadata.schema().findField(field.sourceId()) == null)
                .anyMatch(field -> metadata.schemas().stream()
                        .anyMatch(schema -> schema.findType(field.sourceId()) instanceof Types.FixedType));
        return new LiveManifest(
                manifest,
                TableLocations.getManifestLevel(manifest.getLocation()),
                TableChecks.findUnportableField(spec).isEmpty() && !hasDroppedFixedColumn);
    }

    /** Adds the description of {@code table}, so that the task needs no catalog. */
    public static RewriteTask completeTask(LoadedTable table, RewriteTask task) {
        TableLayout layout = table.getDataLayout();
        List<Schema> formerSchemas = task.getDeleteManifestsCount() > 0 || Rewrite.dropsDeleteFiles(task)
                ? DeletedRows.listFormerSchemas(table.getMetadata())
                : List.of();
        return task.toBuilder()
                .clearFormerSchemasJson()
                .addAllFormerSchemasJson(
                        formerSchemas.stream().map(SchemaParser::toJson).toList())
                .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                .setTable(table.getName())
                .setLocationsJson(table.getLocations().toJson())
                .setSchemaJson(layout.getSchemaJson())
                .setSortOrderJson(SortOrderParser.toJson(table.getMetadata().sortOrder()))
                .addAllPartitionSpecsJson(table.getMetadata().specs().stream()
                        .map(PartitionSpecParser::toJson)
                        .toList())
                .putAllWriteProperties(layout.getWritePropertiesMap())
                .addAllStorageProperties(layout.getStoragePropertiesList())
                .build();
    }

    public static void appendRewrites(
            RequestBuilder request, List<Rewrite> rewrites, List<ManifestInfo> added, Set<String> removed) {
        request.addPurgedRows(sumResults(rewrites, RewriteResult::getPurgedRowCount));
        request.addSnapshot(new SnapshotChange(
                DataOperations.REPLACE,
                added,
                removed,
                sumResults(rewrites, RewriteResult::getAddedBytes),
                sumResults(rewrites, RewriteResult::getRemovedBytes),
                Map.of(
                                SnapshotSummary.REMOVED_POS_DELETES_PROP,
                                sumResults(rewrites, RewriteResult::getRemovedPositionDeleteCount),
                                SnapshotSummary.REMOVED_EQ_DELETES_PROP,
                                sumResults(rewrites, RewriteResult::getRemovedEqualityDeleteCount),
                                SnapshotSummary.ADDED_POS_DELETES_PROP,
                                -sumResults(rewrites, RewriteResult::getRemovedPositionDeleteCount),
                                SnapshotSummary.ADDED_EQ_DELETES_PROP,
                                -sumResults(rewrites, RewriteResult::getRemovedEqualityDeleteCount))
                        .entrySet()
                        .stream()
                        .filter(count -> count.getValue() > 0)
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, count -> count.getValue().toString()))));
    }

    /** Returns whether every output is intact, and none of {@code deleteManifests} conflicts with the rewrite. It blocks. */
    public static boolean verifyRewrite(
            ObjectStorage storage, LoadedTable table, Rewrite rewrite, List<ManifestInfo> deleteManifests) {
        ExecutorService threads = ThreadPools.createElasticPool("verify-rewrite", SIZE_CHECK_WINDOW.maxCount());
        FileIO io = new ObjectStorageFileIO(storage);
        try {
            return !hasConflict(io, table, rewrite, deleteManifests)
                    && !new Prefetcher<>(
                                    List.copyOf(
                                            readOutputSizes(io, table, rewrite).entrySet()),
                                    output -> 0,
                                    output -> storage.getObjectSize(output.getKey())
                                            .equals(OptionalLong.of(output.getValue())),
                                    SIZE_CHECK_WINDOW,
                                    threads)
                            .takeAll()
                            .contains(false);
        } catch (NotFoundException | DamagedFileException e) {
            return false;
        } finally {
            threads.shutdown();
        }
    }

    /**
     * A new equality delete has a higher sequence number than every input, so it applies to the outputs too. Only a position
     * delete requires reading the inputs, of which a reversal may lack a manifest.
     */
    static boolean hasConflict(FileIO io, LoadedTable table, Rewrite rewrite, List<ManifestInfo> deleteManifests) {
        Map<Integer, PartitionSpec> specs = table.getMetadata().specsById();
        List<DeleteFile> deleteFiles = DeleteFiles.readManifests(deleteManifests, io, specs);
        if (deleteFiles.stream().allMatch(DeleteFiles::isEqualityDelete)) {
            return false;
        }
        DeleteFiles deletes = new DeleteFiles(deleteFiles, specs);
        Set<String> conflicts = new HashSet<>();
        for (ManifestInfo input : rewrite.task().getInputsList()) {
            Manifests.forEachDataFile(input, io, specs, file -> {
                if (deletes.mayHavePositionDeletes(file)) {
                    conflicts.add(file.location());
                }
            });
        }
        return !conflicts.isEmpty();
    }

    private static Map<String, Long> readOutputSizes(FileIO io, LoadedTable table, Rewrite rewrite) {
        Map<String, Long> outputs = new HashMap<>();
        if (rewrite.result().hasRemovedFiles()) {
            ManifestInfo removed = rewrite.result().getRemovedFiles();
            outputs.put(removed.getLocation(), removed.getSizeBytes());
        }
        var outputName = Optional.of(new TableLocations.FileName(
                rewrite.tableUuid(), new StoredFile.RewriteFile(rewrite.task().getMaxBaseSequenceNumber())));
        for (ManifestInfo manifest : rewrite.result().getLiveFilesList()) {
            Manifests.forEachDataFile(manifest, io, table.getMetadata().specsById(), file -> {
                if (TableLocations.parseFileName(file.location()).equals(outputName)) {
                    outputs.put(file.location(), file.fileSizeInBytes());
                }
            });
        }
        return outputs;
    }
}
