package io.epochsink.writer;

import static io.epochsink.writer.ClientFixture.appendRecords;
import static io.epochsink.writer.ClientFixture.createRefusal;
import static io.epochsink.writer.ClientFixture.createRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Directory;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.WriterMessage;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final ClientFixture fixture = new ClientFixture();
    private final ScriptedNode owner = fixture.owner;

    @Test
    void streamStartsWithHelloWatchJobAndJoin() {
        assertThat(owner.received)
                .extracting(WriterMessage::getBodyCase)
                .containsExactly(
                        WriterMessage.BodyCase.HELLO, WriterMessage.BodyCase.WATCH_JOB, WriterMessage.BodyCase.JOIN);
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(1);
    }

    @Test
    void writersThatJoinedAtDifferentTimesRepeatTheirJoinsTogether() {
        for (int index = 0; index < 9; index++) {
            fixture.loop.advance(Duration.ofMillis(100));
            fixture.client.startWriter(ClientFixture.JOB_NAME, "other-" + index, assignment -> {});
        }
        List<Integer> joinCounts = new ArrayList<>();

        for (int step = 0; step < 300; step++) {
            fixture.loop.advance(Duration.ofMillis(10));
            joinCounts.add(owner.getJoins().size());
        }

        assertThat(joinCounts).containsOnly(10, 20);
    }

    /** RisingWave issue 26641. */
    @Test
    void handshakeSlowerThanTheJoinTimeoutLeavesOneSessionAndFewAttempts() {
        fixture.loop.advance(Duration.ofMinutes(1));

        assertThat(owner.streamCount).isEqualTo(1);
        assertThat(owner.getJoins())
                .hasSizeBetween(2, 8)
                .containsOnly(owner.getJoins().get(0));

        fixture.sendAlign(fixture.createAlign(1, 1, Map.of()));
        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_LATE_JOIN).setJoinSequence(1));
        int joinCount = owner.getJoins().size();
        fixture.loop.advance(Duration.ofMinutes(2));

        assertThat(fixture.writer.getStatistics().isMember()).isTrue();
        assertThat(owner.getJoins()).hasSize(joinCount);
    }

    @Test
    void roundOpenedRaisesTheSequenceOfAMemberButNotOfAJoiningWriter() {
        fixture.completeRound(1, 1, Map.of());
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(1);

        fixture.openRound(2);
        fixture.openRound(3);

        assertThat(owner.getJoins()).extracting(Join::getSequence).containsExactly(1L, 1L, 2L, 2L);
        assertThat(owner.getLastJoin().getRound()).isEqualTo(createRound(3));
    }

    @Test
    void alignForAnEarlierSequenceOrAMemberIsIgnored() {
        Align.Builder late = fixture.createAlign(1, 1, Map.of(0, 0L));
        fixture.sendAlign(late);
        fixture.sendAlign(late);
        fixture.openRound(2);
        fixture.sendAlign(late);

        assertThat(fixture.assignments).hasSize(1);
        assertThat(fixture.writer.getStatistics().isMember()).isFalse();
    }

    @Test
    void alignOfACoordinatorFromBeforeThePreviousReleaseIsIgnored() {
        fixture.sendAlign(fixture.createAlign(1, 1, Map.of(0, 0L)).clearStateVersion());

        assertThat(fixture.assignments).isEmpty();
        assertThat(fixture.writer.getStatistics().isMember()).isFalse();
    }

    @Test
    void progressOfAnotherRoundIsIgnored() {
        fixture.completeRound(2, 1, Map.of(0, 0L));
        fixture.sendProgress(2, 1, 0);

        fixture.sendProgress(1, 2, 1);

        assertThat(owner.getReports()).hasSize(1);
        assertThat(fixture.writer.getStatistics().savedEpoch()).isZero();
    }

    @Test
    void refusedWriterLosesItsSlicesAndRetriesWithoutARound() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        CompletableFuture<Void> saved = slice.whenSaved(0);
        fixture.openRound(2);
        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_SURPLUS).setJoinSequence(2));
        owner.received.clear();

        assertThat(fixture.revokedSlices).containsExactly(slice);
        assertThat(slice.tryAppend(0, Payload.ofJson("{}"))).isEqualTo(AppendResult.REVOKED);
        assertThatThrownBy(saved::join).hasCauseInstanceOf(SliceRevokedException.class);
        fixture.loop.advance(Duration.ofMillis(29_999));
        assertThat(owner.getJoins()).isEmpty();
        fixture.loop.advance(Duration.ofMillis(1));
        assertThat(owner.getLastJoin().hasRound()).isFalse();
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(2);
    }

    @Test
    void reconnectedMemberKeepsItsSlicesIfARoundOpensAndLosesThemOtherwise() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        reconnectAndRefuse(2);
        fixture.completeRound(2, 1, Map.of(0, 0L));
        fixture.loop.advance(Duration.ofSeconds(10));
        assertThat(slice.isRevoked()).isFalse();

        reconnectAndRefuse(3);
        fixture.loop.advance(Duration.ofSeconds(10));
        assertThat(fixture.revokedSlices).containsExactly(slice);
    }

    @Test
    void refusalOfAnotherRoundDoesNotDisturbAMember() {
        fixture.completeRound(2, 1, Map.of());

        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_WRONG_ROUND).setRound(createRound(1)));
        assertThat(fixture.writer.getStatistics().isMember()).isTrue();

        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_WRONG_ROUND).setRound(createRound(2)));
        assertThat(fixture.writer.getStatistics().isMember()).isFalse();
    }

    @Test
    void staleCoordinatorCannotRewindBelowASavedEpoch() {
        SliceWriter slice = fixture.completeRound(1, 7, Map.of(0, 100L)).get(0);
        fixture.openRound(2);
        fixture.sendAlign(fixture.createAlign(2, 6, Map.of(0, 90L)));
        fixture.sendProgress(2, 6, 5);
        fixture.loop.advance(Duration.ofSeconds(1));

        assertThat(fixture.assignments).hasSize(1);
        assertThat(slice.getNextOffset()).isEqualTo(100);
        assertThat(owner.getReports()).isEmpty();
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(3);

        fixture.sendAlign(fixture.createAlign(3, 1, Map.of(0, 0L)).setJobUuid("recreated"));
        assertThat(fixture.getLastAssignment().newSlices().get(0).getNextOffset())
                .isZero();
    }

    @Test
    void laterTermRewindsBelowASavedEpochAfterTheTableWasRestored() {
        fixture.completeRound(1, 7, Map.of(0, 100L));
        fixture.openRound(2);

        fixture.sendAlign(fixture.createAlign(2, 6, Map.of(0, 90L))
                .setRound(createRound(1).toBuilder().setTerm(9)));

        assertThat(fixture.getLastAssignment().newSlices().get(0).getNextOffset())
                .isEqualTo(90);
        assertThat(fixture.writer.getStatistics().savedEpoch()).isEqualTo(5);
    }

    @Test
    void recordsThatARestoreLostAreUnsavedEvenIfTheLogStillHasThem() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 3, 10);
        fixture.sendProgress(1, 1, 0);
        appendRecords(slice, 3, 10);
        fixture.sendProgress(1, 1, 1);
        fixture.openRound(2);

        fixture.sendAlign(fixture.createAlign(2, 1, Map.of(0, 0L))
                .setRound(createRound(1).toBuilder().setTerm(9)));

        assertThat(fixture.getLastAssignment().slices().get(0).getSavedOffset()).isZero();
    }

    @Test
    void repeatedTermRewindsBelowASavedEpochOnlyInASecondRound() {
        fixture.completeRound(1, 7, Map.of(0, 100L));
        fixture.openRound(2);
        RoundId.Builder round = createRound(1).toBuilder().setIncarnation("restored");

        fixture.sendAlign(fixture.createAlign(2, 6, Map.of(0, 90L)).setRound(round));
        fixture.loop.advance(Duration.ofSeconds(1));
        assertThat(fixture.assignments).hasSize(1);

        fixture.sendAlign(fixture.createAlign(2, 6, Map.of(0, 90L)).setRound(round.setNumber(2)));
        assertThat(fixture.getLastAssignment().newSlices().get(0).getNextOffset())
                .isEqualTo(90);
    }

    @Test
    void writerFollowsTheHighestTermAmongOpenStreams() {
        ScriptedNode successor = fixture.otherNode;
        fixture.completeRound(1, 1, Map.of(0, 0L));
        owner.deliverMessage(CoordinatorMessage.newBuilder()
                .setDirectory(Directory.newBuilder().addAddresses(owner.address).addAddresses(successor.address)));
        successor.sendWelcome();
        successor.sendOwner(2, successor);
        owner.sendOwner(1, owner);
        fixture.sendProgress(1, 1, 0);

        assertThat(successor.getJoins()).extracting(Join::getSequence).containsExactly(2L);
        assertThat(owner.getReports()).isEmpty();

        successor.resetStream();
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(3);
    }

    /** Restored coordinator state grants a term again, so a late announcement can precede the term itself. */
    @Test
    void memberJoinsWhenTheOwnerRepeatsATermThatIsNewerThanItsRound() {
        owner.sendOwner(2, owner);
        fixture.completeRound(1, 1, Map.of(0, 0L));
        long sequence = owner.getLastJoin().getSequence();

        owner.sendOwner(2, owner);

        assertThat(owner.getLastJoin().getSequence()).isGreaterThan(sequence);
    }

    @Test
    void silentStreamIsReplacedAfterTheSessionTimeout() {
        owner.isSilent = true;
        fixture.loop.advance(ScriptedNode.SESSION_TIMEOUT.minusMillis(1));
        assertThat(owner.hasStream()).isTrue();
        assertThat(owner.heartbeatCount).isEqualTo(4);

        fixture.loop.advance(Duration.ofSeconds(1));
        assertThat(owner.streamCount).isEqualTo(2);
    }

    @Test
    void pauseOfTheWriterIsNotSilenceOfTheNode() {
        owner.isSilent = true;
        fixture.pausedTime = Duration.ofMinutes(1);
        fixture.loop.advance(ScriptedNode.HEARTBEAT_INTERVAL.multipliedBy(2));

        assertThat(owner.streamCount).isEqualTo(1);
        assertThat(owner.hasStream()).isTrue();
    }

    @Test
    void failJobIsRepeatedInEachRoundUntilTheJobIsStopped() {
        fixture.writer.failJob("file replaced");
        fixture.completeRound(1, 1, Map.of());
        fixture.completeRound(2, 1, Map.of());
        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_JOB_STOPPED).setJoinSequence(2));
        fixture.completeRound(3, 1, Map.of());

        assertThat(owner.selectMessages(WriterMessage::hasFailJob, WriterMessage::getFailJob))
                .extracting(FailJob::getRound)
                .containsExactly(createRound(1), createRound(2));
    }

    /** The writer has missed the refusal that said that the job is stopped. */
    @Test
    void failJobIsNotRepeatedAfterTheJobWasResumed() {
        fixture.completeRound(1, 1, Map.of());
        fixture.writer.failJob("file truncated");
        fixture.loop.runDueTasks();

        fixture.openRound(2);
        fixture.sendAlign(fixture.createAlign(2, 1, Map.of()).setLastFailedRoundNumber(1));

        assertThat(owner.selectMessages(WriterMessage::hasFailJob, WriterMessage::getFailJob))
                .extracting(FailJob::getRound)
                .containsExactly(createRound(1));
    }

    @Test
    void failureAfterTheResumptionIsSent() {
        fixture.completeRound(1, 1, Map.of());
        fixture.openRound(2);
        fixture.writer.failJob("file truncated");
        fixture.loop.runDueTasks();

        fixture.sendAlign(fixture.createAlign(2, 1, Map.of()).setLastFailedRoundNumber(1));

        assertThat(owner.selectMessages(WriterMessage::hasFailJob, WriterMessage::getFailJob))
                .extracting(FailJob::getRound)
                .containsExactly(createRound(2));
    }

    /** Another node has announced the term first, so the coordinator of the previous term has answered the Join. */
    @Test
    void refusedWriterJoinsWhenTheOwnerAnnouncesItsTerm() {
        owner.sendOwner(2, owner);
        fixture.sendRefusal(createRefusal(RefusalCode.REFUSAL_CODE_JOB_STOPPED)
                .setJoinSequence(owner.getLastJoin().getSequence()));
        owner.received.clear();

        owner.sendOwner(2, owner);

        assertThat(owner.getJoins()).hasSize(1);
    }

    @Test
    void closeSavesWhatWasAppendedAndThenLeaves() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 3, 10);

        CompletableFuture<Boolean> closed = fixture.writer.close(Duration.ofSeconds(20));
        fixture.sendProgress(1, 1, 0);
        assertThat(slice.tryAppend(3, Payload.ofJson("{}"))).isEqualTo(AppendResult.REVOKED);
        assertThat(owner.received).noneMatch(WriterMessage::hasLeave);
        fixture.sendProgress(1, 1, 1);

        assertThat(closed).isCompletedWithValue(true);
        assertThat(owner.received).last().matches(WriterMessage::hasLeave);
    }

    @Test
    void closeLeavesAfterItsTimeoutAndTheIdCanBeStartedAgain() {
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 0L)).get(0), 3, 10);
        assertThatThrownBy(() -> fixture.client.startWriter(ClientFixture.JOB_NAME, ClientFixture.WRITER_ID, fixture))
                .hasMessageContaining("already runs");

        CompletableFuture<Boolean> closed = fixture.writer.close(Duration.ofSeconds(2));
        fixture.loop.advance(Duration.ofSeconds(2));
        assertThat(closed).isCompletedWithValue(false);

        fixture.client.startWriter(ClientFixture.JOB_NAME, ClientFixture.WRITER_ID, fixture);
        fixture.loop.advance(Duration.ZERO);
        assertThat(owner.received).last().matches(WriterMessage::hasWatchJob);
        owner.sendOwner(1, owner);
        assertThat(fixture.completeRound(2, 1, Map.of(0, 0L)).get(0).getNextOffset())
                .isEqualTo(3);
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(2);
    }

    @Test
    void clientReleasesTheSlicesOfAJobWhoseLastWriterHasClosed() {
        var unused = fixture.writer.close(Duration.ZERO);
        fixture.loop.advance(Duration.ofSeconds(1));
        List<WeakReference<SliceWriter>> slices = new ArrayList<>();
        List<Writer> writers = Lists.newArrayList(fixture.client.startWriter(
                ClientFixture.JOB_NAME,
                ClientFixture.WRITER_ID,
                assignment -> slices.add(new WeakReference<>(assignment.slices().get(0)))));
        fixture.loop.advance(Duration.ZERO);
        owner.sendOwner(1, owner);
        fixture.sendAlign(fixture.createAlign(1, 1, Map.of(0, 0L)));

        unused = writers.remove(0).close(Duration.ZERO);
        fixture.loop.advance(Duration.ofMinutes(1));
        System.gc();

        assertThat(slices).singleElement().matches(slice -> slice.get() == null);
    }

    @Test
    void writerWhoseListenerBlocksQueuesBoundedCallbacksAndRejoinsAfterwards() {
        fixture.completeRound(1, 1, Map.of(0, 0L));
        int joinCount = owner.getJoins().size();
        fixture.isListenerBlocked = true;

        for (long epoch = 1; epoch <= 3_000; epoch++) {
            fixture.sendProgress(1, epoch, epoch - 1);
            fixture.sendRefusal(ClientFixture.createRefusal(RefusalCode.REFUSAL_CODE_LATE_JOIN));
        }
        fixture.loop.advance(Duration.ofMinutes(1));

        assertThat(fixture.blockedCallbacks).hasSizeLessThan(1_100);
        assertThat(owner.getJoins()).hasSize(joinCount);
        fixture.isListenerBlocked = false;
        fixture.blockedCallbacks.forEach(Runnable::run);
        fixture.loop.advance(Duration.ofSeconds(30));
        assertThat(owner.getJoins()).hasSizeGreaterThan(joinCount);
    }

    private void reconnectAndRefuse(long expectedSequence) {
        owner.resetStream();
        fixture.loop.advance(Duration.ofSeconds(1));
        owner.sendWelcome();
        owner.sendOwner(1, owner);
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(expectedSequence);
        fixture.sendRefusal(
                createRefusal(RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND).setJoinSequence(expectedSequence));
    }
}
