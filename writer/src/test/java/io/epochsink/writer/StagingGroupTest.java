package io.epochsink.writer;

import static io.epochsink.writer.ClientFixture.WRITER_ID;
import static io.epochsink.writer.ClientFixture.appendRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.Progress;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagingStatus;
import io.epochsink.protocol.v1.StagingStep;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.writer.ClientFixture.StagedRecord;
import io.epochsink.writer.record.SchemaChangeException;
import io.epochsink.writer.staging.BadRecordException;
import io.epochsink.writer.staging.EpochStager;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two writers of one job in one client: the fixture's, and a peer. */
class StagingGroupTest implements WriterListener {
    private static final String PEER_ID = "w-1";

    private final ClientFixture fixture = new ClientFixture();
    private final ScriptedNode owner = fixture.owner;
    private final List<Assignment> peerAssignments = new ArrayList<>();
    private final List<SavedEpoch> peerSavedEpochs = new ArrayList<>();
    private final List<Integer> revokedCountsAtPeerAssignment = new ArrayList<>();
    private final Writer peer = fixture.client.startWriter(ClientFixture.JOB_NAME, PEER_ID, this);

    @Test
    void groupStagesOneFileAndEachWriterLearnsOfItsOwnRanges() {
        alignAndAppend(true, 2, 3);

        fixture.sendProgress(1, 1, 0);
        fixture.sendProgress(1, 1, 1);

        Report report = Iterables.getOnlyElement(owner.getReports());
        assertThat(Iterables.getOnlyElement(report.getFilesList()).getRowCount())
                .isEqualTo(5);
        assertThat(report.getPeerReportsList()).extracting(Report::getWriterId).containsExactly(PEER_ID);
        assertThat(fixture.savedEpochs.get(0).ranges()).isEqualTo(report.getRangesList());
        assertThat(peerSavedEpochs.get(0).ranges())
                .isEqualTo(report.getPeerReports(0).getRangesList());
        assertThat(peer.getStatistics().savedRecordCount()).isEqualTo(3);
    }

    @Test
    void eachWriterReportsForItselfIfTheCoordinatorFormsNoGroup() {
        alignAndAppend(false, 2, 3);

        fixture.sendProgress(1, 1, 0);

        assertThat(owner.getReports())
                .extracting(
                        Report::getWriterId, report -> report.getFiles(0).getRowCount(), Report::getPeerReportsCount)
                .containsExactly(tuple(WRITER_ID, 2L, 0), tuple(PEER_ID, 3L, 0));
    }

    @Test
    void stagerReceivesTheBudget() {
        List<StagingLimits> limits = new ArrayList<>();
        fixture.stager = request -> {
            limits.add(request.limits());
            return new CompletableFuture<>();
        };
        alignAndAppend(true, 1, 1);

        owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(1))
                        .setClosedEpoch(1)
                        .setBudget(FileBudget.newBuilder().setMaxFileCount(7).setMaxDescriptionBytes(900))));

        assertThat(limits)
                .extracting(StagingLimits::maxFileCount, StagingLimits::maxDescriptionBytes)
                .containsExactly(tuple(7, 900L));
    }

    @Test
    void writerThatWasOmittedIsServedFirstInTheNextEpoch() {
        fixture.maxStagedRecordCount = 2;
        alignAndAppend(true, 100, 2);

        fixture.sendProgress(1, 2, 0);

        assertThat(fixture.stagedRecords).extracting(StagedRecord::slice).containsExactly(0, 0, 1, 1);
    }

    @Test
    void byteLimitThatOneLogDoesNotNeedGoesToTheOther() {
        alignAndAppend(true, 0, 1);
        appendRecords(fixture.getLastAssignment().slices().get(0), 12, 1 << 20);

        fixture.sendProgress(1, 1, 0);

        assertThat(owner.getLastReport().getRanges(0).getRecordCount()).isEqualTo(4);
        assertThat(owner.getLastReport().getPeerReports(0).getRanges(0).getRecordCount())
                .isEqualTo(1);
    }

    @Test
    void groupReportsNothingAfterOneWriterHasLeft() {
        CompletableFuture<StagedEpoch> staging = new CompletableFuture<>();
        fixture.stager = request -> staging;
        alignAndAppend(true, 2, 3);
        fixture.sendProgress(1, 1, 0);

        var unused = peer.close(Duration.ZERO);
        fixture.sendProgress(1, 2, 0);

        assertThat(staging).isCancelled();
        assertThat(owner.getReports()).isEmpty();
    }

    @Test
    void stoppedGroupDoesNotReportAStagingThatItCouldNotCancel() {
        EpochStager stager = fixture.stager;
        CompletableFuture<StagedEpoch> staging = new CompletableFuture<>() {
            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                return false;
            }
        };
        List<StagedEpoch> results = new ArrayList<>();
        fixture.stager = request -> {
            results.add(stager.stageEpoch(request).join());
            return staging;
        };
        alignAndAppend(true, 2, 3);
        fixture.sendProgress(1, 1, 0);
        var unused = peer.close(Duration.ZERO);
        fixture.sendProgress(1, 2, 0);

        staging.complete(results.get(0));
        fixture.loop.runDueTasks();

        assertThat(owner.getReports()).isEmpty();
        assertThat(fixture.writer.getStatistics().stagedFileCount()).isZero();
    }

    @Test
    void stoppedGroupDoesNotPassForIdle() {
        alignAndAppend(true, 0, 0);
        var unused = peer.close(Duration.ZERO);
        fixture.loop.runDueTasks();

        owner.deliverJobMessage(CoordinatorMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRound(ClientFixture.createRound(1))
                        .setIsIdleProbe(true)));

        assertThat(owner.received).anyMatch(WriterMessage::hasRecordsWaiting);
    }

    @Test
    void groupThatLacksAWriterOfItsAlignReportsNothing() {
        Align.Builder align = createAlign(1, List.of(0), List.of(1));
        var unused = peer.close(Duration.ZERO);

        fixture.sendAlign(align);
        fixture.sendProgress(1, 1, 0);
        fixture.loop.advance(Duration.ofSeconds(1));

        assertThat(owner.getReports()).isEmpty();
    }

    @Test
    void badRecordIsReportedByTheWriterThatOwnsItsSlice() {
        fixture.stager = request -> CompletableFuture.failedFuture(new BadRecordException(1, 0, "not JSON"));
        alignAndAppend(true, 1, 1);

        fixture.sendProgress(1, 1, 0);

        assertThat(owner.selectMessages(
                        WriterMessage::hasFailJob,
                        message -> message.getFailJob().getWriterId()))
                .containsExactly(PEER_ID);
        assertThat(fixture.revokedSlices).isEmpty();
    }

    @Test
    void schemaIsRequestedOnceAndTheNextRoundStagesTheSameRecords() {
        var workingStager = fixture.stager;
        SchemaChangeException change = new SchemaChangeException("schema", "");
        fixture.stager = request -> CompletableFuture.failedFuture(change);
        alignAndAppend(true, 2, 3);

        fixture.sendProgress(1, 1, 0);
        assertThat(owner.selectMessages(
                        WriterMessage::hasRequestSchema,
                        message -> message.getRequestSchema().getSchemaJson()))
                .containsExactly(change.getSchemaJson());

        fixture.stager = workingStager;
        fixture.openRound(2);
        fixture.sendAlign(createAlign(2, List.of(0), List.of(1)));
        fixture.sendProgress(2, 1, 0);
        assertThat(Iterables.getOnlyElement(owner.getReports()).getFiles(0).getRowCount())
                .isEqualTo(5);
    }

    @Test
    void assignmentOfASlowLogIsNotAnnouncedAfterItsSliceHasMoved() {
        Align.Builder first = createAlign(1, List.of(0, 1), List.of(2));
        fixture.shouldBlockNextLogTask = true;
        fixture.sendAlign(first);
        fixture.sendAlign(createAlign(2, List.of(0), List.of(1, 2)));

        fixture.blockedLogTask.run();
        fixture.loop.runDueTasks();

        Assignment assignment = Iterables.getOnlyElement(fixture.assignments);
        assertThat(assignment.newSlices()).extracting(SliceWriter::getSlice).containsExactly(0);
        assertThat(fixture.revokedSlices).isEmpty();
        assertThat(Iterables.getLast(peerAssignments).slices())
                .extracting(SliceWriter::getSlice)
                .containsExactly(1, 2);
    }

    @Test
    void oldOwnerIsRevokedBeforeTheNewOwnerIsAssigned() {
        alignAndAppend(true, 0, 0);
        Align.Builder withoutFirstWriter =
                createAlign(2, List.of(), List.of(0, 1)).removeAssignments(0);
        fixture.shouldBlockNextLogTask = true;
        fixture.sendAlign(withoutFirstWriter);

        fixture.blockedLogTask.run();
        fixture.loop.runDueTasks();

        assertThat(revokedCountsAtPeerAssignment).containsExactly(0, 1);
    }

    @Test
    void uploadThatHangsIsReportedAsNotAdvancing() {
        fixture.stager = request -> {
            fixture.stageRecords(request);
            return new CompletableFuture<>();
        };
        alignAndAppend(true, 1, 1);

        fixture.sendProgress(1, 1, 0);
        fixture.loop.advance(Duration.ofSeconds(2));

        assertThat(owner.selectMessages(WriterMessage::hasStagingStatus, WriterMessage::getStagingStatus))
                .hasSize(2)
                .extracting(StagingStatus::getStep, StagingStatus::getIsAdvancing)
                .containsOnly(tuple(StagingStep.STAGING_STEP_UPLOADING, false));
    }

    @Test
    void uploadIsReportedAsThrottledForAtMostAMinute() {
        fixture.isStoreThrottling = true;
        fixture.stager = request -> {
            fixture.stageRecords(request);
            return new CompletableFuture<>();
        };
        alignAndAppend(true, 1, 1);

        fixture.sendProgress(1, 1, 0);
        fixture.loop.advance(Duration.ofSeconds(62));

        List<Boolean> throttledFlags = owner.selectMessages(
                WriterMessage::hasStagingStatus,
                message -> message.getStagingStatus().getIsThrottled());
        assertThat(throttledFlags).hasSize(62);
        assertThat(throttledFlags.subList(0, 59)).containsOnly(true);
        assertThat(throttledFlags.subList(60, 62)).containsOnly(false);
    }

    @Override
    public void onAssigned(Assignment assignment) {
        peerAssignments.add(assignment);
        revokedCountsAtPeerAssignment.add(fixture.revokedSlices.size());
    }

    @Override
    public void onSaved(SavedEpoch epoch) {
        peerSavedEpochs.add(epoch);
    }

    /** Gives slice 0 to the fixture's writer, and slice 1 to the peer. */
    private void alignAndAppend(boolean isGroup, int recordCount, int peerRecordCount) {
        fixture.sendAlign(createAlign(1, List.of(0), List.of(1)).setIsGroup(isGroup));
        appendRecords(fixture.getLastAssignment().slices().get(0), recordCount, 10);
        appendRecords(peerAssignments.get(0).slices().get(0), peerRecordCount, 10);
        fixture.loop.advance(Duration.ofMillis(100));
    }

    /** Opens the round, and returns an Align that answers both Joins. */
    private Align.Builder createAlign(long round, List<Integer> slices, List<Integer> peerSlices) {
        fixture.openRound(round);
        return fixture.createAlign(round, 1, Map.of())
                .setIsGroup(true)
                .setAssignments(0, createAssignment(WRITER_ID, slices))
                .addAssignments(createAssignment(PEER_ID, peerSlices).setMemberIndex(1));
    }

    private WriterAssignment.Builder createAssignment(String writerId, List<Integer> slices) {
        Join join = Iterables.getLast(
                Iterables.filter(owner.getJoins(), each -> each.getWriterId().equals(writerId)));
        WriterAssignment.Builder assignment =
                WriterAssignment.newBuilder().setWriterId(writerId).setJoinSequence(join.getSequence());
        slices.forEach(slice -> assignment.addSlices(slice).addResumeOffsets(0));
        return assignment;
    }
}
