package io.epochsink.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.ManifestInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestListsTest {
    @Test
    void longListThatReusesBlocksHoldsExactlyItsManifests(@TempDir Path directory) {
        String location = "file:" + directory.resolve("list.avro");
        Snapshot snapshot = SnapshotParser.fromJson(
                "{\"snapshot-id\": 1, \"timestamp-ms\": 1, \"manifest-list\": \"%s\"}".formatted(location));
        List<ManifestInfo> manifests = new ArrayList<>();
        for (int index = 0; index < 3_000; index++) {
            manifests.add(ManifestInfo.newBuilder()
                    .setLocation("manifest-" + index)
                    .setMinSequenceNumber(index)
                    .build());
        }
        try (ObjectStorage storage = ObjectStorage.create(Map.of())) {
            ManifestLists lists = new ManifestLists(storage);
            for (int version = 1; version <= 3; version++) {
                storage.putObject(location, lists.encodeList(snapshot, List.copyOf(manifests)));
                assertThat(ManifestLists.parseList(location, storage.getObject(location)))
                        .isEqualTo(manifests);

                manifests.subList(1_000, 1_300).clear();
                manifests.set(
                        2_000,
                        manifests.get(2_000).toBuilder()
                                .setSequenceNumber(version)
                                .build());
            }
        }
    }
}
