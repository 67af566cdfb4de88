package io.epochsink.harness.reader;

import com.google.common.hash.Hashing;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.RowId;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.DataFileReader.Content;
import io.epochsink.harness.reader.FileChanges.NewFile;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Reads the new files of a series of {@link FileChanges}, and outputs the change of the rows for each, in order. */
public final class SnapshotScanner {
    private static final int MAX_ERROR_COUNT = 10;
    private static final Duration SCHEMA_TIMEOUT = Duration.ofSeconds(30);

    /** A snapshot that adds one large file occupies one thread, so many are read at once. */
    private static final int MAX_CONCURRENT_SCANS = 128;

    private final TableAccess access;
    private final List<JobLoad> loads;
    private final Consumer<Observation> output;
    private final Map<String, Table> tablesByName = new HashMap<>();
    private final Queue<CompletableFuture<Observation>> scans = new ArrayDeque<>();
    private Map<String, LiveFile> liveFiles = new HashMap<>();
    private List<Deletion> baseDeletions = List.of();

    /** What the files of one snapshot are read with. */
    private record Layout(Schema schema, Map<Integer, PartitionSpec> specs, Function<Record, RowId> verifier) {}

    /** Everything that the verification of a file depends on. */
    private record ReadInput(long contentHash, String entryJson, int schemaId) {}

    /** {@code input} is null if the file does not exist. */
    private record FileRead(@Nullable ReadInput input, Content content) {}

    private static final class LiveFile {
        final CompletableFuture<FileRead> read;
        final long dataSequenceNumber;
        int referenceCount;

        LiveFile(CompletableFuture<FileRead> read, long dataSequenceNumber) {
            this.read = read;
            this.dataSequenceNumber = dataSequenceNumber;
        }

        Content getContent() {
            return read.join().content();
        }
    }

    /** A delete file for {@code row} applies to {@code file}, which need not have that row. */
    private record Deletion(RowId row, LiveFile file) {}

    /** {@code loads} has everything that writes to the scanned tables. */
    public SnapshotScanner(TableAccess access, List<JobLoad> loads, Consumer<Observation> output) {
        this.access = access;
        this.loads = loads;
        this.output = output;
    }

    /** Unless {@code changes} has no base, it must follow those of the previous call in their {@link FileLister}. */
    public void startScan(FileChanges changes) {
        Map<String, LiveFile> earlierFiles = liveFiles;
        if (changes.baseSnapshotId() == CommitCall.NO_SNAPSHOT) {
            liveFiles = new HashMap<>();
            baseDeletions = List.of();
        }
        Layout layout = loadLayout(changes);
        List<LiveFile> newFiles = new ArrayList<>();
        for (NewFile file : changes.newFiles()) {
            LiveFile earlier = earlierFiles.get(file.location());
            var liveFile = new LiveFile(
                    earlier == null
                            ? access.startFileRead(() -> readFile(file, layout, null))
                            : earlier.read.thenCompose(
                                    read -> access.startFileRead(() -> readFile(file, layout, read))),
                    file.dataSequenceNumber());
            newFiles.add(liveFile);
            liveFiles.put(file.location(), liveFile);
        }
        scans.add(startCount(changes, newFiles));
        if (scans.size() == MAX_CONCURRENT_SCANS) {
            output.accept(scans.remove().join());
        }
    }

    /** Returns once the result of every started scan has been output. */
    public void finishScans() {
        while (!scans.isEmpty()) {
            output.accept(scans.remove().join());
        }
    }

    private CompletableFuture<Observation> startCount(FileChanges changes, List<LiveFile> newFiles) {
        Map<LiveFile, Integer> changesByFile = applyReferenceChanges(changes.referenceChanges());
        List<Deletion> previousDeletions = baseDeletions;
        List<Deletion> deletions = listDeletions(changes.deletes());
        baseDeletions = deletions;
        CompletableFuture<?>[] reads = Stream.concat(
                        changesByFile.keySet().stream(),
                        Stream.concat(previousDeletions.stream(), deletions.stream())
                                .map(Deletion::file))
                .map(file -> file.read)
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(reads)
                .thenApplyAsync(unused -> new Observation(
                        changes.kind(),
                        changes.table(),
                        changes.snapshotId(),
                        changes.baseSnapshotId(),
                        changes.shardIndex(),
                        changes.shardCount(),
                        countRowChanges(changesByFile, previousDeletions, deletions),
                        Stream.concat(
                                        changes.errors().stream(),
                                        newFiles.stream().flatMap(file -> file.getContent().errors().stream()))
                                .limit(MAX_ERROR_COUNT)
                                .toList()));
    }

    /** A load can be stale, so it is repeated until it has the snapshot's schema or, if that was removed, a later one. */
    private Layout loadLayout(FileChanges changes) {
        String name = changes.kind().getScannedTable(changes.table());
        WallClock.waitUntil(SCHEMA_TIMEOUT, () -> {
            boolean hasSchema = tablesByName.computeIfAbsent(name, access::loadTable).schemas().keySet().stream()
                    .anyMatch(schemaId -> schemaId >= changes.schemaId());
            if (!hasSchema) {
                tablesByName.remove(name);
            }
            return hasSchema;
        });
        Table table =
                Objects.requireNonNull(tablesByName.get(name), () -> name + " has no schema " + changes.schemaId());
        Schema schema = Objects.requireNonNull(new TreeMap<>(table.schemas()).ceilingEntry(changes.schemaId()))
                .getValue();
        var verifier = new RowVerifier(
                loads.stream()
                        .filter(load -> load.table().equals(changes.table()))
                        .toList(),
                schema);
        return new Layout(
                schema,
                table.specs(),
                changes.kind() == Kind.DEAD_LETTERS ? verifier::verifyDeadLetter : verifier::verifyEvent);
    }

    private FileRead readFile(NewFile file, Layout layout, @Nullable FileRead earlierRead) {
        byte[] bytes;
        try {
            bytes = access.readObject(file.location());
        } catch (NotFoundException e) {
            return new FileRead(null, new Content(Map.of(), List.of("file " + file.location() + " does not exist")));
        }
        var input = new ReadInput(
                Hashing.farmHashFingerprint64().hashBytes(bytes).asLong(),
                file.entryJson(),
                layout.schema().schemaId());
        if (earlierRead != null && input.equals(earlierRead.input())) {
            return earlierRead;
        }
        var entry =
                (DataFile) JsonUtil.parse(file.entryJson(), json -> ContentFileParser.fromJson(json, layout.specs()));
        PartitionSpec spec = Objects.requireNonNull(layout.specs().get(entry.specId()));
        return new FileRead(input, DataFileReader.readFile(entry, bytes, layout.schema(), spec, layout.verifier()));
    }

    private Map<LiveFile, Integer> applyReferenceChanges(Map<String, Integer> referenceChanges) {
        Map<LiveFile, Integer> changesByFile = new HashMap<>();
        referenceChanges.forEach((location, change) -> {
            LiveFile file = Objects.requireNonNull(liveFiles.get(location));
            changesByFile.put(file, change);
            file.referenceCount += change;
            if (file.referenceCount == 0) {
                liveFiles.remove(location);
            }
        });
        return changesByFile;
    }

    private List<Deletion> listDeletions(List<RowDeletes.Delete> deletes) {
        List<Deletion> deletions = new ArrayList<>();
        for (RowDeletes.Delete delete : deletes) {
            liveFiles.forEach((location, file) -> {
                if (delete.appliesTo(location, file.dataSequenceNumber)) {
                    deletions.add(new Deletion(delete.row(), file));
                }
            });
        }
        return deletions;
    }

    private static Map<String, long[]> countRowChanges(
            Map<LiveFile, Integer> changesByFile, List<Deletion> previousDeletions, List<Deletion> deletions) {
        Map<String, OffsetCounts> counts = new HashMap<>();
        changesByFile.forEach((file, change) -> file.getContent()
                .rows()
                .forEach((job, runs) -> counts.computeIfAbsent(job, unused -> new OffsetCounts())
                        .addRuns(runs, change)));
        addDeletedRows(counts, previousDeletions, 1);
        addDeletedRows(counts, deletions, -1);
        Map<String, long[]> rows = new TreeMap<>();
        counts.forEach((job, jobCounts) -> rows.put(job, jobCounts.encodeRuns()));
        return rows;
    }

    private static void addDeletedRows(Map<String, OffsetCounts> counts, List<Deletion> deletions, int count) {
        for (Deletion deletion : deletions) {
            RowId row = deletion.row();
            long[] runs = deletion.file().getContent().rows().getOrDefault(row.job(), new long[0]);
            if (OffsetCounts.containsOffset(runs, row.slice(), row.offset())) {
                counts.computeIfAbsent(row.job(), unused -> new OffsetCounts())
                        .addRange(row.slice(), row.offset(), row.offset() + 1, count);
            }
        }
    }
}
