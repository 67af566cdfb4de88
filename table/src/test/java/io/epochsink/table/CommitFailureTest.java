package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.Watermark;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the catalog and of other clients that users of comparable systems have reported. */
class CommitFailureTest extends SimulatedTableTest {
    enum RecoveryStep {
        BEFORE_LOAD,
        AFTER_FENCE_BUILT,
        AFTER_FENCE_SENT,
        AFTER_EPOCH_BUILT,
        AFTER_EPOCH_SENT
    }

    @ParameterizedTest
    @EnumSource
    void heldCommitOfDeadCommitterLandsOnceAtAnyRecoveryStep(RecoveryStep step) throws Exception {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        var hold = fixture.simulator.addFault(Fault.hold(Target.COMMIT).withMaxCount(1));
        CompletableFuture<CallOutcome> held = committer.store().sendRequest(committer.buildRequest(job.toBatch(epoch)));
        hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
        replaceCommitter();
        Consumer<RecoveryStep> releaseAt = current -> {
            if (current == step) {
                hold.close();
                held.join();
            }
        };

        releaseAt.accept(RecoveryStep.BEFORE_LOAD);
        CommitRequest fence = committer.buildRequest(new CommitIntent.Fence(Map.of()));
        releaseAt.accept(RecoveryStep.AFTER_FENCE_BUILT);
        committer.sendRequest(fence);
        releaseAt.accept(RecoveryStep.AFTER_FENCE_SENT);
        if (committer.buildResult(job.toBatch(epoch)) instanceof BuildResult.Built built) {
            releaseAt.accept(RecoveryStep.AFTER_EPOCH_BUILT);
            committer.sendRequest(built.request());
            releaseAt.accept(RecoveryStep.AFTER_EPOCH_SENT);
        }

        assertThat(held).isDone();
        assertThat(committer.loadWatermark(job).matches(epoch.getCheckpoint())).isTrue();
        assertTableHolds(job);
    }

    static Stream<Fault> listResponseFaults() {
        return Stream.concat(
                Stream.of(409, 429, 500, 502, 503, 504).map(status -> Fault.error(Target.COMMIT, status)),
                Stream.of(Fault.error(Target.COMMIT, 503).withRetryAfterSeconds(1), Fault.reset(Target.COMMIT)));
    }

    @ParameterizedTest
    @MethodSource("listResponseFaults")
    void appliedCommitThatFailsKeepsItsFilesAndTheExternalCommit(Fault fault) throws Exception {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        CommitRequest request = committer.buildRequest(job.toBatch(epoch));
        var handle = fixture.simulator.addFault(fault.afterApplying().withMaxCount(1));

        CompletableFuture<CallOutcome> call = committer.store().sendRequest(request);
        TableFixture.repeatUntil(
                "the commit is applied",
                () -> {},
                () -> committer.loadWatermark(job).epoch() == 1);
        fixture.appendExternalRow(1);

        assertThat(call.join()).isNotEqualTo(new CallOutcome.Acknowledged());
        assertThat(handle.getTriggerCount()).isEqualTo(1);
        assertThat(committer.sendRequest(request)).isEqualTo(new CallOutcome.Conflict());
        assertThat(committer.loadWatermark(job).matches(epoch.getCheckpoint())).isTrue();
        assertTableHolds(job, 1L);
    }

    @Test
    void acknowledgedCommitThatIsNotAppliedLeavesTheWatermark() {
        TestJob job = startJob();
        PreparedEpoch epoch = job.prepareEpoch();
        fixture.simulator.addFault(Fault.skipApply().withMaxCount(1));

        committer.commitBatch(job.toBatch(epoch));

        assertThat(committer.loadWatermark(job).epoch()).isZero();
        committer.settleEpoch(job, epoch);
        assertTableHolds(job);
    }

    @Test
    void jobResumesAtItsWatermarkAfterSnapshotsExpireDownToOne() {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        fixture.appendExternalRow(1);
        fixture.appendExternalRow(2);
        fixture.loadTable().rewriteManifests().clusterBy(file -> 0).commit();
        expireAllSnapshotsButHead();
        replaceCommitter();

        Watermark watermark = committer.loadWatermark(job);
        assertThat(watermark.isRolledBack()).isFalse();
        assertThat(committer
                        .store()
                        .readPosition(watermark, Checkpoint.getDefaultInstance())
                        .join()
                        .checkpoint())
                .isEqualTo(job.getCheckpoint());
        committer.commitEpoch(job);
        assertTableHolds(job, 1L, 2L);
    }

    @Test
    void fenceInvalidatesRequestOfLostCoordinatorState() {
        TestJob job = startJob();
        CommitRequest forgotten = committer.buildRequest(job.toBatch(job.prepareEpoch()));
        replaceCommitter();

        committer.commitFence();

        assertThat(committer.sendRequest(forgotten)).isEqualTo(new CallOutcome.Conflict());
        assertThat(fixture.readIds()).isEmpty();
    }

    @Test
    void lateRequestIsNotAppliedAfterRollbackToItsBase() {
        TestJob job = startJob();
        long base = committer.loadTable().getHeadSnapshotId();
        CommitRequest late = committer.buildRequest(job.toBatch(job.prepareEpoch()));
        committer.commitFence();
        fixture.loadTable().manageSnapshots().rollbackTo(base).commit();

        assertThat(committer.sendRequest(late)).isEqualTo(new CallOutcome.Conflict());
    }

    @Test
    void rollbackOfTenEpochsIsNamedAndCanBeUndone() {
        TestJob idle = fixture.startJob(committer, TestJob.createSpec("idle"));
        committer.commitEpoch(idle);
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        long second = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 10);
        long twelfth = committer.loadTable().getHeadSnapshotId();

        fixture.loadTable().manageSnapshots().rollbackTo(second).commit();
        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
        committer.commitFence();
        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
        assertThat(committer.loadWatermark(idle).isRolledBack()).isFalse();
        PreparedEpoch next = job.prepareEpoch();
        assertThat(committer.buildResult(job.toBatch(next)).toString()).contains("lacks epochs 3 to 12");
        assertThat(fixture.auditTable())
                .hasValueSatisfying(text -> assertThat(text).contains("lacks epochs 3 to 12"));

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(twelfth).commit();
        committer.commitBatch(job.toBatch(next));
        assertTableHolds(job, idle.ids.toArray(Long[]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackIsDetectedAfterOtherCommitsAndExpiry(boolean isCommitterRunning) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long first = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 2);

        fixture.loadTable().manageSnapshots().rollbackTo(first).commit();
        if (isCommitterRunning) {
            committer.commitEpoch(fixture.startJob(committer, TestJob.createSpec("other")));
        }
        fixture.appendExternalRow(1);
        fixture.appendExternalRow(2);
        expireAllSnapshotsButHead();
        replaceCommitter();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
    }

    @Test
    void operatorAcceptsRollbackByRemovingTheLineage() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long first = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(first).commit();
        committer.commitFence();

        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        committer.commitEpoch(job);

        job.ids.subList(6, 12).clear();
        assertTableHolds(job);
    }

    @Test
    void recreatedTableRefusesOldRequestsAndHasNoWatermark() {
        TestJob job = startJob();
        CommitIntent batch = job.toBatch(job.prepareEpoch());
        CommitRequest request = committer.buildRequest(batch);
        fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);
        assertThatThrownBy(() -> committer.loadTable().getLayout(job.getState().getSpec()))
                .hasMessageContaining("does not exist");

        fixture.warehouse.createOrValidateTable(job.getState().getSpec()).join();

        assertThat(committer.sendRequest(request)).isEqualTo(new CallOutcome.Conflict());
        assertThat(committer.loadTable().findWatermark(job.getName())).isEmpty();
        committer.commitBatch(
                new CommitIntent.Fence(Map.of(job.getName(), job.getState().getUuid())));
        assertThat(committer.buildResult(batch).toString()).contains("was recreated");
    }

    @Test
    void stagedFileThatOrphanCleanupRemovedDuringStallIsFound() {
        TestJob job = startJob();
        PreparedEpoch intact =
                job.prepareEpoch().toBuilder().setClosedAtUnixMs(0).build();
        PreparedEpoch damaged =
                job.prepareEpoch().toBuilder().setClosedAtUnixMs(0).build();
        String removed = job.getLastStagedLocations().get(1);
        fixture.storage.deleteObjects(List.of(removed));

        assertThat(committer.findMissingFile(job.toJobEpochs(intact))).isEmpty();
        committer.commitBatch(job.toBatch(intact));

        assertThat(committer.findMissingFile(job.toJobEpochs(damaged))).contains(removed);
    }

    private void expireAllSnapshotsButHead() {
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .commit();
        assertThat(fixture.loadTable().snapshots()).hasSize(1);
    }
}
