package io.epochsink.writer.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.testing.ManualEventLoop;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagingInput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A recovered log on a given disk, whose payloads are a function of the slice and the offset. */
public final class LogFixture {
    static final Align JOB = Align.newBuilder()
            .setJobUuid("job-1")
            .setSpec(JobSpec.newBuilder().setFixedSliceCount(8))
            .build();

    record LoggedRecord(int slice, long offset, String payload) {
        static LoggedRecord of(int slice, long offset) {
            return new LoggedRecord(slice, offset, slice + ":" + offset + "x".repeat((int) (offset * 7 % 60)));
        }
    }

    final ManualEventLoop loop;
    final WriterLog log;

    public LogFixture(LogDisk disk, long maxBytes) {
        this(disk, maxBytes, new ManualEventLoop());
    }

    private LogFixture(LogDisk disk, long maxBytes, ManualEventLoop loop) {
        this(disk, maxBytes, loop, new LogSpiller(256 << 20, loop));
    }

    LogFixture(LogDisk disk, long maxBytes, ManualEventLoop loop, LogSpiller spiller) {
        this.loop = loop;
        log = new WriterLog("Writer", disk, maxBytes, spiller, loop::getNanoTime, loop);
        log.recover();
    }

    void closeLog() {
        log.revokeAppenders();
        CompletableFuture<Void> closed = log.close();
        loop.runDueTasks();
        assertThat(closed).isCompleted();
    }

    public Rewind rewind(Map<Integer, Long> resumeOffsets) {
        return rewind(JOB, resumeOffsets);
    }

    Rewind rewind(Align align, Map<Integer, Long> resumeOffsets) {
        WriterAssignment.Builder assignment = WriterAssignment.newBuilder();
        new TreeMap<>(resumeOffsets)
                .forEach((slice, offset) -> assignment.addSlices(slice).addResumeOffsets(offset));
        return log.rewind(align, assignment.build());
    }

    static AppendStatus appendRecord(SliceAppender appender, long offset) {
        byte[] payload = LoggedRecord.of(appender.getSlice(), offset).payload().getBytes(UTF_8);
        return appender.tryAppend(offset, offset + 1, RecordEncoding.JSON, payload, 0, payload.length);
    }

    /** Appends consecutive records until {@code endOffset} or a refusal. */
    public static void appendUntil(SliceAppender appender, long endOffset) {
        AppendStatus status = AppendStatus.APPENDED;
        while (status == AppendStatus.APPENDED && appender.getNextOffset() < endOffset) {
            status = appendRecord(appender, appender.getNextOffset());
        }
    }

    static LogEpoch cutAll(Rewind rewind) throws IOException {
        return rewind.cutter().cutEpoch(Long.MAX_VALUE, Duration.ofMinutes(1));
    }

    static List<LoggedRecord> readRecords(LogEpoch epoch) {
        return readRecords(epoch.getInput());
    }

    static List<LoggedRecord> readRecords(StagingInput input) {
        List<LoggedRecord> records = new ArrayList<>();
        try (RecordCursor cursor = input.cursors().get()) {
            while (cursor.next()) {
                records.add(new LoggedRecord(
                        cursor.getSlice(),
                        cursor.getOffset(),
                        UTF_8.decode(cursor.getPayload()).toString()));
            }
        }
        return records;
    }

    static List<LoggedRecord> listRecords(int slice, long startOffset, long endOffset) {
        List<LoggedRecord> records = new ArrayList<>();
        for (long offset = startOffset; offset < endOffset; offset++) {
            records.add(LoggedRecord.of(slice, offset));
        }
        return records;
    }
}
