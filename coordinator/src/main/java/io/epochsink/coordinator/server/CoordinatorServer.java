package io.epochsink.coordinator.server;

import com.google.common.io.Closer;
import io.epochsink.compaction.CompactionService;
import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.coordinator.node.NodeEnvironment;
import io.epochsink.coordinator.raft.RaftNode;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.monitoring.MonitoringServer;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.runtime.Futures;
import io.epochsink.table.IcebergWarehouse;
import io.grpc.ServerInterceptors;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running coordinator node: its Raft member, its state machines and its ports. */
final class CoordinatorServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);

    private final RaftNode member;
    private final NodeHost host;
    private final Closer resources;

    private CoordinatorServer(RaftNode member, NodeHost host, Closer resources) {
        this.member = member;
        this.host = host;
        this.resources = resources;
    }

    /** Opens every port, and returns without waiting for a quorum. */
    static CoordinatorServer start(ServerConfig config, IcebergWarehouse warehouse, CompactionService compaction)
            throws IOException {
        Closer resources = Closer.create();
        NodeHost host = new NodeHost();
        try {
            RaftNode member = RaftNode.start(config.cluster(), warehouse.getCatalogId(), host::offerClusterState);
            resources.register(member::close);
            var unused = member.getFirstStateWithJobs().thenAccept(state -> preloadTable(state, warehouse));
            CoordinatorServer server = new CoordinatorServer(member, host, resources);
            server.startServices(config, warehouse, compaction);
            return server;
        } catch (IOException | RuntimeException error) {
            host.close();
            resources.close();
            throw error;
        }
    }

    /** Returns a future whose value is the error after which the process must exit. */
    CompletableFuture<IOException> getFailure() {
        return member.getFailure().applyToEither(host.getFailure(), error -> error);
    }

    /** Moves this node's jobs, committers and Raft leadership to other nodes, so that closing it costs no timeout. */
    void handOver() {
        long startNanos = System.nanoTime();
        if (Futures.awaitSuccess(member.drainNode(), HANDOVER_TIMEOUT)) {
            LOG.info(
                    "Drained in {} ms",
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        } else {
            LOG.warn("Stopping without a complete handover; other nodes take over once they notice");
        }
    }

    @Override
    public void close() throws IOException {
        // First, so that writers receive the new owners of their jobs before their connections close.
        host.close();
        resources.close();
    }

    /** During the election, it creates the clients and fills the caches that the first commit needs. Its result is ignored. */
    private static void preloadTable(ClusterState state, IcebergWarehouse warehouse) {
        Jobs.groupByTable(state).values().stream()
                .max(Comparator.comparingInt(List::size))
                .map(jobs -> jobs.get(0))
                .ifPresent(job -> {
                    var unused = warehouse.probeTable(
                            job.getSpec().getTable(), job.getLayout().getTableUuid());
                });
    }

    private List<String> getLiveAddresses() {
        return member.getState().getNodesMap().values().stream()
                .map(NodeState::getAddress)
                .toList();
    }

    private void startServices(ServerConfig config, IcebergWarehouse warehouse, CompactionService compaction)
            throws IOException {
        String nodeId = config.cluster().nodeId();
        TransportSecurity security = config.cluster().security();
        PrometheusRegistry metrics = new PrometheusRegistry();
        EventMetrics observer = new EventMetrics(metrics);
        host.startNode(
                loop -> new CoordinatorNode(
                        nodeId,
                        member.getIncarnation(),
                        new NodeEnvironment(loop, member, warehouse, config.node(), observer)),
                member::isInContact,
                member::isExcluded);

        NodeStatusClient nodes = new NodeStatusClient(nodeId, host, security);
        resources.register(nodes::close);
        StatusReader status = new StatusReader(member, nodes);
        RejectionLog rejections = new RejectionLog(metrics);
        SessionService sessions = new SessionService(host, config.limits(), rejections);
        resources.register(sessions::close);
        RequestSubmitter requests = new RequestSubmitter(member, status, warehouse);
        JobSubmitter submitter = new JobSubmitter(warehouse, requests, host);
        CommandRunner commands = new CommandRunner(member, submitter::createResumedAttempt);
        resources.register(new AbandonedCommands(member, commands)::close);
        AdminService admin = new AdminService(member, status, nodes, submitter, requests, commands, security);
        GrpcPort port = GrpcPort.start(
                config.listenAddress(),
                security,
                config.limits(),
                rejections,
                List.of(
                        sessions.bindService(),
                        ServerInterceptors.intercept(admin, commands),
                        compaction.bindService(this::getLiveAddresses)));
        resources.register(port::close);

        if (config.httpListenAddress().isPresent()) {
            metrics.register(new StatusGauges(member, host, nodes));
            CounterWithCallback.builder()
                    .name("epochsink_raft_evicted_connections_total")
                    .help(
                            "Connections to the Raft port that were closed during their handshake, to make room for others.")
                    .callback(callback -> callback.call((double) member.getEvictedConnectionCount()))
                    .register(metrics);
            MonitoringServer http = MonitoringServer.start(
                    config.httpListenAddress().get(), security, new CoordinatorMonitor(member, host, status, metrics));
            resources.register(http::close);
        }
    }
}
