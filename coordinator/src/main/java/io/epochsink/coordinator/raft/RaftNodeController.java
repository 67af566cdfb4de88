package io.epochsink.coordinator.raft;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.coordinator.state.CatalogIds;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.cluster.LogPosition;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import io.epochsink.runtime.EventLoop;
import io.epochsink.runtime.PauseMeter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The member's periodic work: it drives the gate, the probes and the liveness policy, and appends what they decide. */
final class RaftNodeController {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNodeController.class);

    private final EventLoop loop;
    private final ClusterTimeouts timeouts;
    private final Path dataDirectory;
    private final LocalReplica local;
    private final BatchAppender appender;
    private final FailureDetector detector;
    private final LivenessPolicy policy;
    private final PauseMeter pauseMeter;
    private final PeerProber prober;
    private final RatisRestarter restarter;
    private volatile long lastTickNanos;
    private long receivedSnapshotBytes;
    private boolean registering;
    /** Ratis votes only for a node of its configuration, and takes another initial one only at its start. */
    private boolean hasNewVoters;

    private boolean appendingAsLeader;
    private String loggedLeaderId = "";
    private volatile boolean draining;
    private volatile boolean inContact;
    private volatile boolean isLeaderKnownToPeer;
    private volatile boolean diskStalled;
    private volatile Set<String> stalledPeerIds = Set.of();
    private volatile String blockedBy = "starting";

    RaftNodeController(
            EventLoop loop,
            ClusterConfig config,
            LocalReplica local,
            PeerConnections connections,
            BatchAppender appender,
            Executor blockingExecutor) {
        this.loop = loop;
        this.local = local;
        this.appender = appender;
        timeouts = config.timeouts();
        dataDirectory = config.dataDirectory();
        detector = new FailureDetector(timeouts);
        policy = new LivenessPolicy(timeouts, detector);
        pauseMeter = new PauseMeter(timeouts.getProbeInterval());
        prober = new PeerProber(loop, config, local, connections, detector, blockingExecutor);
        restarter = new RatisRestarter(loop, local, dataDirectory);
        lastTickNanos = loop.getNanoTime();
    }

    void start() {
        loop.execute(() -> {
            prober.restartDiscovery();
            runTick();
        });
    }

    /** Answers a peer's probe, on a thread of the Raft port. */
    PeerStatus handleProbe(PeerStatus sender) {
        // Each probe would otherwise keep a thread for as long as the disk hangs.
        checkState(!isBlocked(), "%s", getBlockedBy());
        PeerStatus status = local.readStatus();
        if (local.verifySender(sender)) {
            loop.execute(() -> prober.recordRequest(sender));
            if (local.getRatis().lacksEntry(status, sender)) {
                return status.toBuilder().setLacksEntry(true).build();
            }
        }
        return status;
    }

    /** Returns whether a call into Ratis or the disk has blocked the loop for longer than a restart of Ratis takes. */
    boolean isBlocked() {
        return loop.getElapsed(lastTickNanos)
                        .compareTo(timeouts.getStallTimeout().multipliedBy(2))
                > 0;
    }

    boolean isInContact() {
        return inContact && !isBlocked();
    }

    boolean isExcluded() {
        return !inContact && isLeaderKnownToPeer;
    }

    boolean isDiskStalled() {
        return diskStalled;
    }

    /** Returns whether the disk of this node is stalled, or that of a peer was at its last answer. */
    boolean hasStalledDisk(String nodeId) {
        return nodeId.equals(local.getNode().getId()) ? diskStalled : stalledPeerIds.contains(nodeId);
    }

    /** Returns why the node was not serving at the last tick, or an empty string. */
    String getBlockedBy() {
        return isBlocked() && !diskStalled ? "the Raft server or its disk does not respond" : blockedBy;
    }

    /** Makes every later registration of this incarnation a draining one. */
    void markDraining() {
        draining = true;
    }

    private void runTick() {
        loop.schedule(timeouts.getProbeInterval(), this::runTick);
        Duration elapsed = loop.getElapsed(lastTickNanos);
        lastTickNanos = loop.getNanoTime();
        pauseMeter.recordTick(elapsed);
        local.setPausedFraction(pauseMeter.getPausedFraction());
        // A probe of a hung disk would block this loop, which a leader needs to step down. Ratis reports a leader's
        // errors.
        boolean skipsDiskProbe = blockedBy.isEmpty()
                || diskStalled
                || local.getRatis().getLeaderId().equals(local.getNode().getId());
        if (restarter.detectFailure(skipsDiskProbe) || detectStuckLog() || hasNewVoters) {
            inContact = false;
            setBlockedBy(restarter.describeFailure());
            if (restarter.restartIfDue()) {
                hasNewVoters = false;
                prober.restartDiscovery();
                detector.recordLocalProgress();
            }
            return;
        }
        try {
            advanceState(elapsed);
        } catch (RuntimeException error) {
            // A server that closes meanwhile throws from any call, and the next tick replaces it.
            if (local.getRatis().isRunning() && !local.hasWriteFailed()) {
                throw error;
            }
        }
    }

    /** The log does not move while a snapshot arrives, and a restart would discard the received part. */
    private boolean detectStuckLog() {
        if (detector.isLocalLogStuck()) {
            long sizeBytes = local.getRatis().measureReceivedSnapshotBytes();
            if (sizeBytes > 0 && sizeBytes != receivedSnapshotBytes) {
                detector.recordLocalProgress();
            }
            receivedSnapshotBytes = sizeBytes;
        }
        return detector.isLocalLogStuck();
    }

    private void advanceState(Duration elapsed) {
        PeerStatus status = local.readStatus();
        ClusterState state = local.getAppliedState().getState();
        detector.advanceClock(elapsed, status, state);
        checkDisks(status);
        inContact = status.getGateOpen() && detector.isInContact() && !policy.isReplaceableForStalledDisk();
        // No peer sends requests to a removed node, so only its own probes show the leader.
        isLeaderKnownToPeer = detector.isLeaderKnownToPeer() || detector.isLeaderReported();
        prober.sendProbes(status);
        if (prober.isDiscoveryComplete()) {
            local.getGate().recordExpiredNodes(state.getExpiredNodesMap().keySet());
            local.getGate().updatePhase(status);
        }
        Map<String, String> missingVoters = local.getGate().findMissingVoters(status);
        hasNewVoters = !missingVoters.isEmpty() && local.addInitialVoters(missingVoters);
        controlElections(status);
        if (status.getGateOpen() && !local.isStopped()) {
            appendRegistration(state);
        }
        if (status.getLeaderId().equals(status.getId())) {
            appendLeaderRecords(state, status);
        }
        logChanges(status, state);
    }

    /** It sets the blocker at once, because a leader that steps down then blocks on its disk. */
    private void checkDisks(PeerStatus status) {
        LogPosition lastEntry = status.getLastEntry();
        detector.recordLogIndexes(
                local.getRatis().getFlushIndex(), lastEntry.getTerm() == 0 ? -1 : lastEntry.getIndex());
        detector.recordSnapshotWrite(local.isWritingSnapshot());
        local.setDiskStall(detector.getDiskStall());
        stalledPeerIds = detector.listPeersWithStalledDisks();
        if (detector.isDiskStalled()) {
            setBlockedBy(describeStalledDisk());
        }
        diskStalled = detector.isDiskStalled();
    }

    private String describeStalledDisk() {
        return "the disk of the data directory %s has completed no write for over %d ms"
                .formatted(dataDirectory, timeouts.getDiskTimeout().toMillis());
    }

    private void controlElections(PeerStatus status) {
        VoteGate gate = local.getGate();
        RatisServer ratis = local.getRatis();
        long floorTerm = gate.getFloor().map(VoteGate.Floor::term).orElse(0L);
        long requiredTerm = Math.max(floorTerm, policy.decideRequiredTerm(status));
        try {
            ratis.setElectionsEnabled(gate.isOpen() && policy.isEligibleAsLeader(status));
            if (requiredTerm > status.getTerm()) {
                ratis.becomeFollower(requiredTerm);
            }
            ratis.restoreElectionTimer(detector.isLeaderReported());
            // A candidate that fails to store its term holds no further election.
            if (!detector.isLeaderKnownToPeer() && ratis.isCandidateFor(timeouts.getStallTimeout())) {
                ratis.becomeFollower(status.getTerm() + 1);
            }
        } catch (IOException error) {
            LOG.warn("Cannot control the elections of the Raft server", error);
        }
    }

    /** The format upgrade comes first, so that a new cluster has the latest format before any node is ready. */
    private void appendRegistration(ClusterState state) {
        if (registering) {
            return;
        }
        NodeState node = local.getNode().toBuilder().setDraining(draining).build();
        policy.decideFormatUpgrade(state)
                .or(() -> policy.decideRegistration(node, state, node.getIncarnation()))
                .ifPresent(record -> {
                    registering = true;
                    loop.whenComplete(
                            appender.append(record)
                                    .thenCompose(appended -> local.getAppliedState()
                                            .waitForIndex(appended.logIndex(), timeouts.getAppendTimeout())),
                            applied -> registering = false,
                            error -> registering = false);
                });
    }

    /** These records are never forwarded or retried: once this node is not the leader, its judgement does not count. */
    private void appendLeaderRecords(ClusterState state, PeerStatus status) {
        List<LogRecord> records = appendingAsLeader
                ? List.of()
                : Stream.concat(
                                policy.decideLeaderRecords(state).stream(),
                                LivenessPolicy.decideVoterRecord(state, status.getMembership()).stream())
                        .toList();
        if (records.isEmpty()) {
            return;
        }
        try {
            CompletableFuture<RaftClientReply> reply = local.getRatis()
                    .append(StoredFormats.createBatch(records))
                    .orTimeout(timeouts.getAppendTimeout().toMillis(), TimeUnit.MILLISECONDS);
            appendingAsLeader = true;
            loop.whenComplete(reply, done -> appendingAsLeader = false, error -> appendingAsLeader = false);
        } catch (IOException error) {
            LOG.warn("Cannot append the leader's records", error);
        }
    }

    private void logChanges(PeerStatus status, ClusterState state) {
        if (!status.getLeaderId().isEmpty() && !status.getLeaderId().equals(loggedLeaderId)) {
            loggedLeaderId = status.getLeaderId();
            LOG.info("Node {} is the Raft leader in term {}", loggedLeaderId, status.getTerm());
        }
        setBlockedBy(findBlocker(status, state));
    }

    private void setBlockedBy(String current) {
        if (!current.equals(blockedBy)) {
            blockedBy = current;
            LOG.info("Node {} is {}", local.getNode().getId(), current.isEmpty() ? "ready" : "not ready: " + current);
        }
    }

    private String findBlocker(PeerStatus status, ClusterState state) {
        if (diskStalled) {
            return describeStalledDisk();
        }
        if (!status.getGateOpen()) {
            return local.getGate().getBlockedBy();
        }
        if (!inContact) {
            return "no contact with a quorum of voters and their leader";
        }
        return AppliedState.isRegistered(state, local.getNode())
                ? ""
                : CatalogIds.findMismatch(state, local.getNode()).orElse("registering");
    }
}
