package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One byte changes in a file of 1.5 MB, far from its start and from its end. */
class EditedFileTest extends SourceDirectoryTest {
    private static final String LINE = "{\"text\":\"" + "x".repeat(988) + "\"}\n";
    private static final int LINE_COUNT = 1_500;
    private static final int EDITED_OFFSET = 100_500;

    @Test
    void editOfAFollowedFileStopsTheJob() throws IOException {
        readFile();

        editFile(file);

        assertThat(writer.waitForFailure()).contains("was replaced");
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
    void offsetWithoutABlockSumGetsOneFromStateVersion4() throws IOException {
        writer.setStateVersion(3);
        FakeSliceWriter successor = readFile().createSuccessor();
        assertThat(successor.getFingerprint()).isLessThanOrEqualTo(1L << 32);

        writer.setStateVersion(4);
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
