package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalStorageTest extends ObjectStorageContract {
    @TempDir
    static Path directory;

    @Override
    Map<String, String> getProperties() {
        return Map.of();
    }

    @Override
    String getRootLocation() {
        return "file://" + directory;
    }

    @Test
    void acceptsEachSpellingOfALocalPath() {
        storage.putObject("file:" + directory + "/spelling", new byte[] {1});
        assertThat(storage.getObject(directory + "/spelling")).containsExactly(1);
    }

    @Test
    void refusesAnUnknownScheme() {
        assertThatThrownBy(() -> storage.getObject("hdfs://warehouse/file")).hasMessageContaining("supported schemes");
    }
}
