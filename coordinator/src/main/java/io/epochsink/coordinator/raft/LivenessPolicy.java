package io.epochsink.coordinator.raft;

import io.epochsink.coordinator.state.CatalogIds;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.protocol.Releases;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.ExpireNode;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Rebalance;
import io.epochsink.protocol.v1.RegisterNode;
import io.epochsink.protocol.v1.SetNodeSpeed;
import io.epochsink.protocol.v1.VoterConfiguration;
import io.epochsink.protocol.v1.cluster.Membership;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who may lead, and which records keep the set of live nodes right and their load balanced. */
final class LivenessPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(LivenessPolicy.class);

    /** Ratis repairs a follower whose log has gone backwards only when there is a new entry. */
    static final Duration NO_OPERATION_INTERVAL = Duration.ofMillis(500);

    /** Each move costs one job an alignment, so moves are spread out. */
    static final Duration REBALANCE_INTERVAL = Duration.ofMillis(500);

    private final ClusterTimeouts timeouts;
    private final FailureDetector detector;
    private Map<String, NodeState> nodes = Map.of();
    private Duration nextRebalanceTime = Duration.ZERO;
    private Duration nextNoOperationTime = Duration.ZERO;

    LivenessPolicy(ClusterTimeouts timeouts, FailureDetector detector) {
        this.timeouts = timeouts;
        this.detector = detector;
    }

    /** Returns the registration that {@code node} has to append, at its start or after it was expired. No node serves a state from before release 0.4.0. */
    Optional<LogRecord> decideRegistration(NodeState node, ClusterState state, String proposedClusterUuid) {
        if (!FormatVersions.isServed(state)
                || AppliedState.isRegistered(state, node)
                || CatalogIds.findMismatch(state, node).isPresent()
                || !detector.isInContact()
                || isReplaceableForStalledDisk()) {
            return Optional.empty();
        }
        return Optional.of(ClusterTransitions.newRecord()
                .setRegisterNode(RegisterNode.newBuilder().setNode(node).setProposedClusterUuid(proposedClusterUuid))
                .build());
    }

    /**
     * Returns the record that raises the format version of {@code state}, once no member of a supported release would stop
     * at it. Registrations of earlier releases must expire first.
     */
    Optional<LogRecord> decideFormatUpgrade(ClusterState state) {
        int version = FormatVersions.LATEST;
        while (version > Releases.MIN_VERSION && !detector.isSupportedByAllMembers(version)) {
            version--;
        }
        return !FormatVersions.hasVersion(state, version)
                        && detector.isInContact()
                        && FormatVersions.listNodesBelow(state, version).isEmpty()
                ? Optional.of(FormatVersions.createRaiseRecord(version))
                : Optional.empty();
    }

    /**
     * Ratis closes a candidate that is not a voter, and would elect one that peers cannot connect to, or one whose snapshot
     * hangs. That one is a candidate again if no other is elected, since its log may be the only electable one.
     */
    boolean isEligibleAsLeader(PeerStatus local) {
        return Quorums.getAllVoters(local.getMembership()).contains(local.getId())
                && !detector.isCutOff()
                && (!(isReplaceableForStalledDisk() || isReplaceableForSlowness(local))
                        || detector.isElectionStalled());
    }

    /**
     * Returns a term above the local one if this node is a leader that has to step down, although Ratis would keep it.
     * One that is cut off can still replicate if only new connections to it fail, but receives no records. And Ratis
     * ignores the higher term of a member that this leader added as a listener, which then never follows it.
     */
    long decideRequiredTerm(PeerStatus local) {
        if (!local.getLeaderId().equals(local.getId())) {
            return local.getTerm();
        }
        return Math.max(
                local.getTerm()
                        + (detector.isCutOff()
                                        || isReplaceableForStalledDisk()
                                        || detector.isDiskSlowerThanPeers()
                                        || isReplaceableForSlowness(local)
                                ? 1
                                : 0),
                detector.getHighestPeerTerm());
    }

    /**
     * Ratis commits no entry that the leader has not stored, and keeps sending heartbeats. The leader stays if the others
     * could not serve without it, since stepping down blocks its Raft server until the disk has stored the new term.
     */
    boolean isReplaceableForStalledDisk() {
        return detector.isDiskStalled() && detector.hasQuorumOfWorkingPeers();
    }

    private boolean isReplaceableForSlowness(PeerStatus local) {
        return detector.isSlow(local.getIncarnation()) && detector.hasQuorumOfWorkingPeers();
    }

    /** Returns the records that the leader has to append now. */
    List<LogRecord> decideLeaderRecords(ClusterState state) {
        Duration now = detector.getRunningTime();
        List<LogRecord> records = new ArrayList<>();
        for (NodeState node : new TreeMap<>(state.getNodesMap()).values()) {
            detector.findFailure(node).ifPresent(reason -> {
                LOG.warn("Expiring node {}: {}", node.getId(), reason);
                records.add(createExpiry(node));
            });
            boolean isSlow = detector.isSlow(node.getIncarnation());
            if (isSlow != node.getIsSlow() && FormatVersions.hasVersion(state, 6)) {
                LOG.warn(
                        "Node {} {}",
                        node.getId(),
                        isSlow ? "stays slower than its peers, and gives up its work" : "is no longer slow");
                records.add(ClusterTransitions.newRecord()
                        .setSetNodeSpeed(SetNodeSpeed.newBuilder()
                                .setNodeId(node.getId())
                                .setIncarnation(node.getIncarnation())
                                .setIsSlow(isSlow))
                        .build());
            }
        }
        if (!nodes.equals(state.getNodesMap()) || !nodes.keySet().stream().allMatch(detector::isReachable)) {
            nodes = state.getNodesMap();
            nextRebalanceTime = now.plus(timeouts.rebalanceDelay());
        } else if (records.isEmpty() && now.compareTo(nextRebalanceTime) >= 0) {
            nextRebalanceTime = now.plus(REBALANCE_INTERVAL);
            if (ClusterTransitions.isRebalanceUseful(state)) {
                records.add(ClusterTransitions.newRecord()
                        .setRebalance(Rebalance.getDefaultInstance())
                        .build());
            }
        }
        if (now.compareTo(nextNoOperationTime) >= 0) {
            nextNoOperationTime = now.plus(NO_OPERATION_INTERVAL);
            records.add(createNoOperation());
        }
        return records;
    }

    /** Returns the leader's record of a completed change of the voters. It follows that change in the log, so it is not committed without it. */
    static Optional<LogRecord> decideVoterRecord(ClusterState state, Membership membership) {
        List<String> voters = membership.getVotersList().stream().sorted().toList();
        VoterConfiguration recorded = state.getVoterConfiguration();
        if (!FormatVersions.hasVersion(state, 5)
                || membership.getPreviousVotersCount() > 0
                || voters.equals(recorded.getVotersList())) {
            return Optional.empty();
        }
        return Optional.of(ClusterTransitions.newRecord()
                .setSetVoters(VoterConfiguration.newBuilder()
                        .setIndex(recorded.getIndex() + 1)
                        .addAllVoters(voters))
                .build());
    }

    static LogRecord createNoOperation() {
        return ClusterTransitions.NO_OPERATION;
    }

    private static LogRecord createExpiry(NodeState node) {
        return ClusterTransitions.newRecord()
                .setExpireNode(ExpireNode.newBuilder().setNodeId(node.getId()).setIncarnation(node.getIncarnation()))
                .build();
    }
}
