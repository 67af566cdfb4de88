package io.epochsink.sources.jsonl;

import static io.epochsink.sources.jsonl.JsonlSourceTest.compressText;
import static io.epochsink.writer.FakeWriter.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.SliceDiscovery;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeWriter;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.staging.MemoryBudget;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The jobs of a process whose heap allows one long line, one gzip stream of each kind, no shared buffer and 4,096 files. */
class FileMemoryTest {
    private static final String LONG_LINE = "{\"text\":\"" + "x".repeat(400_000) + "\"}";

    private final SourceFiles files =
            new SourceFiles(List.of(), /* isPoolProcess= */ false, new MemoryBudget(16 << 20));

    @TempDir
    Path directory;

    /** The only file of a job. */
    private record Job(FakeSliceWriter slice, FileFollower follower) {
        ReadResult readAvailableLines() {
            ReadResult result;
            do {
                result = follower.readBatch();
            } while (result == ReadResult.MORE_AVAILABLE);
            return result;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".jsonl", ".jsonl.gz"})
    void longLineWaitsWhileAnotherJobHoldsOne(String extension) throws IOException {
        Job waiting = createJob("a" + extension, "{}\n" + LONG_LINE + "\n{}\n", Payload::ofJson);
        List<ReadResult> results = new ArrayList<>();
        Job holding = createJob("b" + extension, LONG_LINE + "\n", (bytes, start, length) -> {
            results.add(waiting.readAvailableLines());
            return Payload.ofJson(bytes, start, length);
        });

        assertThat(holding.readAvailableLines()).isEqualTo(ReadResult.CAUGHT_UP);
        assertThat(results.get(0)).isEqualTo(ReadResult.UNAVAILABLE);

        assertThat(waiting.readAvailableLines()).isEqualTo(ReadResult.CAUGHT_UP);
        assertThat(waiting.slice.getTexts()).containsExactly("{}", LONG_LINE, "{}");
        assertThat(holding.slice.getTexts()).containsExactly(LONG_LINE);
    }

    @Test
    void gzipStreamOfAFullLogMakesRoomForAnotherJob() throws IOException {
        List<Job> jobs = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            jobs.add(createJob(name + ".jsonl.gz", "{\"id\":1}\n{\"id\":2}\n", Payload::ofJson));
        }
        for (Job blocked : jobs.subList(0, 2)) {
            blocked.slice.setCapacity(1);
            assertThat(blocked.readAvailableLines()).isEqualTo(ReadResult.REFUSED);
        }
        assertThat(jobs.get(2).readAvailableLines()).isEqualTo(ReadResult.UNAVAILABLE);

        waitUntil(() -> {
            jobs.get(0).follower.sampleEndOffset();
            return jobs.get(2).readAvailableLines() == ReadResult.CAUGHT_UP;
        });

        for (Job job : jobs) {
            job.slice.setCapacity(2);
            assertThat(job.readAvailableLines()).isEqualTo(ReadResult.CAUGHT_UP);
            assertThat(job.slice.getTexts()).containsExactly("{\"id\":1}", "{\"id\":2}");
        }
    }

    /** Otherwise a directory that gets a file in each round holds as many lists as files. */
    @Test
    void fileDoesNotRetainTheSlicesOfItsFirstRound() throws IOException {
        Path path = Files.writeString(directory.resolve("a.jsonl"), "{}\n");
        Slice slice = Slice.newBuilder().setName("a.jsonl").build();
        CopiedSlices copies = new CopiedSlices(directory, files.indexCache);
        CopyCheck check = new CopyCheck(path, new FakeSliceWriter(0, slice, 0), copies);
        WeakReference<List<Slice>> firstSlices = assignSlice(copies, slice);
        assertThat(check.findCopy(FileVersion.readVersion(path))).isEmpty();

        assignSlice(copies, slice);
        assertThat(copies.findCopy(path, /* isChanged= */ false)).isEmpty();

        waitUntil(() -> {
            System.gc();
            return firstSlices.get() == null;
        });
        assertThat(check.findCopy(FileVersion.readVersion(path))).isEmpty();
    }

    @Test
    void leastRecentlyUsedIndexIsEvicted() {
        ContentIndex first = useIndex("a", 400);
        ContentIndex second = useIndex("b", 400);
        assertThat(useIndex("a", 400)).isSameAs(first);

        useIndex("c", 400);

        assertThat(useIndex("a", 400)).isSameAs(first);
        assertThat(useIndex("b", 400)).isNotSameAs(second);
    }

    @Test
    void leasesOfHungJobsDelayNoOtherJob() {
        List<IndexCache.Lease> hungLeases = Stream.of("a", "b", "c")
                .map(owner -> files.indexCache.leaseIndex(owner, 1_000))
                .toList();

        var otherIndex = CompletableFuture.supplyAsync(() -> useIndex("d", 10));

        KnownIssue.expectFailure(
                "The files of two large JSON Lines jobs hang",
                () -> assertThat(otherIndex).succeedsWithin(Duration.ofSeconds(1)));
        hungLeases.forEach(IndexCache.Lease::close);
    }

    @Test
    void scanHoldsOnlyThePrefixesThatAMessageCanCarry() throws IOException {
        for (int index = 0; index < 1_200; index++) {
            Files.writeString(directory.resolve(index + ".jsonl"), index + " ".repeat(4_096));
        }

        var scan = new DirectoryScanner(new JsonlOptions(directory), Duration.ZERO, files).scanSlices(List.of());

        assertThat(scan.newSlices()).hasSize(1_200);
        assertThat(scan.filePrefixes().values().stream()
                        .mapToInt(ByteString::size)
                        .sum())
                .isEqualTo(SliceDiscovery.MAX_FILE_DATA_BYTES + 4_096);
    }

    @Test
    void jobWhoseFilesExceedTheHeapIsRefusedUntilAnotherHasStopped() {
        FakeWriter running = new FakeWriter();
        FakeSliceWriter runningSlice = new FakeSliceWriter(0, Slice.getDefaultInstance(), 0);
        List<SliceWriter> slices = Collections.nCopies(3_000, new FakeSliceWriter(0, Slice.getDefaultInstance(), 0));
        files.reserveFiles(running, slices, false);
        files.reserveFiles(running, Collections.nCopies(3_000, runningSlice), false);

        assertThatThrownBy(() -> files.reserveFiles(new FakeWriter(), slices, false))
                .hasMessageContaining("cannot follow 3000 more files: its files would need 12 MiB");

        runningSlice.revoke();
        files.reserveFiles(new FakeWriter(), slices, false);
        files.reserveFiles(running, List.of(), false);
    }

    private static WeakReference<List<Slice>> assignSlice(CopiedSlices copies, Slice slice) {
        List<Slice> slices = new ArrayList<>(List.of(slice));
        copies.setSlices(slices);
        return new WeakReference<>(slices);
    }

    private ContentIndex useIndex(String owner, int fileCount) {
        try (IndexCache.Lease lease = files.indexCache.leaseIndex(owner, fileCount)) {
            lease.retainIndex();
            return lease.index;
        }
    }

    private Job createJob(String name, String content, LinePayloads payloads) throws IOException {
        Path path = Files.write(
                directory.resolve(name), name.endsWith(".gz") ? compressText(content) : content.getBytes(UTF_8));
        Slice.Builder slice = Slice.newBuilder().setName(name);
        try (FileChannel file = FileChannel.open(path)) {
            slice.setIdentity(FileIdentity.computeIdentity(file).orElseThrow());
        }
        FakeSliceWriter sliceWriter = new FakeSliceWriter(0, slice.build(), 0);
        var context = new FileFollower.Context(
                Duration.ZERO,
                payloads,
                new GzipPermits(1, Duration.ZERO),
                List::of,
                new CopiedSlices(directory, files.indexCache),
                files,
                RateLimiter.create(Double.MAX_VALUE));
        return new Job(sliceWriter, new FileFollower(path, new FakeWriter(), sliceWriter, context));
    }
}
