package io.epochsink.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedErrorCheckTest {
    @Test
    @ExpectedErrors({"Stopping job", "task failed"})
    void listsOnlyUndeclaredErrors(@TempDir Path directory) throws IOException {
        Files.writeString(Files.createDirectories(directory.resolve("run/logs")).resolve("c0.log"), """
                2027-01-01T00:00:00.000Z INFO  Node The word ERROR in a message
                2027-01-01T00:00:01.000Z ERROR JobFailures Stopping job parcels
                2027-01-01T00:00:02.000Z ERROR ThreadEventLoop Event loop task failed
                """);

        assertThat(LoggedErrorCheck.listUnexpectedErrors(directory, List.of("Stopping job")))
                .containsExactly("c0.log: 2027-01-01T00:00:02.000Z ERROR ThreadEventLoop Event loop task failed");
    }
}
