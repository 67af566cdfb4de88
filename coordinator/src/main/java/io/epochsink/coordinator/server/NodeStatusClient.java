package io.epochsink.coordinator.server;

import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.AdminGrpc;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.LocalStatus;
import io.epochsink.protocol.v1.LocalStatusRequest;
import io.epochsink.protocol.v1.TableStatus;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the status of the jobs and committers that run on a node, be it this one or another. Thread-safe. */
final class NodeStatusClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStatusClient.class);
    /** Below the timeout of an administration call, which can then still answer from the replicated state. */
    private static final Duration TIMEOUT = Duration.ofMillis(800);
    /** No caller waits this long, so the event loop skips an older query. */
    private static final Duration QUERY_EXPIRY = Duration.ofSeconds(2);

    /** Enough to show a job's current rate of rows. */
    private static final int SUMMARY_EPOCH_COUNT = 10;

    private final String nodeId;
    private final NodeHost host;
    private final StatusSnapshots snapshots;
    private final TransportSecurity security;
    private final Map<String, ManagedChannel> channelsByAddress = new HashMap<>();

    NodeStatusClient(String nodeId, NodeHost host, TransportSecurity security) {
        this.nodeId = nodeId;
        this.host = host;
        snapshots = new StatusSnapshots(host, System::nanoTime);
        this.security = security;
    }

    /** Returns the status from the node {@code ownerId}, or an empty one if that node is not live or does not answer. */
    CompletableFuture<LocalStatus> fetchStatus(ClusterState state, String ownerId, LocalStatusRequest request) {
        return CompletableFuture.completedFuture(ownerId)
                .thenCompose(id -> id.equals(nodeId) ? readLocalStatus(request) : callNode(state, id, request))
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(error -> {
                    LOG.debug("Node {} has not sent its status", ownerId, error);
                    return LocalStatus.getDefaultInstance();
                });
    }

    /** The status of one job and its table is current, and that of more can be a second old. */
    CompletableFuture<LocalStatus> readLocalStatus(LocalStatusRequest request) {
        if (request.getJobsCount() <= 1 && request.getTablesCount() <= 1 && !request.getSummary()) {
            long startNanos = System.nanoTime();
            return host.queryNode(node -> System.nanoTime() - startNanos < QUERY_EXPIRY.toNanos()
                    ? selectStatuses(request, node::getJobStatus, node::getTableStatus)
                    : LocalStatus.getDefaultInstance());
        }
        return snapshots
                .getSnapshot()
                .thenApplyAsync(snapshot -> selectStatuses(
                        request,
                        job -> Optional.ofNullable(snapshot.jobs().get(job)),
                        table -> Optional.ofNullable(snapshot.tables().get(table))));
    }

    private static LocalStatus selectStatuses(
            LocalStatusRequest request,
            Function<String, Optional<JobStatus>> findJob,
            Function<String, Optional<TableStatus>> findTable) {
        LocalStatus.Builder status = LocalStatus.newBuilder();
        request.getJobsList().stream()
                .distinct()
                .flatMap(job -> findJob.apply(job).stream())
                .forEach(job -> status.addJobs(request.getSummary() ? summarizeJob(job) : job));
        request.getTablesList().stream()
                .distinct()
                .flatMap(table -> findTable.apply(table).stream())
                .forEach(status::addTables);
        return status.build();
    }

    @Override
    public synchronized void close() {
        channelsByAddress.values().forEach(ManagedChannel::shutdownNow);
    }

    private CompletableFuture<LocalStatus> callNode(ClusterState state, String id, LocalStatusRequest request) {
        ManagedChannel channel = getChannel(state, state.getNodesOrThrow(id).getAddress());
        channel.resetConnectBackoff();
        CompletableFuture<LocalStatus> result = new CompletableFuture<>();
        AdminGrpc.newStub(channel)
                .withDeadlineAfter(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .getLocalStatus(request, new StreamObserver<>() {
                    @Override
                    public void onNext(LocalStatus status) {
                        result.complete(status);
                    }

                    @Override
                    public void onError(Throwable error) {
                        result.completeExceptionally(error);
                    }

                    @Override
                    public void onCompleted() {}
                });
        return result;
    }

    private synchronized ManagedChannel getChannel(ClusterState state, String address) {
        Set<String> staleAddresses = new HashSet<>(channelsByAddress.keySet());
        state.getNodesMap().values().forEach(node -> staleAddresses.remove(node.getAddress()));
        staleAddresses.forEach(
                stale -> Objects.requireNonNull(channelsByAddress.remove(stale)).shutdown());
        return channelsByAddress.computeIfAbsent(address, security::openChannel);
    }

    private static JobStatus summarizeJob(JobStatus job) {
        int epochCount = job.getRecentEpochsCount();
        return job.toBuilder()
                .clearWriters()
                .clearMissingSlices()
                .clearWaitingSlices()
                .clearRecentRounds()
                .clearRecentRefusals()
                .clearRecentEpochs()
                .addAllRecentEpochs(
                        job.getRecentEpochsList().subList(Math.max(0, epochCount - SUMMARY_EPOCH_COUNT), epochCount))
                .build();
    }
}
