package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.RateLimiter;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.sources.options.FileFingerprintLayout;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.Payload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One byte changes in a file of 1.5 MB, far from its start and from its end. */
class EditedFileTest extends SourceDirectoryTest {
    private static final String LINE = "{\"text\":\"" + "x".repeat(988) + "\"}\n";
    private static final int LINE_COUNT = 1_500;
    private static final int EDITED_OFFSET = 100_500;

    private final SourceFiles sourceFiles = new SourceFiles(List.of(), /* isPoolProcess= */ false);

    /** The edited line is logged and unsaved, so an epoch can save its old form before the stop. */
    @Test
    void editOfAFollowedFileStopsTheJob() throws IOException {
        assertThat(readFile().getSavedOffset()).isZero();

        editFile(file);

        assertThat(writer.waitForFailure()).contains("was replaced");
    }

    @Test
    void editOfALoggedLineIsFoundBeforeItsEpoch() throws IOException {
        FakeSliceWriter slice = readFile().createSuccessor();
        Files.writeString(file, LINE.repeat(LINE_COUNT), StandardOpenOption.APPEND);
        FileFollower follower = createFollower(slice);
        waitUntil(() -> follower.readBatch() == ReadResult.CAUGHT_UP);
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(slice.getSavedOffset() + EDITED_OFFSET);
            content.write('y');
        }

        Throwable error = catchThrowable(follower::checkSource);

        KnownIssue.expectFailure(
                "A line of a JSON Lines file is edited",
                () -> assertThat(error != null || writer.hasDiscardedRecords()).isTrue());
    }

    @Test
    void editedReplacementStopsTheJobBeforeItsNewLine() throws IOException {
        FakeSliceWriter slice = readFile();

        replaceFile(/* isEdited= */ true);

        waitUntil(() -> !writer.getFailures().isEmpty() || slice.getTexts().size() > LINE_COUNT);
        assertThat(slice.getTexts().size()).isEqualTo(LINE_COUNT);
    }

    @Test
    void nextOwnerFindsTheEditAndContinuesAfterTheRepair() throws IOException {
        FakeSliceWriter successor = readFile().createSuccessor();
        editFile(file);

        writer.assignSlices(source, List.of(successor), 4);
        assertThat(writer.waitForFailure()).contains("was replaced");

        replaceFile(/* isEdited= */ false);
        writer.assignSlices(source, List.of(successor), 5);
        waitUntil(() -> successor.getTexts().size() == 1);
    }

    @Test
    void offsetWithoutABlockSumGetsOne() throws IOException {
        FakeSliceWriter successor = readFile().createSuccessor();
        successor.replaceFingerprint(
                successor.getNextOffset(),
                successor.getFingerprint(),
                FileFingerprintLayout.removeBlockSum(successor.getFingerprint()));
        assertThat(successor.getFingerprint()).isLessThanOrEqualTo(1L << 32);

        writer.assignSlices(source, List.of(successor), 4);
        waitUntil(() -> {
            Files.writeString(file, LINE, StandardOpenOption.APPEND);
            return successor.getFingerprint() > 1L << 32;
        });
        FakeSliceWriter third = successor.createSuccessor();
        writer.assignSlices(source, List.of(third), 5);
        waitUntil(() -> third.getCaughtUpCount() > 0);
        Path copy = Files.copy(file, directory.resolve(".temporary"));
        int recordCount = third.getTexts().size();
        Files.writeString(copy, LINE, StandardOpenOption.APPEND);
        Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);

        waitUntil(() ->
                third.getTexts().size() > recordCount || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
    }

    @Test
    void editDuringADirectoryOutageOfTheFirstPassStopsTheJob() throws IOException {
        FileFollower follower = createFollower(readFile().createSuccessor());
        follower.readBatch();
        Path movedDirectory = Files.move(directory, directory.resolveSibling("unmounted"));
        follower.readBatch();
        Files.move(movedDirectory, directory);
        // An unchanged version stands for an edit that the follower saw before the outage, but had not verified.
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        editFile(file);
        Files.setLastModifiedTime(file, modifiedTime);

        assertThatThrownBy(() -> {
                    for (int batch = 0; batch < 100_000; batch++) {
                        follower.readBatch();
                    }
                })
                .hasMessageContaining("was replaced");
    }

    @Test
    void restartedWriterDiscardsLoggedLinesThatItCannotVerifyAtOnce() throws IOException {
        FakeSliceWriter slice = readFile().createUnsavedSuccessor();
        editFile(file);

        createFollower(slice).readBatch();

        assertThat(writer.hasDiscardedRecords()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nextRoundDiscardsLoggedLinesOnlyOfAChangedFile(boolean isChanged) throws IOException {
        FakeSliceWriter slice = readFile().createSuccessor();
        Files.writeString(file, LINE, StandardOpenOption.APPEND);
        createFollower(slice).readBatch();
        assertThat(slice.getTexts()).hasSize(1);
        if (isChanged) {
            replaceFile(/* isEdited= */ true);
        }

        createFollower(slice.createUnsavedSuccessor()).readBatch();

        assertThat(writer.hasDiscardedRecords()).isEqualTo(isChanged);
    }

    @Test
    void repairDuringASecondInterruptionAtOneSavedOffsetDiscardsLoggedLines() throws Exception {
        FakeSliceWriter slice = readFile().createSuccessor();
        Files.writeString(file, LINE, StandardOpenOption.APPEND);
        createFollower(slice).readBatch();
        FakeSliceWriter logged = slice.createUnsavedSuccessor();
        LoggedLinesCheck check = new LoggedLinesCheck();
        FileVersion version = FileVersion.readVersion(file);
        assertThat(check.needsDiscard(logged, version)).isTrue();
        assertThat(check.needsDiscard(slice.createSuccessor(), version)).isFalse();
        check.recordPoll(version);

        Thread.sleep(1_100);

        assertThat(check.needsDiscard(
                        logged, new FileVersion(version.size() + 1, FileTime.fromMillis(1), version.key())))
                .isFalse();
        assertThat(check.needsDiscard(logged, new FileVersion(version.size(), FileTime.fromMillis(1), version.key())))
                .isTrue();
    }

    @Test
    void checkFindsARotationWithoutAppending() throws IOException {
        FakeSliceWriter slice = readFile().createSuccessor();
        Files.writeString(file, LINE, StandardOpenOption.APPEND);
        FileFollower follower = createFollower(slice);

        follower.checkSource();
        assertThat(slice.getTexts()).isEmpty();

        Files.writeString(file, LINE);
        assertThatThrownBy(follower::checkSource).hasMessageContaining("was truncated");
    }

    private FileFollower createFollower(FakeSliceWriter slice) {
        return new FileFollower(
                file,
                writer,
                slice,
                new FileFollower.Context(
                        Duration.ZERO,
                        Payload::ofJson,
                        new GzipPermits(1, Duration.ZERO),
                        List::of,
                        new CopiedSlices(directory, sourceFiles.indexCache),
                        sourceFiles,
                        RateLimiter.create(Double.MAX_VALUE)));
    }

    private FakeSliceWriter readFile() throws IOException {
        Files.writeString(file, LINE.repeat(LINE_COUNT));
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getCaughtUpCount() > 0);
        return slice;
    }

    private void replaceFile(boolean isEdited) throws IOException {
        Path replacement = Files.writeString(directory.resolve(".temporary"), LINE.repeat(LINE_COUNT + 1));
        if (isEdited) {
            editFile(replacement);
        }
        Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void editFile(Path path) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(path.toFile(), "rw")) {
            content.seek(EDITED_OFFSET);
            content.write("y".getBytes(UTF_8));
        }
    }
}
