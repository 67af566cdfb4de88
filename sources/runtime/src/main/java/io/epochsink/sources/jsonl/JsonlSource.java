package io.epochsink.sources.jsonl;

import com.google.common.util.concurrent.RateLimiter;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.sources.options.JsonlOptions;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.sources.spi.PollLoop.PollResult;
import io.epochsink.sources.spi.PolledSlices;
import io.epochsink.sources.spi.SliceDiscovery;
import io.epochsink.sources.spi.Source;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The JSON Lines source of one job. */
public final class JsonlSource implements Source {
    /** An idle file costs one {@code stat} call per interval. */
    public static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    /** How long a file or directory may be unreadable before the job stops. */
    public static final Duration DEFAULT_GRACE_PERIOD = Duration.ofSeconds(5);

    private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);

    private static final int MAX_OPEN_GZIP_COUNT = 4;
    private static final Duration MIN_GZIP_TURN = Duration.ofSeconds(3);

    private final Path directory;
    private final FileFollower.Context followerContext;
    private final PolledSlices slices;
    private final DirectoryScanner scanner;
    private final SliceDiscovery discovery;
    private final Set<Writer> unverifiedWriters = ConcurrentHashMap.newKeySet();
    private volatile List<Slice> jobSlices = List.of();
    private volatile long nextScanNanos = System.nanoTime();
    private volatile boolean isClosed;
    private @Nullable PollLoop ownedLoop;

    JsonlSource(JsonlOptions options, PollLoop loop, Duration gracePeriod) {
        this(options, loop, gracePeriod, new SourceFiles(List.of(), /* isPoolProcess= */ false));
    }

    public JsonlSource(JsonlOptions options, PollLoop loop, Duration gracePeriod, SourceFiles files) {
        this.directory = options.directory();
        this.slices = new PolledSlices(loop);
        this.scanner = new DirectoryScanner(options, gracePeriod, files);
        this.discovery = new SliceDiscovery(List.of(scanner));
        LinePayloads payloads = options.format().isPlainJson() ? Payload::ofJson : Payload::ofSourceDefined;
        this.followerContext = new FileFollower.Context(
                gracePeriod,
                payloads,
                new GzipPermits(MAX_OPEN_GZIP_COUNT, MIN_GZIP_TURN),
                () -> jobSlices,
                new CopiedSlices(directory, files.indexCache),
                files,
                RateLimiter.create(ContentVerifier.MAX_BYTES_PER_SECOND));
        loop.addTask(this::scanIfDue);
    }

    /** Opens a source with threads of its own, so that a hung file or a long comparison delays no other job. */
    public static JsonlSource openSource(JsonlOptions options, int maxThreadCount, SourceFiles files) {
        PollLoop loop = new PollLoop("jsonl", maxThreadCount, POLL_INTERVAL);
        JsonlSource source = new JsonlSource(options, loop, DEFAULT_GRACE_PERIOD, files);
        source.ownedLoop = loop;
        return source;
    }

    @Override
    public void onAssigned(Writer writer, Assignment assignment) {
        followerContext
                .files()
                .reserveFiles(
                        writer,
                        assignment.slices(),
                        !assignment.spec().getEventTimeColumn().isEmpty());
        jobSlices = assignment.jobSlices();
        followerContext.copies().setSlices(jobSlices);
        slices.startReaders(
                writer,
                assignment.slices(),
                slice -> new FileFollower(resolveFile(slice), writer, slice, followerContext));
        unverifiedWriters.add(writer);
        discovery.onAssigned(writer, assignment);
        nextScanNanos = System.nanoTime();
    }

    /**
     * Checks every file before its round's first epoch. A rotated copy becomes a slice only in a new round, so the check of
     * the original stops the job before any line of the copy is saved.
     */
    @Override
    public void beforeEpochClose(Writer writer) {
        if (unverifiedWriters.remove(writer)) {
            slices.pollNow(writer);
        }
    }

    @Override
    public Optional<String> findError(Writer writer) {
        return slices.findError(writer).or(() -> scanner.findError().filter(unused -> discovery.isDiscovering(writer)));
    }

    @Override
    public String describeRecord(SliceWriter slice, long offset) {
        Path file = resolveFile(slice);
        try {
            return "file " + file + ", line " + Lines.findLineNumber(file, offset);
        } catch (IOException e) {
            return "file " + file + ", byte offset " + offset;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        discovery.close();
        slices.close();
        followerContext.files().indexCache.removeIndex(scanner);
        followerContext.files().indexCache.removeIndex(followerContext.copies());
        if (ownedLoop != null) {
            ownedLoop.stopThreads();
        }
    }

    private PollResult scanIfDue() {
        if (isClosed) {
            return PollResult.FINISHED;
        }
        if (System.nanoTime() - nextScanNanos >= 0) {
            nextScanNanos = System.nanoTime() + SCAN_INTERVAL.toNanos();
            discovery.discoverSlices();
        }
        return PollResult.IDLE;
    }

    /** Any member can add a slice, so its name must not lead out of the directory. */
    private Path resolveFile(SliceWriter slice) {
        Path file = directory.resolve(slice.getName()).normalize();
        if (!directory.equals(file.getParent())) {
            throw new SourceException("Slice " + slice.getName() + " is not a file in the directory " + directory);
        }
        return file;
    }
}
