package io.epochsink.sources.jsonl;

import static io.epochsink.sources.jsonl.JsonlSourceTest.compressText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.spi.SliceDiscovery.Scan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryScannerTest {
    @TempDir
    Path directory;

    @Test
    void missingDirectoryOfAPoolProcessDoesNotStopANewJob() {
        JsonlOptions options = (JsonlOptions) SourceSpecs.parseOptions(SourceSpec.newBuilder()
                .setType("jsonl")
                .setOptionsJson("{\"path\": \"%s\"}".formatted(directory.resolve("unmounted")))
                .build());
        var scanner =
                new DirectoryScanner(options, Duration.ZERO, new SourceFiles(List.of(), /* isPoolProcess= */ true));

        assertThat(scanner.scanSlices(List.of()).newSlices()).isEmpty();
        assertThat(scanner.findError().orElseThrow()).contains("unmounted does not exist");
    }

    @Test
    void findsEverySmallGzipFile() throws IOException {
        for (int index = 0; index < 20; index++) {
            Files.write(directory.resolve(index + ".json.gz"), compressText("{\"id\": " + index + "}\n"));
        }

        assertThat(createJsonScanner().scanSlices(List.of()).newSlices()).hasSize(20);
    }

    @Test
    void skipsTheDecompressedCopyOfAGzipSlice() throws IOException {
        String text = "{\"id\": 1}\n";
        Files.write(directory.resolve("a.json.gz"), compressText(text));
        DirectoryScanner scanner = createJsonScanner();
        var slices = scanner.scanSlices(List.of()).newSlices();
        Files.writeString(directory.resolve("a.json"), text);

        assertThat(scanner.scanSlices(slices).newSlices()).isEmpty();
        assertThat(scanner.scanSlices(slices).emptyInputs()).isEmpty();
        assertThat(scanner.findError().orElseThrow()).contains("a.json is not read while it is a copy of a.json.gz");
    }

    @ParameterizedTest
    @CsvSource({"a.json, backup.json.gz", "a.json.gz, backup.json", "a.json.gz, backup.json.gz"})
    void comparesFilesByTheirDecompressedContent(String originalName, String copyName) throws IOException {
        String text = "{\"id\": 1}\n".repeat(20_000);
        writeText(originalName, text + "{\"id\": 2}\n");
        DirectoryScanner scanner = createJsonScanner();
        var slices = scanner.scanSlices(List.of()).newSlices();

        writeText(copyName, text);
        assertThat(scanner.scanSlices(slices).newSlices()).isEmpty();
        assertThat(scanner.findError().orElseThrow()).contains("is a copy of " + originalName);

        // A backup from before a repair has the same first lines.
        writeText(copyName, text + "{\"id\": 3}\n");
        assertThat(scanner.scanSlices(slices)).isEqualTo(Scan.FAILED);
        assertThat(scanner.findError().orElseThrow()).contains("is a copy of " + originalName);

        writeText(copyName, "{\"id\": 1}\n".repeat(3) + "{\"id\": 3}\n");
        assertThat(scanner.scanSlices(slices).newSlices())
                .extracting(Slice::getName)
                .containsExactly(copyName);
    }

    @Test
    void findsNewFilesAlthoughThePatternNoLongerSelectsASlice() throws IOException {
        writeText("old.json", "{\"id\": 1}\n");
        var slices = createJsonScanner().scanSlices(List.of()).newSlices();
        writeText("new.json", "{\"id\": 2}\n");

        JsonlOptions narrower = new JsonlOptions(directory, "new*.json", FormatOptions.PLAIN_JSON);
        assertThat(new DirectoryScanner(
                                narrower,
                                Duration.ZERO,
                                new SourceFiles(List.of(directory), /* isPoolProcess= */ false))
                        .scanSlices(slices)
                        .newSlices())
                .extracting(Slice::getName)
                .containsExactly("new.json");
    }

    @ParameterizedTest
    @CsvSource({
        "a.jsonl, , true, true",
        "settings.json, , true, false",
        "settings.json, , false, false",
        "settings.json, ., true, true",
        "a.jsonl, events, false, false"
    })
    void addsOnlyFilesThatTheProcessMayReadAfterResolvingLinks(
            String targetName, @Nullable String allowedName, boolean isPoolProcess, boolean isReadable)
            throws IOException {
        writeText(targetName, "{\"id\": 1}\n");
        Path events = Files.createDirectory(directory.resolve("events"));
        Files.createSymbolicLink(events.resolve("link.jsonl"), directory.resolve(targetName));
        SourceFiles files = new SourceFiles(
                Stream.ofNullable(allowedName).map(directory::resolve).toList(), isPoolProcess);
        DirectoryScanner scanner = new DirectoryScanner(new JsonlOptions(events), Duration.ZERO, files);

        if (isReadable) {
            assertThat(scanner.scanSlices(List.of()).newSlices()).hasSize(1);
        } else {
            assertThatThrownBy(() -> scanner.scanSlices(List.of()).newSlices())
                    .hasMessageContainingAll("link.jsonl", "--source-directory");
        }
    }

    private void writeText(String name, String text) throws IOException {
        Files.write(directory.resolve(name), name.endsWith(".gz") ? compressText(text) : text.getBytes(UTF_8));
    }

    private DirectoryScanner createJsonScanner() {
        return new DirectoryScanner(
                new JsonlOptions(directory, "*.{json,json.gz}", FormatOptions.PLAIN_JSON),
                Duration.ZERO,
                new SourceFiles(List.of(directory), /* isPoolProcess= */ false));
    }
}
