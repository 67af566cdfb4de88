package io.epochsink.table;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.commit.TableVersions;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.maintenance.FileOwners;
import io.epochsink.table.maintenance.MetadataFiles;
import io.epochsink.table.maintenance.ReferencedFiles;
import io.epochsink.table.maintenance.RewriteFiles;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.maintenance.TableFiles;
import io.epochsink.table.metadata.MarkerFiles;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.v1.CollectionMarker;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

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
                .thenCompose(complete -> {
                    CompletableFuture<RewriteResult> result = executor.execute(complete);
                    runningRewrites.add(result);
                    if (cancelled) {
                        result.cancel(false);
                    }
                    return result.whenComplete((value, failure) -> runningRewrites.removeIf(CompletableFuture::isDone));
                });
    }

    @Override
    public CompletableFuture<Boolean> verifyRewrite(
            TableView view, Rewrite rewrite, List<ManifestInfo> deleteManifests) {
        return calls.submitCall(
                () -> RewriteFiles.verifyRewrite(storage, (LoadedTable) view, rewrite, deleteManifests));
    }

    @Override
    public CompletableFuture<Optional<TableVersion>> readVersion(String metadataLocation) {
        return calls.submitCall(
                () -> MetadataFiles.readMetadata(storage, metadataLocation).map(TableVersions::describeEarlierVersion));
    }

    @Override
    public CompletableFuture<List<CommitAttempt>> listCommitAttempts(TableView view) {
        return calls.submitCall(() -> openFiles(view).listCommitAttempts());
    }

    @Override
    public CompletableFuture<List<StoredFile>> listMarkers(TableView view) {
        return calls.submitCall(() -> openFiles(view).listMarkers());
    }

    @Override
    public CompletableFuture<Void> writeMarker(TableView view, CollectionMarker marker) {
        return calls.submitAction(() -> MarkerFiles.writeMarker(
                storage,
                ((LoadedTable) view).getLocations().getMarkerDirectory(),
                marker.toBuilder()
                        .setFormatVersion(StoredMessages.FORMAT_VERSION)
                        .build()));
    }

    @Override
    public CompletableFuture<CollectionMarker> readMarker(String location) {
        return calls.submitCall(() -> MarkerFiles.readMarker(storage, location));
    }

    /** It has no timeout, because its duration grows with the table. */
    @Override
    public CompletableFuture<Predicate<String>> readReferencedFiles(TableView view, List<String> formerManifestLists) {
        return CompletableFuture.supplyAsync(
                () -> ReferencedFiles.readSnapshots(
                                storage,
                                ((LoadedTable) view).getMetadata(),
                                formerManifestLists,
                                calls,
                                this::throwIfCancelled)::mayContain,
                calls);
    }

    @Override
    public List<FileRange> getFileRanges(TableView view) {
        return openFiles(view).getRanges();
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
