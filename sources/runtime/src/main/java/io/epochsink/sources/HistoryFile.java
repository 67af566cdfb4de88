package io.epochsink.sources;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.SavedEpoch;
import io.epochsink.writer.SliceWriter;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Records what each writer is told, as JSON lines for an outside checker; docs/sources.md has the format. Each line is
 * handed to the operating system in one write, so a killed process loses none.
 */
final class HistoryFile implements AutoCloseable {
    private interface Fields {
        void writeTo(JsonGenerator json) throws IOException;
    }

    private static final int FORMAT_VERSION = 1;
    private static final JsonFactory JSON = new JsonFactory();

    private final OutputStream file;

    private HistoryFile(OutputStream file) {
        this.file = file;
    }

    /** Continues an existing file. The leading newline ends a line that a power loss has torn. */
    static HistoryFile openFile(Path path) throws IOException {
        HistoryFile history = new HistoryFile(new FileOutputStream(path.toFile(), true));
        history.file.write('\n');
        history.writeLine("start", json -> {
            json.writeNumberField("version", FORMAT_VERSION);
            json.writeNumberField("pid", ProcessHandle.current().pid());
        });
        return history;
    }

    WriterHistory forWriter(String jobName, String writerId) {
        return new WriterHistory(jobName, writerId);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeLine(String type, Fields fields) {
        ByteArrayOutputStream line = new ByteArrayOutputStream(384);
        try {
            try (JsonGenerator json = JSON.createGenerator(line)) {
                json.writeStartObject();
                json.writeStringField("type", type);
                Instant now = Instant.now();
                json.writeNumberField("time_us", ChronoUnit.MICROS.between(Instant.EPOCH, now));
                fields.writeTo(json);
                json.writeEndObject();
            }
            line.write('\n');
            line.writeTo(file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a " + type + " entry to the history file", e);
        }
    }

    private static void writeRound(JsonGenerator json, RoundId round) throws IOException {
        json.writeStringField(
                "round",
                round.getClusterUuid() + "/" + round.getTerm() + "/" + round.getNumber() + "/"
                        + round.getIncarnation());
    }

    private static <T> void writeNumbers(JsonGenerator json, String name, List<T> elements, ToLongFunction<T> getter)
            throws IOException {
        json.writeArrayFieldStart(name);
        for (T element : elements) {
            json.writeNumber(getter.applyAsLong(element));
        }
        json.writeEndArray();
    }

    /** The entries of one writer. */
    final class WriterHistory {
        private final String jobName;
        private final String writerId;

        private WriterHistory(String jobName, String writerId) {
            this.jobName = jobName;
            this.writerId = writerId;
        }

        void recordJoin(long sequence) {
            writeEntry("join", json -> json.writeNumberField("sequence", sequence));
        }

        void recordRefusal(Refusal refusal) {
            writeEntry(
                    "refusal",
                    json -> json.writeStringField("code", refusal.getCode().name()));
        }

        void recordAssignment(Assignment assignment) {
            writeEntry("align", json -> {
                json.writeStringField("job_uuid", assignment.jobUuid());
                writeRound(json, assignment.round());
                json.writeNumberField("sequence", assignment.joinSequence());
                json.writeNumberField("resume_epoch", assignment.resumeEpoch());
                writeNumbers(json, "slices", assignment.slices(), SliceWriter::getSlice);
                writeNumbers(json, "offsets", assignment.resumeOffsets(), Long::longValue);
            });
            for (SliceWriter slice : assignment.newSlices()) {
                writeEntry("read", json -> {
                    json.writeNumberField("slice", slice.getSlice());
                    json.writeNumberField("offset", slice.getNextOffset());
                });
            }
        }

        void recordReport(Report report, Instant scheduledCloseTime) {
            writeEntry("report", json -> {
                writeRound(json, report.getRound());
                json.writeNumberField("epoch", report.getEpoch());
                json.writeNumberField("scheduled_close_ms", scheduledCloseTime.toEpochMilli());
                writeNumbers(json, "slices", report.getRangesList(), SliceRange::getSlice);
                writeNumbers(json, "start_offsets", report.getRangesList(), SliceRange::getStartOffset);
                writeNumbers(json, "end_offsets", report.getRangesList(), SliceRange::getEndOffset);
                json.writeNumberField("log_bytes", report.getLogBytes());
            });
        }

        void recordSaved(SavedEpoch epoch) {
            writeEntry("saved", json -> {
                writeRound(json, epoch.round());
                json.writeNumberField("epoch", epoch.epoch());
                writeNumbers(json, "slices", epoch.ranges(), SliceRange::getSlice);
                writeNumbers(json, "end_offsets", epoch.ranges(), SliceRange::getEndOffset);
            });
        }

        private void writeEntry(String type, Fields fields) {
            writeLine(type, json -> {
                json.writeStringField("job", jobName);
                json.writeStringField("writer", writerId);
                fields.writeTo(json);
            });
        }
    }
}
