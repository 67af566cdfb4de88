package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriterWarmUpTest {
    @Test
    void privateJobStagesItsEpochsWithoutACoordinator(@TempDir Path directory) throws IOException {
        // The test's own socket, which never answers.
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                WriterClient client = WriterClient.open(
                        WriterClientConfig.of(List.of("127.0.0.1:" + silent.getLocalPort()), directory, Map.of()))) {
            assertThat(client.warmUp()).isTrue();
        }
        assertThat(directory.resolve("logs")).doesNotExist();
    }
}
