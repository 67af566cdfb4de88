package io.epochsink.compaction.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;

class FileGrouperTest {
    private static final RewriteTask TASK = RewriteTask.newBuilder()
            .setLevel(CompactionStage.FINAL.getLevel())
            .setTargetFileBytes(512_000)
            .setInactiveSequenceNumber(1)
            .build();
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();

    @Test
    void groupOfPlainFilesEndsAtAFinalFile() {
        List<LiveFile> files = storeFiles(1, 2, 3, 4, 5).stream()
                .map(file -> new LiveFile(
                        file, file.fileSizeInBytes() == 3 ? LiveFile.Encoding.FINAL : LiveFile.Encoding.PLAIN, 1))
                .toList();

        assertThat(new FileGrouper(TASK, 10).groupFiles(files, SPEC))
                .containsExactly(files.subList(0, 2), files.subList(3, 5));
    }

    @Test
    void packsNeighboursUpToTheTargetSize() {
        assertThat(groupSizes(200_000, 200_001, 200_002, 200_003, 200_004))
                .containsExactly(List.of(200_000L, 200_001L), List.of(200_002L, 200_003L));
    }

    /** The files are in the order of their epochs, and the output of a group has its rows in one sequence. */
    @Test
    void groupSkipsNoFileThatIsRewrittenLater() {
        assertThat(groupSizes(10, 300_000, 20)).isEmpty();
        assertThat(groupSizes(10, 11, 300_000, 20, 21)).containsExactly(List.of(10L, 11L), List.of(20L, 21L));
    }

    @Test
    void fileDoesNotFillAnEarlierGroup() {
        assertThat(groupSizes(TASK, LiveFile.Encoding.PLAIN, 300_000, 300_001, 100_000))
                .containsExactly(List.of(300_000L), List.of(300_001L, 100_000L));
    }

    @Test
    void mergeSkipsNoPlainFileOfTheFinalSize() {
        RewriteTask merge =
                TASK.toBuilder().setLevel(CompactionStage.MERGED.getLevel()).build();

        assertThat(groupSizes(merge, LiveFile.Encoding.PLAIN, 10, 11, 400_000, 20, 21))
                .containsExactly(List.of(10L, 11L), List.of(20L, 21L));
    }

    /** A deletion, or a larger target size, lets the file in the middle join the output of its neighbours. */
    @Test
    void groupSkipsNoFileOfTheFinalSize() {
        List<List<Long>> groups = groupSizes(10, 400_000, 20);

        KnownIssue.expectFailure(
                "A file of the final size", () -> assertThat(groups).doesNotContain(List.of(10L, 20L)));
    }

    @Test
    void leavesFilesNearTheTargetSize() {
        assertThat(groupSizes(400_000, 110_000)).isEmpty();
    }

    @Test
    void doesNotRewriteLargeFileForFewLateRows() {
        assertThat(groupSizes(300_000, 10, 20)).containsExactly(List.of(10L, 20L));
    }

    @Test
    void rewritesTinyFilesWhateverTheirRatio() {
        assertThat(groupSizes(900, 10)).containsExactly(List.of(900L, 10L));
    }

    @Test
    void activePartitionWaitsForAFinalFileOrForManySmallOnes() {
        RewriteTask active = TASK.toBuilder().setInactiveSequenceNumber(0).build();
        assertThat(groupSizes(active, LiveFile.Encoding.FINAL, 100_000, 100_000, 100_000))
                .isEmpty();
        assertThat(groupSizes(active, LiveFile.Encoding.FINAL, 100_000, 100_000, 100_000, 100_000))
                .hasSize(1);
        assertThat(groupSizes(
                        active,
                        LiveFile.Encoding.FINAL,
                        LongStream.range(2_000, 2_016).toArray()))
                .hasSize(1);
    }

    @Test
    void everyPlainFileIsEncodedInGroupsOfTheExpectedFinalSize() {
        RewriteTask task = TASK.toBuilder().setFinalBytesPerRow(250_000).build();
        assertThat(groupSizes(task, LiveFile.Encoding.PLAIN, 500_000, 500_001, 500_002))
                .containsExactly(List.of(500_000L, 500_001L), List.of(500_002L));
    }

    @Test
    void mergesStagedFilesOnlyIfTheirMeanSizeIsSmall() {
        RewriteTask merge = TASK.toBuilder()
                .setLevel(CompactionStage.MERGED.getLevel())
                .setTargetFileBytes(512 << 20)
                .build();
        assertThat(groupSizes(merge, LiveFile.Encoding.PLAIN, 600_000, 600_001, 1_000, 1_001))
                .isEmpty();
        assertThat(groupSizes(merge, LiveFile.Encoding.PLAIN, 400_000, 400_001, 1_000, 1_001))
                .containsExactly(List.of(400_000L, 400_001L, 1_000L, 1_001L));
    }

    private static List<List<Long>> groupSizes(long... sizes) {
        return groupSizes(TASK, LiveFile.Encoding.FINAL, sizes);
    }

    private static List<List<Long>> groupSizes(RewriteTask task, LiveFile.Encoding encoding, long... sizes) {
        List<LiveFile> files = storeFiles(sizes).stream()
                .map(file -> new LiveFile(file, encoding, file.fileSizeInBytes()))
                .toList();
        return new FileGrouper(task, 10)
                .groupFiles(files, SPEC).stream()
                        .map(group -> group.stream().map(LiveFile::getSizeBytes).toList())
                        .toList();
    }

    /** A file has a sequence number only after it is read from a manifest. */
    private static List<DataFile> storeFiles(long... sizes) {
        FileIO io = new InMemoryFileIO();
        ManifestWriter<DataFile> writer = Manifests.createWriter(SPEC, io.newOutputFile("manifest.avro"));
        try (writer) {
            for (long size : sizes) {
                writer.add(
                        DataFiles.builder(SPEC)
                                .withPath(size + ".parquet")
                                .withFileSizeInBytes(size)
                                .withRecordCount(1)
                                .build(),
                        1);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return VerifiedManifest.download(Manifests.toInfo(writer.toManifestFile()), io)
                .readDataFiles(Map.of(0, SPEC), List.of("*"));
    }
}
