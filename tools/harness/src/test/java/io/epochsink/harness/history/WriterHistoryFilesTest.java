package io.epochsink.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriterHistoryFilesTest {
    @Test
    void skipsATornLineAndTellsTheLivesOfAProcessApart(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("w0.jsonl"), """

                {"type":"start","time_us":1,"pid":10}
                {"type":"join","time_us":2,"job":"a","writer":"w0-0","sequence":1}
                {"type":"join","time_us":3,"job":"a","wri
                {"type":"start","time_us":4,"pid":11}
                {"type":"join","time_us":5,"job":"a","writer":"w0-0","sequence":1}
                """);
        assertThat(WriterHistoryFiles.readEvents(List.of(file)).get("a"))
                .containsExactly(
                        new WriterEvent.Join(new WriterEvent.Writer("w0-0", "w0.jsonl, start 1"), 2, 1),
                        new WriterEvent.Join(new WriterEvent.Writer("w0-0", "w0.jsonl, start 2"), 5, 1));
    }

    @Test
    void subtractsTheClockOffsetOfEachFileBeforeOrderingEvents(@TempDir Path directory) throws IOException {
        String line = "{\"type\":\"join\",\"time_us\":%d,\"job\":\"a\",\"writer\":\"w\"}";
        Path exact = Files.writeString(directory.resolve("exact.jsonl"), line.formatted(20));
        Path ahead = Files.writeString(directory.resolve("ahead.jsonl"), line.formatted(5_000_010));
        assertThat(WriterHistoryFiles.readEvents(
                                List.of(exact, ahead),
                                file -> file.equals(ahead) ? 5_000_000 : 0,
                                (job, offset) -> offset)
                        .get("a"))
                .map(WriterEvent::timeMicros)
                .containsExactly(10L, 20L);
    }
}
