package io.epochsink.harness.reader;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.RowId;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.DataFileReader.Content;
import io.epochsink.harness.util.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Reads a series of snapshots of one table, each as its difference from the previous one. It goes by the live files of
 * each snapshot, not by what the snapshot claims to add, and reads each manifest and each file once.
 */
public final class SnapshotScanner {
    private static final int MAX_ERROR_COUNT = 10;
    private static final Duration SCHEMA_TIMEOUT = Duration.ofSeconds(30);

    private final TableAccess access;
    private final String tableName;
    private final Table table;
    private final RowVerifier verifier;
    private final Kind kind;
    private final Shard shard;

    /** By manifest of the previous snapshot, the locations of its live files in this shard. */
    private final Map<String, List<String>> filesByManifest = new HashMap<>();

    private final Map<String, LiveFile> liveFiles = new HashMap<>();
    private final Map<String, List<DeleteFile>> deleteFilesByManifest = new HashMap<>();

    /** The rows that the previous snapshot's delete files removed from its live files. */
    private List<RowId> deletedRows = List.of();

    private final TreeMap<Integer, Schema> schemas;
    private long previousSnapshotId = CommitCall.NO_SNAPSHOT;

    /**
     * One of {@code count} disjoint sets of a table's manifest entries. A manifest with many files belongs to one
     * shard, so that the other shards need not read it. The files of other manifests may be large, and are spread.
     */
    public record Shard(int index, int count) {
        public static final Shard ALL = new Shard(0, 1);
        private static final int MAX_SPREAD_FILE_COUNT = 100;

        public Shard {
            if (index < 0 || index >= count) {
                throw new IllegalArgumentException("shard index is " + index + ", expected 0 to " + (count - 1));
            }
        }

        boolean needsManifest(ManifestFile manifest) {
            return isSpread(manifest) || containsLocation(manifest.path());
        }

        /** Returns this shard's locations if {@code files} go to the shards in turn, in descending order of rows. */
        Set<String> selectByRowCount(List<DataFile> files) {
            List<String> locations = files.stream()
                    .sorted(Comparator.comparingLong(DataFile::recordCount)
                            .reversed()
                            .thenComparing(DataFile::location))
                    .map(DataFile::location)
                    .distinct()
                    .toList();
            return IntStream.iterate(index, rank -> rank < locations.size(), rank -> rank + count)
                    .mapToObj(locations::get)
                    .collect(Collectors.toSet());
        }

        private static boolean isSpread(ManifestFile manifest) {
            return manifest.addedFilesCount() + manifest.existingFilesCount() <= MAX_SPREAD_FILE_COUNT;
        }

        private boolean containsLocation(String location) {
            int hash = Hashing.murmur3_32_fixed()
                    .hashString(location, StandardCharsets.UTF_8)
                    .asInt();
            return Math.floorMod(hash, count) == index;
        }
    }

    /** {@code referenceCount} exceeds 1 only if a file was committed twice. */
    private static final class LiveFile {
        final CompletableFuture<Content> content;
        final long dataSequenceNumber;
        int referenceCount;

        LiveFile(CompletableFuture<Content> content, long dataSequenceNumber) {
            this.dataSequenceNumber = dataSequenceNumber;
            this.content = content;
        }
    }

    /** A delete file for {@code row} applies to {@code file}, which need not have that row. */
    private record Deletion(RowId row, LiveFile file) {
        boolean isEffective() {
            return OffsetCounts.containsOffset(
                    file.content.join().rows().getOrDefault(row.job(), new long[0]), row.slice(), row.offset());
        }
    }

    /**
     * Creates a scanner.
     *
     * @param tableName the name in observations; for dead letters, that of the main table
     * @param loads everything that writes to the table
     */
    public SnapshotScanner(
            TableAccess access, String tableName, Table table, List<JobLoad> loads, Kind kind, Shard shard) {
        this.access = access;
        this.tableName = tableName;
        this.table = table;
        this.schemas = new TreeMap<>(table.schemas());
        this.verifier = new RowVerifier(loads);
        this.kind = kind;
        this.shard = shard;
    }

    /** Returns the rows of {@code snapshot} minus those of the last snapshot whose manifests could be read. */
    public Observation scanSnapshot(Snapshot snapshot) {
        return startScan(snapshot).get();
    }

    /**
     * Reads the manifests of {@code snapshot}, and starts to read its new files. The result waits for those. Results must
     * be evaluated once each, in the order of these calls, and later scans may start before that.
     */
    Supplier<Observation> startScan(Snapshot snapshot) {
        Map<String, Integer> referenceChanges = new HashMap<>();
        Map<String, DataFile> newFiles = new ConcurrentHashMap<>();
        List<String> errors = new ArrayList<>();
        long baseSnapshotId = previousSnapshotId;
        try {
            compareManifests(snapshot, referenceChanges, newFiles);
            previousSnapshotId = snapshot.snapshotId();
        } catch (NotFoundException | CompletionException e) {
            errors.add("cannot read its manifests: " + Throwables.getRootCause(e));
        }
        Schema schema = loadSchema(snapshot);
        List<CompletableFuture<Content>> contents = new ArrayList<>();
        newFiles.forEach((location, file) -> {
            CompletableFuture<Content> content = access.startRead(() -> readFile(file, schema));
            contents.add(content);
            liveFiles.put(location, new LiveFile(content, file.dataSequenceNumber()));
        });
        Map<LiveFile, Integer> changesByFile = applyReferenceChanges(referenceChanges);
        List<Deletion> deletions = listDeletions();
        return () -> {
            contents.forEach(content -> errors.addAll(content.join().errors()));
            return new Observation(
                    kind,
                    tableName,
                    snapshot.snapshotId(),
                    baseSnapshotId,
                    shard.index(),
                    shard.count(),
                    countRowChanges(changesByFile, deletions),
                    errors.stream().limit(MAX_ERROR_COUNT).toList());
        };
    }

    private void compareManifests(
            Snapshot snapshot, Map<String, Integer> referenceChanges, Map<String, DataFile> newFiles) {
        List<ManifestFile> manifests = TableAccess.callWithRetries(() -> snapshot.allManifests(access.getFileIo()));
        Set<String> paths = manifests.stream().map(ManifestFile::path).collect(Collectors.toCollection(HashSet::new));
        if (paths.size() != manifests.size()) {
            throw new CompletionException(new IllegalStateException("the manifest list names a manifest twice"));
        }
        deleteFilesByManifest.keySet().retainAll(paths);
        for (ManifestFile manifest : manifests) {
            if (manifest.content() == ManifestContent.DELETES) {
                deleteFilesByManifest.computeIfAbsent(
                        manifest.path(),
                        path -> readEntries(
                                () -> ManifestFiles.readDeleteManifest(manifest, access.getFileIo(), table.specs())));
            }
        }
        List<ManifestFile> added = manifests.stream()
                .filter(manifest -> manifest.content() == ManifestContent.DATA)
                .filter(manifest -> shard.needsManifest(manifest) && !filesByManifest.containsKey(manifest.path()))
                .toList();
        Predicate<String> containsSpreadFile = selectSpreadFiles(added);
        List<List<String>> addedLocations = access.mapInParallel(added, manifest -> {
            List<String> locations = new ArrayList<>();
            for (DataFile file : readManifest(manifest)) {
                if (!Shard.isSpread(manifest) || containsSpreadFile.test(file.location())) {
                    locations.add(file.location());
                    if (!liveFiles.containsKey(file.location())) {
                        newFiles.put(file.location(), file);
                    }
                }
            }
            return locations;
        });
        filesByManifest.forEach((path, locations) -> {
            if (!paths.contains(path)) {
                locations.forEach(location -> referenceChanges.merge(location, -1, Integer::sum));
            }
        });
        filesByManifest.keySet().retainAll(paths);
        for (int index = 0; index < added.size(); index++) {
            filesByManifest.put(added.get(index).path(), addedLocations.get(index));
            addedLocations.get(index).forEach(location -> referenceChanges.merge(location, 1, Integer::sum));
        }
    }

    /**
     * A hash gives some shards several of the few large files that hold most rows. Only a scan of a single snapshot can
     * avoid that, because a series needs each file to stay in its shard.
     */
    private Predicate<String> selectSpreadFiles(List<ManifestFile> manifests) {
        if (kind != Kind.FINAL_SCAN || shard.count() == 1) {
            return shard::containsLocation;
        }
        List<DataFile> files =
                access.mapInParallel(manifests.stream().filter(Shard::isSpread).toList(), this::readManifest).stream()
                        .flatMap(List::stream)
                        .toList();
        return shard.selectByRowCount(files)::contains;
    }

    private List<DataFile> readManifest(ManifestFile manifest) {
        return readEntries(() -> ManifestFiles.read(manifest, access.getFileIo(), table.specs()));
    }

    private static <T> List<T> readEntries(Supplier<CloseableIterable<T>> reader) {
        return TableAccess.callWithRetries(() -> {
            try (var entries = reader.get()) {
                return ImmutableList.copyOf(entries);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** A load can be stale, so it is repeated until it has the snapshot's schema or, if that was removed, a later one. */
    private Schema loadSchema(Snapshot snapshot) {
        int schemaId =
                Objects.requireNonNullElse(snapshot.schemaId(), table.schema().schemaId());
        WallClock.waitUntil(SCHEMA_TIMEOUT, () -> {
            if (schemas.lastKey() < schemaId) {
                schemas.putAll(access.loadTable(tableName).schemas());
            }
            return schemas.lastKey() >= schemaId;
        });
        return Objects.requireNonNull(schemas.ceilingEntry(schemaId), () -> tableName + " has no schema " + schemaId)
                .getValue();
    }

    private Content readFile(DataFile file, Schema schema) {
        try {
            return DataFileReader.readFile(
                    file,
                    access.readObject(file.location()),
                    schema,
                    Objects.requireNonNull(table.specs().get(file.specId())),
                    kind == Kind.DEAD_LETTERS ? verifier::verifyDeadLetter : verifier::verifyEvent);
        } catch (NotFoundException e) {
            return new Content(Map.of(), List.of("file " + file.location() + " does not exist"));
        }
    }

    private Map<LiveFile, Integer> applyReferenceChanges(Map<String, Integer> referenceChanges) {
        Map<LiveFile, Integer> changesByFile = new HashMap<>();
        referenceChanges.values().removeIf(change -> change == 0);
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

    private Map<String, long[]> countRowChanges(Map<LiveFile, Integer> changesByFile, List<Deletion> deletions) {
        Map<String, OffsetCounts> counts = new HashMap<>();
        changesByFile.forEach((file, change) -> file.content
                .join()
                .rows()
                .forEach((job, runs) -> counts.computeIfAbsent(job, unused -> new OffsetCounts())
                        .addRuns(runs, change)));
        addRows(counts, deletedRows, 1);
        deletedRows = deletions.stream()
                .filter(Deletion::isEffective)
                .map(Deletion::row)
                .toList();
        addRows(counts, deletedRows, -1);
        Map<String, long[]> rows = new TreeMap<>();
        counts.forEach((job, jobCounts) -> rows.put(job, jobCounts.encodeRuns()));
        return rows;
    }

    private List<Deletion> listDeletions() {
        List<Deletion> deletions = new ArrayList<>();
        for (DeleteFile deletes : Iterables.concat(deleteFilesByManifest.values())) {
            RowId row = RowDeletes.getDeletedRow(deletes);
            liveFiles.forEach((location, file) -> {
                if (RowDeletes.appliesTo(deletes, location, file.dataSequenceNumber)) {
                    deletions.add(new Deletion(row, file));
                }
            });
        }
        return deletions;
    }

    private static void addRows(Map<String, OffsetCounts> counts, List<RowId> rows, int count) {
        for (RowId row : rows) {
            counts.computeIfAbsent(row.job(), unused -> new OffsetCounts())
                    .addRange(row.slice(), row.offset(), row.offset() + 1, count);
        }
    }
}
