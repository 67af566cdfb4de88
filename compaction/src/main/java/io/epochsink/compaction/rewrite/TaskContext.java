package io.epochsink.compaction.rewrite;

import static java.util.Objects.requireNonNull;

import io.epochsink.compaction.rewrite.columns.OutputFormat;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.rows.DeleteFiles;
import io.epochsink.table.rows.DeletedRows;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;

/** A rewrite task with its table's description parsed, and with the storage that applies the table's settings. */
record TaskContext(
        RewriteTask task,
        long startNanos,
        ObjectStorage storage,
        FileIO io,
        TableLocations locations,
        Schema schema,
        int columnCount,
        int maxRowGroupCount,
        Map<Integer, PartitionSpec> specs) {
    static TaskContext create(RewriteTask task, ObjectStorage processStorage) {
        ObjectStorage storage = processStorage.withProperties(task.getStoragePropertiesList());
        Schema schema = SchemaParser.fromJson(task.getSchemaJson());
        int columnCount = OutputFormat.countColumns(schema);
        return new TaskContext(
                task,
                System.nanoTime(),
                storage,
                new ObjectStorageFileIO(storage),
                TableLocations.parseJson(TableLocations.LAYOUT_KEY, task.getLocationsJson()),
                schema,
                columnCount,
                OutputFormat.getMaxRowGroupCount(columnCount, task.getWritePropertiesMap()),
                task.getPartitionSpecsJsonList().stream()
                        .map(json -> PartitionSpecParser.fromJson(schema, json))
                        .collect(Collectors.toMap(PartitionSpec::specId, spec -> spec)));
    }

    TaskContext withSpec(PartitionSpec spec) {
        Map<Integer, PartitionSpec> updated = new HashMap<>(specs);
        updated.put(spec.specId(), spec);
        return new TaskContext(
                task, startNanos, storage, io, locations, schema, columnCount, maxRowGroupCount, updated);
    }

    PartitionSpec getInputSpec() {
        return requireNonNull(specs.get(task.getInputs(0).getSpecId()), "The task lacks the spec of its inputs");
    }

    OutputFormat createFormat() {
        return new OutputFormat(
                schema, SortOrderParser.fromJson(schema, task.getSortOrderJson()), task.getWritePropertiesMap());
    }

    OutputFile createManifestFile(int level) {
        return io.newOutputFile(locations.createRewrittenManifestLocation(task.getMaxBaseSequenceNumber(), level));
    }

    /** Reads {@code deleteManifests}, and no delete file yet. */
    DeletedRows readDeletes(List<ManifestInfo> deleteManifests) {
        List<Schema> schemas = Stream.concat(
                        Stream.of(schema),
                        task.getFormerSchemasJsonList().stream().map(SchemaParser::fromJson))
                .toList();
        return new DeletedRows(
                storage, schemas, new DeleteFiles(DeleteFiles.readManifests(deleteManifests, io, specs), specs));
    }

    MemoryBudget.Reservation createReservation(long sizeBytes, int threadCount) {
        return new MemoryBudget.Reservation(task, startNanos, sizeBytes, threadCount);
    }

    long computeWeightBytes(DataFile file) {
        return FileGrouper.computeWeightBytes(file, task, maxRowGroupCount);
    }
}
