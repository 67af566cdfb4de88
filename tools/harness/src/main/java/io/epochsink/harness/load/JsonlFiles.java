package io.epochsink.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.math.LongMath;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A run's events as JSON Lines: one directory per job, with one file per slice. Lines are padded to one length, so that
 * a byte offset in a writer's history identifies an event.
 */
public record JsonlFiles(Path directory) {
    private static final int LINE_BYTES = 384;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

    /** Returns the number of lines that start before {@code byteOffset}. */
    static long countLinesBefore(long byteOffset) {
        return LongMath.divide(byteOffset, LINE_BYTES, RoundingMode.CEILING);
    }

    /** Returns a copy of a job's definition that reads the job's directory through a new link, which a fault can move. */
    public ObjectNode replaceSource(ObjectNode definition) {
        String job = definition.path("name").asText();
        Path link = directory.resolve(job + "-link");
        try {
            Files.createSymbolicLink(link, Files.createDirectories(directory.resolve(job)));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create " + link, e);
        }
        ObjectNode copy = definition.deepCopy();
        copy.putObject("source").put("type", "jsonl").put("path", link.toString());
        return copy;
    }

    /** Writes the first event of every slice. A job orders new files by size, and then by name, so it numbers these as the slices. */
    public void createFiles(List<JobLoad> loads) {
        for (JobLoad load : loads) {
            for (int slice = 0; slice < load.getSliceCount(); slice++) {
                checkArgument(load.countEvents(slice) > 0, "load.source is jsonl, but slice %s has no event", slice);
                appendEvents(load, slice, 0, 1);
            }
        }
    }

    /**
     * Appends each other event when it is due. The jobs must already have the files of {@link #createFiles} as slices. The future
     * completes once the files have all events.
     */
    public CompletableFuture<Void> startProducers(List<JobLoad> loads, OffsetHistory history) {
        return CompletableFuture.allOf(loads.stream()
                .map(load -> Threads.startTask("producer-" + load.name(), () -> produceEvents(load, history)))
                .toArray(CompletableFuture[]::new));
    }

    private void produceEvents(JobLoad load, OffsetHistory history) {
        long[] nextOffsets = new long[load.getSliceCount()];
        Arrays.fill(nextOffsets, 1);
        long eventCount = load.countEvents();
        while (Arrays.stream(nextOffsets).sum() < eventCount) {
            for (int slice = 0; slice < nextOffsets.length; slice++) {
                long dueCount = load.model().countDueEvents(slice, WallClock.getMicros());
                if (dueCount > nextOffsets[slice]) {
                    appendEvents(load, slice, nextOffsets[slice], dueCount);
                    nextOffsets[slice] = dueCount;
                }
            }
            history.recordSourceEnds(
                    load.name(),
                    IntStream.range(0, nextOffsets.length)
                            .boxed()
                            .collect(Collectors.toMap(slice -> slice, slice -> nextOffsets[slice] * LINE_BYTES)));
            WallClock.sleepFor(WRITE_INTERVAL);
        }
    }

    private void appendEvents(JobLoad load, int slice, long startOffset, long endOffset) {
        Path file = directory.resolve(load.name()).resolve(String.format(Locale.ROOT, "%05d.jsonl", slice));
        try {
            MoreFiles.createParentDirectories(file);
            try (var output = new BufferedOutputStream(new FileOutputStream(file.toFile(), true))) {
                for (long offset = startOffset; offset < endOffset; offset++) {
                    output.write(load.encodeRecord(slice, offset));
                    output.write('\n');
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot append to " + file, e);
        }
    }

    /** Pads in front, so that a reader that finds a complete object has read all but the line's terminator. */
    static byte[] padLine(byte[] json) {
        checkArgument(
                json.length < LINE_BYTES,
                "load.source is jsonl, but an event has %s bytes; the limit is %s",
                json.length,
                LINE_BYTES - 1);
        byte[] line = new byte[LINE_BYTES - 1];
        Arrays.fill(line, (byte) ' ');
        System.arraycopy(json, 0, line, line.length - json.length, json.length);
        return line;
    }
}
