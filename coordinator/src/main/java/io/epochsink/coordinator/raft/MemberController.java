package io.epochsink.coordinator.raft;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import io.epochsink.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftClientReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The member's periodic work: it drives the gate, the probes and the liveness policy, and appends what they decide. */
final class MemberController {
    private static final Logger LOG = LoggerFactory.getLogger(MemberController.class);
    private static final Duration RESTART_RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_RESTART_FAILURES = 30;

    private final EventLoop loop;
    private final ClusterTimeouts timeouts;
    private final LocalMember local;
    private final BatchAppender appender;
    private final FailureDetector detector;
    private final LivenessPolicy policy;
    private final PeerProber prober;
    private long lastTickNanos;
    private long lastRestartNanos;
    private int restartFailureCount;
    private boolean registering;
    private boolean appendingAsLeader;
    private String loggedLeaderId = "";
    private volatile boolean draining;
    private volatile boolean inContact;
    private volatile String blockedBy = "starting";

    MemberController(
            EventLoop loop,
            ClusterConfig config,
            LocalMember local,
            PeerConnections connections,
            BatchAppender appender,
            Executor blockingExecutor) {
        this.loop = loop;
        this.local = local;
        this.appender = appender;
        timeouts = config.timeouts();
        detector = new FailureDetector(timeouts);
        policy = new LivenessPolicy(timeouts, detector);
        prober = new PeerProber(loop, config, local, connections, detector, blockingExecutor);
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
        PeerStatus status = local.readStatus();
        if (local.verifySender(sender)) {
            loop.execute(() -> prober.recordRequest(sender));
        }
        return status;
    }

    boolean isInContact() {
        return inContact;
    }

    /** Returns why the node was not serving at the last tick, or an empty string. */
    String getBlockedBy() {
        return blockedBy;
    }

    /** Makes every later registration of this incarnation a draining one. */
    void markDraining() {
        draining = true;
    }

    private void runTick() {
        loop.schedule(timeouts.getProbeInterval(), this::runTick);
        Duration elapsed = loop.getElapsed(lastTickNanos);
        lastTickNanos = loop.getNanoTime();
        if (!local.getRatis().isRunning() || detector.isLocalLogStuck()) {
            inContact = false;
            blockedBy = "the Raft server has stopped";
            restartRatis();
            return;
        }
        PeerStatus status = local.readStatus();
        ClusterState state = local.getAppliedState().getState();
        detector.advance(elapsed, status, state);
        inContact = status.getGateOpen() && detector.isInContact();
        prober.sendProbes(status);
        if (prober.isDiscoveryComplete()) {
            local.getGate().update(status);
        }
        controlElections(status);
        if (status.getGateOpen()) {
            appendRegistration(state);
        }
        if (status.getLeaderId().equals(status.getId())) {
            appendLeaderRecords(state);
        }
        logChanges(status, state);
    }

    /**
     * Ratis closes itself after a storage error or its removal from the cluster. An attempt can fail because the old server
     * is still releasing its directory, so only repeated failures stop the member.
     */
    private void restartRatis() {
        if (local.isStopped()
                || (restartFailureCount > 0 && loop.getElapsed(lastRestartNanos).compareTo(RESTART_RETRY_DELAY) < 0)) {
            return;
        }
        LOG.warn(
                "Restarting the Raft server of node {}, which has closed or makes no progress",
                local.getNode().getId());
        try {
            local.restartRatis();
            restartFailureCount = 0;
        } catch (IOException error) {
            LOG.warn("Cannot restart the Raft server: {}", error.getMessage());
            if (++restartFailureCount == MAX_RESTART_FAILURES) {
                local.getFailure().complete(error);
            }
        }
        lastRestartNanos = loop.getNanoTime();
        prober.restartDiscovery();
        detector.recordLocalProgress();
    }

    private void controlElections(PeerStatus status) {
        VoteGate gate = local.getGate();
        RatisMember ratis = local.getRatis();
        long floorTerm = gate.getFloor().map(VoteGate.Floor::term).orElse(0L);
        long requiredTerm = Math.max(floorTerm, policy.decideRequiredTerm(status));
        try {
            ratis.setElectionsEnabled(gate.isOpen() && policy.isEligibleAsLeader(status));
            if (requiredTerm > status.getTerm()) {
                ratis.becomeFollower(requiredTerm);
            }
            ratis.restoreElectionTimer(detector.isLeaderReported());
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
    private void appendLeaderRecords(ClusterState state) {
        List<LogRecord> records = appendingAsLeader ? List.of() : policy.decideLeaderRecords(state);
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
        String current = findBlocker(status, state);
        if (!current.equals(blockedBy)) {
            blockedBy = current;
            LOG.info("Node {} is {}", status.getId(), current.isEmpty() ? "ready" : "not ready: " + current);
        }
    }

    private String findBlocker(PeerStatus status, ClusterState state) {
        if (!status.getGateOpen()) {
            return local.getGate().getBlockedBy();
        }
        if (!inContact) {
            return "no contact with a quorum of voters and their leader";
        }
        return AppliedState.isRegistered(state, local.getNode()) ? "" : "registering";
    }
}
