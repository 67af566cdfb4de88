package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.DrainNode;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.RegisterNode;
import io.epochsink.protocol.v1.cluster.Membership;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the failure detector and the policy of node a, whose peers b and c behave as each test sets. */
class LivenessPolicyTest {
    private static final ClusterTimeouts TIMEOUTS = ClusterTimeouts.DEFAULT;
    private static final List<String> IDS = List.of("a", "b", "c");

    enum Behavior {
        HEALTHY,
        SILENT,
        ONLY_ANSWERS,
        ONLY_SENDS,
        REFUSES,
        RESTARTED,
        STALLED,
        DISK_HANGS
    }

    private final FailureDetector detector = new FailureDetector(TIMEOUTS);
    private final LivenessPolicy policy = new LivenessPolicy(TIMEOUTS, detector);
    private final Map<String, Behavior> behaviors = new TreeMap<>(Map.of("b", Behavior.HEALTHY, "c", Behavior.HEALTHY));
    private final List<LogRecord> records = new ArrayList<>();
    private ClusterState state = ClusterTransitions.INITIAL_STATE;
    private final Map<String, Float> pausedFractions = new TreeMap<>();
    private String leaderId = "a";
    private long appliedIndex;
    private long ticksPerSync = 1;

    @BeforeEach
    void registerNodes() {
        IDS.forEach(this::registerNode);
        runTicks(2000);
    }

    @ParameterizedTest
    @CsvSource({"1500, HEALTHY, 2", "3000, HEALTHY, 2", "500, HEALTHY, 1", "3000, DISK_HANGS, 1", "3000, SILENT, 1"})
    void leaderWithSlowSyncsStepsDownOnlyForFastPeers(long syncMillis, Behavior peerBehavior, long expectedTerm) {
        behaviors.put("b", peerBehavior);
        ticksPerSync = Duration.ofMillis(syncMillis).dividedBy(TIMEOUTS.getProbeInterval());

        runTicks(2 * syncMillis);
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(1);
        runTicks(20_000);
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(expectedTerm);

        ticksPerSync = 1;
        runTicks(200);
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(1);
    }

    @Test
    void slowNodeGivesUpItsJobsUntilItHasRecovered() {
        state = state.toBuilder().setFormatVersion(6).build();
        IDS.forEach(id -> applyRecord(TestCluster.createSubmission("job-" + id)));
        assertThat(listOwnerIds()).contains("b");

        pausedFractions.put("b", 0.7f);
        runTicks(3_500);
        assertThat(listOwnerIds()).contains("b");
        runTicks(1_000);
        assertThat(listOwnerIds()).doesNotContain("b");

        pausedFractions.clear();
        runTicks(25_000);
        assertThat(listOwnerIds()).doesNotContain("b");
        runTicks(15_000);
        assertThat(listOwnerIds()).contains("b");
    }

    @Test
    void slowNodeKeepsItsJobsBesideRelease050() {
        state = state.toBuilder().setFormatVersion(5).build();
        IDS.forEach(id -> applyRecord(TestCluster.createSubmission("job-" + id)));

        pausedFractions.put("b", 0.7f);
        runTicks(10_000);

        assertThat(records).noneMatch(LogRecord::hasSetNodeSpeed);
        assertThat(listOwnerIds()).contains("b");
    }

    @Test
    void slowNodeTakesTheJobsOfDrainingNodes() {
        state = state.toBuilder().setFormatVersion(6).build();
        IDS.forEach(id -> applyRecord(TestCluster.createSubmission("job-" + id)));
        pausedFractions.put("b", 0.7f);
        runTicks(5_000);

        for (String id : List.of("a", "c")) {
            applyRecord(ClusterTransitions.newRecord()
                    .setDrainNode(DrainNode.newBuilder().setNodeId(id).setDraining(true))
                    .build());
        }

        assertThat(listOwnerIds()).containsOnly("b");
    }

    @ParameterizedTest
    @CsvSource({"0, HEALTHY, 2", "0.3, HEALTHY, 1", "0, SILENT, 1"})
    void slowLeaderStepsDownOnlyForFasterPeers(float peerFraction, Behavior peerBehavior, long expectedTerm) {
        pausedFractions.putAll(Map.of("a", 0.7f, "b", peerFraction));
        behaviors.put("b", peerBehavior);
        runTicks(10_000);

        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(expectedTerm);
    }

    @ParameterizedTest
    @CsvSource({"0, 0.3, 1", "0.3, 0, 1", "0.3, 0.3, 3"})
    void timeoutTriplesOnlyIfBothNodesAreShortOfCpu(float leaderFraction, float peerFraction, int expectedSeconds) {
        pausedFractions.putAll(Map.of("a", leaderFraction, "b", peerFraction));
        runTicks(200);
        behaviors.put("b", Behavior.SILENT);

        runTicks(1_000L * expectedSeconds - 100);
        assertThat(state.getNodesMap()).containsKey("b");
        runTicks(300);
        assertThat(state.getNodesMap()).containsOnlyKeys("a", "c");
    }

    /** The shortage of CPU time silences node b before it can report a pause. */
    @Test
    void nodeWithoutCpuTimeKeepsItsJobsIfTheLeaderIsShortOfCpuToo() {
        IDS.forEach(id -> applyRecord(TestCluster.createSubmission("job-" + id)));
        assertThat(listOwnerIds()).contains("b");
        pausedFractions.putAll(Map.of("a", 0.3f, "c", 0.3f));
        behaviors.put("b", Behavior.SILENT);

        runTicks(1_500);

        KnownIssue.expectFailure(
                "Coordinators get no CPU time", () -> assertThat(listOwnerIds()).contains("b"));
    }

    private List<String> listOwnerIds() {
        return state.getJobsMap().values().stream()
                .map(job -> job.getOwner().getNodeId())
                .toList();
    }

    @Test
    void healthyClusterGetsOnlyNoOperations() {
        runTicks(20_000);

        assertThat(records).hasSizeGreaterThan(20).allMatch(LogRecord::hasNoOperation);
        assertThat(detector.isInContact()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "ONLY_ANSWERS", "ONLY_SENDS", "RESTARTED"})
    void nodeIsExpiredAtTheNodeTimeout(Behavior behavior) {
        behaviors.put("b", behavior);

        runTicks(900);
        assertThat(state.getNodesMap()).containsKey("b");
        runTicks(200);
        assertThat(state.getNodesMap()).containsOnlyKeys("a", "c");
    }

    @Test
    void leaderStepsDownAtTheDiskTimeout() {
        behaviors.put("a", Behavior.DISK_HANGS);

        runTicks(3_900);
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(1);
        runTicks(300);
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "REFUSES", "DISK_HANGS"})
    void leaderWithAHungDiskStaysIfTheOthersCannotServe(Behavior behavior) {
        behaviors.put("a", Behavior.DISK_HANGS);
        behaviors.put("b", behavior);

        runTicks(20_000);

        assertThat(detector.isDiskStalled()).isTrue();
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(1);
        assertThat(detector.listPeersWithStalledDisks().contains("b")).isEqualTo(behavior == Behavior.DISK_HANGS);
    }

    @Test
    void peerThatHasStoppedAnsweringHasNoStalledDisk() {
        behaviors.put("b", Behavior.DISK_HANGS);
        runTicks(2_000);
        assertThat(detector.listPeersWithStalledDisks()).containsExactly("b");

        behaviors.put("b", Behavior.SILENT);
        runTicks(2_000);
        assertThat(detector.listPeersWithStalledDisks()).isEmpty();
    }

    @Test
    void lostQuorumIsNoStalledDisk() {
        behaviors.put("b", Behavior.SILENT);
        behaviors.put("c", Behavior.SILENT);

        runTicks(20_000);

        assertThat(detector.isDiskStalled()).isFalse();
    }

    @Test
    void nodeThatRestartedTogetherWithTheLeaderHasTheStallTimeoutToRegister() {
        registerUnheardIncarnations();
        behaviors.put("c", Behavior.SILENT);

        runTicks(4500);
        assertThat(state.getNodesMap()).containsOnlyKeys("a", "b");
        runTicks(1000);
        assertThat(state.getNodesMap()).isEmpty();
    }

    @Test
    void jobsStayBalancedWhenAllNodesRestartAndRegisterSecondsApart() {
        registerUnheardIncarnations();
        for (int index = 0; index < 9; index++) {
            applyRecord(TestCluster.createSubmission("job" + index));
        }

        for (String id : IDS) {
            registerNode(id);
            runTicks(1500);
        }

        assertThat(records).noneMatch(LogRecord::hasExpireNode);
        assertThat(ClusterTransitions.isRebalanceUseful(state)).isFalse();
    }

    @Test
    void crashedNodeIsExpiredEarlyButOneResetIsTolerated() {
        behaviors.put("b", Behavior.REFUSES);
        runTicks(100);
        behaviors.put("b", Behavior.HEALTHY);
        runTicks(500);
        assertThat(state.getNodesMap()).containsKey("b");

        behaviors.put("b", Behavior.REFUSES);
        runTicks(400);
        assertThat(state.getNodesMap()).containsOnlyKeys("a", "c");
    }

    @Test
    void nodeThatAnswersButAppliesNothingIsExpired() {
        behaviors.put("b", Behavior.STALLED);

        runTicks(4500);
        assertThat(state.getNodesMap()).containsKey("b");
        runTicks(1000);
        assertThat(state.getNodesMap()).containsOnlyKeys("a", "c");
    }

    @Test
    void newLeaderExpiresTheFormerOneWithoutASecondTimeout() {
        leaderId = "b";
        runTicks(500);
        behaviors.put("b", Behavior.SILENT);
        leaderId = "";
        runTicks(1100);
        assertThat(detector.isInContact()).isTrue();

        leaderId = "a";
        runTick(TIMEOUTS.getProbeInterval());

        assertThat(state.getNodesMap()).containsOnlyKeys("a", "c");
    }

    @Test
    void leaderThatWasPausedExpiresNoNode() {
        behaviors.put("b", Behavior.SILENT);
        runTick(Duration.ofMinutes(5));
        runTicks(300);
        behaviors.put("b", Behavior.HEALTHY);
        runTicks(2000);

        assertThat(records).noneMatch(LogRecord::hasExpireNode);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "ONLY_ANSWERS", "REFUSES"})
    void leaderThatIsCutOffStepsDownAndExpiresNoNode(Behavior behavior) {
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(1);
        behaviors.replaceAll((id, previous) -> behavior);
        runTicks(1200);
        assertThat(detector.isInContact()).isFalse();
        assertThat(policy.isEligibleAsLeader(createStatus("a").build())).isFalse();
        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(2);

        runTicks(10_000);
        behaviors.put("b", Behavior.HEALTHY);
        runTicks(150);
        behaviors.put("c", Behavior.HEALTHY);
        runTicks(2000);

        assertThat(records).noneMatch(LogRecord::hasExpireNode);
        assertThat(detector.isInContact()).isTrue();
    }

    @Test
    void localLogIsStuckOnlyWhileAReachableLeaderIsAhead() {
        leaderId = "b";
        runTicks(20_000);
        assertThat(detector.isLocalLogStuck()).isFalse();

        behaviors.put("a", Behavior.STALLED);
        runTicks(11_000);
        assertThat(detector.isLocalLogStuck()).isTrue();

        behaviors.put("b", Behavior.SILENT);
        runTicks(1200);
        assertThat(detector.isLocalLogStuck()).isFalse();
    }

    @Test
    void nodeWithAHungSnapshotIsACandidateOnlyIfNoOtherIsElected() {
        leaderId = "b";
        detector.recordSnapshotWrite(true);
        runTicks(4200);
        NodeState restarted =
                NodeState.newBuilder().setId("a").setIncarnation("new").build();
        assertThat(policy.isEligibleAsLeader(createStatus("a").build())).isFalse();
        assertThat(policy.decideRegistration(restarted, state, "uuid")).isEmpty();

        leaderId = "";
        runTicks(4000);
        assertThat(policy.isEligibleAsLeader(createStatus("a").build())).isFalse();
        runTicks(1500);
        assertThat(policy.isEligibleAsLeader(createStatus("a").build())).isTrue();
    }

    @Test
    void leaderStepsDownForAHigherTerm() {
        detector.recordReply(createStatus("c").setTerm(7).build());

        assertThat(policy.decideRequiredTerm(createStatus("a").build())).isEqualTo(7);
    }

    @Test
    void followerThatCannotReachItsLeaderLosesContactAndDoesNotRegister() {
        leaderId = "b";
        runTicks(500);
        NodeState restarted =
                NodeState.newBuilder().setId("a").setIncarnation("new").build();
        assertThat(policy.decideRegistration(state.getNodesOrThrow("a"), state, "uuid"))
                .isEmpty();
        assertThat(policy.decideRegistration(restarted, state, "uuid")).isPresent();

        behaviors.put("b", Behavior.SILENT);
        runTicks(2200);

        assertThat(detector.isInContact()).isFalse();
        assertThat(policy.decideRegistration(restarted, state, "uuid")).isEmpty();
    }

    @Test
    void jobsMoveOnlyAfterTheNodesHaveBeenStable() {
        behaviors.put("c", Behavior.REFUSES);
        runTicks(1000);
        for (int index = 0; index < 9; index++) {
            applyRecord(TestCluster.createSubmission("job" + index));
        }
        behaviors.put("c", Behavior.HEALTHY);
        registerNode("c");

        runTicks(4800);
        assertThat(records).noneMatch(LogRecord::hasRebalance);
        runTicks(10_000);
        assertThat(records).filteredOn(LogRecord::hasRebalance).hasSizeBetween(2, 4);
        assertThat(ClusterTransitions.isRebalanceUseful(state)).isFalse();
    }

    private void runTicks(long durationMillis) {
        for (long tick = 0; tick < Duration.ofMillis(durationMillis).dividedBy(TIMEOUTS.getProbeInterval()); tick++) {
            runTick(TIMEOUTS.getProbeInterval());
        }
    }

    private void runTick(Duration elapsed) {
        appliedIndex++;
        long localIndex = behaviors.get("a") == Behavior.STALLED ? 0 : appliedIndex;
        detector.advanceClock(
                elapsed, createStatus("a").setAppliedIndex(localIndex).build(), state);
        detector.recordLogIndexes(
                behaviors.get("a") == Behavior.DISK_HANGS ? 0 : appliedIndex - appliedIndex % ticksPerSync,
                appliedIndex + (ticksPerSync > 1 ? 1 : 0));
        if (leaderId.equals("a")) {
            List<LogRecord> decided = policy.decideLeaderRecords(state);
            records.addAll(decided);
            decided.forEach(this::applyRecord);
        }
        behaviors.forEach((id, behavior) -> {
            switch (behavior) {
                case HEALTHY, ONLY_ANSWERS ->
                    detector.recordReply(createStatus(id).build());
                case RESTARTED ->
                    detector.recordReply(
                            createStatus(id).setIncarnation("other").build());
                case STALLED ->
                    detector.recordReply(createStatus(id).setAppliedIndex(0).build());
                case DISK_HANGS ->
                    detector.recordReply(createStatus(id).setDiskStallMs(3_000).build());
                case REFUSES -> detector.recordRefusal(id);
                case SILENT, ONLY_SENDS -> {}
            }
            if (!Set.of(Behavior.SILENT, Behavior.ONLY_ANSWERS, Behavior.REFUSES)
                    .contains(behavior)) {
                detector.recordRequest(id);
            }
        });
    }

    private PeerStatus.Builder createStatus(String id) {
        Membership.Builder membership = Membership.newBuilder().addAllVoters(IDS);
        IDS.forEach(memberId -> membership.putAddresses(memberId, memberId + ":1"));
        return PeerStatus.newBuilder()
                .setId(id)
                .setIncarnation("first-" + id)
                .setTerm(1)
                .setGateOpen(true)
                .setPausedFraction(pausedFractions.getOrDefault(id, 0f))
                .setLeaderId(leaderId)
                .setAppliedIndex(appliedIndex)
                .setMembership(membership);
    }

    /** Gives the state the incarnations that a leader finds in its log after a restart of all nodes. */
    private void registerUnheardIncarnations() {
        IDS.forEach(id -> registerIncarnation(id, "before-restart-" + id));
    }

    private void registerNode(String id) {
        registerIncarnation(id, "first-" + id);
    }

    private void registerIncarnation(String id, String incarnation) {
        applyRecord(ClusterTransitions.newRecord()
                .setRegisterNode(RegisterNode.newBuilder()
                        .setNode(NodeState.newBuilder().setId(id).setIncarnation(incarnation))
                        .setProposedClusterUuid("uuid"))
                .build());
    }

    private void applyRecord(LogRecord record) {
        state = ClusterTransitions.applyRecord(state, record).state();
    }
}
