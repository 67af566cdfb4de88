package io.epochsink.harness.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The heap in use after garbage collections, which shows a leak that spare heap capacity would hide from the RSS. */
public final class GcLogs {
    /** Matches "[1799334000123ms] GC(7) Pause Young (Normal) (G1 Evacuation Pause) 97M->31M(128M) 4.1ms". */
    private static final Pattern PAUSE_LINE = Pattern.compile("^\\[(\\d+)ms\\] GC\\(\\d+\\) Pause .*M->(\\d+)M\\(");

    private GcLogs() {}

    /**
     * Returns the least heap in use after a collection from {@code startMicros} to {@code endMicros}, of the process
     * where that is largest, or 0 if none collected. The least, because most collections skip the old generation.
     *
     * @param files one for each process, written with {@code -Xlog:gc:file=FILE:timemillis}
     */
    public static long readRetainedHeapBytes(List<Path> files, long startMicros, long endMicros) {
        return files.stream()
                .mapToLong(file -> readMinHeapBytes(file, startMicros, endMicros))
                .max()
                .orElse(0);
    }

    private static long readMinHeapBytes(Path file, long startMicros, long endMicros) {
        try (var lines = Files.lines(file)) {
            return lines.map(PAUSE_LINE::matcher)
                    .filter(Matcher::find)
                    .filter(pause -> {
                        long timeMicros = Long.parseLong(pause.group(1)) * 1_000;
                        return timeMicros >= startMicros && timeMicros <= endMicros;
                    })
                    .mapToLong(pause -> Long.parseLong(pause.group(2)) << 20)
                    .min()
                    .orElse(0);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read GC log " + file, e);
        }
    }
}
