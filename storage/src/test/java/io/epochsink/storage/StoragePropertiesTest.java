package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.StorageProperty;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoragePropertiesTest {
    @Test
    void precedenceIncreasesFromDefaultsOverLocalPropertiesAndOverridesToTheTable() {
        List<StorageProperty> selected = StorageProperties.selectProperties(
                Map.of("s3.region", "default", "s3.acl", "default"),
                Map.of("s3.endpoint", "override", "s3.sse.key", "override"),
                Map.of("s3.sse.key", "table"));
        Map<String, String> local = Map.of(
                "client.region", "local", "s3.endpoint", "local", "s3.endpoints", "local", "s3.sse.key", "local");
        assertThat(StorageProperties.mergeProperties(local, selected))
                .containsAllEntriesOf(Map.of(
                        "s3.acl", "default", "s3.region", "local", "s3.endpoint", "override", "s3.sse.key", "table"))
                .doesNotContainKey("s3.endpoints");
    }

    @Test
    void deletesNothingIfTheCatalogDisablesDeletion(@TempDir Path directory) {
        String location = "file:" + directory.resolve("object");
        try (ObjectStorage storage = ObjectStorage.create(Map.of())) {
            storage.putObject(location, new byte[1]);
            storage.withProperties(StorageProperties.selectProperties(
                            Map.of(), Map.of(), Map.of("s3.delete-enabled", "false")))
                    .deleteObjects(List.of(location));
            assertThat(storage.getObjectSize(location)).hasValue(1);

            storage.deleteObjects(List.of(location));
            assertThat(storage.getObjectSize(location)).isEmpty();
        }
    }
}
