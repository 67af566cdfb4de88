package io.epochsink.coordinator.raft;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.epochsink.protocol.v1.cluster.EntryDigest;
import io.epochsink.protocol.v1.cluster.LogBatch;
import io.epochsink.protocol.v1.cluster.LogPosition;
import io.epochsink.protocol.v1.cluster.Membership;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpcWithProxy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One run of the Ratis server, and every call into it. It starts with elections paused. */
final class RatisServer implements AutoCloseable {
    /** The same in every cluster, so that a node with an empty disk knows it. Probes compare the cluster UUID. */
    static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(UUID.fromString("65706f63-6873-696e-6b00-000000000001"));

    private static final Duration CLOSE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_CLOSE_POLL_COUNT = 30;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callIds = new AtomicLong();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread closingThread = new Thread(this::closeServer, "raft-close");
    private volatile Optional<EntryDigest> storedEntry = Optional.empty();
    private int closePollCount;
    private boolean electionsEnabled;
    private boolean electionTimerStale;

    private RatisServer(RaftServer server) throws IOException {
        this.server = server;
        division = server.getDivision(GROUP_ID);
    }

    /**
     * Starts the server. Ratis uses {@code initialVoters} as the configuration only while its log has none, but
     * connects to a peer at the first address that it learns, which is the one given here.
     */
    static RatisServer start(
            ClusterConfig config,
            Map<String, String> initialVoters,
            RaftProperties properties,
            Parameters parameters,
            ClusterStateMachine stateMachine)
            throws IOException {
        // A failed bind would otherwise exit the JVM. The first call also replaces the process's exception handler.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.setDefaultUncaughtExceptionHandler(handler);
        RaftServer server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.nodeId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, toPeers(initialVoters, RaftPeerRole.FOLLOWER)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                .build();
        try {
            RatisServer member = new RatisServer(server);
            RatisInternals.setElectionsPaused(member.division, true);
            new RaftDirectory(config).repairFiles();
            server.start();
            // The closed gate has admitted no entry yet.
            member.storedEntry = EntryDigests.findLastCommitted(member.division).or(stateMachine::findLastEntry);
            return member;
        } catch (IOException | RuntimeException error) {
            server.close();
            throw new IOException(
                    "cannot start the Raft member on %s with the directory %s: %s"
                            .formatted(config.raftListenAddress(), config.getRaftDirectory(), describeFailure(error)),
                    error);
        }
    }

    boolean isRunning() {
        return division.getInfo().isAlive() && !server.getLifeCycleState().isClosingOrClosed();
    }

    /** Returns the leader's id, or an empty string if none is known. */
    String getLeaderId() {
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        return leaderId == null ? "" : leaderId.toString();
    }

    /** Returns a status with the fields that Ratis knows. */
    PeerStatus.Builder readStatus() {
        // Elections and appends hold this lock, so the term, the leader and the log are consistent.
        synchronized (division) {
            TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
            SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
            if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
                lastEntry = snapshot.getTermIndex();
            }
            return PeerStatus.newBuilder()
                    .setId(server.getId().toString())
                    .setTerm(division.getInfo().getCurrentTerm())
                    .setLastEntry(toPosition(lastEntry))
                    .setAppliedIndex(division.getInfo().getLastAppliedIndex())
                    .setLeaderId(getLeaderId())
                    .setMembership(getMembership());
        }
    }

    /** Returns the size of the files of snapshots that have been received in part. */
    long measureReceivedSnapshotBytes() {
        return Streams.stream(Files.fileTraverser()
                        .breadthFirst(division.getRaftStorage().getStorageDir().getTmpDir()))
                .filter(File::isFile)
                .mapToLong(File::length)
                .sum();
    }

    /** Returns the fields that need no lock. The server holds its lock while it stores a term, also on a hung disk. */
    PeerStatus readUnlockedStatus() {
        return PeerStatus.newBuilder()
                .setId(server.getId().toString())
                .setAppliedIndex(division.getInfo().getLastAppliedIndex())
                .setLeaderId(isRunning() ? getLeaderId() : "")
                .setMembership(getMembership())
                .build();
    }

    /** Returns the last committed entry that the disk had at the start. */
    Optional<EntryDigest> getStoredEntry() {
        return storedEntry;
    }

    /** Returns whether this node, which had the status {@code local}, proves that the log of {@code sender} has diverged. */
    boolean lacksEntry(PeerStatus local, PeerStatus sender) {
        try {
            // A node that has lost the leadership meanwhile may have replaced the entry.
            return sender.hasUnverifiedEntry()
                    && EntryDigests.canVerify(local, sender)
                    && EntryDigests.lacksEntry(division, local.getLastEntry().getIndex(), sender.getUnverifiedEntry())
                    && division.getInfo().getCurrentTerm() == local.getTerm();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the index of the last entry that the disk has stored. */
    long getFlushIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    Membership getMembership() {
        RaftConfiguration configuration = division.getRaftConf();
        Membership.Builder membership = Membership.newBuilder();
        configuration
                .getCurrentPeers()
                .forEach(peer -> membership.addVoters(peer.getId().toString()));
        configuration
                .getPreviousPeers()
                .forEach(peer -> membership.addPreviousVoters(peer.getId().toString()));
        for (RaftPeerRole role : List.of(RaftPeerRole.FOLLOWER, RaftPeerRole.LISTENER)) {
            configuration
                    .getAllPeers(role)
                    .forEach(peer -> membership.putAddresses(peer.getId().toString(), peer.getAddress()));
        }
        return membership.build();
    }

    ByteString encodeAppliedConfiguration() {
        return MissedConfigurations.encodeApplied(division);
    }

    boolean adoptMissedConfiguration(PeerStatus sender) throws IOException {
        return MissedConfigurations.adoptIfMissed(division, sender);
    }

    /** Allows or forbids this node to become a candidate. */
    synchronized void setElectionsEnabled(boolean enabled) throws IOException {
        if (enabled == electionsEnabled) {
            return;
        }
        RatisInternals.setElectionsPaused(division, !enabled);
        electionsEnabled = enabled;
        electionTimerStale = enabled;
    }

    /**
     * A timer that expires while elections are paused is not set again when they resume, until a leader sends a heartbeat
     * or the term changes. A new term would depose a leader, so it is used only while {@code isLeaderReported} is false.
     */
    synchronized void restoreElectionTimer(boolean isLeaderReported) throws IOException {
        DivisionInfo info = division.getInfo();
        if (info.isLeader() || (info.isFollower() && info.getLeaderId() != null)) {
            electionTimerStale = false;
        } else if (electionTimerStale && !isLeaderReported) {
            becomeFollower(info.getCurrentTerm() + 1);
            electionTimerStale = false;
        }
    }

    /** Returns whether the server has been a candidate for {@code duration}, with its elections enabled now. */
    synchronized boolean isCandidateFor(Duration duration) {
        DivisionInfo info = division.getInfo();
        return electionsEnabled
                && info.isCandidate()
                && info.getRoleInfoProto().getRoleElapsedTimeMs() >= duration.toMillis();
    }

    /**
     * Raises the stored term to {@code term} and restarts the election timer. Ratis has no call for this, so it is given
     * a vote request from a voter with an empty log, whose reply goes nowhere.
     */
    void becomeFollower(long term) throws IOException {
        if (division.getInfo().isListener() || division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
            return;
        }
        RaftPeerId candidate =
                division.getRaftConf().getCurrentPeers().iterator().next().getId();
        server.requestVote(RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(candidate.toByteString())
                        .setReplyId(server.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setIndex(-1))
                .build());
    }

    /** Replaces the connections to {@code peerId}. It blocks for up to some seconds while the old ones close. */
    void reconnectPeer(String peerId) {
        ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies().resetProxy(RaftPeerId.valueOf(peerId));
    }

    CompletableFuture<RaftClientReply> append(LogBatch batch) throws IOException {
        return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(callIds.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(toMessage(batch))
                .build());
    }

    /** Changes the configuration to {@code next}, unless it no longer has the members of {@code current}. */
    CompletableFuture<RaftClientReply> changeMembership(Membership current, Membership next) throws IOException {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(selectPeers(current, RaftPeerRole.FOLLOWER))
                .setListenersInCurrentConf(selectPeers(current, RaftPeerRole.LISTENER))
                .setServersInNewConf(selectPeers(next, RaftPeerRole.FOLLOWER))
                .setListenersInNewConf(selectPeers(next, RaftPeerRole.LISTENER))
                .build();
        return server.setConfigurationAsync(new SetConfigurationRequest(
                        clientId, server.getId(), GROUP_ID, callIds.incrementAndGet(), arguments))
                .whenCompleteAsync((reply, error) -> {
                    if (error != null
                            ? Throwables.getRootCause(error) instanceof IllegalStateException
                            : reply.getException() instanceof ReconfigurationTimeoutException) {
                        endLeadership();
                    }
                });
    }

    /**
     * Makes Ratis create its senders again. A leader that was elected during a removal keeps that node's sender, and fails
     * to add the node. One that has timed out an addition drops the senders of the listeners that it added.
     */
    private void endLeadership() {
        try {
            if (division.getInfo().isLeader()) {
                becomeFollower(division.getInfo().getCurrentTerm() + 1);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    CompletableFuture<RaftClientReply> transferLeadership(String newLeaderId, Duration timeout) throws IOException {
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                callIds.incrementAndGet(),
                RaftPeerId.valueOf(newLeaderId),
                timeout.toMillis()));
    }

    /** Fails if the server does not close in time. Only the exit of the process then releases its port and directory. */
    @Override
    public void close() throws IOException {
        if (closingThread.getState() == Thread.State.NEW) {
            closingThread.setDaemon(true);
            closingThread.start();
        }
        while (closePollCount < MAX_CLOSE_POLL_COUNT) {
            if (Uninterruptibles.awaitUninterruptibly(closed, CLOSE_POLL_INTERVAL)) {
                return;
            }
            closePollCount++;
            RatisInternals.stopApplyingEntries(division);
        }
        throw new IOException("the Raft server has not closed within %d s"
                .formatted(
                        CLOSE_POLL_INTERVAL.multipliedBy(MAX_CLOSE_POLL_COUNT).toSeconds()));
    }

    private void closeServer() {
        try {
            server.close();
            // That call does not wait for a division that has begun to close itself.
            while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
            closed.countDown();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static Message toMessage(MessageLite message) {
        return Message.valueOf(UnsafeByteOperations.unsafeWrap(message.toByteArray()));
    }

    static LogPosition toPosition(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() <= 0
                ? LogPosition.getDefaultInstance()
                : LogPosition.newBuilder()
                        .setTerm(entry.getTerm())
                        .setIndex(entry.getIndex())
                        .build();
    }

    private static List<RaftPeer> selectPeers(Membership membership, RaftPeerRole role) {
        Map<String, String> addresses = new TreeMap<>(membership.getAddressesMap());
        addresses.keySet().removeIf(id -> membership.getVotersList().contains(id) != (role == RaftPeerRole.FOLLOWER));
        return toPeers(addresses, role);
    }

    private static List<RaftPeer> toPeers(Map<String, String> addresses, RaftPeerRole role) {
        return addresses.entrySet().stream()
                .map(entry -> RaftPeer.newBuilder()
                        .setId(entry.getKey())
                        .setAddress(entry.getValue())
                        .setStartupRole(role)
                        .build())
                .toList();
    }

    /** Ratis wraps the exception that names the file or the port in several that do not. */
    private static String describeFailure(Exception error) {
        List<Throwable> chain = Throwables.getCausalChain(error);
        Throwable cause =
                chain.stream().filter(IOException.class::isInstance).findFirst().orElse(error);
        Throwable root = chain.get(chain.size() - 1);
        String description = String.valueOf(cause.getMessage());
        return description.contains(String.valueOf(root.getMessage()))
                ? description
                : description + ": " + root.getMessage();
    }
}
