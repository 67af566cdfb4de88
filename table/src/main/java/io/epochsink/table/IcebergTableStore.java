package io.epochsink.table;

import com.google.common.base.Throwables;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitBatch;
import io.epochsink.table.api.CommitBatch.JobEpochs;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.EpochAppender;
import io.epochsink.table.commit.EpochVerifier;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.table.commit.PinnedRequest;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.deadletter.DeadLetterPublisher;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.PositionReader;
import io.epochsink.table.maintenance.SharedResources;
import io.epochsink.table.maintenance.TableMaintenance;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One Iceberg table for the duration of a committer's term. */
final class IcebergTableStore implements TableStore {
    private final TableClient client;
    private final SharedResources resources;
    private final BlockingCalls calls;
    private final EpochVerifier verifier;
    private final DeadLetterPublisher deadLetters;
    private final TableMaintenance maintenance;

    IcebergTableStore(String table, CatalogClient catalog, BlockingCalls calls, SharedResources resources) {
        this.resources = resources;
        this.calls = calls;
        client = new TableClient(catalog, resources.storage(), table);
        verifier = new EpochVerifier(resources.storage(), calls);
        deadLetters = new DeadLetterPublisher(
                catalog,
                client,
                resources,
                main -> new TableCreator(catalog).linkDeadLetterTable(TableDefinition.parseIdentifier(table), main));
        maintenance = new TableMaintenance(client, resources, deadLetters::getFirstNeededEpoch);
    }

    @Override
    public CompletableFuture<TableView> loadTable() {
        return calls.submitCall(() -> {
            TableView view = client.loadTable();
            if (view instanceof LoadedTable table) {
                maintenance.observeView(table);
                deadLetters.observeMainTable(table);
            }
            return view;
        });
    }

    @Override
    public CompletableFuture<BuildResult> buildRequest(TableView base, CommitBatch batch) {
        return calls.submitCall(() -> {
            if (base instanceof MissingTable missing) {
                throw missing.createException();
            }
            return buildOnTable((LoadedTable) base, batch);
        });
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
    public boolean hasPendingMaintenance() {
        return maintenance.needsOwnRequest();
    }

    @Override
    public boolean isExternalCommitWaiting() {
        return maintenance.isExternalCommitWaiting();
    }

    @Override
    public void close() {
        verifier.close();
        maintenance.close();
        deadLetters.close();
    }

    private BuildResult buildOnTable(LoadedTable base, CommitBatch batch) {
        if (batch instanceof CommitBatch.Epochs epochs) {
            return buildEpochs(base, epochs.jobs());
        }
        RequestBuilder request = client.startRequest(base);
        if (batch instanceof CommitBatch.Fence fence) {
            EpochAppender.appendFence(request, fence.newJobUuids());
        } else {
            maintenance.addOwnSnapshot(request);
        }
        return finishRequest(request);
    }

    private BuildResult buildEpochs(LoadedTable base, List<JobEpochs> jobs) {
        for (JobEpochs job : jobs) {
            Optional<String> reason = EpochAppender.findObstacle(base, job);
            if (reason.isPresent()) {
                return new BuildResult.Uncommittable(job.job(), reason.get());
            }
        }
        List<EpochVerifier.Result> results = verifier.awaitResults(base, jobs);
        for (EpochVerifier.Result result : results) {
            if (result.missingFile().isPresent()) {
                return new BuildResult.MissingFile(
                        result.job().job(), result.missingFile().get());
            }
        }
        RequestBuilder request = client.startRequest(base);
        maintenance.chainRewrites(request);
        EpochAppender.appendEpochs(
                request, results.stream().map(EpochVerifier.Result::job).toList());
        return finishRequest(request);
    }

    private BuildResult finishRequest(RequestBuilder request) {
        if (request.getSnapshotCount() == 0) {
            return new BuildResult.NothingToCommit();
        }
        maintenance.addExpiry(request);
        return new BuildResult.Built(request.buildRequest(resources.uploader()));
    }
}
