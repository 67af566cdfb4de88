package io.epochsink.coordinator.raft;

import com.google.common.collect.Maps;
import io.epochsink.coordinator.state.SlowProcessPolicy;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Judges peers by the probes that this node exchanges with them.
 *
 * <p>Every voter runs it, so a new leader already knows how long the former one has been silent. A peer is heard only if
 * it both answers probes and sends them, which covers a partition in one direction. All durations are measured on a clock
 * that stops while this process does not run, so a node that was paused or starved does not blame its peers.
 */
final class FailureDetector {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final int MIN_SLOW_FLUSH_COUNT = 4;
    private static final int OVERLOAD_TIMEOUT_FACTOR = 3;

    private static final class Peer {
        PeerStatus status = PeerStatus.getDefaultInstance();
        long lastReplyNanos = NEVER;
        long lastRequestNanos = NEVER;
        long lastProgressNanos;
        long lastSlowWriteNanos = NEVER;
        long firstRefusalNanos = NEVER;
        long lastRefusalNanos = NEVER;
    }

    private final ClusterTimeouts timeouts;
    private final Map<String, Peer> peers = new TreeMap<>();
    /** When each registered incarnation was first seen in the state, or last known to be heard. */
    private final Map<String, Long> heardNanosByIncarnation = new TreeMap<>();

    /** The registered incarnations that have answered a probe of this process. */
    private final Set<String> answeredIncarnations = new HashSet<>();

    /** By incarnation. */
    private final SlowProcessPolicy<String> slowNodes = new SlowProcessPolicy<>();

    /** Unlike {@link #nowNanos}, it includes the pauses of this process. */
    private long realTimeNanos;

    private PeerStatus local = PeerStatus.getDefaultInstance();
    private long nowNanos;
    private long quorumSinceNanos;
    private long lastQuorumNanos;
    private long localProgressNanos;
    private long leaderResponseNanos = NEVER;
    private long flushIndex;
    private long flushProgressNanos;
    private long snapshotStartNanos = NEVER;
    /** The number of consecutive writes of the log that each took a node timeout. */
    private int slowFlushCount;

    FailureDetector(ClusterTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Advances the clock. It is called once per probe interval, with the real time since the previous call. */
    void advanceClock(Duration elapsed, PeerStatus localStatus, ClusterState state) {
        nowNanos += Math.min(elapsed.toNanos(), 2 * timeouts.getProbeInterval().toNanos());
        if (localStatus.getAppliedIndex() != local.getAppliedIndex()
                || !localStatus.getLastEntry().equals(local.getLastEntry())
                || !isBehindReachableLeader()) {
            recordLocalProgress();
        }
        local = localStatus;
        peers.keySet().retainAll(local.getMembership().getAddressesMap().keySet());
        heardNanosByIncarnation
                .keySet()
                .retainAll(state.getNodesMap().values().stream()
                        .map(NodeState::getIncarnation)
                        .toList());
        answeredIncarnations.retainAll(heardNanosByIncarnation.keySet());
        for (NodeState node : state.getNodesMap().values()) {
            heardNanosByIncarnation.putIfAbsent(node.getIncarnation(), nowNanos);
            Peer peer = peers.get(node.getId());
            if (peer != null && peer.status.getIncarnation().equals(node.getIncarnation())) {
                heardNanosByIncarnation.merge(node.getIncarnation(), getHeardNanos(node.getId()), Math::max);
                answeredIncarnations.add(node.getIncarnation());
            }
        }
        realTimeNanos += elapsed.toNanos();
        slowNodes.recordObservations(listPausedFractions(), realTimeNanos);
        if (hasRecentQuorum()) {
            lastQuorumNanos = nowNanos;
            if (local.getLeaderId().equals(local.getId())) {
                leaderResponseNanos = nowNanos;
            }
        } else {
            quorumSinceNanos = nowNanos;
        }
        Peer leader = peers.get(local.getLeaderId());
        if (leader != null && leader.status.getLeaderId().equals(leader.status.getId())) {
            leaderResponseNanos = Math.max(leaderResponseNanos, getHeardNanos(local.getLeaderId()));
        }
    }

    /** A peer that is slow misses many probes, so its last answer counts for longer than a node timeout. */
    private Map<String, Float> listPausedFractions() {
        Map<String, Float> fractions = new TreeMap<>();
        fractions.put(local.getIncarnation(), local.getPausedFraction());
        peers.values().stream()
                .filter(peer -> !hasElapsed(peer.lastReplyNanos, timeouts.getStallTimeout()))
                .forEach(peer -> fractions.put(peer.status.getIncarnation(), peer.status.getPausedFraction()));
        return fractions;
    }

    /** Returns whether the node with {@code incarnation}, which may be this one, stays slower than its peers. */
    boolean isSlow(String incarnation) {
        return slowNodes.isSlow(incarnation);
    }

    /** Returns the time for which this process has been running. */
    Duration getRunningTime() {
        return Duration.ofNanos(nowNanos);
    }

    void recordRequest(String peerId) {
        getPeer(peerId).lastRequestNanos = nowNanos;
    }

    void recordReply(PeerStatus reply) {
        Peer peer = getPeer(reply.getId());
        if (reply.getAppliedIndex() != peer.status.getAppliedIndex()
                || reply.getAppliedIndex() >= local.getAppliedIndex()) {
            peer.lastProgressNanos = nowNanos;
        }
        if (2 * reply.getDiskStallMs() >= timeouts.nodeTimeout().toMillis()) {
            peer.lastSlowWriteNanos = nowNanos;
        }
        peer.status = reply;
        peer.lastReplyNanos = nowNanos;
        peer.firstRefusalNanos = NEVER;
        peer.lastRefusalNanos = NEVER;
    }

    /** Records that a connection to the peer was refused or reset, as happens after its process has exited. */
    void recordRefusal(String peerId) {
        Peer peer = getPeer(peerId);
        if (peer.firstRefusalNanos == NEVER) {
            peer.firstRefusalNanos = nowNanos;
        }
        peer.lastRefusalNanos = nowNanos;
    }

    /** Returns whether this node has recently heard both a quorum and a leader. */
    boolean isInContact() {
        return Quorums.isQuorum(local.getMembership(), this::isReachable)
                && !hasElapsed(leaderResponseNanos, timeouts.getLeaderlessTimeout());
    }

    /** Returns whether this node has had no two-way contact with a quorum for about a node timeout. */
    boolean isCutOff() {
        return hasElapsed(lastQuorumNanos, timeouts.nodeTimeout().dividedBy(2));
    }

    /** Returns whether this node has neither led nor heard a leader for the stall timeout. */
    boolean isElectionStalled() {
        return hasElapsed(leaderResponseNanos, timeouts.getStallTimeout());
    }

    /** Returns whether a peer that is answering probes says that it is the leader. */
    boolean isLeaderReported() {
        return peers.values().stream()
                .anyMatch(peer -> !hasElapsed(peer.lastReplyNanos, timeouts.getRefusalTimeout())
                        && peer.status.getLeaderId().equals(peer.status.getId()));
    }

    boolean isLeaderKnownToPeer() {
        return peers.entrySet().stream()
                .anyMatch(peer -> isReachable(peer.getKey())
                        && !peer.getValue().status.getLeaderId().isEmpty());
    }

    /** Returns whether this node's log has not moved for a long time, although a leader that it reaches is ahead. */
    boolean isLocalLogStuck() {
        return hasElapsed(localProgressNanos, timeouts.getStallTimeout().multipliedBy(2));
    }

    void recordLocalProgress() {
        localProgressNanos = nowNanos;
    }

    /** Records the last index that the local disk has stored, and the last one that was queued for it. */
    void recordLogIndexes(long currentFlushIndex, long lastIndex) {
        if (currentFlushIndex != flushIndex) {
            slowFlushCount = hasElapsed(flushProgressNanos, timeouts.nodeTimeout()) ? slowFlushCount + 1 : 0;
        }
        if (currentFlushIndex != flushIndex || currentFlushIndex >= lastIndex) {
            flushProgressNanos = nowNanos;
        }
        flushIndex = currentFlushIndex;
    }

    /** No entry is applied while a snapshot is written. */
    void recordSnapshotWrite(boolean isWriting) {
        snapshotStartNanos = !isWriting ? NEVER : snapshotStartNanos == NEVER ? nowNanos : snapshotStartNanos;
    }

    /** Returns for how long the local disk has completed no queued write. Unlike the applied index, that needs no quorum. */
    Duration getDiskStall() {
        return Duration.ofNanos(nowNanos
                - (snapshotStartNanos == NEVER
                        ? flushProgressNanos
                        : Math.min(flushProgressNanos, snapshotStartNanos)));
    }

    boolean isDiskStalled() {
        return getDiskStall().compareTo(timeouts.getDiskTimeout()) >= 0;
    }

    /**
     * Returns whether the local disk is persistently slow, while the other voters are a quorum whose recent writes all took
     * under half as long. The margin keeps the leadership in place if all disks are about equally slow.
     */
    boolean isDiskSlowerThanPeers() {
        return slowFlushCount >= MIN_SLOW_FLUSH_COUNT
                && hasQuorumOfPeers(id -> hasElapsed(getPeer(id).lastSlowWriteNanos, timeouts.getStallTimeout()));
    }

    /** Returns the peers whose last answer is recent, and said that a write had been queued for a node timeout. */
    Set<String> listPeersWithStalledDisks() {
        return Set.copyOf(Maps.filterValues(
                        peers,
                        peer -> !hasElapsed(peer.lastReplyNanos, timeouts.nodeTimeout())
                                && peer.status.getDiskStallMs()
                                        >= timeouts.nodeTimeout().toMillis())
                .keySet());
    }

    /** Returns whether the other voters could elect a leader and commit entries without this node. */
    boolean hasQuorumOfWorkingPeers() {
        Set<String> stalledIds = listPeersWithStalledDisks();
        return hasQuorumOfPeers(id -> !stalledIds.contains(id));
    }

    private boolean hasQuorumOfPeers(Predicate<String> hasUsableDisk) {
        return Quorums.isQuorum(
                local.getMembership(),
                id -> !id.equals(local.getId())
                        && isReachable(id)
                        && getPeer(id).status.getGateOpen()
                        && hasUsableDisk.test(id));
    }

    long getHighestPeerTerm() {
        return peers.values().stream()
                .mapToLong(peer -> peer.status.getTerm())
                .max()
                .orElse(0);
    }

    /** Returns whether every member, running or not, supported {@code version} when it last answered a probe. */
    boolean isSupportedByAllMembers(int version) {
        return local.getMembership().getAddressesMap().keySet().stream()
                .map(id -> id.equals(local.getId()) ? local : getPeer(id).status)
                .allMatch(status -> status.getMaxFormatVersion() >= version);
    }

    boolean isReachable(String nodeId) {
        return !hasElapsed(getHeardNanos(nodeId), timeouts.nodeTimeout());
    }

    /** Returns why the registered {@code node} counts as failed, or nothing if it does not. */
    Optional<String> findFailure(NodeState node) {
        // Without a quorum this node is probably the one that is cut off. When it regains one, every timeout restarts.
        if (node.getId().equals(local.getId())
                ? node.getIncarnation().equals(local.getIncarnation())
                : !hasElapsed(quorumSinceNanos, timeouts.getRefusalTimeout())) {
            return Optional.empty();
        }
        long heardNanos =
                Math.max(quorumSinceNanos, heardNanosByIncarnation.getOrDefault(node.getIncarnation(), nowNanos));
        if (hasElapsed(heardNanos, getSilenceTimeout(node))) {
            return Optional.of(
                    "silent for " + Duration.ofNanos(nowNanos - heardNanos).toMillis() + " ms");
        }
        Peer peer = peers.get(node.getId());
        if (peer == null) {
            return Optional.empty();
        }
        if (isRefusing(peer) && hasElapsed(heardNanos, timeouts.getRefusalTimeout())) {
            return Optional.of("its Raft port refuses connections");
        }
        if (peer.status.getIncarnation().equals(node.getIncarnation())
                && hasElapsed(Math.max(peer.lastProgressNanos, quorumSinceNanos), timeouts.getStallTimeout())) {
            return Optional.of("it has stopped applying the log at index " + peer.status.getAppliedIndex());
        }
        return Optional.empty();
    }

    /**
     * After a restart of the whole cluster, a node that is running again gets time to replay its log and to replace its
     * registration. Expiring it would give all jobs to the first node that registers, and overload that one.
     */
    private Duration getSilenceTimeout(NodeState node) {
        if (!answeredIncarnations.contains(node.getIncarnation()) && isReachable(node.getId())) {
            return timeouts.getStallTimeout();
        }
        Peer peer = peers.get(node.getId());
        // If this node is short of CPU as well, moving the jobs would only add to the load.
        boolean isClusterOverloaded = peer != null
                && !SlowProcessPolicy.isHealthy(peer.status.getPausedFraction())
                && !SlowProcessPolicy.isHealthy(local.getPausedFraction());
        return timeouts.nodeTimeout().multipliedBy(isClusterOverloaded ? OVERLOAD_TIMEOUT_FACTOR : 1);
    }

    private boolean isBehindReachableLeader() {
        // A node that is waiting for its floor refuses entries on purpose, and so knows no leader.
        Peer leader = peers.get(local.getLeaderId());
        return leader != null
                && isReachable(local.getLeaderId())
                && leader.status.getAppliedIndex() > local.getAppliedIndex();
    }

    private boolean isRefusing(Peer peer) {
        return peer.lastRefusalNanos - peer.firstRefusalNanos
                >= timeouts.getRefusalTimeout().toNanos();
    }

    /** This is stricter than a node's timeout, so that the quorum is lost before any one peer seems to have failed. */
    private boolean hasRecentQuorum() {
        return Quorums.isQuorum(
                local.getMembership(),
                id -> !hasElapsed(getHeardNanos(id), timeouts.nodeTimeout().dividedBy(2))
                        && !(peers.containsKey(id) && getPeer(id).firstRefusalNanos != NEVER));
    }

    private long getHeardNanos(String nodeId) {
        if (nodeId.equals(local.getId())) {
            return nowNanos;
        }
        Peer peer = peers.get(nodeId);
        return peer == null ? NEVER : Math.min(peer.lastReplyNanos, peer.lastRequestNanos);
    }

    private boolean hasElapsed(long startNanos, Duration duration) {
        return nowNanos - startNanos >= duration.toNanos();
    }

    private Peer getPeer(String peerId) {
        return peers.computeIfAbsent(peerId, id -> new Peer());
    }
}
