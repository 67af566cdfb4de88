package io.epochsink.sources.jsonl;

import com.google.common.collect.MapMaker;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import io.epochsink.writer.staging.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * What one process knows of source files across jobs: which it may read, which have stopped a job, and their memory. Whoever submits a
 * job chooses its path, and can read any selected file in the dead-letter table. It is thread-safe.
 */
public final class SourceFiles {
    /** No key or configuration file has such a name, whereas some end in {@code .json}. */
    private static final Pattern DATA_FILE_NAME = Pattern.compile("(?is).*\\.((jsonl|ndjson)(\\.gz)?|json\\.gz)");

    /** What the source and the writer library hold for a followed file; see journal/bug-files-exhaust-writer-heap.md. */
    private static final long BYTES_PER_FILE = 2 << 10;

    private static final long EVENT_TIME_BYTES = 1 << 10;

    private record Reservation(List<SliceWriter> slices, long sizeBytes) {}

    final ReadMemory readMemory;
    final IndexCache indexCache;

    private final long maxStateBytes;
    private final Map<Writer, Reservation> reservationsByWriter =
            new MapMaker().weakKeys().makeMap();
    private final List<Path> allowedDirectories;
    private final boolean isPoolProcess;
    private final Set<Path> failedPaths = ConcurrentHashMap.newKeySet();
    private final Map<Writer, Map<Path, LoggedLinesCheck>> checksByWriter =
            new MapMaker().weakKeys().makeMap();

    /** Without {@code allowedDirectories}, a process reads only files that are named as data. */
    public SourceFiles(List<Path> allowedDirectories, boolean isPoolProcess) {
        this(allowedDirectories, isPoolProcess, MemoryBudget.ofProcess());
    }

    SourceFiles(List<Path> allowedDirectories, boolean isPoolProcess, MemoryBudget budget) {
        maxStateBytes = budget.getFileStateBytes();
        readMemory = new ReadMemory(budget.getFileReadBytes());
        indexCache = new IndexCache(budget.getFileIndexBytes());
        this.allowedDirectories = allowedDirectories.stream()
                .map(path -> path.toAbsolutePath().normalize())
                .toList();
        this.isPoolProcess = isPoolProcess;
    }

    boolean isPoolProcess() {
        return isPoolProcess;
    }

    /** Throws {@link SourceException} unless {@code path}, with its links resolved, is under an allowed directory. */
    void checkLocation(Path path) throws IOException {
        if (allowedDirectories.isEmpty()) {
            return;
        }
        Path realPath = path.toRealPath();
        for (Path directory : allowedDirectories) {
            if (Files.exists(directory) && realPath.startsWith(directory.toRealPath())) {
                return;
            }
        }
        throw new SourceException(
                "The source path " + path + " is outside the writer's --source-directory " + allowedDirectories);
    }

    void checkFile(Path path) throws IOException {
        checkLocation(path);
        if (allowedDirectories.isEmpty()
                && !DATA_FILE_NAME.matcher(path.toRealPath().toString()).matches()) {
            throw new SourceException(
                    "File " + path + " is not a .jsonl, .ndjson or .json.gz file, so a writer process reads it only"
                            + " if it was started with a --source-directory that contains it");
        }
    }

    /** Replaces the files of {@code writer}. Throws {@link SourceException} if the heap cannot hold them beside the others. */
    synchronized void reserveFiles(Writer writer, List<SliceWriter> slices, boolean hasEventTimes) {
        reservationsByWriter.remove(writer);
        reservationsByWriter.values().removeIf(other -> other.slices.stream().allMatch(SliceWriter::isRevoked));
        Reservation reservation = new Reservation(
                slices, slices.size() * (hasEventTimes ? BYTES_PER_FILE + EVENT_TIME_BYTES : BYTES_PER_FILE));
        long totalBytes = reservation.sizeBytes
                + reservationsByWriter.values().stream()
                        .mapToLong(Reservation::sizeBytes)
                        .sum();
        if (totalBytes > maxStateBytes) {
            throw new SourceException(
                    ("The process of writer %s cannot follow %d more files: its files would need %d MiB, and half of its heap is"
                                    + " %d MiB. Raise its heap or add writer processes")
                            .formatted(
                                    writer.getWriterId(), slices.size(), (totalBytes >> 20) + 1, maxStateBytes >> 20));
        }
        reservationsByWriter.put(writer, reservation);
    }

    LoggedLinesCheck getLoggedLinesCheck(Writer writer, Path path) {
        return checksByWriter
                .computeIfAbsent(writer, unused -> new ConcurrentHashMap<>())
                .computeIfAbsent(path, unused -> new LoggedLinesCheck());
    }

    void recordFailure(Path path) {
        failedPaths.add(path);
    }

    void clearFailure(Path path) {
        failedPaths.remove(path);
    }

    boolean hasFailed(Path path) {
        return failedPaths.contains(path);
    }
}
