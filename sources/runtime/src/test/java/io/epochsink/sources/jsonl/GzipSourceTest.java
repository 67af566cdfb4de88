package io.epochsink.sources.jsonl;

import static io.epochsink.sources.jsonl.JsonlSourceTest.compressText;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.epochsink.sources.options.FormatOptions;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GzipSourceTest {
    private final PollLoop loop = new PollLoop("test", 2, Duration.ofMillis(2));
    private final FakeWriter writer = new FakeWriter();
    private Path file;
    private JsonlSource source;

    @BeforeEach
    void setUp(@TempDir Path directory) {
        file = directory.resolve("a.jsonl.gz");
        openSource(Duration.ZERO);
    }

    private void openSource(Duration gracePeriod) {
        source = new JsonlSource(
                new JsonlOptions(file.resolveSibling(""), "*.jsonl*", FormatOptions.PLAIN_JSON), loop, gracePeriod);
    }

    @AfterEach
    void closeSource() {
        source.close();
        loop.close();
    }

    @Test
    void unsavedLinesOfAnEarlierReaderAreDiscardedBeforeTheFirstEpoch() throws IOException {
        Files.write(file, storeLines(0, 10));
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        writer.assignSlices(source, List.of(slice));
        waitUntil(() -> slice.getCaughtUpCount() > 0);
        source.beforeEpochClose(writer);
        assertThat(writer.hasDiscardedRecords()).isFalse();

        writer.assignSlices(source, List.of(slice.createUnsavedSuccessor()), 4);
        source.beforeEpochClose(writer);

        assertThat(writer.hasDiscardedRecords()).isTrue();
    }

    /** A file that waits for a permit is polled again only in the next interval, which this loop does not reach. */
    @Test
    void smallFilesDoNotWaitForEachOthersPermits() throws IOException {
        for (int index = 0; index < 50; index++) {
            Files.write(file.resolveSibling(index + ".jsonl.gz"), storeLines(5 * index, 5 * index + 5));
        }
        List<FakeSliceWriter> slices = writer.discoverSlices(source, 50);
        JsonlOptions options = new JsonlOptions(file.resolveSibling(""), "*.jsonl*", FormatOptions.PLAIN_JSON);
        try (PollLoop slowLoop = new PollLoop("slow", 1, Duration.ofHours(1));
                JsonlSource slowSource = new JsonlSource(options, slowLoop, Duration.ZERO)) {
            writer.assignSlices(slowSource, slices);

            waitUntil(() -> slices.stream().allMatch(slice -> slice.getRecords().size() == 5));
        }
    }

    @Test
    void smallFileIsReadWhileFourOthersHaveABacklog() throws IOException {
        for (int index = 0; index < 5; index++) {
            Files.write(file.resolveSibling(index + ".jsonl.gz"), storeLines(10 * index, 10 * index + 10));
        }
        List<FakeSliceWriter> slices = writer.discoverSlices(source, 5);
        List<FakeSliceWriter> fullSlices = slices.subList(0, 4);
        fullSlices.forEach(slice -> slice.setCapacity(1));
        writer.assignSlices(source, fullSlices);
        waitUntil(() -> fullSlices.stream().allMatch(slice -> slice.getRefusalCount() > 0));

        writer.assignSlices(source, slices);

        waitUntil(() -> slices.get(4).getRecords().size() == 10);
    }

    @Test
    void largeFileIsReadWhileFourOthersHaveABacklog() throws IOException {
        String padding = "x".repeat(5_000);
        for (int index = 0; index < 5; index++) {
            try (OutputStream output =
                    new GZIPOutputStream(Files.newOutputStream(file.resolveSibling(index + ".jsonl.gz")))) {
                output.write(("{\"id\":" + index + ",\"padding\":\"" + padding + "\"}\n")
                        .repeat(1_000)
                        .getBytes(UTF_8));
            }
        }
        List<FakeSliceWriter> slices = writer.discoverSlices(source, 5);
        List<FakeSliceWriter> slowSlices = slices.subList(0, 4);
        slowSlices.forEach(slice -> slice.setCapacity(1));
        writer.assignSlices(source, slowSlices);
        waitUntil(() -> slowSlices.stream().allMatch(slice -> slice.getRefusalCount() > 0));

        writer.assignSlices(source, slices);

        // Each of the four gets one more line in each interval, so they outlast the timeout.
        await().atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(100))
                .until(() -> {
                    slowSlices.forEach(
                            slice -> slice.setCapacity(slice.getRecords().size() + 1));
                    return !slices.get(4).getRecords().isEmpty();
                });
        slowSlices.forEach(slice -> slice.setCapacity(Integer.MAX_VALUE));
        waitUntil(() -> slices.stream().allMatch(slice -> slice.getCaughtUpCount() > 0));
        assertThat(slices).allMatch(slice -> slice.getRecords().size() == 1_000);
    }

    @Test
    void appendsNoLineOfAMemberWithAWrongChecksum() throws IOException {
        FakeSliceWriter slice = followFile(flipDigit(storeLines(0, 50_000), 1_008));

        assertThat(writer.waitForFailure()).contains(file + " is not valid gzip");
        assertThat(slice.getRecords().size()).isZero();
    }

    @Test
    void readsTheMembersAfterZeroPadding() throws IOException {
        byte[] padding = new byte[512];
        FakeSliceWriter slice = followFile(
                Bytes.concat(storeLines(0, 100), padding, storeLines(100, 200), storeLines(200, 300), padding));

        waitForLines(slice, 300);
        assertThat(source.describeRecord(slice, slice.getRecords().get(250).offset()))
                .endsWith("line 251");
    }

    @Test
    void stopsTheJobAtOtherBytesAfterAMember() throws IOException {
        FakeSliceWriter slice = followFile(Bytes.concat(storeLines(0, 100), "{\"id\":100}\n".getBytes(UTF_8)));

        waitUntil(() -> slice.getCaughtUpCount() > 0 || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).singleElement().asString().contains("is not valid gzip");
    }

    @Test
    void continuesInALongerVersionThatIsRenamedOverTheFileDuringTheRead() throws IOException {
        FakeSliceWriter slice = followUntilBackpressure(storeLines(0, 1_000));
        Files.move(
                Files.write(file.resolveSibling("temporary"), storeLines(0, 1_500)),
                file,
                StandardCopyOption.ATOMIC_MOVE);
        slice.setCapacity(Integer.MAX_VALUE);

        FakeSliceWriter successor = writer.waitForNewIdentity(slice);
        writer.assignSlices(source, List.of(successor));
        waitUntil(() -> successor.getCaughtUpCount() > 0);
        assertThat(slice.getTexts()).isEqualTo(createLines(0, 1_000));
        assertThat(successor.getTexts()).isEqualTo(createLines(1_000, 1_500));

        Files.writeString(file.resolveSibling("b.jsonl"), "{}");
        writer.waitForSlices(2);
    }

    @Test
    void appendsNoLineThatWasOverwrittenAfterItsVerification() throws IOException {
        FakeSliceWriter slice = followUntilBackpressure(storeLines(0, 50_000));
        Files.write(file, flipDigit(storeLines(0, 50_000), 30_000), StandardOpenOption.WRITE);
        slice.setCapacity(Integer.MAX_VALUE);

        assertThat(writer.waitForFailure()).contains("is not valid gzip");
        assertThat(slice.getTexts().equals(createLines(0, slice.getRecords().size())))
                .isTrue();
    }

    @Test
    void joinsALineThatContinuesInAMemberWhichIsAppendedByteByByte() throws IOException {
        source.close();
        openSource(Duration.ofHours(1));
        FakeSliceWriter slice = followFile(compressText("{\"id\":0}\n{\"id\""));
        waitUntil(() -> !slice.getRecords().isEmpty());

        for (byte value : compressText(":1}\n{\"id\":2}")) {
            Files.write(file, new byte[] {value}, APPEND);
            // The first close after an assignment polls the file on this thread.
            for (int count = 0; count < 10; count++) {
                writer.assignSlices(source, List.of(slice));
                source.beforeEpochClose(writer);
            }
        }
        waitForLines(slice, 3);
    }

    @Test
    void appendsAnInvalidLastLineOnceTheFileHasStoppedGrowing() throws IOException {
        FakeSliceWriter slice = followFile(compressText("{\"id\":0}\n{\"id\""));

        waitUntil(() -> slice.getCaughtUpCount() > 0);
        assertThat(slice.getTexts()).containsExactly("{\"id\":0}", "{\"id\"");
    }

    private FakeSliceWriter followFile(byte[] content) throws IOException {
        return followFile(content, Integer.MAX_VALUE);
    }

    private FakeSliceWriter followUntilBackpressure(byte[] content) throws IOException {
        FakeSliceWriter slice = followFile(content, 10);
        waitUntil(() -> slice.getRefusalCount() > 0);
        return slice;
    }

    private FakeSliceWriter followFile(byte[] content, int capacity) throws IOException {
        Files.move(Files.write(file.resolveSibling("temporary"), content), file);
        FakeSliceWriter slice = writer.discoverSlices(source, 1).get(0);
        slice.setCapacity(capacity);
        writer.assignSlices(source, List.of(slice));
        return slice;
    }

    private void waitForLines(FakeSliceWriter slice, int lineCount) {
        int expectedCount = slice.getCaughtUpCount() + 3;
        waitUntil(() -> slice.getCaughtUpCount() >= expectedCount
                || !writer.getFailures().isEmpty());
        assertThat(writer.getFailures()).isEmpty();
        assertThat(slice.getRecords().size()).isEqualTo(lineCount);
        assertThat(slice.getTexts()).isEqualTo(createLines(0, lineCount));
    }

    private static List<String> createLines(int startId, int endId) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> "{\"id\":" + id + "}")
                .toList();
    }

    /** Returns a member without compression, in which only the checksum reveals a changed digit. */
    private static byte[] storeLines(int startId, int endId) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes) {
            {
                def.setLevel(Deflater.NO_COMPRESSION);
            }
        }) {
            output.write((String.join("\n", createLines(startId, endId)) + "\n").getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static byte[] flipDigit(byte[] member, int id) {
        member[Bytes.indexOf(member, (":" + id + "}").getBytes(UTF_8)) + 2] ^= 1;
        return member;
    }
}
