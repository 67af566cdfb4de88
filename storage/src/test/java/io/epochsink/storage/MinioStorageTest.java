package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.ports.PortAllocator;
import io.epochsink.storage.S3Settings.AccessKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** MinIO verifies signatures, which the simulator does not. The test needs {@code minio} on the PATH. */
@Tag("external")
class MinioStorageTest extends ObjectStorageContract {
    private static final AccessKeys KEYS = new AccessKeys("test-user", "test-password", null);

    private static Process server;
    private static String endpoint;

    @BeforeAll
    @Timeout(120)
    static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
        endpoint = "http://" + new PortAllocator(directory).getAddress("minio");
        Path data = Files.createDirectories(directory.resolve("data/warehouse")).getParent();
        ProcessBuilder builder = new ProcessBuilder(
                        "minio", "server", "--address", URI.create(endpoint).getAuthority(), data.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        KEYS.accessKeyId(),
                        "MINIO_ROOT_PASSWORD",
                        KEYS.secretAccessKey(),
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        server = builder.start();
        while (!isBucketWritable()) {
            assertThat(server.isAlive()).as("MinIO is running").isTrue();
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        server.destroyForcibly().waitFor();
    }

    @Override
    Map<String, String> getProperties() {
        return createProperties();
    }

    private static Map<String, String> createProperties() {
        return Map.of(
                "s3.endpoint",
                endpoint,
                "s3.region",
                "us-east-1",
                "s3.access-key-id",
                KEYS.accessKeyId(),
                "s3.secret-access-key",
                KEYS.secretAccessKey());
    }

    @Override
    String getRootLocation() {
        return "s3://warehouse";
    }

    @Test
    void acceptsTheSignatureOfAKeyWithReservedCharacters() {
        String location = prefix + "city=Zürich 東京+%20/x?y#z&*~";
        storage.putObject(location, new byte[] {7});
        assertThat(storage.getObject(location)).containsExactly(7);
    }

    @Test
    void reportsAWrongSecret() {
        Map<String, String> properties = new HashMap<>(getProperties());
        properties.put("s3.secret-access-key", "wrong-password");
        try (ObjectStorage refused = ObjectStorage.create(properties)) {
            assertThatThrownBy(() -> refused.putObject(prefix + "object", new byte[1]))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("signature");
        }
    }

    private static boolean isBucketWritable() {
        try (ObjectStorage probe = ObjectStorage.create(createProperties())) {
            probe.putObject("s3://warehouse/ready", new byte[1]);
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }
}
