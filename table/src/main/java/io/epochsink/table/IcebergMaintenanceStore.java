package io.epochsink.table;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.AdoptableTask;
import io.epochsink.table.api.CommittedRewrite;
import io.epochsink.table.api.LostReferences;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.MaintenanceStore.CommitAttempt;
import io.epochsink.table.api.MaintenanceStore.FilePage;
import io.epochsink.table.api.MaintenanceStore.FileRange;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.MaintenanceStore.Marker;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.SnapshotFiles;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.commit.TableVersions;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.maintenance.FileOwners;
import io.epochsink.table.maintenance.ReferencedFiles;
import io.epochsink.table.maintenance.RewriteFiles;
import io.epochsink.table.maintenance.RewriteReversal;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.EarlierSnapshots;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.MarkerFiles;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.CollectionMarker;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs the storage operations of one table's maintenance on the warehouse's threads. */
final class IcebergMaintenanceStore implements MaintenanceStore {
    private final TableClient client;
    private final BlockingCalls calls;
    private final ObjectStorage storage;
    private final RewriteExecutor executor;
    private final Queue<CompletableFuture<?>> runningRewrites = new ConcurrentLinkedQueue<>();
    private volatile boolean cancelled;

    IcebergMaintenanceStore(TableClient client, BlockingCalls calls, SharedResources resources) {
        this.client = client;
        this.calls = calls;
        storage = resources.storage();
        executor = resources.rewriteExecutor();
    }

    @Override
    public CompletableFuture<List<LiveManifest>> readManifests(TableView view) {
        LoadedTable table = (LoadedTable) view;
        return calls.submitCall(() -> client.readManifests(table).stream()
                .map(manifest -> RewriteFiles.describeManifest(table, manifest))
                .toList());
    }

    @Override
    public int getRewriteCapacity() {
        return executor.getCapacity();
    }

    @Override
    public CompletableFuture<RewriteResult> runRewrite(TableView view, RewriteTask task) {
        return calls.submitCall(() -> RewriteFiles.completeTask((LoadedTable) view, task))
                .thenCompose(complete -> trackRewrite(executor.execute(complete)));
    }

    @Override
    public CompletableFuture<List<AdoptableTask>> listRewrites(TableView view) {
        LoadedTable table = (LoadedTable) view;
        // A restore of the catalog can have undone the schema with which a task writes its outputs.
        return executor.listTasks(table.getName())
                .thenApply(tasks -> tasks.stream()
                        .filter(listed -> listed.task()
                                .getSchemaJson()
                                .equals(table.getDataLayout().getSchemaJson()))
                        .map(listed -> new AdoptableTask(
                                listed.task(),
                                () -> trackRewrite(listed.adoption().get())))
                        .toList());
    }

    /** Makes the end of this store cancel {@code result}. */
    private CompletableFuture<RewriteResult> trackRewrite(CompletableFuture<RewriteResult> result) {
        runningRewrites.add(result);
        if (cancelled) {
            result.cancel(false);
        }
        return result.whenComplete((value, failure) -> runningRewrites.removeIf(CompletableFuture::isDone));
    }

    @Override
    public CompletableFuture<Boolean> verifyRewrite(
            TableView view, Rewrite rewrite, List<ManifestInfo> deleteManifests) {
        return calls.submitCall(() -> {
            LoadedTable table = (LoadedTable) view;
            // Outputs that were written without the mount are found until it returns, which can be during their check.
            StoreVerifier.checkMount(storage, table);
            StoreVerifier.checkDataMount(storage, table, rewrite.task().getInputsList());
            boolean isValid = RewriteFiles.verifyRewrite(storage, table, rewrite, deleteManifests);
            StoreVerifier.checkMount(storage, table);
            StoreVerifier.checkDataMount(storage, table, rewrite.task().getInputsList());
            return isValid;
        });
    }

    @Override
    public CompletableFuture<Optional<String>> findMissingOutput(TableView view, CommittedRewrite rewrite) {
        return calls.submitCall(() -> openReversal(view, rewrite).findMissingOutput());
    }

    @Override
    public CompletableFuture<Rewrite> prepareReversal(TableView view, CommittedRewrite rewrite, long lease) {
        return calls.submitCall(() -> openReversal(view, rewrite).prepareReversal(lease));
    }

    private RewriteReversal openReversal(TableView view, CommittedRewrite rewrite) {
        LoadedTable table = (LoadedTable) view;
        return new RewriteReversal(storage, calls, table, client.readManifests(table), rewrite);
    }

    @Override
    public CompletableFuture<Optional<TableVersion>> readVersion(String metadataLocation) {
        return calls.submitCall(() ->
                EarlierSnapshots.readMetadata(storage, metadataLocation).map(TableVersions::describeEarlierVersion));
    }

    /** It has no timeout, because its duration grows with the table. */
    @Override
    public CompletableFuture<Optional<String>> findMissingFile(TableView view, long snapshotId) {
        LoadedTable table = (LoadedTable) view;
        return CompletableFuture.supplyAsync(
                () -> {
                    Optional<String> missing = SnapshotFiles.findMissingFile(
                            storage, calls, table, client.readManifests(table), snapshotId);
                    if (missing.isPresent()) {
                        // This fails on a node whose storage is unmounted or another environment's, where every file is
                        // missing.
                        var unused = storage.getObject(
                                table.getMetadata().currentSnapshot().manifestListLocation());
                    }
                    return missing;
                },
                calls);
    }

    @Override
    public LostReferences getLostReferences(TableView view) {
        String json = view.getVersion().properties().get(LostReferences.PROPERTY);
        return json == null
                ? LostReferences.EMPTY
                : JsonProperties.parseValue(LostReferences.PROPERTY, json, LostReferences.class);
    }

    @Override
    public CompletableFuture<List<CommitAttempt>> listCommitAttempts(TableView view) {
        return calls.submitCall(() -> openFiles(view).listCommitAttempts());
    }

    @Override
    public CompletableFuture<List<StoredFile>> listMarkers(TableView view) {
        return calls.submitCall(() -> openFiles(view).listMarkers());
    }

    /** It has no timeout, because its duration grows with the table. */
    @Override
    public CompletableFuture<StoredMarker> writeMarker(TableView view, CollectionMarker marker) {
        LoadedTable table = (LoadedTable) view;
        return CompletableFuture.supplyAsync(
                () -> {
                    ReferencedFiles files = ReferencedFiles.readSnapshots(
                            storage, table.getName(), table.getMetadata(), calls, this::throwIfCancelled);
                    return new StoredMarker(
                            MarkerFiles.writeMarker(
                                    storage,
                                    table.getLocations().getMarkerDirectory(),
                                    marker.toBuilder()
                                            .setReferencedFiles(files.encodeFilter())
                                            .build()),
                            files.getFormerDirectories());
                },
                calls);
    }

    @Override
    public CompletableFuture<Marker> readMarker(String location) {
        return calls.submitCall(() -> {
            CollectionMarker marker = MarkerFiles.readMarker(storage, location);
            return new Marker(
                    marker.toBuilder().clearReferencedFiles().build(),
                    marker.hasReferencedFiles()
                            ? ReferencedFiles.decodeFilter(marker.getReferencedFiles())
                            : file -> true);
        });
    }

    @Override
    public Set<String> getFilePrefixes(TableView view) {
        return openFiles(view).getPrefixes(((LoadedTable) view).getMetadata().location());
    }

    @Override
    public Set<String> getCustomPrefixes(TableView view) {
        LoadedTable table = (LoadedTable) view;
        TableLocations locations = table.getLocations();
        return locations.equals(
                        locations.withDefaultDirectories(table.getMetadata().location()))
                ? Set.of()
                : TableFiles.getPrefixes(locations);
    }

    @Override
    public CompletableFuture<?> recordCustomPrefixes(TableView view, Set<String> prefixes) {
        return calls.submitAction(() -> MarkerFiles.writePrefixRecord(
                storage, ((LoadedTable) view).getLocations().getPrefixRecordDirectory(), prefixes, getPrefixScope()));
    }

    private String getPrefixScope() {
        return client.getName() + " " + getCatalogId();
    }

    @Override
    public CompletableFuture<Set<String>> recordFilePrefixes(TableView view, Set<String> prefixes, boolean isOwner) {
        return calls.submitCall(() -> MarkerFiles.recordPrefixes(
                storage,
                ((LoadedTable) view).getLocations().getPrefixRecordDirectory(),
                prefixes,
                getPrefixScope(),
                isOwner));
    }

    @Override
    public CompletableFuture<Map<String, String>> listLedgers(TableView view) {
        return calls.submitCall(() -> openFiles(view).listLedgers());
    }

    @Override
    public String getCatalogId() {
        return client.getCatalogId();
    }

    @Override
    public CompletableFuture<Optional<String>> findTableOfLocation(TableView view) {
        return calls.submitCall(() -> client.findTableOfLocation(((LoadedTable) view).getMetadata()));
    }

    @Override
    public CompletableFuture<FilePage> listFiles(TableView view, FileRange range) {
        return calls.submitCall(() -> openFiles(view).listPage(range));
    }

    @Override
    public CompletableFuture<List<StoredFile>> resolveOwners(TableView view, List<StoredFile> files) {
        return calls.submitCall(() -> files.stream()
                .flatMap(new FileOwners(storage, (LoadedTable) view)::resolveOwner)
                .toList());
    }

    @Override
    public CompletableFuture<List<StoredFile>> listLedgerEntries(Watermark watermark) {
        return calls.submitCall(() -> TableFiles.listLedgerEntries(storage, watermark));
    }

    @Override
    public CompletableFuture<Void> raiseLedgerFloor(Watermark watermark, long firstEpoch) {
        return calls.submitAction(() -> {
            Ledger ledger = Ledger.openAt(storage, watermark.ledgerLocation());
            ledger.writeFloor(Math.max(firstEpoch, ledger.readFloor()));
        });
    }

    @Override
    public CompletableFuture<Void> deleteFiles(List<String> locations) {
        return calls.submitAction(() -> storage.deleteObjects(locations));
    }

    void cancelOperations() {
        cancelled = true;
        runningRewrites.forEach(result -> result.cancel(false));
    }

    private TableFiles openFiles(TableView view) {
        return new TableFiles(storage, ((LoadedTable) view).getLocations());
    }

    private void throwIfCancelled() {
        if (cancelled) {
            throw new CancellationException("The term of table " + client.getName() + " has ended");
        }
    }
}
