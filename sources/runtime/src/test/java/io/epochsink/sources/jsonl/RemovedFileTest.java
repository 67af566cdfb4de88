package io.epochsink.sources.jsonl;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.writer.FakeSliceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedFileTest extends SourceDirectoryTest {
    @Test
    void savedFileCanBeDeleted() throws IOException {
        Files.writeString(file, "{\"id\":1}\n");
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        writer.assignSlices(source, List.of(slice), 4);
        waitUntil(slice::isCaughtUp);
        slice.saveRecords();
        source.close();
        Files.delete(file);

        openSource();
        FakeSliceWriter successor = slice.createSuccessor();
        writer.assignSlices(source, List.of(successor), 5);

        waitUntil(() -> successor.isCaughtUp() || !writer.getFailures().isEmpty());
        KnownIssue.expectFailure(
                "A saved JSON Lines file is deleted or archived",
                () -> assertThat(writer.getFailures()).isEmpty());
    }
}
