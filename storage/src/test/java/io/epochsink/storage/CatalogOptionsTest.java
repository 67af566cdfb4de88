package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CatalogOptionsTest {
    @TempDir
    Path directory;

    @Test
    void readsAFileWithByteOrderMarkAndAppliesOverrides() throws IOException {
        Path file = Files.writeString(directory.resolve("catalog"), "\uFEFFuri = http://a \r\n\r\nname=Zürich\r\nx=1");
        assertThat(loadProperties("--catalog-properties", file.toString(), "--catalog", "x=a=b"))
                .isEqualTo(Map.of("uri", "http://a", "name", "Zürich", "x", "a=b"));
    }

    @Test
    void namesTheCauseOfAnUnreadableFile() throws IOException {
        Path file = directory.resolve("catalog");
        assertThatThrownBy(() -> loadProperties("--catalog-properties", file.toString()))
                .hasMessageContaining("no such file");
        Files.writeString(file, "uri=http://a", StandardCharsets.UTF_16);
        assertThatThrownBy(() -> loadProperties("--catalog-properties", file.toString()))
                .hasMessageContaining("not valid UTF-8");
    }

    @ParameterizedTest
    @CsvSource({
        "s3.endpoint, localhost:9000",
        "s3.path-style-access, yes",
        "s3.access-key-id, without-secret",
        "s3.sse.type, custom",
        "client.assume-role.tags.team, billing",
        "client.factory, com.example.Factory",
        "s3.profile-name, other",
        "s3.remote-signing-enabled, TRUE",
        "s3.sse.key, without-type",
        "s3.delete-enabled, never",
        "s3.delete.tags.state, deleted",
        "s3.write.tags.team, parcels",
        "s3.access-points.bucket, alias",
        "http-client.proxy-endpoint, http://localhost:1"
    })
    void refusesAStoragePropertyThatItCannotApply(String name, String value) {
        assertThatThrownBy(() -> ObjectStorage.create(Map.of(name, value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(name);
    }

    @Test
    void acceptsTheDefaultOfAnUnsupportedSwitch() {
        Map<String, String> properties = Map.of("s3.delete-enabled", "true", "s3.remote-signing-enabled", "false");
        assertThat(S3Settings.parseProperties(properties)).isEqualTo(S3Settings.parseProperties(Map.of()));
    }

    private static Map<String, String> loadProperties(String... arguments) {
        return CommandLine.populateCommand(new CatalogOptions(), arguments).loadProperties();
    }
}
