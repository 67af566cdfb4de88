package io.epochsink.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class ManifestConcatenationTest {
    private static final PartitionSpec SPEC = createSpec("id");

    private final InMemoryFileIO io = new InMemoryFileIO();
    private final List<String> locations = new ArrayList<>();

    @Test
    void runsWithOneHeaderKeepTheirFilesInOrder() throws IOException {
        PartitionSpec renamed = createSpec("ID");
        List<VerifiedManifest> manifests = new ArrayList<>();
        // The manifest of 5,000 files has several Avro blocks.
        for (int fileCount : new int[] {1, 5_000, 0, 2}) {
            manifests.add(VerifiedManifest.download(writeManifest(SPEC, fileCount), io));
        }
        manifests.add(VerifiedManifest.download(writeManifest(renamed, 1), io));
        manifests.add(VerifiedManifest.download(writeManifest(renamed, 1), io));

        List<VerifiedManifest> joined = VerifiedManifest.concatenateManifests(manifests);

        assertThat(joined).hasSize(2);
        assertThat(readLocations(joined)).isEqualTo(locations);
    }

    @Test
    void wrongCountOfAPartIsDetected() throws IOException {
        List<VerifiedManifest> joined = VerifiedManifest.concatenateManifests(List.of(
                VerifiedManifest.download(writeManifest(SPEC, 1), io),
                VerifiedManifest.download(
                        writeManifest(SPEC, 1).toBuilder().setAddedFileCount(2).build(), io)));

        assertThatThrownBy(() -> readLocations(joined)).isInstanceOf(DamagedFileException.class);
    }

    private static List<String> readLocations(List<VerifiedManifest> manifests) {
        return manifests.stream()
                .flatMap(manifest -> manifest.readDataFiles(Map.of(0, SPEC), List.of("*")).stream())
                .map(DataFile::location)
                .toList();
    }

    private static PartitionSpec createSpec(String column) {
        return PartitionSpec.builderFor(new Schema(Types.NestedField.optional(1, column, Types.LongType.get())))
                .build();
    }

    private ManifestInfo writeManifest(PartitionSpec spec, int fileCount) throws IOException {
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, io.newOutputFile(UUID.randomUUID() + ".avro"));
        try (writer) {
            for (int index = 0; index < fileCount; index++) {
                String location = "s3://warehouse/" + UUID.randomUUID() + ".parquet";
                locations.add(location);
                writer.add(DataFiles.builder(spec)
                        .withPath(location)
                        .withFileSizeInBytes(100)
                        .withRecordCount(3)
                        .build());
            }
        }
        return Manifests.toInfo(writer.toManifestFile()).toBuilder()
                .setSnapshotId(1)
                .build();
    }
}
