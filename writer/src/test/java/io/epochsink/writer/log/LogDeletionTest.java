package io.epochsink.writer.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDeletionTest {
    @TempDir
    Path directory;

    @Test
    void deletesOnlySegments() throws IOException {
        String segmentName = Segment.getFileName(7);
        Path segment = createFile("logs/parcels/w0-0/" + segmentName);
        List<Path> otherFiles = List.of(
                createFile("logs/application.log"),
                createFile("logs/" + segmentName),
                createFile("logs/nginx/2027/access.log"),
                createFile("logs/kafka/parcels-0/00000000000000000000.log"),
                createFile("logs/parcels/w0-0/notes.txt"),
                createFile("other-process/w1-0/" + segmentName));
        Files.createSymbolicLink(directory.resolve("logs/link"), directory.resolve("other-process"));

        FileLogDisk.deleteAllLogs(directory.resolve("logs"));
        FileLogDisk.deleteAllLogs(directory.resolve("missing"));

        assertThat(segment).doesNotExist();
        assertThat(otherFiles).allMatch(Files::exists);
    }

    private Path createFile(String name) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.createFile(directory.resolve(name));
    }
}
