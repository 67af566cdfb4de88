package io.epochsink.table.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;

class PendingRewriteTest {
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long MAX_BASE = 9;

    @Test
    void refusesResultWithOtherRowCountThanItsInputs() {
        RewriteTask task = RewriteTask.newBuilder()
                .addInputs(ManifestInfo.newBuilder().setAddedRowCount(5))
                .build();
        RewriteResult result = RewriteResult.newBuilder()
                .setLiveFiles(ManifestInfo.newBuilder().setAddedRowCount(4))
                .build();

        assertThatThrownBy(() -> PendingRewrite.create("table", task, result, 0))
                .hasMessage("A rewrite of 5 rows returned 4 rows");
    }

    @Test
    void isDiscardedIfOrphanCleanupRemovedItsOutputDuringStall() throws IOException {
        FileIO io = new InMemoryFileIO();
        TableMetadata table = TableMetadata.newTableMetadata(
                DeadLetterTable.SCHEMA, PartitionSpec.unpartitioned(), "mem://bucket/table", Map.of());
        TableLocations locations = TableLocations.readFrom(table);
        String output = locations.createCompactedFileLocation(MAX_BASE);
        io.newOutputFile(output).create().close();
        ManifestWriter<DataFile> manifest = Manifests.createWriter(
                table.spec(), io.newOutputFile(locations.createRewrittenManifestLocation(MAX_BASE, 1)));
        try (manifest) {
            manifest.add(DataFiles.builder(table.spec())
                    .withPath(output)
                    .withFileSizeInBytes(0)
                    .withRecordCount(5)
                    .build());
        }
        PendingRewrite rewrite = PendingRewrite.create(
                table.uuid(),
                RewriteTask.newBuilder()
                        .setMaxBaseSequenceNumber(MAX_BASE)
                        .addInputs(ManifestInfo.newBuilder().setAddedRowCount(5))
                        .build(),
                RewriteResult.newBuilder()
                        .setLiveFiles(Manifests.toInfo(manifest.toManifestFile()))
                        .build(),
                0);

        assertThat(rewrite.isRecentlyVerified(MINUTE_NANOS)).isFalse();
        PendingRewrite verified = rewrite.verifyOutputs(io, table, MINUTE_NANOS).orElseThrow();
        assertThat(verified.isRecentlyVerified(MINUTE_NANOS)).isTrue();
        io.deleteFile(output);
        assertThat(verified.verifyOutputs(io, table, 2 * MINUTE_NANOS)).isEmpty();
    }
}
