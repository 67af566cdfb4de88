package io.epochsink.coordinator.raft;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.Command;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.AddMember;
import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import io.epochsink.runtime.ThreadEventLoop;
import io.grpc.Context;
import io.grpc.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A coordinator node's member of the Raft group. All methods are thread-safe, and only {@link #start} and {@link #close}
 * block.
 *
 * <p>Futures complete on the member's own threads, so their callbacks must not block. They fail with a
 * {@link RequestRefusedException} if the request cannot succeed, and otherwise with its outcome unknown.
 */
public final class RaftNode implements ReplicatedLog, AutoCloseable {
    private static final Duration MEMBERSHIP_CHANGE_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterTimeouts timeouts;
    private final ThreadEventLoop loop;
    private final ThreadEventLoop blockingLoop;
    private final LocalReplica local;
    private final PeerConnections connections;
    private final LeaderService leaderService;
    private final LeaderClient leaderClient;
    private final BatchAppender appender;
    private final RaftNodeController controller;
    private final Set<CompletableFuture<?>> pendingFutures = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    private RaftNode(ClusterConfig config, LocalReplica local) {
        this.local = local;
        timeouts = config.timeouts();
        loop = new ThreadEventLoop(
                "cluster-" + config.nodeId(),
                error ->
                        local.getFailure().complete(new IOException("the Raft member's event loop has failed", error)));
        blockingLoop = new ThreadEventLoop("cluster-reconnect-" + config.nodeId());
        connections = new PeerConnections(config);
        leaderService = new LeaderService(local, connections, timeouts);
        leaderClient = new LeaderClient(loop, new LeaderTransport());
        appender = new BatchAppender(loop, leaderClient, timeouts.getAppendTimeout());
        controller = new RaftNodeController(loop, config, local, connections, appender, blockingLoop);
    }

    /**
     * Opens the log and the Raft port, and returns without waiting for other nodes.
     *
     * @param listener receives changed states in log order, starting with the one that registers this incarnation. It
     *     runs on the thread that applies the log and must not block. Intermediate states may be skipped.
     */
    public static RaftNode start(ClusterConfig config, String catalogId, Consumer<ClusterState> listener)
            throws IOException {
        VoteGate gate =
                new VoteGate(config.bootstrap(), config.getVoterAddresses().keySet());
        return start(config, new LocalReplica(config, catalogId, gate, RatisSettings.SNAPSHOT_INTERVAL, listener));
    }

    static RaftNode start(ClusterConfig config, LocalReplica local) throws IOException {
        RaftNode member = new RaftNode(config, local);
        try {
            local.start(
                    PeerProtocol.createService(member.controller::handleProbe, member.leaderService::handleRequest));
        } catch (IOException | RuntimeException error) {
            member.close();
            throw error;
        }
        member.controller.start();
        return member;
    }

    /** Returns the id that distinguishes this start of the node from all others. */
    public String getIncarnation() {
        return local.getNode().getIncarnation();
    }

    /** Returns the latest state applied here. Until the node has caught up after its start, that is the empty state. */
    public ClusterState getState() {
        AppliedState applied = local.getAppliedState();
        return applied.isCaughtUp() ? applied.getState() : ClusterTransitions.INITIAL_STATE;
    }

    /**
     * Returns the first state with jobs that the node reads while it catches up; the future never completes if there is none.
     * That state can be arbitrarily old, so it serves only as a hint.
     */
    public CompletableFuture<ClusterState> getFirstStateWithJobs() {
        return local.getAppliedState().getFirstStateWithJobs();
    }

    /** Returns a state that includes every record that was committed before this call. It costs one log record. */
    public CompletableFuture<ClusterState> readState() {
        return appendAndApply(LivenessPolicy.createNoOperation());
    }

    /** Returns whether this node has caught up, is registered, has a working disk and {@linkplain #isInContact is in contact}. */
    public boolean isReady() {
        return isInContact() && !controller.isDiskStalled() && AppliedState.isRegistered(getState(), local.getNode());
    }

    /**
     * Returns whether this node has recently heard a quorum and a leader. If not, its jobs have probably moved without
     * its knowledge, and it should close their sessions. It stays true through an ordinary election.
     */
    public boolean isInContact() {
        return !closed && controller.isInContact();
    }

    /** Returns whether a peer has a leader while this node is not in contact, as after its removal. Its state is then outdated. */
    public boolean isExcluded() {
        return controller.isExcluded();
    }

    /** Returns false if this node has failed or is blocked, so that only a restart of the process can help. */
    public boolean isHealthy() {
        return !local.getFailure().isDone() && !controller.isBlocked();
    }

    public ClusterStatus getStatus() {
        PeerStatus status = local.getRatis().readUnlockedStatus();
        ClusterState state = getState();
        List<ClusterStatus.Member> members = new ArrayList<>();
        new TreeMap<>(status.getMembership().getAddressesMap()).forEach((id, address) -> {
            RaftRole role = status.getMembership().getVotersList().contains(id) ? RaftRole.VOTER : RaftRole.LISTENER;
            members.add(new ClusterStatus.Member(
                    id, address, role, state.containsNodes(id), controller.hasStalledDisk(id)));
        });
        return new ClusterStatus(
                status.getId(),
                status.getLeaderId(),
                status.getAppliedIndex(),
                isReady() ? "" : controller.getBlockedBy(),
                members);
    }

    /** Returns how many connections to the Raft port were closed during their handshake, to make room for others. */
    public long getEvictedConnectionCount() {
        return local.getEvictedConnectionCount();
    }

    /** Returns a future whose value is the error that has stopped this member permanently, such as an unreadable log. */
    public CompletableFuture<IOException> getFailure() {
        return local.getFailure().copy();
    }

    /** {@inheritDoc} Unless one fails, the records of one member are first applied in the order of the calls. */
    @Override
    public CompletableFuture<ApplyResult> append(LogRecord record) {
        return trackFuture(appender.append(record)).thenApply(BatchAppender.Appended::result);
    }

    /** Adds a running node to the group once it has caught up, or changes the role of a member. */
    public CompletableFuture<Void> addMember(String nodeId, String raftAddress, RaftRole role) {
        return addMember(nodeId, raftAddress, role, Command.getDefaultInstance());
    }

    /** If {@code command} has an id, the change is refused unless that is the node's latest applied command. */
    public CompletableFuture<Void> addMember(String nodeId, String raftAddress, RaftRole role, Command command) {
        Deadline deadline = getChangeDeadline();
        AddMember member = AddMember.newBuilder()
                .setId(nodeId)
                .setAddress(raftAddress)
                .setVoter(role == RaftRole.VOTER)
                .build();
        return callLeader(
                LeaderRequest.newBuilder().setAddMember(member).setCommand(command), getRemainingTime(deadline));
    }

    /** Removes a voter or listener, running or not. Its jobs move as they do after a failure. */
    public CompletableFuture<Void> removeMember(String nodeId) {
        return readState().thenCompose(state -> {
            checkMember(nodeId);
            return removeMember(nodeId, Command.getDefaultInstance());
        });
    }

    /** Succeeds also if the node is no member, since the leader may receive it twice. {@code command} is as for an addition. */
    public CompletableFuture<Void> removeMember(String nodeId, Command command) {
        return callLeader(
                LeaderRequest.newBuilder().setRemoveMember(nodeId).setCommand(command),
                getRemainingTime(getChangeDeadline()));
    }

    /** Throws a {@link RequestRefusedException} unless {@code nodeId} is a member. Call {@link #readState} first. */
    public void checkMember(String nodeId) {
        if (!local.getRatis().getMembership().containsAddresses(nodeId)) {
            throw new RequestRefusedException("no member has the id '" + nodeId + "'");
        }
    }

    /** Makes the voter {@code nodeId} the leader. */
    public CompletableFuture<Void> transferLeadership(String nodeId) {
        return callLeader(LeaderRequest.newBuilder().setTransferLeadership(nodeId), timeouts.getAppendTimeout());
    }

    /** Prepares a graceful stop: moves this node's jobs and the leadership to other nodes, if any can take them. */
    public CompletableFuture<Void> drainNode() {
        controller.markDraining();
        if (!isReady()) {
            return CompletableFuture.completedFuture(null);
        }
        String nodeId = local.getNode().getId();
        LogRecord record = ClusterTransitions.newRecord()
                .setDrainNode(DrainNode.newBuilder()
                        .setNodeId(nodeId)
                        .setIncarnation(getIncarnation())
                        .setDraining(true))
                .build();
        return appendAndApply(record)
                .thenCompose(state -> findSuccessor(state)
                        .map(this::transferLeadership)
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    /** Stops the member and fails its pending futures. */
    @Override
    public void close() {
        closed = true;
        try {
            local.close();
        } catch (IOException error) {
            throw new UncheckedIOException(
                    "cannot close the Raft server of node " + local.getNode().getId(), error);
        } finally {
            loop.close();
            blockingLoop.close();
            connections.close();
            pendingFutures.forEach(RaftNode::failAsClosed);
        }
    }

    /** A change is not retried after the deadline of the gRPC call that asks for it, when its command has failed. */
    private static Deadline getChangeDeadline() {
        Deadline limit = Deadline.after(MEMBERSHIP_CHANGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        Deadline callDeadline = Context.current().getDeadline();
        return callDeadline == null ? limit : limit.minimum(callDeadline);
    }

    private static Duration getRemainingTime(Deadline deadline) {
        return Duration.ofMillis(Math.max(0, deadline.timeRemaining(TimeUnit.MILLISECONDS)));
    }

    private Optional<String> findSuccessor(ClusterState state) {
        PeerStatus status = local.getRatis().readUnlockedStatus();
        return status.getMembership().getVotersList().stream()
                .filter(id -> status.getLeaderId().equals(status.getId()) && !id.equals(status.getId()))
                .filter(id ->
                        state.containsNodes(id) && !state.getNodesOrThrow(id).getDraining())
                .min(Comparator.naturalOrder());
    }

    private CompletableFuture<ClusterState> appendAndApply(LogRecord record) {
        return trackFuture(appender.append(record))
                .thenCompose(appended ->
                        local.getAppliedState().waitForIndex(appended.logIndex(), timeouts.getAppendTimeout()));
    }

    private CompletableFuture<Void> callLeader(LeaderRequest.Builder request, Duration timeout) {
        return trackFuture(CompletableFuture.completedFuture(request.build())
                .thenComposeAsync(built -> leaderClient.callLeader(built, timeout), loop)
                .thenAccept(reply -> {}));
    }

    /** A closed loop drops its tasks, so the futures that depend on it have to be failed from outside. */
    @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
    private <T> CompletableFuture<T> trackFuture(CompletableFuture<T> future) {
        pendingFutures.add(future);
        if (closed) {
            failAsClosed(future);
        }
        return future.whenComplete((value, error) -> pendingFutures.remove(future));
    }

    private static void failAsClosed(CompletableFuture<?> future) {
        future.completeExceptionally(new IOException("the cluster member is closed"));
    }

    private final class LeaderTransport implements LeaderClient.Transport {
        @Override
        public String getLeaderId() {
            return local.getRatis().getLeaderId();
        }

        @Override
        public CompletableFuture<LeaderReply> send(String leaderId, LeaderRequest request, Duration timeout) {
            return leaderId.equals(local.getNode().getId())
                    ? leaderService.handleRequest(request)
                    : connections.callLeader(leaderId, request, timeout);
        }
    }
}
