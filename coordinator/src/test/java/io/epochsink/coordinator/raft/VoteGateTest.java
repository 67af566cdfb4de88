package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.cluster.LogPosition;
import io.epochsink.protocol.v1.cluster.Membership;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteGateTest {
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

    private final VoteGate gate = new VoteGate(false, Set.of("a"));

    @Test
    void threeVotersAmongFivePeersWaitForTheOthers() {
        VoteGate grownGate = new VoteGate(false, Set.copyOf(FIVE));
        grownGate.recordReply(
                createStatus("b", THREE, 1, 1, 5).setGateOpen(false).build());
        grownGate.recordReply(
                createStatus("c", THREE, 1, 1, 5).setGateOpen(false).build());

        grownGate.updatePhase(createStatus("a", THREE, 1, 1, 5).build());

        assertThat(grownGate.getFloor()).isEmpty();
        assertThat(grownGate.getBlockedBy()).contains("[d, e] of --peers");
    }

    @Test
    void restartedVoterJoinsTheOnlyOtherVoterThatRuns() {
        gate.recordReply(createStatus("b", THREE, 1, 1, 5).build());

        gate.updatePhase(createStatus("a", THREE, 1, 1, 5).build());

        KnownIssue.expectFailure(
                "One of three coordinators is down",
                () -> assertThat(gate.isOpen()).isTrue());
    }

    @Test
    void threeVotersDoNotWaitForOneSilentPeer() {
        VoteGate listingGate = new VoteGate(false, Set.of("a", "b", "c", "d", "e", "f"));
        for (String id : List.of("b", "c", "d", "e")) {
            listingGate.recordReply(
                    createStatus(id, THREE, 1, 1, 5).setGateOpen(false).build());
        }

        listingGate.updatePhase(createStatus("a", THREE, 1, 1, 5).build());

        assertThat(listingGate.isOpen()).isTrue();
    }

    @Test
    void promotedPeerMakesThreeVotersWaitForTheFifth() {
        VoteGate grownGate = new VoteGate(false, Set.copyOf(FIVE));
        grownGate.recordReply(
                createStatus("b", THREE, 1, 1, 5).setGateOpen(false).build());
        grownGate.recordReply(
                createStatus("c", THREE, 1, 1, 5).setGateOpen(false).build());
        grownGate.recordReply(
                createStatus("d", FIVE, 1, 1, 9).setGateOpen(false).build());

        grownGate.updatePhase(createStatus("a", THREE, 1, 1, 5).build());

        assertThat(grownGate.getFloor()).isEmpty();
        assertThat(grownGate.getBlockedBy()).contains("voters [e]");
    }

    @Test
    void listenerThatIsAheadOfEveryVoterIsNamed() {
        gate.recordReply(createStatus("b", THREE, 0, 0, 0).build());
        gate.recordReply(createStatus("c", THREE, 0, 0, 0).build());
        gate.recordReply(
                createStatus("listener", THREE, 2, 2, 31).setAppliedIndex(31).build());

        gate.updatePhase(createStatus("a", THREE, 2, 2, 30).build());

        assertThat(gate.getBlockedBy()).contains("node listener", "raft/");
    }

    @Test
    void refusesEverythingUntilBothOtherVotersHaveReplied() {
        gate.recordReply(createStatus("b", THREE, 4, 4, 10).setLeaderId("b").build());
        gate.updatePhase(createStatus("a", THREE, 4, 4, 10).build());

        assertThat(gate.isOpen()).isFalse();
        assertThat(gate.allowsAppend(9)).isFalse();
        assertThat(gate.allowsVote(true, 9, createPosition(9, 99))).isFalse();
        assertThat(gate.getBlockedBy()).contains("[c]");
    }

    @Test
    void votesAndAcknowledgesOnlyAboveTheFloor() {
        gate.recordReply(createStatus("b", THREE, 7, 3, 50).build());
        gate.recordReply(createStatus("c", THREE, 5, 4, 20).build());
        gate.updatePhase(createStatus("a", THREE, 2, 2, 5).build());

        assertThat(gate.getFloor()).contains(new VoteGate.Floor(7, createPosition(4, 20)));
        assertThat(gate.allowsAppend(6)).isFalse();
        assertThat(gate.allowsAppend(7)).isTrue();
        assertThat(gate.allowsVote(false, 7, createPosition(4, 20))).isFalse();
        assertThat(gate.allowsVote(true, 7, createPosition(4, 20))).isTrue();
        assertThat(gate.allowsVote(false, 8, createPosition(4, 19))).isFalse();
        assertThat(gate.allowsVote(false, 8, createPosition(3, 50))).isFalse();
        assertThat(gate.allowsVote(false, 8, createPosition(4, 20))).isTrue();
    }

    @Test
    void opensOnceBothTheTermAndTheLogReachTheFloor() {
        gate.recordReply(createStatus("b", THREE, 7, 4, 20).build());
        gate.recordReply(createStatus("c", THREE, 7, 4, 20).build());

        gate.updatePhase(createStatus("a", THREE, 6, 4, 20).build());
        assertThat(gate.isOpen()).isFalse();
        gate.updatePhase(createStatus("a", THREE, 7, 4, 19).build());
        assertThat(gate.isOpen()).isFalse();
        gate.updatePhase(createStatus("a", THREE, 7, 4, 20).build());
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void majorityOfFiveMustBeOpenAndIncludeTheLatestLeader() {
        PeerStatus local = createStatus("a", FIVE, 1, 1, 1).build();
        gate.recordReply(createStatus("b", FIVE, 3, 3, 9).setLeaderId("e").build());
        gate.recordReply(createStatus("c", FIVE, 3, 3, 9).setLeaderId("e").build());
        gate.recordReply(createStatus("d", FIVE, 2, 2, 8).setLeaderId("d").build());
        gate.updatePhase(local);
        assertThat(gate.getFloor()).as("the leader of term 3 is silent").isEmpty();

        gate.recordReply(createStatus("d", FIVE, 4, 4, 10).setLeaderId("d").build());
        gate.recordReply(createStatus("c", FIVE, 3, 3, 9).setGateOpen(false).build());
        gate.updatePhase(local);
        assertThat(gate.getFloor()).as("c is recovering too").isEmpty();

        gate.recordReply(createStatus("c", FIVE, 4, 4, 10).build());
        gate.updatePhase(local);
        assertThat(gate.getFloor()).contains(new VoteGate.Floor(4, createPosition(4, 10)));
    }

    @Test
    void floorFallsWhenItsOnlyCopyIsLost() {
        PeerStatus local = createStatus("a", THREE, 4, 4, 9).build();
        gate.recordReply(createStatus("b", THREE, 4, 4, 11).build());
        gate.recordReply(createStatus("c", THREE, 4, 4, 10).build());
        gate.updatePhase(local);
        assertThat(gate.allowsVote(false, 5, createPosition(4, 10))).isFalse();

        gate.discardReply("b");
        gate.updatePhase(local);
        assertThat(gate.allowsVote(false, 5, createPosition(4, 10)))
                .as("while b is down")
                .isFalse();

        gate.recordReply(createStatus("b", THREE, 0, 0, 0).build());
        gate.recordReply(createStatus("c", THREE, 5, 4, 10).build());
        gate.updatePhase(local);
        assertThat(gate.getFloor()).contains(new VoteGate.Floor(4, createPosition(4, 10)));
        assertThat(gate.allowsVote(false, 5, createPosition(4, 10))).isTrue();
        assertThat(gate.isOpen()).isFalse();
    }

    @Test
    void votersComeFromTheMostRecentLog() {
        gate.recordReply(createStatus("b", THREE, 2, 2, 30).build());
        gate.updatePhase(createStatus("a", List.of("a"), 1, 1, 5).build());

        assertThat(gate.getFloor()).isEmpty();
    }

    @Test
    void diskOfASingleVoterWaitsForTheConfiguredPeers() {
        VoteGate grownGate = new VoteGate(false, Set.copyOf(THREE));
        PeerStatus local = createStatus("a", List.of("a"), 1, 1, 5).build();

        grownGate.updatePhase(local);
        assertThat(grownGate.getFloor()).isEmpty();
        assertThat(grownGate.getBlockedBy()).contains("[b, c] of --peers");

        grownGate.recordReply(createStatus("b", THREE, 1, 1, 30).build());
        grownGate.recordReply(createStatus("c", THREE, 1, 1, 30).build());
        grownGate.updatePhase(local);
        assertThat(grownGate.getFloor()).contains(new VoteGate.Floor(1, createPosition(1, 30)));
        assertThat(grownGate.isOpen()).isFalse();
    }

    @Test
    void twoOldDisksAmongFiveWaitForTheConfiguredPeers() {
        VoteGate grownGate = new VoteGate(false, Set.copyOf(FIVE));
        grownGate.recordReply(
                createStatus("b", List.of("a", "b"), 1, 1, 5).setGateOpen(false).build());

        grownGate.updatePhase(createStatus("a", List.of("a", "b"), 1, 1, 5).build());

        assertThat(grownGate.getFloor()).isEmpty();
    }

    @Test
    void singleVoterStartsOnceThePeersThatAreNotYetAddedHaveReplied() {
        VoteGate growingGate = new VoteGate(false, Set.copyOf(THREE));
        growingGate.recordReply(createStatus("b", THREE, 0, 0, 0).build());
        growingGate.recordReply(createStatus("c", THREE, 0, 0, 0).build());

        growingGate.updatePhase(createStatus("a", List.of("a"), 1, 1, 5).build());

        assertThat(growingGate.isOpen()).isTrue();
    }

    @Test
    void removedPeersAreNotAwaitedWhileTheVotersAreAMajority() {
        VoteGate shrunkGate = new VoteGate(false, Set.copyOf(FIVE));
        shrunkGate.recordExpiredNodes(Set.of("d", "e"));
        shrunkGate.recordReply(createStatus("b", THREE, 1, 1, 5).build());
        shrunkGate.recordReply(createStatus("c", THREE, 1, 1, 5).build());

        shrunkGate.updatePhase(createStatus("a", THREE, 1, 1, 5).build());

        assertThat(shrunkGate.isOpen()).isTrue();
    }

    @Test
    void oldDiskOfASingleVoterDoesNotLowerTheFloorWhenItsPeersFallSilent() {
        PeerStatus local = createStatus("a", List.of("a"), 2, 1, 5).build();
        gate.recordReply(createStatus("b", THREE, 2, 2, 30).build());
        gate.recordReply(createStatus("c", THREE, 2, 2, 30).build());
        gate.updatePhase(local);

        gate.discardReply("b");
        gate.discardReply("c");
        gate.updatePhase(local);

        assertThat(gate.getFloor()).contains(new VoteGate.Floor(2, createPosition(2, 30)));
        assertThat(gate.isOpen()).isFalse();
    }

    @Test
    void configurationThatVanishedWithItsOnlyCopyNamesNoVoter() {
        gate.recordReply(createStatus("b", FIVE, 2, 2, 31).build());
        gate.recordReply(createStatus("c", THREE, 2, 2, 30).build());

        gate.recordReply(createStatus("b", THREE, 0, 0, 0).build());
        gate.updatePhase(createStatus("a", THREE, 2, 2, 30).build());

        assertThat(gate.isOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30, true", "31, false"})
    void entryOfAListenerAloneRaisesTheFloorOnlyIfItWasApplied(long appliedIndex, boolean expectedOpen) {
        gate.recordReply(createStatus("b", THREE, 2, 2, 30).build());
        gate.recordReply(createStatus("c", THREE, 2, 2, 30).build());
        gate.recordReply(createStatus("listener", THREE, 2, 2, 31)
                .setAppliedIndex(appliedIndex)
                .build());

        gate.updatePhase(createStatus("a", THREE, 2, 2, 30).build());

        assertThat(gate.isOpen()).isEqualTo(expectedOpen);
    }

    @Test
    void resetGateNeedsNewRepliesAndDoesNotBootstrapAgain() {
        VoteGate bootstrapGate = new VoteGate(true, Set.of("a"));
        PeerStatus empty = createStatus("a", List.of("a"), 0, 0, 0).build();
        bootstrapGate.updatePhase(empty);
        assertThat(bootstrapGate.isOpen()).isTrue();

        bootstrapGate.reset(/* hasClusterFormed= */ true);
        assertThat(bootstrapGate.allowsAppend(9)).isFalse();
        bootstrapGate.updatePhase(empty);
        assertThat(bootstrapGate.isOpen()).isFalse();
    }

    @Test
    void bootstrapHasNoEffectAfterAProbeFromANodeWithALog() {
        VoteGate bootstrapGate = new VoteGate(true, Set.of("a"));
        bootstrapGate.recordLogHolder("d");

        bootstrapGate.updatePhase(createStatus("a", List.of("a"), 0, 0, 0).build());

        assertThat(bootstrapGate.isOpen()).isFalse();
        assertThat(bootstrapGate.getBlockedBy()).contains("node d");
    }

    /** The voters d and e have the log, and are unreachable. The founders receive the same as at the cluster's first start. */
    @Test
    void emptyFoundersOfAGrownClusterFormNoNewOne() {
        VoteGate bootstrapGate = new VoteGate(true, Set.copyOf(THREE));
        for (String id : List.of("b", "c")) {
            bootstrapGate.recordReply(
                    createStatus(id, THREE, 0, 0, 0).setGateOpen(false).build());
        }

        bootstrapGate.updatePhase(createStatus("a", THREE, 0, 0, 0).build());

        KnownIssue.expectFailure(
                "All founders of a grown cluster",
                () -> assertThat(bootstrapGate.isOpen()).isFalse());
    }

    @Test
    void discardedReplyDoesNotCount() {
        gate.recordReply(createStatus("b", THREE, 1, 1, 1).build());
        gate.discardReply("b");
        gate.recordReply(createStatus("c", THREE, 1, 1, 1).build());
        gate.updatePhase(createStatus("a", THREE, 1, 1, 1).build());

        assertThat(gate.getFloor()).isEmpty();
    }

    @Test
    void bootstrapHasNoEffectIfAnyVoterHasALog() {
        VoteGate bootstrapGate = new VoteGate(true, Set.of("a"));
        bootstrapGate.recordReply(createStatus("b", THREE, 0, 0, 0).build());
        bootstrapGate.recordReply(createStatus("c", THREE, 1, 1, 0).build());
        bootstrapGate.updatePhase(createStatus("a", THREE, 1, 0, 0).build());

        assertThat(bootstrapGate.isOpen()).isFalse();
        assertThat(bootstrapGate.allowsVote(false, 2, createPosition(0, 0))).isFalse();
    }

    private static PeerStatus.Builder createStatus(
            String id, List<String> voters, long term, long lastTerm, long lastIndex) {
        return PeerStatus.newBuilder()
                .setId(id)
                .setGateOpen(true)
                .setTerm(term)
                .setLastEntry(createPosition(lastTerm, lastIndex))
                .setMembership(Membership.newBuilder().addAllVoters(voters));
    }

    private static LogPosition createPosition(long term, long index) {
        return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
    }
}
