package io.epochsink.compaction.rewrite;

import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRangeRewriteTest {
    private static final Schema SCHEMA =
            new Schema(required(1, "key", Types.LongType.get()), required(2, "value", Types.LongType.get()));
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();

    private final Random random = new Random(1);
    private final ObjectStorage storage = ObjectStorage.create(Map.of());
    private final FileIO io = new ObjectStorageFileIO(storage);
    /** In the order of their epochs. */
    private final List<Row> stagedRows = new ArrayList<>();

    private record Row(long key, long value) {}

    @Test
    void oldGroupGetsDisjointKeyRangesAndRecentFilesWait(@TempDir Path directory) throws IOException {
        String root = "file:" + directory;
        TableLocations locations = new TableLocations(UUID.randomUUID().toString(), root, root, root);
        RewriteTask.Builder task = RewriteTask.newBuilder()
                .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                .setLocationsJson(locations.toJson())
                .setSchemaJson(SchemaParser.toJson(SCHEMA))
                .setSortOrderJson(SortOrderParser.toJson(
                        SortOrder.builderFor(SCHEMA).asc("key").build()))
                .addPartitionSpecsJson(PartitionSpecParser.toJson(SPEC))
                .setLevel(CompactionStage.KEY_RANGE_FINISHED_LEVEL)
                .setKeyRangeFileCount(6)
                .setInactiveSequenceNumber(7)
                .setTargetFileBytes(50_000);
        for (int sequenceNumber = 1; sequenceNumber <= 8; sequenceNumber++) {
            task.addInputs(stageFile(locations, sequenceNumber));
        }

        try (storage;
                ManifestRewriter rewriter = new ManifestRewriter(storage, 256 << 20)) {
            List<ManifestInfo> selection = rewriter.rewrite(task.build()).getLiveFilesList();
            assertThat(selection)
                    .map(manifest -> TableLocations.getManifestLevel(manifest.getLocation()))
                    .containsExactly(
                            CompactionStage.KEY_RANGE_WAITING_LEVEL, CompactionStage.KEY_RANGE_PENDING.getLevel());
            assertThat(selection).map(ManifestInfo::getExistingFileCount).containsExactly(2, 6);

            List<List<Row>> outputs = readFiles(rewriter.rewrite(task.clearInputs()
                            .addInputs(markCommitted(selection.get(1), 9))
                            .build())
                    .getLiveFilesList());

            assertThat(outputs).hasSizeGreaterThanOrEqualTo(5);
            assertThat(outputs.stream().flatMap(List::stream).toList())
                    .isEqualTo(stagedRows.stream()
                            .limit(stagedRows.size() / 8 * 6L)
                            .sorted(Comparator.comparingLong(Row::key))
                            .toList());
        }
    }

    private ManifestInfo stageFile(TableLocations locations, int sequenceNumber) throws IOException {
        ParquetLayout layout = new ParquetLayout(SCHEMA, Map.of());
        ColumnBatch batch = new ColumnBatch(layout);
        for (int index = 0; index < 5_000; index++) {
            Row row = new Row(random.nextInt(10_000), random.nextLong());
            stagedRows.add(row);
            batch.getColumn(0).writeLong(0, row.key());
            batch.getColumn(1).writeLong(0, row.value());
            batch.commitRow(0);
        }
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        EncodedFile file = writer.finishFile();
        String location = locations.createFinalFileLocation(1);
        storage.putObject(location, file.content());
        ManifestWriter<DataFile> manifest = Manifests.createWriter(
                SPEC, io.newOutputFile(locations.createRewrittenManifestLocation(1, CompactionStage.FINAL.getLevel())));
        try (manifest) {
            manifest.add(StagedFiles.toDataFile(DataFiles.builder(SPEC), location, file.description()));
        }
        return markCommitted(Manifests.toInfo(manifest.toManifestFile()), sequenceNumber);
    }

    private static ManifestInfo markCommitted(ManifestInfo manifest, long sequenceNumber) {
        return manifest.toBuilder()
                .setSnapshotId(sequenceNumber)
                .setSequenceNumber(sequenceNumber)
                .build();
    }

    /** Returns the rows of each file, the file with the lowest key first. */
    private List<List<Row>> readFiles(List<ManifestInfo> manifests) throws IOException {
        List<String> locations = new ArrayList<>();
        for (ManifestInfo manifest : manifests) {
            VerifiedManifest.download(markCommitted(manifest, 10), io)
                    .forEachDataFile(Map.of(SPEC.specId(), SPEC), List.of("*"), file -> locations.add(file.location()));
        }
        List<List<Row>> files = new ArrayList<>();
        for (String location : locations) {
            List<Row> rows = new ArrayList<>();
            try (CloseableIterable<StructLike> reader = Parquet.read(io.newInputFile(location))
                    .project(SCHEMA)
                    .createReaderFunc(fileSchema -> InternalReader.create(SCHEMA, fileSchema))
                    .build()) {
                reader.forEach(row -> rows.add(new Row(row.get(0, Long.class), row.get(1, Long.class))));
            }
            files.add(rows);
        }
        files.sort(Comparator.comparingLong(rows -> rows.get(0).key()));
        return files;
    }
}
