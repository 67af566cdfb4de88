package io.epochsink.harness.history;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.epochsink.harness.history.WriterEvent.Writer;
import io.epochsink.harness.util.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reads the files that writer processes write with --history-file. */
public final class WriterHistoryFiles {
    private final Path file;
    private final long clockOffsetMicros;
    private final Map<String, List<WriterEvent>> eventsByJob = new HashMap<>();
    private final Interner<Writer> writers = Interners.newStrongInterner();
    private int startCount;
    private String process;

    /** The union of the fields of all line types. */
    @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
    private record Line(
            String type,
            long timeUs,
            String job,
            String writer,
            String round,
            String code,
            long sequence,
            long resumeEpoch,
            long epoch,
            long scheduledCloseMs,
            long logBytes,
            int[] slices,
            long[] offsets,
            long[] startOffsets,
            long[] endOffsets) {}

    private WriterHistoryFiles(Path file, long clockOffsetMicros) {
        this.clockOffsetMicros = clockOffsetMicros;
        this.file = file;
        this.process = file.getFileName().toString();
    }

    /** Returns the events of each job, in order of time. */
    public static Map<String, List<WriterEvent>> readEvents(List<Path> files) {
        return readEvents(files, file -> 0, (job, offset) -> offset);
    }

    /**
     * {@code getClockOffsetMicros} says how far the clock that wrote a file was ahead of the catalog's, and {@code
     * convertOffset} maps an offset of a job's source to that of the event model.
     */
    public static Map<String, List<WriterEvent>> readEvents(
            List<Path> files, ToLongFunction<Path> getClockOffsetMicros, ToLongBiFunction<String, Long> convertOffset) {
        Map<String, List<WriterEvent>> merged = new HashMap<>();
        for (var events : files.parallelStream()
                .map(file -> readFile(file, getClockOffsetMicros.applyAsLong(file), convertOffset))
                .toList()) {
            events.forEach((job, jobEvents) ->
                    merged.computeIfAbsent(job, unused -> new ArrayList<>()).addAll(jobEvents));
        }
        merged.values().parallelStream()
                .forEach(events -> events.sort(Comparator.comparingLong(WriterEvent::timeMicros)));
        return merged;
    }

    private static Map<String, List<WriterEvent>> readFile(
            Path file, long clockOffsetMicros, ToLongBiFunction<String, Long> convertOffset) {
        var reader = new WriterHistoryFiles(file, clockOffsetMicros);
        Json.readLines(file, Line.class, line -> {
            Stream.of(line.offsets(), line.startOffsets(), line.endOffsets())
                    .filter(Objects::nonNull)
                    .forEach(offsets ->
                            Arrays.setAll(offsets, index -> convertOffset.applyAsLong(line.job(), offsets[index])));
            reader.addLine(line);
        });
        return reader.eventsByJob;
    }

    private void addLine(Line line) {
        long timeMicros = line.timeUs() - clockOffsetMicros;
        switch (line.type()) {
            case "start" -> process = file.getFileName() + ", start " + ++startCount;
            case "join" -> addEvent(line, new WriterEvent.Join(getWriter(line), timeMicros, line.sequence()));
            case "refusal" -> addEvent(line, new WriterEvent.Refusal(getWriter(line), timeMicros, line.code()));
            case "align" ->
                addEvent(
                        line,
                        new WriterEvent.Align(
                                getWriter(line),
                                timeMicros,
                                line.round(),
                                line.sequence(),
                                line.resumeEpoch(),
                                line.slices(),
                                line.offsets()));
            case "report" ->
                addEvent(
                        line,
                        new WriterEvent.Report(
                                getWriter(line),
                                timeMicros,
                                line.round().intern(),
                                line.epoch(),
                                line.scheduledCloseMs(),
                                line.slices(),
                                line.startOffsets(),
                                line.endOffsets(),
                                line.logBytes()));
            case "saved" ->
                addEvent(
                        line,
                        new WriterEvent.Saved(
                                getWriter(line),
                                timeMicros,
                                line.round().intern(),
                                line.epoch(),
                                line.slices(),
                                line.endOffsets()));
            case "group_offsets" ->
                addEvent(
                        line, new WriterEvent.GroupOffsets(getWriter(line), timeMicros, line.slices(), line.offsets()));
            case "source_ends" ->
                addEvent(line, new WriterEvent.SourceEnds(getWriter(line), timeMicros, line.slices(), line.offsets()));
            case "adding_topic" -> addEvent(line, new WriterEvent.AddingTopic(getWriter(line), timeMicros));
            case "added_topic" -> addEvent(line, new WriterEvent.AddedTopic(getWriter(line), timeMicros));
            default -> {} // No check uses the other types.
        }
    }

    private Writer getWriter(Line line) {
        return writers.intern(new Writer(line.writer(), process));
    }

    private void addEvent(Line line, WriterEvent event) {
        eventsByJob.computeIfAbsent(line.job(), unused -> new ArrayList<>()).add(event);
    }
}
