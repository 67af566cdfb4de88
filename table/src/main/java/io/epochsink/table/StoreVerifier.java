package io.epochsink.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.Locations;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.StorageProperty;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.JobRecordCache;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Proves that this process writes to the storage that has a table. With another environment's properties, or without a
 * mount, it would store files without error where no reader finds them.
 */
final class StoreVerifier {
    private record Store(String tableUuid, List<StorageProperty> properties) {}

    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final BlockingCalls calls;
    private final JobRecordCache jobRecords;

    /** By table UUID, the number of jobs for which the job records were read ahead. */
    private final Cache<String, Integer> prefetchedJobCounts =
            CacheBuilder.newBuilder().maximumSize(Limits.MAX_JOBS).build();

    private final Cache<Store, CompletableFuture<Void>> checksByStore =
            CacheBuilder.newBuilder().maximumSize(Limits.MAX_JOBS).build();

    /** By data location on a file system, a committed data file whose existence proves the mount. */
    private final Cache<String, String> filesByDataLocation =
            CacheBuilder.newBuilder().maximumSize(Limits.MAX_JOBS).build();

    StoreVerifier(CatalogClient catalog, ObjectStorage storage, BlockingCalls calls, JobRecordCache jobRecords) {
        this.jobRecords = jobRecords;
        this.catalog = catalog;
        this.storage = storage;
        this.calls = calls;
    }

    /** An object store is checked once, in parallel with {@code write}. A mount can be lost at any time, so it is checked after each write. */
    CompletableFuture<PreparedEpoch> verifyWrite(CompletedEpoch epoch, CompletableFuture<PreparedEpoch> write) {
        TableLayout layout = epoch.job().getLayout();
        CompletableFuture<Void> check = Locations.isOnFileSystem(layout.getDataLocation())
                ? write.thenCompose(written -> calls.submitAction(() -> {
                    checkStore(epoch);
                    if (!written.getManifest().isEmpty()) {
                        checkDataMount(epoch.job());
                    }
                }))
                : checksByStore
                        .asMap()
                        .compute(
                                new Store(layout.getTableUuid(), layout.getStoragePropertiesList()),
                                (store, last) ->
                                        last == null || last.isCompletedExceptionally() ? startCheck(epoch) : last);
        return write.thenCombine(check, (written, verified) -> written);
    }

    /** See {@link io.epochsink.table.api.Warehouse#probeTable}. It blocks. */
    void probeTable(String table, String tableUuid, ObjectStorage tableStorage) {
        if (!tableUuid.isEmpty()) {
            LoadedTable view = readTable(table, tableUuid, tableStorage);
            // Without its data mount, a committer would take the files of every epoch for deleted.
            if (Locations.isOnFileSystem(view.getLocations().getOwnDataDirectory())) {
                checkDataMount(tableStorage, view, new TableClient(catalog, tableStorage, table).readManifests(view));
            }
            return;
        }
        TableClient client = new TableClient(catalog, tableStorage, table);
        if (client.loadTable() instanceof LoadedTable view) {
            client.readManifests(view);
            checkEmptyTable(client, tableStorage, view);
        }
    }

    /** Loads the table, which must have {@code tableUuid}, and reads its manifest list from {@code tableStorage}. It blocks. */
    @CanIgnoreReturnValue
    private LoadedTable readTable(String table, String tableUuid, ObjectStorage tableStorage) {
        // A new client, because one that has cached the manifest list would not reach object storage.
        TableClient client = new TableClient(catalog, tableStorage, table);
        if (!(client.loadTable() instanceof LoadedTable view)
                || !view.getMetadata().uuid().equals(tableUuid)) {
            throw new IllegalStateException(
                    "The catalog of this node has no table %s with UUID %s; check its catalog properties"
                            .formatted(table, tableUuid));
        }
        prefetchJobRecords(client, view);
        client.readManifests(view);
        checkEmptyTable(client, tableStorage, view);
        return view;
    }

    /** This node may become the committer of a shared table, which reads every job's records before its first request. */
    private void prefetchJobRecords(TableClient client, LoadedTable view) {
        Integer jobCount = view.getWatermarks().size();
        if (jobCount >= JobRecordCache.MIN_JOB_COUNT
                && !jobCount.equals(
                        prefetchedJobCounts.asMap().put(view.getMetadata().uuid(), jobCount))) {
            // A failure costs only the benefit; the committer's own read reports it.
            var unused = calls.submitCall(() ->
                    client.openJobRecords(view, calls).withCache(jobRecords).readRecords());
        }
    }

    /**
     * Each snapshot is built from its parent's manifest list, and so lies in the same store. Before the first, only the
     * metadata file that the catalog wrote identifies that store. An embedded catalog has just read that file itself,
     * possibly from memory. It blocks.
     */
    static void checkEmptyTable(TableClient client, ObjectStorage storage, LoadedTable base) {
        if (base.getMetadata().currentSnapshot() == null && client.hasRestCatalog()) {
            base.findMetadataFile()
                    .ifPresent(location -> checkState(
                            storage.getObjectSize(location).isPresent(),
                            "The metadata file %s does not exist; check the storage endpoint or the mount of this node",
                            location));
        }
    }

    /** For files that this process may have written below the mount point without an error, such as manifest lists. It blocks. */
    static void checkMount(ObjectStorage storage, LoadedTable base) {
        Snapshot head = base.getMetadata().currentSnapshot();
        if (head != null && Locations.isOnFileSystem(head.manifestListLocation())) {
            checkState(
                    storage.getObjectSize(head.manifestListLocation()).isPresent(),
                    "The manifest list %s does not exist; check the mount of this node",
                    head.manifestListLocation());
        }
    }

    /**
     * The data directory can have a mount of its own, which is present if it has one of the files of {@code manifests}.
     * They prove nothing if they are all in other directories. Returns the file that it found. It blocks.
     */
    @CanIgnoreReturnValue
    static Optional<String> checkDataMount(ObjectStorage storage, LoadedTable base, List<ManifestInfo> manifests) {
        String directory = base.getLocations().getOwnDataDirectory();
        if (!Locations.isOnFileSystem(directory)) {
            return Optional.empty();
        }
        List<String> locations = new ArrayList<>();
        for (ManifestInfo manifest : Iterables.filter(manifests, manifest -> !manifest.getHoldsDeleteFiles())) {
            int checkedCount = locations.size();
            Manifests.forEachDataFile(
                    manifest,
                    new ObjectStorageFileIO(storage),
                    base.getMetadata().specsById(),
                    file -> {
                        if (file.location().startsWith(directory)) {
                            locations.add(file.location());
                        }
                    });
            Optional<String> existing = locations.stream()
                    .skip(checkedCount)
                    .filter(location -> storage.getObjectSize(location).isPresent())
                    .findFirst();
            if (existing.isPresent()) {
                return existing;
            }
        }
        checkState(
                locations.isEmpty(),
                "The data file %s does not exist; check the mount of this node",
                Iterables.getFirst(locations, ""));
        return Optional.empty();
    }

    /** The table is read only when the file that last proved the mount is missing, as after its compaction. */
    private void checkDataMount(JobState job) {
        TableLayout layout = job.getLayout();
        ObjectStorage tableStorage = storage.withProperties(layout::getStoragePropertiesList);
        String knownFile = filesByDataLocation.getIfPresent(layout.getDataLocation());
        if (knownFile != null && tableStorage.getObjectSize(knownFile).isPresent()) {
            return;
        }
        TableClient client =
                new TableClient(catalog, tableStorage, job.getSpec().getTable());
        if (client.loadTable() instanceof LoadedTable view) {
            checkDataMount(tableStorage, view, client.readManifests(view))
                    .ifPresent(location -> filesByDataLocation.put(layout.getDataLocation(), location));
        }
    }

    private CompletableFuture<Void> startCheck(CompletedEpoch epoch) {
        return calls.submitAction(() -> checkStore(epoch));
    }

    /** The previous ledger entry is proof without the catalog. The table is read only if there is none. */
    private void checkStore(CompletedEpoch epoch) {
        TableLayout layout = epoch.job().getLayout();
        ObjectStorage epochStorage = storage.withProperties(layout::getStoragePropertiesList);
        Checkpoint previous = epoch.previous();
        if (previous.getEpoch() > 0
                && epochStorage.getObjectSize(Ledger.getEntryLocation(previous)).isPresent()) {
            return;
        }
        try {
            LoadedTable table = readTable(epoch.job().getSpec().getTable(), layout.getTableUuid(), epochStorage);
            long tableEpoch = table.findWatermark(epoch.job().getSpec().getName())
                    .map(Watermark::epoch)
                    .orElse(0L);
            // A copy of the environment has the same UUID.
            checkState(
                    tableEpoch >= previous.getEpoch(),
                    "This node finds neither the ledger entry nor the watermark of epoch %s",
                    previous.getEpoch());
        } catch (NotFoundException e) {
            throw new IllegalStateException(
                    e.getMessage() + "; check the storage endpoint or the mount of this node", e);
        }
    }
}
