package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.SliceDiscovery.Scan;
import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end offsets and listings that the source reports, and the repair of lines that are not saved. */
class JsonlCompletenessTest extends SourceDirectoryTest {
    private static final String FIRST = "{\"id\":1}\n";
    private static final String SECOND = "{\"id\":2}\n";

    @Test
    void endOffsetIncludesUnreadLinesButNoUnfinishedLine() throws IOException {
        FakeSliceWriter slice = discoverFile(FIRST + SECOND + "{\"id");
        slice.setCapacity(1);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getRefusalCount() > 0);
        assertThat(slice.findEndOffsetAfter(Instant.MIN).orElseThrow()).isGreaterThanOrEqualTo(18);

        slice.setCapacity(2);
        waitUntil(() -> slice.getCaughtUpCount() > 0);
        Instant time = Instant.now();
        waitUntil(() -> slice.findEndOffsetAfter(time).isPresent());
        assertThat(slice.findEndOffsetAfter(time)).contains(18L);
    }

    @Test
    void listingCountsOnlyInARoundThatHasItsFiles() throws IOException {
        FakeSliceWriter slice = discoverFile(FIRST);
        assertThat(writer.getListedTime()).isEqualTo(Instant.MIN);

        writer.assignSlices(source, List.of(slice));
        assertThat(writer.getListedTime()).isAfter(Instant.MIN);
    }

    @Test
    void listingIsIncompleteOnlyWhileACopyHasLinesOfItsOwn() throws IOException {
        discoverFile(FIRST);
        Path copy = Files.writeString(file.resolveSibling("b.jsonl"), FIRST + SECOND);
        DirectoryScanner scanner = new DirectoryScanner(new JsonlOptions(file.resolveSibling("")), Duration.ZERO);

        assertThat(scanner.scanSlices(writer.getAddedSlices())).isEqualTo(new Scan(List.of(), Map.of(), false));
        Files.writeString(copy, FIRST);
        assertThat(scanner.scanSlices(writer.getAddedSlices()))
                .isEqualTo(new Scan(List.of(), Map.of(), Map.of(), Map.of(), Map.of(), Set.of("b.jsonl"), true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "{\"id", FIRST})
    void fileWithoutALineOfItsOwnHoldsOnlyTheSourceTime(String content) throws IOException {
        FakeSliceWriter slice = discoverFile(FIRST + SECOND);
        writer.setIdleSliceTimeout(Duration.ofHours(1));
        readFile(slice);
        Path other = Files.writeString(file.resolveSibling("b.jsonl"), content);
        Instant creationTime = Instant.now();

        waitUntil(() -> writer.getListedTime().isAfter(creationTime));
        assertThat(writer.getTimeWithoutEmptyInput()).isBeforeOrEqualTo(creationTime);

        Files.move(other, other.resolveSibling(".hidden"));
        waitUntil(() -> writer.getTimeWithoutEmptyInput().isAfter(creationTime));
    }

    @Test
    void changeOfLoggedLinesStopsTheJobWhichAResumeContinuesAtTheSavedOffset() throws IOException {
        FakeSliceWriter logged = readFile(discoverFile(FIRST + "corrupt\n")).createUnsavedSuccessor();
        source.close();
        Files.writeString(file, FIRST + SECOND);
        openSource();
        writer.assignSlices(source, List.of(logged));
        assertThat(writer.waitForFailure()).contains("was replaced");
        assertThat(writer.hasDiscardedRecords()).isFalse();

        writer.clearFailures();
        writer.assignSlices(source, List.of(logged));
        waitUntil(() -> writer.hasDiscardedRecords() || !writer.getFailures().isEmpty());
        logged.revoke();
        FakeSliceWriter rewound = writer.createSliceWriter(0, 0);
        writer.assignSlices(source, List.of(rewound));

        assertThat(readFile(writer.waitForNewIdentity(rewound)).getTexts())
                .containsExactly(FIRST.strip(), SECOND.strip());
    }

    @Test
    void fileThatIsReplacedByACopyOfAnotherStopsTheJob() throws IOException {
        Files.writeString(file, FIRST);
        Files.writeString(file.resolveSibling("b.jsonl"), SECOND);
        List<FakeSliceWriter> slices = writer.discoverSlices(source, 2);
        Files.writeString(file, SECOND);

        writer.assignSlices(source, slices);
        assertThat(writer.waitForFailure()).endsWith("a.jsonl was replaced by a copy of b.jsonl");
    }

    private FakeSliceWriter discoverFile(String content) throws IOException {
        Files.writeString(file, content);
        return writer.discoverSlices(source, 1).get(0);
    }

    private FakeSliceWriter readFile(FakeSliceWriter slice) {
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getCaughtUpCount() > 0 || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
        return slice;
    }
}
