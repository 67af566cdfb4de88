package io.epochsink.compaction.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.compaction.rewrite.columns.OutputFormat;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tasks that read no data file, so their manifests can list large files that do not exist. */
class ManifestRewriterTest {
    private static final long TARGET_BYTES = 512 << 20;
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();

    private TableLocations locations;

    @BeforeEach
    void setLocations(@TempDir Path directory) {
        String location = "file:" + directory;
        locations = new TableLocations(UUID.randomUUID().toString(), location, location, location);
    }

    @Test
    void workBeyondOneTargetSizeIsSplitIntoPendingManifests() throws IOException {
        RewriteResult result = rewriteThreeFiles(() -> locations.createCompactedFileLocation(1), TARGET_BYTES, 10, 1);

        assertThat(result.hasRemovedFiles()).isFalse();
        assertThat(result.getLiveFilesList()).hasSize(3).allSatisfy(manifest -> {
            assertThat(TableLocations.getManifestLevel(manifest.getLocation()))
                    .isEqualTo(CompactionStage.PENDING.getLevel());
            assertThat(manifest.getExistingRowCount()).isEqualTo(10);
        });
    }

    @Test
    void smallFilesWithVeryManyRowsAreFinal() throws IOException {
        RewriteResult result = rewriteThreeFiles(() -> locations.createFinalFileLocation(1), 1_000, 90_000_000, 1);

        ManifestInfo manifest = Iterables.getOnlyElement(result.getLiveFilesList());
        assertThat(TableLocations.getManifestLevel(manifest.getLocation())).isEqualTo(CompactionStage.FINAL.getLevel());
        assertThat(manifest.getExistingFileCount()).isEqualTo(3);
    }

    @Test
    void smallFilesWithVeryManyRowGroupsAreFinal() throws IOException {
        int limit = OutputFormat.getMaxRowGroupCount(OutputFormat.countColumns(DeadLetterTable.SCHEMA), Map.of());

        RewriteResult result = rewriteThreeFiles(() -> locations.createFinalFileLocation(1), 1 << 20, limit, limit);

        assertThat(TableLocations.getManifestLevel(
                        Iterables.getOnlyElement(result.getLiveFilesList()).getLocation()))
                .isEqualTo(CompactionStage.FINAL.getLevel());
    }

    private RewriteResult rewriteThreeFiles(
            Supplier<String> fileLocations, long sizeBytes, long rowCount, int rowGroupCount) throws IOException {
        try (ObjectStorage storage = ObjectStorage.create(Map.of());
                ManifestRewriter rewriter = new ManifestRewriter(storage, 256 << 20)) {
            ManifestWriter<DataFile> writer = Manifests.createWriter(
                    SPEC,
                    new ObjectStorageFileIO(storage)
                            .newOutputFile(
                                    locations.createRewrittenManifestLocation(1, CompactionStage.MERGED.getLevel())));
            try (writer) {
                Stream.generate(fileLocations)
                        .limit(3)
                        .forEach(location -> writer.add(DataFiles.builder(SPEC)
                                .withPath(location)
                                .withFileSizeInBytes(sizeBytes)
                                .withRecordCount(rowCount)
                                .withSplitOffsets(LongStream.range(0, rowGroupCount)
                                        .boxed()
                                        .toList())
                                .build()));
            }
            return rewriter.rewrite(RewriteTask.newBuilder()
                    .setFormatVersion(RewriteExecutor.TASK_FORMAT_VERSION)
                    .setLocationsJson(locations.toJson())
                    .setSchemaJson(SchemaParser.toJson(DeadLetterTable.SCHEMA))
                    .addPartitionSpecsJson(PartitionSpecParser.toJson(SPEC))
                    .addInputs(Manifests.toInfo(writer.toManifestFile()))
                    .setLevel(CompactionStage.FINAL.getLevel())
                    .setTargetFileBytes(TARGET_BYTES)
                    .build());
        }
    }
}
