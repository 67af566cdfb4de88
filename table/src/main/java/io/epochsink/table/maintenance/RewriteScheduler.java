package io.epochsink.table.maintenance;

import com.google.common.base.Throwables;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.definition.MaintenanceSettings.Rewrites;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.rewrite.RewriteExecutor;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.io.FileIO;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts rewrites and holds their results until a view shows that they were committed or have become invalid. It keeps
 * no durable state: a successor plans the same work again, and orphan removal deletes what was abandoned.
 */
final class RewriteScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteScheduler.class);

    private final TableClient client;
    private final FileIO io;
    private final RewriteExecutor executor;
    private final Runnable onTaskEnded;
    private final RewritePlanner planner = new RewritePlanner();
    private final List<RunningTask> running = new CopyOnWriteArrayList<>();
    private volatile List<PendingRewrite> pending = List.of();
    private volatile long lastSettledNanos = System.nanoTime();

    private record RunningTask(
            String tableUuid, RewriteTask task, CompletableFuture<RewriteResult> result, long startNanos) {}

    RewriteScheduler(TableClient client, FileIO io, RewriteExecutor executor, Runnable onTaskEnded) {
        this.client = client;
        this.io = io;
        this.executor = executor;
        this.onTaskEnded = onTaskEnded;
    }

    /** Blocks on storage. Calls must not overlap, and their views must not go back in time. */
    void advance(LoadedTable table, Rewrites settings) {
        List<ManifestInfo> manifests = client.readManifests(table);
        collectResults();
        settleRewrites(table, manifests);
        if (settings.mergesManifests() || settings.compactsFiles()) {
            startTasks(table, manifests, settings);
        }
    }

    /** Rewrites share a snapshot, so that they do not crowd epochs out of the retained snapshots. */
    boolean isCommitDue(Rewrites settings) {
        return !pending.isEmpty()
                && Duration.ofNanos(System.nanoTime() - lastSettledNanos)
                                .compareTo(settings.interval().dividedBy(3))
                        >= 0;
    }

    /** Returns the rewrites that are valid on the base of {@code request}. It performs no I/O. */
    List<PendingRewrite> findValidRewrites(RequestBuilder request) {
        Set<String> locations = PendingRewrite.getLocations(request.getBaseManifests());
        return pending.stream()
                .filter(rewrite -> rewrite.isApplicable(request.getBase().getMetadata(), locations)
                        && rewrite.isRecentlyVerified(System.nanoTime())
                        && rewrite.findUncheckedDeletes(request.getBaseManifests())
                                .isEmpty())
                .toList();
    }

    void cancelTasks() {
        running.forEach(task -> task.result().cancel(false));
    }

    private void collectResults() {
        for (RunningTask ended :
                running.stream().filter(task -> task.result().isDone()).toList()) {
            running.remove(ended);
            List<ManifestInfo> inputs = ended.task().getInputsList();
            try {
                RewriteResult result = ended.result().join();
                if (result.hasLiveFiles()) {
                    PendingRewrite rewrite =
                            PendingRewrite.create(ended.tableUuid(), ended.task(), result, ended.startNanos());
                    pending =
                            Stream.concat(pending.stream(), Stream.of(rewrite)).toList();
                    continue;
                }
                planner.recordUnchanged(inputs);
            } catch (CompletionException | IllegalStateException e) {
                LOG.warn(
                        "Table {}: a rewrite of {} manifests failed and will be retried: {}",
                        ended.task().getTable(),
                        inputs.size(),
                        Throwables.getRootCause(e).toString());
                LOG.debug("The rewrite failed", e);
                planner.recordFailure(inputs, System.nanoTime());
            }
            planner.releaseManifests(inputs);
        }
    }

    private void settleRewrites(LoadedTable table, List<ManifestInfo> manifests) {
        Set<String> locations = PendingRewrite.getLocations(manifests);
        List<PendingRewrite> remaining = new ArrayList<>();
        List<PendingRewrite> settled = new ArrayList<>();
        for (PendingRewrite rewrite : pending) {
            Optional.of(rewrite)
                    .filter(candidate -> candidate.isApplicable(table.getMetadata(), locations))
                    .flatMap(candidate -> candidate.checkNewDeletes(
                            manifests, io, table.getMetadata().specsById()))
                    .flatMap(candidate -> candidate.verifyOutputs(io, table.getMetadata(), System.nanoTime()))
                    .ifPresentOrElse(remaining::add, () -> settled.add(rewrite));
        }
        // Only now, so that no input is in two pending rewrites.
        pending = List.copyOf(remaining);
        for (PendingRewrite rewrite : settled) {
            planner.releaseManifests(rewrite.task().getInputsList());
            lastSettledNanos = System.nanoTime();
        }
    }

    private void startTasks(LoadedTable table, List<ManifestInfo> manifests, Rewrites settings) {
        int capacity = executor.getCapacity();
        for (RewritePlanner.Batch batch : planner.planBatches(table, manifests, settings, System.nanoTime())) {
            // Each kind has a share, so that neither long tasks nor a backlog of short ones starves the other.
            boolean isFirstLevel = batch.level() == 1;
            int limit = Math.max(1, isFirstLevel ? capacity - capacity / 3 : capacity / 3);
            if (running.stream()
                            .filter(other -> (other.task().getLevel() == 1) == isFirstLevel)
                            .count()
                    >= limit) {
                continue;
            }
            RewriteTask task = createTask(table, manifests, settings, batch);
            CompletableFuture<RewriteResult> result = executor.execute(task);
            planner.claimManifests(batch.inputs());
            running.add(new RunningTask(table.getMetadata().uuid(), task, result, System.nanoTime()));
            var unused = result.whenComplete((value, failure) -> onTaskEnded.run());
        }
    }

    private static RewriteTask createTask(
            LoadedTable table, List<ManifestInfo> manifests, Rewrites settings, RewritePlanner.Batch batch) {
        TableLayout layout = table.getDataLayout();
        return RewriteTask.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setTable(table.getName())
                .setLocationsJson(table.getLocations().toJson())
                .setSchemaJson(layout.getSchemaJson())
                .addAllPartitionSpecsJson(table.getMetadata().specs().stream()
                        .map(PartitionSpecParser::toJson)
                        .toList())
                .putAllWriteProperties(layout.getWritePropertiesMap())
                .addAllStorageProperties(layout.getStoragePropertiesList())
                .addAllInputs(batch.inputs())
                .addAllDeleteManifests(manifests.stream()
                        .filter(ManifestInfo::getHoldsDeleteFiles)
                        .toList())
                .setLevel(batch.level())
                .setMaxBaseSequenceNumber(table.getMetadata().lastSequenceNumber() + settings.leaseCommitCount())
                .setTargetFileBytes(settings.compactsFiles() ? settings.targetFileBytes() : 0)
                .build();
    }
}
