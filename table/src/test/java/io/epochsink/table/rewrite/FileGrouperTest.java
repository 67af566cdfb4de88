package io.epochsink.table.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.metadata.Manifests;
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
    private static final long TARGET_BYTES = 512_000;
    private static final PartitionSpec SPEC = PartitionSpec.unpartitioned();

    @Test
    void packsNeighboursUpToTheTargetSize() {
        assertThat(groupSizes(200_000, 200_001, 200_002, 200_003, 200_004))
                .containsExactly(List.of(200_000L, 200_001L), List.of(200_002L, 200_003L));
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

    private static List<List<Long>> groupSizes(long... sizes) {
        List<DataFile> files = LongStream.of(sizes)
                .mapToObj(size -> DataFiles.builder(SPEC)
                        .withPath(size + ".parquet")
                        .withFileSizeInBytes(size)
                        .withRecordCount(1)
                        .build())
                .toList();
        return FileGrouper.groupFiles(
                        storeFiles(files),
                        SPEC,
                        DeleteFiles.readManifests(List.of(), new InMemoryFileIO(), Map.of()),
                        TARGET_BYTES)
                .stream()
                .map(group -> group.stream().map(DataFile::fileSizeInBytes).toList())
                .toList();
    }

    /** A file has a sequence number only after it is read from a manifest. */
    private static List<DataFile> storeFiles(List<DataFile> files) {
        FileIO io = new InMemoryFileIO();
        ManifestWriter<DataFile> writer = Manifests.createWriter(SPEC, io.newOutputFile("manifest.avro"));
        try (writer) {
            files.forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new InputManifest(Manifests.toInfo(writer.toManifestFile()), io, Map.of(0, SPEC)).getFiles();
    }
}
