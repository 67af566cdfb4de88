package io.epochsink.harness.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/** A history file, in the format of the writers' files, of what the harness has observed in the sources. */
public record OffsetHistory(Path file) {
    /** Records that each slice has its events up to the given offset of the source by now. */
    void recordSourceEnds(String job, Map<Integer, Long> offsetsBySlice) {
        appendLine("source_ends", job, offsetsBySlice);
    }

    void recordGroupOffsets(String job, Map<Integer, Long> offsetsBySlice) {
        appendLine("group_offsets", job, offsetsBySlice);
    }

    /** Runs {@code update}, which adds the job's second topic, and records its start and its end. */
    public void recordTopicAddition(String job, Runnable update) {
        appendLine("adding_topic", job, Map.of());
        update.run();
        appendLine("added_topic", job, Map.of());
    }

    private synchronized void appendLine(String type, String job, Map<Integer, Long> offsetsBySlice) {
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("type", type)
                .put("time_us", WallClock.getMicros())
                .put("job", job)
                .put("writer", "harness");
        offsetsBySlice.keySet().forEach(line.putArray("slices")::add);
        offsetsBySlice.values().forEach(line.putArray("offsets")::add);
        try {
            Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file, e);
        }
    }
}
