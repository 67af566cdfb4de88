package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.metadata.MissingEpochs.Evidence;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient.FaultHandle;
import io.epochsink.tablesim.api.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackAcceptanceTest extends SimulatedTableTest {
    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "1, false"})
    void acceptanceOutlivesARequestThatWasBuiltBeforeIt(int earlierEpochCount, boolean isAccepted) {
        TestJob unaffected = fixture.startJob(committer, TestJob.createSpec("unaffected"));
        TestJob job = startJob();
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        committer.commitEpochs(unaffected, earlierEpochCount);
        CommitRequest request = committer.buildRequest(unaffected.toBatch(unaffected.prepareEpoch()));

        if (isAccepted) {
            fixture.loadTable().updateProperties().remove(Lineage.PROPERTY).commit();
        }
        committer.sendRequest(request);
        fixture.appendExternalRow(1);
        replaceCommitter();
        committer.commitEpochs(unaffected, 2);

        assertThat(committer.loadWatermark(job).isRolledBack()).isNotEqualTo(isAccepted);
    }

    @Test
    void acceptanceOutlivesAnEarlierRequestWithoutAMetadataLog() {
        TestJob unaffected = fixture.startJob(committer, TestJob.createSpec("unaffected"));
        TestJob job = startJob();
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        CommitRequest request = committer.buildRequest(unaffected.toBatch(unaffected.prepareEpoch()));
        assertThat(committer.acceptRollback(targetId)).isEmpty();
        assertThat(committer.sendRequest(request)).isInstanceOf(CallOutcome.Conflict.class);
        fixture.deleteEarlierVersions();

        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @Test
    void overwrittenRemovalOfTheLineageLeavesTheJobStoppedWithoutAMetadataLog() {
        TestJob job = startJob();
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        CommitRequest request = committer.buildRequest(new CommitIntent.Fence(Map.of()));
        fixture.loadTable().updateProperties().remove(Lineage.PROPERTY).commit();
        assertThat(committer.sendRequest(request)).isInstanceOf(CallOutcome.Acknowledged.class);
        fixture.deleteEarlierVersions();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        assertThat(committer.acceptRollback(targetId)).isEmpty();
        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceRecordsTheLostEpochsAndTheirRows(boolean removesLineage) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 3);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        String jobUuid = job.getState().getUuid();
        assertThat(committer.loadTable().isAcceptedAsLost(jobUuid, 3)).isFalse();

        if (removesLineage) {
            fixture.loadTable().updateProperties().remove(Lineage.PROPERTY).commit();
        } else {
            assertThat(committer.acceptRollback(targetId)).isEmpty();
        }
        assertThat(committer.loadTable().isAcceptedAsLost(jobUuid, 3)).isTrue();
        committer.commitEpochs(job, 2);

        assertThat(listLostEpochs()).containsExactly(new MissingEpochs("parcels", jobUuid, 3, 5, Evidence.EXACT, 18L));
        assertThat(committer.loadTable().countLostRows(jobUuid, 2)).isEqualTo(18);
        assertThat(committer.loadTable().countLostRows(jobUuid, 5)).isZero();
        assertThat(fixture.readIds()).hasSize(24);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void failureNamesOneSnapshotWhileAnotherJobCommitsAndTheTargetExpires() {
        TestJob unaffected = fixture.startJob(committer, TestJob.createSpec("unaffected"));
        TestJob job = startJob();
        long targetId = committer.loadTable().getHeadSnapshotId();
        assertThat(committer.acceptRollback(targetId)).contains("no rollback to accept");
        committer.commitEpoch(job);
        long lostId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        committer.commitEpochs(unaffected, 2);
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(targetId)
                .deleteWith(location -> {})
                .commit();

        assertThat(fixture.auditTable())
                .get()
                .asString()
                .endsWith("table accept-rollback analytics.events " + targetId);
        assertThat(committer.acceptRollback(lostId)).contains("last moved to snapshot " + targetId);
        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        assertThat(committer.acceptRollback(targetId)).isEmpty();
        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @Test
    void acceptanceDoesNotCoverALaterRollback() {
        TestJob job = startJob();
        long firstId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        long secondId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(secondId).commit();
        assertThat(committer.acceptRollback(secondId)).isEmpty();

        fixture.loadTable().manageSnapshots().rollbackTo(firstId).commit();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isZero();
        assertThat(committer.acceptRollback(secondId)).contains("last moved to snapshot " + firstId);
        assertThat(committer.acceptRollback(firstId)).isEmpty();
        assertThat(listLostEpochs()).extracting(MissingEpochs::rowCount).containsExactly(12L);
    }

    /** Epochs 1 to 3 precede the first rollback, and epoch 4 follows its acceptance. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "1, 1", "1, 2", "1, 3"})
    void rollbackPastAnAcceptanceNamesAllAbsentEpochs(int firstTargetEpoch, int lastKeptEpoch) {
        TestJob job = startJob();
        List<Long> snapshotIds = new ArrayList<>(List.of(committer.loadTable().getHeadSnapshotId()));
        for (int epoch = 1; epoch <= 3; epoch++) {
            committer.commitEpoch(job);
            snapshotIds.add(committer.loadTable().getHeadSnapshotId());
        }
        for (long targetId : List.of(snapshotIds.get(firstTargetEpoch), snapshotIds.get(lastKeptEpoch))) {
            fixture.loadTable().manageSnapshots().setCurrentSnapshot(targetId).commit();
            assertThat(committer.acceptRollback(targetId)).isEmpty();
            if (job.getCheckpoint().getEpoch() == 3) {
                committer.commitEpoch(job);
            }
        }

        assertThat(listLostEpochs())
                .containsExactly(new MissingEpochs(
                        "parcels",
                        job.getState().getUuid(),
                        lastKeptEpoch + 1,
                        4,
                        Evidence.EXACT,
                        6L * (4 - lastKeptEpoch)));
        assertThat(committer.loadWatermark(job).mayHaveEpochsOnMain()).isEqualTo(lastKeptEpoch > 0);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void requestCountOfAnAcceptanceDoesNotGrowWithTheLostEpochs() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 40);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        long startCount = fixture.simulator.getCounters().get("get_requests");

        assertThat(committer.acceptRollback(targetId)).isEmpty();

        assertThat(fixture.simulator.getCounters().get("get_requests") - startCount)
                .isLessThan(20);
        assertThat(listLostEpochs()).extracting(MissingEpochs::rowCount).containsExactly(240L);
    }

    @Test
    void acceptanceReadsTheLedgersOfAllJobsAtOnce() throws Exception {
        List<TestJob> jobs = Stream.of("a", "b", "c")
                .map(name -> fixture.startJob(committer, TestJob.createSpec(name)))
                .toList();
        jobs.forEach(committer::commitEpoch);
        long targetId = committer.loadTable().getHeadSnapshotId();
        jobs.forEach(committer::commitEpoch);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        List<FaultHandle> holds = jobs.stream()
                .map(job -> fixture.simulator.addFault(
                        Fault.hold(Target.GET).forSubstring(job.getState().getUuid() + "/0")))
                .toList();

        CompletableFuture<String> refusal = CompletableFuture.supplyAsync(() -> committer.acceptRollback(targetId));
        for (FaultHandle hold : holds) {
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
        }
        holds.forEach(FaultHandle::close);

        assertThat(refusal.join()).isEmpty();
        assertThat(listLostEpochs()).extracting(MissingEpochs::rowCount).containsExactly(6L, 6L, 6L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uncommittedAttemptOfTheLastKeptEpochIsNotCounted(boolean isCommittedEntryTrimmed) {
        TestJob job = startJob();
        var unused = job.prepareEmptyEpoch();
        job.rewindTo(Checkpoint.getDefaultInstance());
        committer.commitEpoch(job);
        String entryLocation = Ledger.getEntryLocation(job.getCheckpoint());
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 2);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        if (isCommittedEntryTrimmed) {
            Ledger.openAt(fixture.storage, entryLocation).writeFloor(2);
            fixture.storage.deleteObjects(List.of(entryLocation));
        }

        assertThat(committer.acceptRollback(targetId)).isEmpty();

        assertThat(listLostEpochs().get(0).rowCount()).isEqualTo(isCommittedEntryTrimmed ? null : 12L);
    }

    private List<MissingEpochs> listLostEpochs() {
        return ((LoadedTable) committer.loadTable()).getHistory().listLostEpochs();
    }
}
