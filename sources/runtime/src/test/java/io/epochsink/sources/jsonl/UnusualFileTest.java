package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.SliceDiscovery.Scan;
import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnusualFileTest extends SourceDirectoryTest {
    private static final String LINE = "{\"id\":1}\n";

    @Test
    void nameThatIsNotUtf8IsReportedAndBecomesNoSlice() throws IOException {
        Files.writeString(Path.of(URI.create(directory.toUri() + "M%FCnchen.jsonl")), LINE);
        DirectoryScanner scanner = createScanner();

        Scan scan = scanner.scanSlices(List.of());

        assertThat(scan.newSlices()).isEmpty();
        assertThat(scan.isComplete()).isFalse();
        assertThat(scanner.findError().orElseThrow()).contains("nchen.jsonl", "UTF-8");
    }

    @Test
    void blankFileIsNoOriginalOfAnother() throws IOException {
        Files.writeString(file, "\n");
        assertThat(createScanner().scanSlices(List.of()).newSlices()).isEmpty();

        // An earlier release has made it a slice.
        Slice blank = Slice.newBuilder()
                .setName("a.jsonl")
                .setIdentity(FileIdentity.computeIdentity(ByteString.copyFromUtf8("\n"))
                        .orElseThrow())
                .build();
        Files.writeString(directory.resolve("b.jsonl"), "\n" + LINE);

        assertThat(createScanner().scanSlices(List.of(blank)).newSlices())
                .extracting(Slice::getName)
                .containsExactly("b.jsonl");
    }

    @Test
    void fileThatIsEmptiedBeforeItsFirstLineIsSavedDelaysNoOther() throws IOException {
        Files.writeString(file, "502 Bad Gateway\n");
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        Files.writeString(file, "");

        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getCaughtUpCount() > 0 || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();

        Files.writeString(directory.resolve("b.jsonl"), LINE);
        waitUntil(() -> writer.getAddedSlices().size() == 2);
    }

    @Test
    void rotatedContentOfAnEmptiedFileBecomesNoSlice() throws IOException {
        Files.writeString(file, LINE);
        List<Slice> slices = createScanner().scanSlices(List.of()).newSlices();
        Files.writeString(directory.resolve("b.jsonl"), LINE + LINE);
        Files.writeString(file, "");

        assertThat(createScanner().scanSlices(slices).newSlices()).isEmpty();
    }

    private DirectoryScanner createScanner() {
        return new DirectoryScanner(new JsonlOptions(directory), Duration.ZERO);
    }
}
