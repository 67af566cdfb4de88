package io.epochsink.table.audit;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/** Checks the files of a table's snapshots: each exists with its size, and the head lists none twice and has the right row count. */
final class LiveFileAuditor {
    private static final int MAX_PENDING_READS = 1_024;

    private final LoadedTable table;
    private final ObjectStorage storage;
    private final Executor executor;
    /** The manifests and files that are known to be intact. Most are in many snapshots. */
    private final Set<String> intactLocations = new HashSet<>();

    private final Map<Long, List<ManifestInfo>> deleteManifestsBySnapshotId = new ConcurrentHashMap<>();

    /**
     * @param head kept for the later checks, because its manifest list can expire during them
     * @param externalRowCount the net number of rows that no job's watermark accounts for
     */
    record Result(Rewrite.ManifestIndex head, long fileCount, long rowCount, long externalRowCount) {}

    LiveFileAuditor(LoadedTable table, ObjectStorage storage, Executor executor) {
        this.table = table;
        this.storage = storage;
        this.executor = executor;
    }

    Result auditHead() {
        List<ManifestInfo> manifests = new ManifestLists(storage).readHead(table.getName(), table.getMetadata());
        Rewrite.ManifestIndex head = Rewrite.ManifestIndex.create(manifests);
        for (ManifestInfo manifest : head.dataManifests()) {
            TableChecks.findUnportableField(table.getMetadata().spec(manifest.getSpecId()))
                    .ifPresent(reason -> {
                        throw new DiscrepancyException(
                                "not every engine can read manifest %s: %s".formatted(manifest.getLocation(), reason));
                    });
        }
        checkFiles(manifests, location -> {
            throw new DiscrepancyException("data file " + location + " is in the table twice");
        });
        long rowCount = Manifests.sumDataManifests(manifests, ManifestCounts::countLiveRows);
        return new Result(
                head,
                Manifests.sumDataManifests(manifests, ManifestCounts::countLiveFiles),
                rowCount,
                checkRowCount(table, rowCount));
    }

    /** Returns the rows of the head that are in epochsink's files. Compaction rewrites no file of another client. */
    long countOwnRows(Rewrite.ManifestIndex head) {
        LongAdder rowCount = new LongAdder();
        readInParallel(head.dataManifests(), this::countOwnRows, (manifest, count) -> rowCount.add(count));
        return rowCount.sum();
    }

    private long countOwnRows(ManifestInfo manifest) {
        LongAdder rowCount = new LongAdder();
        Manifests.forEachDataFile(
                manifest,
                new ObjectStorageFileIO(storage),
                table.getMetadata().specsById(),
                file -> rowCount.add(table.getLocations().isOwnFile(file.location()) ? file.recordCount() : 0));
        return rowCount.sum();
    }

    /** Checks all snapshots together, and one at a time only to attribute a failure. */
    void auditRetainedSnapshots(TableClient client) {
        try {
            Map<String, ManifestInfo> manifests = new TreeMap<>();
            readInParallel(
                    table.getMetadata().snapshots(),
                    this::readList,
                    (snapshot, list) -> list.forEach(manifest -> manifests.put(manifest.getLocation(), manifest)));
            checkFiles(List.copyOf(manifests.values()), location -> {});
        } catch (RuntimeException e) {
            auditEachSnapshot(client);
        }
    }

    /** A snapshot that expires during the audit may lose its files, so {@code client} loads the table again after a failure. */
    private void auditEachSnapshot(TableClient client) {
        TableView latest = client.loadTable();
        for (Snapshot snapshot : table.getMetadata().snapshots()) {
            if (!hasSnapshot(latest, snapshot)) {
                continue;
            }
            try {
                checkFiles(readList(snapshot), location -> {});
            } catch (RuntimeException e) {
                latest = client.loadTable();
                if (hasSnapshot(latest, snapshot)) {
                    throw new DiscrepancyException("retained snapshot %d: %s"
                            .formatted(
                                    snapshot.snapshotId(),
                                    DiscrepancyException.findDiscrepancy(e, storage)
                                            .orElseThrow(() -> e)));
                }
            }
        }
    }

    private static boolean hasSnapshot(TableView view, Snapshot snapshot) {
        return view instanceof LoadedTable loaded && !showsExpiry(loaded.getMetadata(), snapshot);
    }

    /** A stale load can also lack {@code snapshot} because it precedes it. */
    @VisibleForTesting
    static boolean showsExpiry(TableMetadata metadata, Snapshot snapshot) {
        return metadata.snapshot(snapshot.snapshotId()) == null
                && metadata.lastSequenceNumber() >= snapshot.sequenceNumber();
    }

    /** Returns what {@link #auditRetainedSnapshots} has read. */
    Map<Long, List<ManifestInfo>> getDeleteManifestsBySnapshotId() {
        return deleteManifestsBySnapshotId;
    }

    private List<ManifestInfo> readList(Snapshot snapshot) {
        List<ManifestInfo> manifests =
                new SnapshotTotals(storage, table.getName(), table.getMetadata()).readRetainedList(snapshot);
        deleteManifestsBySnapshotId.put(
                snapshot.snapshotId(), Rewrite.ManifestIndex.create(manifests).deleteManifests());
        return manifests;
    }

    private void checkFiles(List<ManifestInfo> manifests, Consumer<String> onDuplicate) {
        Map<String, Long> sizes = new TreeMap<>();
        readInParallel(
                Iterables.filter(manifests, manifest -> !intactLocations.contains(manifest.getLocation())),
                this::readFileSizes,
                (manifest, files) -> files.forEach(file -> {
                    if (sizes.put(file.getKey(), file.getValue()) != null && !manifest.getHoldsDeleteFiles()) {
                        onDuplicate.accept(file.getKey());
                    }
                }));
        sizes.keySet().removeIf(intactLocations::contains);
        readInParallel(
                sizes.entrySet(),
                file -> storage.getObjectSize(file.getKey()),
                (file, size) -> checkSize(file.getKey(), size, file.getValue()));
        intactLocations.addAll(sizes.keySet());
        manifests.forEach(manifest -> intactLocations.add(manifest.getLocation()));
    }

    private List<Map.Entry<String, Long>> readFileSizes(ManifestInfo manifest) {
        List<Map.Entry<String, Long>> sizes = new ArrayList<>();
        FileIO io = new ObjectStorageFileIO(storage);
        Map<Integer, PartitionSpec> specs = table.getMetadata().specsById();
        Consumer<ContentFile<?>> addFile = file -> sizes.add(Map.entry(file.location(), file.fileSizeInBytes()));
        if (manifest.getHoldsDeleteFiles()) {
            VerifiedManifest.download(manifest, io).readDeleteFiles(specs).forEach(addFile);
        } else {
            Manifests.forEachDataFile(manifest, io, specs, addFile::accept);
        }
        return sizes;
    }

    /** Passes each input and its result to {@code consumer}, in order and on the calling thread. */
    private <T, R> void readInParallel(Iterable<T> inputs, Function<T, R> reader, BiConsumer<T, R> consumer) {
        for (List<T> batch : Iterables.partition(inputs, MAX_PENDING_READS)) {
            List<CompletableFuture<R>> results = batch.stream()
                    .map(input -> CompletableFuture.supplyAsync(() -> reader.apply(input), executor))
                    .toList();
            for (int index = 0; index < batch.size(); index++) {
                consumer.accept(batch.get(index), results.get(index).join());
            }
        }
    }

    /** Compaction mixes epochs, so only the total can be compared. Each commit records what other clients changed. */
    private static long checkRowCount(LoadedTable table, long rowCount) {
        Lineage lineage = table.getLineage();
        Lineage.RowCounts recorded = lineage.rowCounts();
        long watermarkRowCount = table.countWatermarkRows();
        long actual = table.getHeadSnapshotId() == lineage.head().snapshotId() ? rowCount : recorded.rowCount();
        if (actual != recorded.watermarkRowCount() + recorded.externalRowCount() + countSurplusDeadLetters(table)) {
            throw new DiscrepancyException(
                    "snapshot %d of table %s has %d rows, expected %d from the ledger and %d from other clients"
                            .formatted(
                                    lineage.head().snapshotId(),
                                    table.getName(),
                                    actual,
                                    recorded.watermarkRowCount(),
                                    recorded.externalRowCount()));
        }
        return rowCount - watermarkRowCount;
    }

    /** Releases 0.1.0 and 0.2.0 omitted the rows of a replaced dead-letter watermark from the lineage, and commits keep that difference. */
    static long countSurplusDeadLetters(LoadedTable table) {
        return DeadLetterTable.hasAllColumns(table.getMetadata().schema())
                ? table.getLineage().rowCounts().countSurplusRows()
                : 0;
    }

    private static void checkSize(String location, OptionalLong size, long expectedBytes) {
        if (size.isEmpty()) {
            throw new NotFoundException("data file %s is missing", location);
        }
        if (size.getAsLong() != expectedBytes) {
            throw new DiscrepancyException(
                    "data file %s has %d bytes, expected %d".formatted(location, size.getAsLong(), expectedBytes));
        }
    }
}
