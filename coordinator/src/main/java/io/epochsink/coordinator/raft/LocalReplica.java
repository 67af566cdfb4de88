package io.epochsink.coordinator.raft;

import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.protocol.Releases;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.jspecify.annotations.Nullable;

/**
 * This process's Raft member: its identity, its applied state, and the Ratis server behind the vote gate. The getters
 * are thread-safe.
 */
final class LocalReplica implements AutoCloseable {
    private final ClusterConfig config;
    private final NodeState node;
    private final VoteGate gate;
    private final AppliedState appliedState;
    private final RaftProperties properties;
    private final UnverifiedEntries unverifiedEntries = new UnverifiedEntries();
    private final HandshakeLimiter handshakes = new HandshakeLimiter();
    private final CompletableFuture<IOException> failure = new CompletableFuture<>();
    /** The nodes whose latest probe came from this cluster. */
    private final Set<String> verifiedIds = ConcurrentHashMap.newKeySet();

    /** The configuration while the log has none: {@code --peers}, and the voters that were added since. */
    private final Map<String, String> initialVoters;

    private volatile @Nullable RatisServer ratis;
    private volatile @Nullable ClusterStateMachine stateMachine;
    private volatile float pausedFraction;
    private volatile Duration diskStall = Duration.ZERO;
    private Parameters parameters = new Parameters();
    private boolean closed;

    LocalReplica(
            ClusterConfig config,
            String catalogId,
            VoteGate gate,
            int snapshotInterval,
            Consumer<ClusterState> listener) {
        this.config = config;
        this.gate = gate;
        initialVoters = new TreeMap<>(config.getVoterAddresses());
        node = NodeState.newBuilder()
                .setId(config.nodeId())
                .setIncarnation(UUID.randomUUID().toString())
                .setAddress(config.serviceAddress())
                .setCatalogId(catalogId)
                .setMaxFormatVersion(FormatVersions.LATEST)
                .build();
        appliedState = new AppliedState(node, listener);
        properties = RatisSettings.createProperties(config, snapshotInterval);
    }

    synchronized void start(ServerServiceDefinition peerService) throws IOException {
        Files.createDirectories(config.getRaftDirectory());
        parameters = RatisSettings.createParameters(
                config.security(),
                new VoteGateInterceptor(gate, verifiedIds::contains, new RaftDirectory(config)),
                handshakes,
                peerService);
        startRatis();
    }

    NodeState getNode() {
        return node;
    }

    VoteGate getGate() {
        return gate;
    }

    long getEvictedConnectionCount() {
        return handshakes.getEvictionCount();
    }

    UnverifiedEntries getUnverifiedEntries() {
        return unverifiedEntries;
    }

    AppliedState getAppliedState() {
        return appliedState;
    }

    CompletableFuture<IOException> getFailure() {
        return failure;
    }

    RatisServer getRatis() {
        RatisServer current = ratis;
        if (current == null) {
            throw new IllegalStateException("node " + node.getId() + " is starting");
        }
        return current;
    }

    PeerStatus readStatus() {
        // This is read first: a status must not combine an open gate with a log from before it opened.
        boolean gateOpen = gate.isOpen();
        return getRatis()
                .readStatus()
                .setIncarnation(node.getIncarnation())
                .setClusterUuid(appliedState.getState().getClusterUuid())
                .setGateOpen(gateOpen)
                .setMaxFormatVersion(node.getMaxFormatVersion())
                .setDiskStallMs(diskStall.toMillis())
                .setPausedFraction(pausedFraction)
                .build();
    }

    void setPausedFraction(float fraction) {
        pausedFraction = fraction;
    }

    void setDiskStall(Duration duration) {
        diskStall = duration;
    }

    /** Returns whether {@code sender} is of this cluster. Only then are its Raft messages accepted. */
    boolean verifySender(PeerStatus sender) {
        if (findMismatch(sender.getId(), sender).isPresent()) {
            verifiedIds.remove(sender.getId());
            return false;
        }
        verifiedIds.add(sender.getId());
        return true;
    }

    /** Returns why {@code status} is not that of the node {@code expectedId} of this cluster and of a supported release, if it is not. */
    Optional<String> findMismatch(String expectedId, PeerStatus status) {
        String clusterUuid = appliedState.getState().getClusterUuid();
        if (!status.getId().equals(expectedId)) {
            return Optional.of("node '%s' answers at the address of node '%s'".formatted(status.getId(), expectedId));
        }
        if (!clusterUuid.isEmpty()
                && !status.getClusterUuid().isEmpty()
                && !clusterUuid.equals(status.getClusterUuid())) {
            return Optional.of("node '%s' belongs to cluster %s, not to %s"
                    .formatted(expectedId, status.getClusterUuid(), clusterUuid));
        }
        return status.getMaxFormatVersion() < Releases.MIN_VERSION
                ? Optional.of(Releases.describeOutdated("node '" + expectedId + "'"))
                : Optional.empty();
    }

    /** Returns whether the member has been closed or has failed permanently. */
    synchronized boolean isStopped() {
        return closed || failure.isDone();
    }

    /** Returns whether the current Ratis server has failed to write its log or a snapshot. */
    boolean hasWriteFailed() {
        ClusterStateMachine current = stateMachine;
        return current != null && current.hasWriteFailed();
    }

    boolean isWritingSnapshot() {
        ClusterStateMachine current = stateMachine;
        return current != null && current.isWritingSnapshot();
    }

    /** Ends this member, whose disk has a committed entry that the log of {@code leaderId} lacks. */
    void failAsDiverged(String leaderId) {
        gate.reset(/* hasClusterFormed= */ true);
        failure.complete(new IOException(
                "the Raft log of leader %s lacks entries that this node has applied, because the voters were restored or lost their quorum; delete %s, and start this node again"
                        .formatted(leaderId, config.getRaftDirectory())));
    }

    /** Returns whether any of {@code addresses} is new. It takes effect at the next start of the Ratis server. */
    synchronized boolean addInitialVoters(Map<String, String> addresses) {
        int previousCount = initialVoters.size();
        addresses.forEach(initialVoters::putIfAbsent);
        return initialVoters.size() > previousCount;
    }

    /** Closes the Ratis server and the gate. It may be repeated. */
    synchronized void stopRatis() throws IOException {
        gate.reset(!appliedState.getState().getClusterUuid().isEmpty());
        getRatis().close();
    }

    synchronized void startRatis() throws IOException {
        if (!isStopped()) {
            ClusterStateMachine started = new ClusterStateMachine(appliedState, unverifiedEntries, failure::complete);
            ratis = RatisServer.start(config, initialVoters, properties, parameters, started);
            stateMachine = started;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        RatisServer current = ratis;
        if (current != null) {
            current.close();
        }
    }
}
