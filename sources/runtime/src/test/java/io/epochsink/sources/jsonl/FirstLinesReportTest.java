package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.FileIdentities;
import io.epochsink.sources.options.JsonlOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstLinesReportTest extends SourceDirectoryTest {
    private static final String LINE = "{\"id\":1}\n";

    @Test
    void fileThatWasFoundShortGetsTheHashOfItsLongerCopy(@TempDir Path otherDirectory) throws IOException {
        Files.writeString(file, LINE);
        writer.assignSlices(source, writer.discoverSlices(source, 1), 4);
        waitUntil(() -> writer.getFirstLinesHash("a.jsonl") == FileIdentities.SHORT_FILE_HASH);

        Files.writeString(file, LINE.repeat(3), StandardOpenOption.APPEND);
        waitUntil(() -> writer.getFirstLinesHash("a.jsonl") != FileIdentities.SHORT_FILE_HASH);

        Files.writeString(otherDirectory.resolve("b.jsonl"), LINE.repeat(1_000));
        DirectoryScanner otherScanner = new DirectoryScanner(new JsonlOptions(otherDirectory), Duration.ZERO);
        assertThat(otherScanner.scanSlices(List.of()).firstLinesHashes())
                .containsEntry("b.jsonl", writer.getFirstLinesHash("a.jsonl"));
    }

    @Test
    void gzipFormHasTheSameHash() throws IOException {
        Files.writeString(file, LINE.repeat(4));
        Path compressed = directory.resolve("b.jsonl.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
            output.write(LINE.repeat(100).getBytes(UTF_8));
        }

        assertThat(ContentIndex.hashFirstLines(compressed)).isPresent().isEqualTo(ContentIndex.hashFirstLines(file));
    }
}
