package io.epochsink.sources.jsonl;

import static io.epochsink.sources.jsonl.JsonlSourceTest.compressText;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.JsonlOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryScannerTest {
    @TempDir
    Path directory;

    @Test
    void findsEverySmallGzipFile() throws IOException {
        for (int index = 0; index < 20; index++) {
            Files.write(directory.resolve(index + ".json.gz"), compressText("{\"id\": " + index + "}\n"));
        }

        assertThat(createJsonScanner().findNewSlices(List.of())).hasSize(20);
    }

    @Test
    void skipsTheDecompressedCopyOfAGzipSlice() throws IOException {
        String text = "{\"id\": 1}\n";
        Files.write(directory.resolve("a.json.gz"), compressText(text));
        DirectoryScanner scanner = createJsonScanner();
        var slices = scanner.findNewSlices(List.of());
        Files.writeString(directory.resolve("a.json"), text);

        assertThat(scanner.findNewSlices(slices)).isEmpty();
        assertThat(scanner.findError().orElseThrow()).contains("a.json is not read while it is a copy of a.json.gz");
    }

    private DirectoryScanner createJsonScanner() {
        return new DirectoryScanner(
                new JsonlOptions(directory, "*.{json,json.gz}", FormatOptions.PLAIN_JSON), Duration.ZERO);
    }
}
