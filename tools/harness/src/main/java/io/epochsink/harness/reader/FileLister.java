package io.epochsink.harness.reader;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.reader.FileChanges.NewFile;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Lists the files of a series of snapshots of one table, each as its difference from the last one whose manifests could be
 * read. It goes by the live files of each snapshot, not by what the snapshot claims to add, and reads each manifest once.
 */
public final class FileLister {
    /** The manifests of this many snapshots are read concurrently. */
    private static final int BATCH_SIZE = 32;

    private final TableAccess access;
    private final String tableName;
    private final Table table;
    private final Kind kind;

    /** A count exceeds 1 only if a file was committed twice. */
    private final Multiset<String> liveLocations = HashMultiset.create();

    private Map<String, Manifest> baseManifestsByPath = Map.of();
    private long baseSnapshotId = CommitCall.NO_SNAPSHOT;

    private record Manifest(List<NewFile> files, List<RowDeletes.Delete> deletes) {}

    /** For dead letters, {@code tableName} is that of the main table. */
    public FileLister(TableAccess access, String tableName, Kind kind) {
        this.access = access;
        this.tableName = tableName;
        this.table = access.loadTable(kind.getScannedTable(tableName));
        this.kind = kind;
    }

    /** Lists every file of the run's last snapshot, and of its table's dead letters. */
    public static void listFinalState(
            TableAccess access,
            RecordedSnapshot lastSnapshot,
            Optional<RecordedSnapshot> deadLetterSnapshot,
            Consumer<FileChanges> output) {
        new FileLister(access, lastSnapshot.table(), Kind.FINAL_SCAN)
                .listChanges(List.of(lastSnapshot.parseSnapshot()), output);
        deadLetterSnapshot.ifPresent(snapshot -> new FileLister(access, lastSnapshot.table(), Kind.DEAD_LETTERS)
                .listChanges(List.of(snapshot.parseSnapshot()), output));
    }

    /** The base of the first of {@code snapshots} is from the previous call. */
    public void listChanges(List<Snapshot> snapshots, Consumer<FileChanges> output) {
        for (List<Snapshot> batch : Lists.partition(snapshots, BATCH_SIZE)) {
            Map<String, CompletableFuture<Manifest>> readsByPath = new ConcurrentHashMap<>();
            baseManifestsByPath.forEach(
                    (path, manifest) -> readsByPath.put(path, CompletableFuture.completedFuture(manifest)));
            List<CompletableFuture<Map<String, CompletableFuture<Manifest>>>> listReads = batch.stream()
                    .map(snapshot -> access.startManifestRead(() -> readManifestList(snapshot, readsByPath)))
                    .toList();
            for (int index = 0; index < batch.size(); index++) {
                output.accept(advanceBase(batch.get(index), listReads.get(index)));
            }
        }
    }

    /** Returns the reads of the snapshot's manifests by path, and starts those that {@code readsByPath} lacks. */
    private Map<String, CompletableFuture<Manifest>> readManifestList(
            Snapshot snapshot, Map<String, CompletableFuture<Manifest>> readsByPath) {
        Map<String, CompletableFuture<Manifest>> reads = new HashMap<>();
        for (ManifestFile manifest : TableAccess.callWithRetries(() -> snapshot.allManifests(access.getFileIo()))) {
            CompletableFuture<Manifest> read = readsByPath.computeIfAbsent(
                    manifest.path(), path -> access.startManifestRead(() -> readManifest(manifest)));
            Preconditions.checkState(
                    reads.put(manifest.path(), read) == null, "the manifest list names %s twice", manifest.path());
        }
        return reads;
    }

    private FileChanges advanceBase(
            Snapshot snapshot, CompletableFuture<Map<String, CompletableFuture<Manifest>>> listRead) {
        Map<String, Manifest> manifestsByPath = new HashMap<>();
        try {
            listRead.join().forEach((path, read) -> manifestsByPath.put(path, read.join()));
        } catch (CompletionException e) {
            return compareWithBase(
                    snapshot, baseManifestsByPath, List.of("cannot read its manifests: " + Throwables.getRootCause(e)));
        }
        FileChanges changes = compareWithBase(snapshot, manifestsByPath, List.of());
        changes.referenceChanges()
                .forEach(
                        (location, change) -> liveLocations.setCount(location, liveLocations.count(location) + change));
        baseManifestsByPath = manifestsByPath;
        baseSnapshotId = snapshot.snapshotId();
        return changes;
    }

    private FileChanges compareWithBase(Snapshot snapshot, Map<String, Manifest> manifestsByPath, List<String> errors) {
        Map<String, NewFile> newFiles = new HashMap<>();
        Map<String, Integer> referenceChanges = new HashMap<>();
        for (NewFile file : subtractManifests(manifestsByPath, baseManifestsByPath)) {
            referenceChanges.merge(file.location(), 1, Integer::sum);
            if (!liveLocations.contains(file.location())) {
                newFiles.put(file.location(), file);
            }
        }
        subtractManifests(baseManifestsByPath, manifestsByPath)
                .forEach(file -> referenceChanges.merge(file.location(), -1, Integer::sum));
        referenceChanges.values().removeIf(change -> change == 0);
        return new FileChanges(
                kind,
                tableName,
                snapshot.snapshotId(),
                baseSnapshotId,
                /* shardIndex= */ 0,
                /* shardCount= */ 1,
                Objects.requireNonNullElse(snapshot.schemaId(), table.schema().schemaId()),
                List.copyOf(newFiles.values()),
                referenceChanges,
                manifestsByPath.values().stream()
                        .flatMap(manifest -> manifest.deletes().stream())
                        .toList(),
                errors);
    }

    /** Returns the files of those manifests of {@code left} that {@code right} lacks. */
    private static List<NewFile> subtractManifests(Map<String, Manifest> left, Map<String, Manifest> right) {
        return Sets.difference(left.keySet(), right.keySet()).stream()
                .flatMap(path -> Objects.requireNonNull(left.get(path)).files().stream())
                .toList();
    }

    private Manifest readManifest(ManifestFile manifest) {
        if (manifest.content() == ManifestContent.DELETES) {
            return new Manifest(
                    List.of(),
                    readEntries(
                            () -> ManifestFiles.readDeleteManifest(manifest, access.getFileIo(), table.specs()),
                            RowDeletes.Delete::fromFile));
        }
        return new Manifest(
                readEntries(() -> ManifestFiles.read(manifest, access.getFileIo(), table.specs()), this::describeFile),
                List.of());
    }

    private NewFile describeFile(DataFile file) {
        return new NewFile(
                file.location(),
                file.recordCount(),
                file.dataSequenceNumber(),
                ContentFileParser.toJson(file, table.specs().get(file.specId())));
    }

    private static <T, R> List<R> readEntries(Supplier<CloseableIterable<T>> reader, Function<T, R> converter) {
        return TableAccess.callWithRetries(() -> {
            try (var entries = reader.get()) {
                return ImmutableList.copyOf(Iterables.transform(entries, converter::apply));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
