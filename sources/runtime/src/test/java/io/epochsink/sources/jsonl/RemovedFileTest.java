package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.FileRemoval;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.PollLoop.PollResult;
import io.epochsink.writer.FakeSliceWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Phaser;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedFileTest extends SourceDirectoryTest {
    private static final String HEADER = "{\"header\":1}\n";

    private long roundNumber = 3;

    @BeforeEach
    void setStateVersion() {
        writer.setStateVersion(6);
    }

    @Override
    void openSource() {
        source =
                new JsonlSource(new JsonlOptions(directory, "*.jsonl*", FormatOptions.PLAIN_JSON), loop, Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.jsonl", "a.jsonl.gz"})
    void savedFileCanBeDeletedAndItsNextOwnerNeedsNone(String name) throws IOException {
        file = directory.resolve(name);
        FakeSliceWriter slice = removeSavedFile(10);

        FakeSliceWriter successor = restartSource(slice);
        writeFile(directory.resolve("b.jsonl"), createLines(10, 20));

        assertThat(writer.waitForSlices(2).get(1).getName()).isEqualTo("b.jsonl");
        Instant time = Instant.now();
        waitOrFail(() -> successor.findEndOffsetAfter(time).isPresent());
    }

    @Test
    void newFilesAreFoundBeforeARemovalIsRecorded() throws IOException {
        FakeSliceWriter slice = readFile(10);
        waitForScan();

        Files.move(file, directory.resolve("renamed.jsonl"));
        writeFile(directory.resolve("b.jsonl"), createLines(10, 20));

        assertThat(writer.waitForSlices(2).get(1).getName()).isEqualTo("b.jsonl");
        assertThat(slice.getSavedOffset()).isZero();
        assertThat(getRemoval().getEndOffset()).isZero();
    }

    @Test
    void linesThatAreAppendedBetweenTheLastPollAndTheDeletionStopTheJob() throws IOException {
        readFile(10).saveRecords();
        // Each of the loop's two threads blocks in one task.
        Phaser phaser = new Phaser(3);
        for (int index = 0; index < 2; index++) {
            loop.addTask(() -> {
                phaser.arriveAndAwaitAdvance();
                phaser.arriveAndAwaitAdvance();
                return PollResult.FINISHED;
            });
        }
        phaser.arriveAndAwaitAdvance();

        Files.writeString(file, "{\"id\":10}\n", APPEND);
        Files.delete(file);
        phaser.arrive();

        assertThat(writer.waitForFailure()).contains("was deleted or renamed");
        assertThat(getRemoval().getEndOffset()).isZero();
    }

    @Test
    void unfinishedLastLineStopsTheJob() throws IOException {
        Files.writeString(file, createLines(0, 10) + "{\"id\"");
        followFile().saveRecords();

        Files.delete(file);

        assertThat(writer.waitForFailure()).contains("was deleted or renamed");
    }

    @Test
    void restoreOfTheCatalogToBelowTheRemovalStopsTheJob() throws IOException {
        removeSavedFile(10).revoke();

        assignSlices(writer.createSliceWriter(0, HEADER.length()));

        assertThat(writer.waitForFailure()).contains("was deleted or renamed");
    }

    @Test
    void fileThatReturnsContinuesAtItsOffset() throws IOException {
        FakeSliceWriter successor = restartSource(removeSavedFile(10));

        writeFile(file, createLines(0, 12));

        waitOrFail(() -> successor.getTexts().size() == 2 && getRemoval().getEndOffset() == 0);
        assertThat(successor.getTexts()).containsExactly("{\"id\":10}", "{\"id\":11}");
    }

    @ParameterizedTest
    @CsvSource({"10, b.jsonl, 10", "10, b.jsonl, 1", "10, a.jsonl.gz, 12", "1, b.jsonl, 1", "1, b.jsonl, 10"})
    void copyOfARemovedFileIsNotRead(int savedCount, String name, int copiedCount) throws IOException {
        restartSource(removeSavedFile(savedCount));

        writeFile(directory.resolve(name), createLines(0, copiedCount));

        waitOrFail(() ->
                source.findError(writer).isPresent() || writer.getAddedSlices().size() > 1);
        assertThat(writer.getAddedSlices()).hasSize(1);
        assertThat(source.findError(writer).orElseThrow())
                .contains(name + " is not read while it is a copy of a.jsonl");
    }

    @Test
    void sliceThatIsACopyStaysUnreadAfterTheRemovalOfItsOriginal() throws IOException {
        FakeSliceWriter original = removeSavedFile(10);
        writeFile(directory.resolve("b.jsonl"), createLines(0, 10));
        writer.addSlices(List.of(writer.getAddedSlices().get(0).toBuilder()
                .setName("b.jsonl")
                .clearRemoval()
                .build()));
        FakeSliceWriter copy = writer.createSliceWriter(1, 0);

        assignSlices(original, copy);

        waitOrFail(() -> source.findError(writer).orElse("").contains("Keep it") || copy.getNextOffset() > 0);
        assertThat(copy.getRecords()).isEmpty();
    }

    @Test
    void earlierStateVersionStopsTheJob() throws IOException {
        writer.setStateVersion(5);
        readFile(10).saveRecords();

        Files.delete(file);

        assertThat(writer.waitForFailure()).contains("was deleted or renamed");
    }

    @Test
    void lineHashesAreAStoredFormat() throws IOException {
        assertThat(RemovedFiles.hashLines(new ByteArrayInputStream("\n{}\r\n{}".getBytes(UTF_8)))
                        .asList())
                .containsExactly(-3069968699406170520L, 2447087060411730756L);
    }

    @Test
    void savedFileCanBeDeletedWhileNoWriterFollowsIt() throws IOException {
        FakeSliceWriter slice = readFile(10);
        slice.saveRecords();
        source.close();
        Files.delete(file);

        FakeSliceWriter successor = restartSource(slice);

        waitUntil(() -> successor.isCaughtUp() || !writer.getFailures().isEmpty());
        KnownIssue.expectFailure(
                "A saved JSON Lines file is deleted or archived while no writer follows it",
                () -> assertThat(writer.getFailures()).isEmpty());
    }

    @Test
    void removedFilesDoNotCountTowardsTheLimitOfSlices() throws IOException {
        removeSavedFile(10);
        Slice removed = writer.getAddedSlices().get(0);
        List<Slice> slices = new ArrayList<>();
        for (int index = 0; index <= Limits.MAX_SLICES_PER_JOB; index++) {
            slices.add(removed.toBuilder().setName(index + ".jsonl").build());
        }

        KnownIssue.expectFailure(
                "A JSON Lines job has read over 20,000 files",
                () -> assertThat(SliceLists.findExceededLimit(slices)).isEmpty());
    }

    private FakeSliceWriter removeSavedFile(int recordCount) throws IOException {
        FakeSliceWriter slice = readFile(recordCount);
        slice.saveRecords();
        Files.delete(file);
        waitOrFail(() -> getRemoval().getEndOffset() == slice.getNextOffset());
        assignSlices(slice);
        return slice;
    }

    private FakeSliceWriter readFile(int recordCount) throws IOException {
        writeFile(file, createLines(0, recordCount));
        return followFile();
    }

    private FakeSliceWriter followFile() {
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        assignSlices(slice);
        waitOrFail(slice::isCaughtUp);
        return slice;
    }

    private FakeSliceWriter restartSource(FakeSliceWriter slice) {
        source.close();
        openSource();
        FakeSliceWriter successor = slice.createSuccessor();
        assignSlices(successor);
        return successor;
    }

    private void assignSlices(FakeSliceWriter... slices) {
        writer.assignSlices(source, List.of(slices), ++roundNumber);
    }

    private void waitForScan() {
        Instant time = Instant.now();
        waitOrFail(() -> writer.getListedTime().isAfter(time));
    }

    private void waitOrFail(Callable<Boolean> condition) {
        waitUntil(() -> condition.call() || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
    }

    private FileRemoval getRemoval() {
        return writer.getAddedSlices().get(0).getRemoval();
    }

    private static String createLines(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> "{\"id\":" + id + "}\n")
                .collect(Collectors.joining("", HEADER, ""));
    }

    private static void writeFile(Path path, String content) throws IOException {
        Path temporary = path.resolveSibling(".temporary");
        try (OutputStream stored = Files.newOutputStream(temporary);
                OutputStream output =
                        GzipReader.isCompressed(path.toString()) ? new GZIPOutputStream(stored) : stored) {
            output.write(content.getBytes(UTF_8));
        }
        Files.move(temporary, path);
    }
}
