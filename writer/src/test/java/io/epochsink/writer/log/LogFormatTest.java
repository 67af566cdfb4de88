package io.epochsink.writer.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Later releases must read the checked-in segment of each format version. */
class LogFormatTest {
    private static final Map<Integer, Long> RESUME_OFFSETS = Map.of(1, 0L, 5, 1L << 40);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 9223372036854775807", "3, 9223372036854775807"})
    void storedSegmentIsReplayed(int version, long fingerprint) throws IOException {
        Files.write(getSegmentPath(), readFixture(version));

        Rewind rewind = new LogFixture(new FileLogDisk(directory), 1 << 20).rewind(RESUME_OFFSETS);

        assertThat(rewind.appenders()).extracting(SliceAppender::getNextOffset).containsExactly(300L, (1L << 40) + 3);
        assertThat(rewind.appenders()).extracting(SliceAppender::getFingerprint).containsExactly(fingerprint, 0L);
        List<String> records = new ArrayList<>();
        try (RecordCursor cursor =
                LogFixture.cutAll(rewind).getInput().cursors().get()) {
            while (cursor.next()) {
                records.add(cursor.getSlice() + " " + cursor.getOffset() + " " + cursor.getEncoding() + " "
                        + UTF_8.decode(cursor.getPayload()));
            }
        }
        assertThat(records)
                .containsExactly("1 0 JSON {\"a\":1}", "5 1099511627778 ROW row", "1 200 REJECTED too large\0prefix");
    }

    @Test
    void currentWriterProducesTheVersion3Segment() throws IOException {
        LogFixture fixture = new LogFixture(new FileLogDisk(directory), 1 << 20);
        List<SliceAppender> appenders = fixture.rewind(RESUME_OFFSETS).appenders();
        appenders.get(0).replaceFingerprint(0, 0, 77);
        appendText(appenders.get(0), 0, 8, RecordEncoding.JSON, "{\"a\":1}");
        appendText(appenders.get(1), (1L << 40) + 2, (1L << 40) + 3, RecordEncoding.ROW, "row");
        fixture.log.sync();
        appendText(appenders.get(0), 200, 201, RecordEncoding.REJECTED, "too large\0prefix");
        appenders.get(0).tryAdvance(300, Long.MAX_VALUE);
        fixture.closeLog();

        assertThat(getSegmentPath()).hasBinaryContent(readFixture(3));
    }

    @Test
    void segmentOfAnUnknownVersionIsDeletedAndOtherFilesAreKept() throws IOException {
        byte[] segment = readFixture(2);
        segment[7] = 4;
        Files.write(getSegmentPath(), segment);
        Path other = Files.writeString(directory.resolve("notes.log"), "text");

        LogFixture fixture = new LogFixture(new FileLogDisk(directory), 1 << 20);
        Rewind rewind = fixture.rewind(RESUME_OFFSETS);
        fixture.loop.runDueTasks();

        assertThat(rewind.appenders().get(0).getNextOffset()).isZero();
        assertThat(getSegmentPath()).doesNotExist();
        assertThat(other).exists();
    }

    @Test
    void everyCutAndRestartHasTheFingerprintOfItsOffset() throws IOException {
        WriterAssignment assignment = WriterAssignment.newBuilder()
                .addAllSlices(List.of(1, 5))
                .addAllResumeOffsets(List.of(10L, 20L))
                .addAllResumeFingerprints(List.of(110L, 120L))
                .build();
        LogFixture fixture = new LogFixture(new FileLogDisk(directory), 1 << 20);
        SliceAppender appender =
                fixture.log.rewind(LogFixture.JOB, assignment).appenders().get(0);
        assertThat(appender.getFingerprint()).isEqualTo(110);
        for (long offset = 10; offset < 13; offset++) {
            appender.tryAppend(offset, offset + 1, offset + 101, RecordEncoding.JSON, new byte[1], 0, 1);
        }
        fixture.closeLog();

        Rewind rewind = new LogFixture(new FileLogDisk(directory), 1 << 20).log.rewind(LogFixture.JOB, assignment);

        assertThat(rewind.appenders()).extracting(SliceAppender::getFingerprint).containsExactly(113L, 120L);
        LogEpoch shortened = rewind.cutter().shortenEpoch(LogFixture.cutAll(rewind), Map.of(1, 2L));
        assertThat(shortened.getSummary().ranges())
                .extracting(SliceRange::getEndFingerprint)
                .containsExactly(112L, 120L);
        assertThat(LogFixture.cutAll(rewind).getSummary().ranges())
                .extracting(SliceRange::getEndFingerprint)
                .containsExactly(113L, 120L);
    }

    @Test
    void emptyRangeReportsAFingerprintThatItsOffsetLacked() throws IOException {
        WriterAssignment assignment = WriterAssignment.newBuilder()
                .addAllSlices(List.of(1, 3, 5))
                .addAllResumeOffsets(List.of(10L, 20L, 30L))
                .addAllResumeFingerprints(List.of(0L, 120L, 0L))
                .build();
        Rewind rewind = new LogFixture(new FileLogDisk(directory), 1 << 20).log.rewind(LogFixture.JOB, assignment);
        assertThat(rewind.cutter().hasPendingFingerprint()).isFalse();

        rewind.appenders().get(0).replaceFingerprint(10, 0, 110);
        rewind.appenders().get(1).replaceFingerprint(20, 0, 121);
        rewind.appenders().get(2).replaceFingerprint(29, 0, 129);

        assertThat(rewind.cutter().hasPendingFingerprint()).isTrue();
        assertThat(LogFixture.cutAll(rewind).getSummary().ranges())
                .extracting(SliceRange::getEndFingerprint)
                .containsExactly(110L, 120L, 0L);
        assertThat(rewind.cutter().hasPendingFingerprint()).isFalse();

        rewind.appenders().get(1).replaceFingerprint(20, 120, 121);

        assertThat(rewind.cutter().hasPendingFingerprint()).isTrue();
        assertThat(LogFixture.cutAll(rewind).getSummary().ranges())
                .extracting(SliceRange::getEndFingerprint)
                .containsExactly(110L, 121L, 0L);
    }

    private Path getSegmentPath() {
        return directory.resolve("0000000000000000.log");
    }

    private static void appendText(
            SliceAppender appender, long offset, long endOffset, RecordEncoding encoding, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        appender.tryAppend(offset, endOffset, encoding, bytes, 0, bytes.length);
    }

    private static byte[] readFixture(int version) throws IOException {
        try (InputStream input = LogFormatTest.class.getResourceAsStream("segment-v" + version + ".bin")) {
            return input.readAllBytes();
        }
    }
}
