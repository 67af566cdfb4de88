package io.epochsink.sources.jsonl;

import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.writer.FakeWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests of a source with the default pattern, in a directory of its own. */
abstract class SourceDirectoryTest {
    final PollLoop loop = new PollLoop("test", 2, Duration.ofMillis(2));
    final FakeWriter writer = new FakeWriter();
    Path directory;
    Path file;
    JsonlSource source;

    @BeforeEach
    void createSource(@TempDir Path temporaryDirectory) throws IOException {
        directory = Files.createDirectory(temporaryDirectory.resolve("events"));
        file = directory.resolve("a.jsonl");
        openSource();
    }

    void openSource() {
        source = new JsonlSource(new JsonlOptions(directory), loop, Duration.ZERO);
    }

    @AfterEach
    void closeSource() {
        source.close();
        loop.close();
    }
}
