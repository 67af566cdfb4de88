package io.epochsink.table;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.EpochAppender;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.table.commit.PinnedRequest;
import io.epochsink.table.commit.ReplayAppender;
import io.epochsink.table.commit.RequestAppender;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SchemaAppender;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterAppender;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.maintenance.MetadataFiles;
import io.epochsink.table.maintenance.RewriteFiles;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.metadata.DamagedFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.exceptions.NotFoundException;

/** The I/O of one Iceberg table for the duration of a sequencer's term. */
final class IcebergTableStore implements TableStore {
    private final CatalogClient catalog;
    private final TableClient client;
    private final SharedResources resources;
    private final BlockingCalls calls;
    private final StagedFileVerifier verifier;
    private final DeadLetterAppender deadLetters;
    private final IcebergMaintenanceStore maintenance;

    IcebergTableStore(String table, CatalogClient catalog, BlockingCalls calls, SharedResources resources) {
        this.catalog = catalog;
        this.resources = resources;
        this.calls = calls;
        client = new TableClient(catalog, resources.storage(), table);
        verifier = new StagedFileVerifier(resources.storage(), calls);
        deadLetters = new DeadLetterAppender(resources.storage(), calls);
        maintenance = new IcebergMaintenanceStore(client, calls, resources);
    }

    @Override
    public CompletableFuture<TableView> loadTable() {
        return calls.submitCall(() -> {
            TableView view = client.loadTable();
            // Here, so that an invalid location fails the load, and the event loop finds the version computed.
            var unused = view.findVersion();
            return view;
        });
    }

    @Override
    public CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents) {
        return calls.submitCall(() -> {
            if (base instanceof MissingTable missing) {
                throw missing.createException();
            }
            return buildOnTable((LoadedTable) base, intents);
        });
    }

    @Override
    public boolean needsFileCheck(PreparedEpoch epoch) {
        return !StagedFileVerifier.isRecent(epoch.getClosedAtUnixMs());
    }

    @Override
    public CompletableFuture<Optional<String>> findMissingFile(TableView base, CommitIntent.JobEpochs job) {
        LoadedTable table = (LoadedTable) base;
        // The manifests of an invalid epoch may be unreadable, and the build of its request reports the cause.
        return calls.submitCall(() ->
                EpochAppender.findValidationError(table, job).isPresent()
                        ? Optional.empty()
                        : job.epochs().stream()
                                .flatMap(epoch -> verifier.findMissingFile(table, epoch).stream())
                                .findFirst());
    }

    @Override
    public CompletableFuture<CallOutcome> sendRequest(CommitRequest request) {
        return calls.submitCall(() -> client.sendRequest((PinnedRequest) request))
                .exceptionally(failure ->
                        new CallOutcome.Failed(Throwables.getRootCause(failure).toString()));
    }

    @Override
    public CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor) {
        return calls.submitCall(() -> PositionReader.readPosition(resources.storage(), watermark, ancestor));
    }

    @Override
    public String getDeadLetterTableName() {
        return DeadLetterTable.getTableName(client.getName());
    }

    @Override
    public CompletableFuture<String> createDeadLetterTable() {
        return calls.submitCall(() ->
                new TableCreator(catalog).createDeadLetterTable(TableDefinition.parseIdentifier(client.getName())));
    }

    @Override
    public CompletableFuture<DeadLetterBacklog> readBacklog(CommitIntent.JobDeadLetters job) {
        return calls.submitCall(() -> deadLetters.readBacklog(job));
    }

    @Override
    public MaintenanceStore getMaintenanceStore() {
        return maintenance;
    }

    @Override
    public void close() {

        maintenance.cancelOperations();
    }

    private BuildResult buildOnTable(LoadedTable base, List<CommitIntent> intents) {
        if (Iterables.getFirst(intents, null) instanceof CommitIntent.Request queued) {
            return new RequestAppender(client, new ReplayAppender(resources.storage(), calls), base)
                    .settleRequest(queued)
                    .buildRequest(resources.uploader());
        }
        List<JobEpochs> jobs = intents.stream()
                .flatMap(intent ->
                        intent instanceof CommitIntent.Epochs epochs ? epochs.jobs().stream() : Stream.empty())
                .toList();
        for (JobEpochs job : jobs) {
            Optional<String> reason = EpochAppender.findValidationError(base, job);
            if (reason.isPresent()) {
                return new BuildResult.Uncommittable(job.job(), reason.get());
            }
        }
        return encodeIntents(client.startRequest(base), intents);
    }

    private BuildResult encodeIntents(RequestBuilder request, List<CommitIntent> intents) {
        for (CommitIntent intent : intents) {
            if (intent instanceof CommitIntent.Epochs epochs) {
                EpochAppender.appendEpochs(request, epochs.jobs());
            } else if (intent instanceof CommitIntent.Fence fence) {

                EpochAppender.appendFence(request, fence.newJobUuids());
            } else if (intent instanceof CommitIntent.SchemaUpdate update) {
                Optional<BuildResult> refusal = SchemaAppender.appendChanges(request, update.jobs());
                if (refusal.isPresent()) {
                    return refusal.get();
                }
            } else if (intent instanceof CommitIntent.DeadLetters letters) {
                deadLetters.appendDeadLetters(request, letters.jobs());
            } else if (intent instanceof CommitIntent.Rewrites rewrites) {
                RewriteFiles.appendRewrites(request, rewrites.rewrites());
            } else if (intent instanceof CommitIntent.Properties properties) {
                properties.values().forEach(request::setProperty);
            } else if (intent instanceof CommitIntent.GuardTag) {
                request.addGuardTag();
            } else if (intent instanceof CommitIntent.RestoreReference reference) {
                try {
                    request.restoreReference(
                            MetadataFiles.readReference(resources.storage(), request.getBase(), reference));
                } catch (NotFoundException | DamagedFileException e) {
                    return new BuildResult.Unrestorable(reference.name(), String.valueOf(e.getMessage()));
                }
            } else {
                request.expireSnapshots(((CommitIntent.Expiry) intent).snapshotIds());
            }
        }
        return request.buildRequest(resources.uploader());
    }
}
