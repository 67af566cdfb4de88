package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.audit.AuditOptions;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.ledger.ReplayIndex;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.MainHistory;
import io.epochsink.table.metadata.ParentCounts;
import io.epochsink.table.metadata.ReplayWatermark;
import io.epochsink.table.metadata.Rollbacks;
import io.epochsink.table.metadata.TableLocations;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replayed batches count after another client has moved {@code main}. */
class ReplayRollbackTest extends SimulatedTableTest {
    private TestJob job;
    private long epochSnapshotId;
    private long replaySnapshotId;

    @BeforeEach
    void commitEpochAndReplay() {
        job = startJob();
        committer.commitEpoch(job);
        epochSnapshotId = getHeadId();
        committer.commitRequest(stageReplay());
        replaySnapshotId = getHeadId();
    }

    @Test
    void deadLettersOfAJobThatHasLostAllEpochsAreNotReplayed() {
        long fenceId = fixture.loadTable().snapshot(epochSnapshotId).parentId();
        fixture.loadTable().manageSnapshots().rollbackTo(fenceId).commit();
        assertThat(committer.acceptRollback(fenceId)).isEmpty();

        committer.commitRequest(stageReplay());
        assertThat(isReplayed()).isFalse();

        committer.commitEpoch(job);
        LoadedTable table = (LoadedTable) committer.loadTable();
        assertThat(table.lacksAllEpochsUpTo(job.getState().getUuid(), 1)).isTrue();
        assertThat(table.lacksAllEpochsUpTo(job.getState().getUuid(), 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cherryPickedBatchCountsUntilItsCopyIsRolledBack(boolean commitsBeforeCherryPick) {
        long baseId = rollBackAndDiverge();
        if (commitsBeforeCherryPick) {
            committer.commitFence();
        }
        assertThat(isReplayed()).isFalse();

        fixture.loadTable().manageSnapshots().cherrypick(replaySnapshotId).commit();
        long copyId = getHeadId();
        assertThat(isReplayed()).isTrue();

        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(replaySnapshotId)
                .expireSnapshotId(copyId)
                .deleteWith(location -> {})
                .commit();
        assertThat(isReplayed()).isTrue();

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(baseId).commit();
        assertThat(isReplayed()).isFalse();
    }

    @Test
    void replayedCountIsUnknownOnceABatchWasRolledBack() {
        String jobUuid = job.getState().getUuid();
        long rowCount =
                Long.parseLong(fixture.loadTable().currentSnapshot().summary().get("added-records"));
        assertThat(committer.loadTable().findReplayedCount(job.getName(), jobUuid))
                .hasValue(rowCount);

        rollBackAndDiverge();
        assertThat(committer.loadTable().findReplayedCount(job.getName(), jobUuid))
                .isEmpty();

        committer.commitRequest(stageReplay());
        assertThat(committer.loadTable().findReplayedCount(job.getName(), jobUuid))
                .isEmpty();
    }

    @Test
    void auditReportsTheRowsOfARolledBackBatch() {
        rollBackAndDiverge();
        List<String> lines = new ArrayList<>();

        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            TableAuditor auditor = new TableAuditor(catalog, fixture.storage, lines::add);
            assertThat(auditor.auditTable(TableFixture.TABLE)).isEmpty();
            assertThat(lines).anyMatch(line -> line.contains("NOT VERIFIED: a rollback has removed 1 replayed rows"));
            assertThat(auditor.auditTable(TableFixture.TABLE, new AuditOptions(OptionalLong.of(0), Duration.ZERO)))
                    .get()
                    .asString()
                    .contains("lacks 1 saved rows");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cherryPickCountsIfItExpiresBeforeTheNextCommit(boolean hasEarlierVersions) {
        rollBackAndDiverge();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().cherrypick(replaySnapshotId).commit();
        fixture.appendExternalRow(-1);
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
        if (!hasEarlierVersions) {
            fixture.deleteEarlierVersions();
        }

        assertThat(isReplayed()).isTrue();
        committer.commitEpochs(job, 2);
        assertThat(isReplayed()).isTrue();
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isEqualTo(hasEarlierVersions ? 0 : 1);
    }

    @Test
    void batchIsRefusedIfTheOneThatItRepeatsIsCherryPickedFirst() {
        rollBackAndDiverge();
        TableRequest repetition = stageReplay();
        fixture.loadTable().manageSnapshots().cherrypick(replaySnapshotId).commit();

        committer.commitRequest(repetition);

        assertThat(readHistory().batches()).hasSize(1);
    }

    @Test
    void tableKeepsAHundredRollbacksAndRepeatsNoBatchBeforeThem() {
        rollBackAndDiverge();
        committer.commitRequest(stageReplay());
        long baseId = getHeadId();
        Rollbacks rollbacks = Rollbacks.readFrom(loadMetadata());
        List<Lineage.Fork> forks = Collections.nCopies(100, rollbacks.forks().get(0));
        fixture.loadTable()
                .updateProperties()
                .set(Rollbacks.PROPERTY, JsonProperties.formatValue(new Rollbacks(forks, List.of(), null, null)))
                .commit();

        committer.commitFence();
        fixture.loadTable().manageSnapshots().rollbackTo(baseId).commit();
        committer.commitFence();

        assertThat(Rollbacks.readFrom(loadMetadata()).forks()).hasSize(100);
        assertThat(readHistory().batches())
                .extracting(ReplayLedger.Batch::isRolledBack)
                .containsExactly(false, true);
    }

    @Test
    void batchIsUndecidedAfterAnAcceptedReplacementOfMain() {
        long sequenceNumber = fixture.loadTable().currentSnapshot().sequenceNumber();
        fixture.appendExternalRow(-1);
        committer.commitFence();
        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isFalse();

        TableOperations operations = ((BaseTable) fixture.loadTable()).operations();
        operations.commit(
                operations.current(),
                TableMetadata.buildFrom(operations.current()).removeRef("main").build());
        fixture.appendExternalRow(-2);
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isTrue();

        committer.commitEpochs(job, 2);
        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void batchIsRolledBackOrUndecidedAfterMainIsReplacedByABranchWhoseStartHasExpired(boolean hasParentIds) {
        long sequenceNumber = fixture.loadTable().currentSnapshot().sequenceNumber();
        fixture.loadTable()
                .manageSnapshots()
                .createBranch("work", epochSnapshotId)
                .commit();
        fixture.loadTable().newFastAppend().toBranch("work").commit();
        committer.commitEpoch(job);
        removeSnapshot(epochSnapshotId);

        if (!hasParentIds) {
            fixture.loadTable().updateProperties().remove(ParentCounts.PROPERTY).commit();
        }
        acceptRollback(fixture.loadTable().snapshot("work").snapshotId());
        if (!hasParentIds) {
            fixture.deleteEarlierVersions();
        }
        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isNotEqualTo(hasParentIds);
        assertThat(isReplayed()).isNotEqualTo(hasParentIds);

        committer.commitEpochs(job, 2);
        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isNotEqualTo(hasParentIds);
        assertThat(isReplayed()).isNotEqualTo(hasParentIds);
    }

    @Test
    void batchCountsAfterARollbackToASnapshotWhoseParentAndChildHaveExpired() {
        long sequenceNumber = fixture.loadTable().currentSnapshot().sequenceNumber();
        fixture.appendExternalRow(-1);
        long externalId = getHeadId();
        committer.commitEpoch(job);
        long childId = getHeadId();
        committer.commitEpoch(job);
        removeSnapshot(replaySnapshotId);
        removeSnapshot(childId);

        acceptRollback(externalId);
        committer.commitEpochs(job, 2);

        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isFalse();
        assertThat(isReplayed()).isTrue();
    }

    @Test
    void batchCountsAfterARollbackToASnapshotOnWhichAnEpochWasCommitted() {
        long sequenceNumber = fixture.loadTable().currentSnapshot().sequenceNumber();
        fixture.appendExternalRow(-1);
        long externalId = getHeadId();
        committer.commitEpoch(job);
        removeSnapshot(replaySnapshotId);

        acceptRollback(externalId);
        committer.commitEpochs(job, 2);

        assertThat(loadMainHistory().isUndecided(sequenceNumber)).isFalse();
        assertThat(isReplayed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void batchIsNotRepeatedAfterAnUndoneRollbackWhoseTargetHasExpired(boolean commitsEpochBeforeUndo) {
        fixture.loadTable().manageSnapshots().rollbackTo(epochSnapshotId).commit();
        committer.commitFence();
        if (commitsEpochBeforeUndo) {
            committer.commitEpoch(job);
        }
        assertThat(isReplayed()).isFalse();

        fixture.loadTable()
                .manageSnapshots()
                .setCurrentSnapshot(replaySnapshotId)
                .commit();
        fixture.appendExternalRow(-1);
        removeSnapshot(replaySnapshotId);
        // Otherwise the replay is refused, because the table lacks an epoch.
        if (!commitsEpochBeforeUndo) {
            assertThat(isReplayed()).isTrue();
        }

        committer.commitFence();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        assertThat(isReplayed()).isTrue();
    }

    @Test
    void batchStaysRolledBackAfterAnotherClientsCommitAndExpiry() {
        fixture.loadTable().manageSnapshots().rollbackTo(epochSnapshotId).commit();
        committer.commitFence();
        long fenceId = getHeadId();
        fixture.appendExternalRow(-1);
        removeSnapshot(fenceId);
        assertThat(isReplayed()).isFalse();

        committer.commitFence();
        assertThat(isReplayed()).isFalse();
    }

    @Test
    void replayOfRelease020IsUnverifiedUnlessMainDescendsFromAConfirmation() {
        String location = TableLocations.readFrom(loadMetadata()).ledger() + "/replays/offsets.json";
        fixture.storage.putObject(
                location, "{\"format_version\":1,\"slices\":{\"0\":[[0,1]]}}".getBytes(StandardCharsets.UTF_8));
        fixture.loadTable()
                .updateProperties()
                .set(ReplayWatermark.PROPERTY_PREFIX + job.getName(), location)
                .commit();
        assertThat(isReplayed()).isTrue();
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isEqualTo(1);

        committer.commitRequest(createConfirmation("confirm"));
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isZero();

        fixture.loadTable().manageSnapshots().rollbackTo(epochSnapshotId).commit();
        committer.commitFence();
        removeSnapshot(replaySnapshotId);
        assertThat(isReplayed()).isTrue();
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void confirmationDoesNotApplyAfterALaterReplacementOfMain(boolean commitsBeforeConfirmation) {
        TableRequest lateConfirmation = createConfirmation("late");
        TableOperations operations = ((BaseTable) fixture.loadTable()).operations();
        operations.commit(
                operations.current(),
                TableMetadata.buildFrom(operations.current()).removeRef("main").build());
        fixture.appendExternalRow(-1);
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
        if (commitsBeforeConfirmation) {
            committer.commitFence();
        }
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isPositive();

        committer.commitRequest(lateConfirmation);
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isPositive();

        committer.commitRequest(createConfirmation("repeated"));
        assertThat(readIndex().getUncertainOffsets().countOffsets()).isZero();
    }

    private TableRequest createConfirmation(String id) {
        return TableRequest.newBuilder()
                .setId(id)
                .setBaseSequenceNumber(loadMetadata().lastSequenceNumber())
                .setConfirmsReplays(true)
                .build();
    }

    private void removeSnapshot(long snapshotId) {
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(snapshotId)
                .cleanExpiredFiles(false)
                .commit();
    }

    private void acceptRollback(long snapshotId) {
        fixture.loadTable().manageSnapshots().setCurrentSnapshot(snapshotId).commit();
        fixture.loadTable().updateProperties().remove("epochsink.lineage").commit();
    }

    /** Returns the new head. Without it, a cherry-pick would only undo the rollback. */
    @CanIgnoreReturnValue
    private long rollBackAndDiverge() {
        fixture.loadTable().manageSnapshots().rollbackTo(epochSnapshotId).commit();
        fixture.loadTable().newFastAppend().commit();
        return getHeadId();
    }

    private TableRequest stageReplay() {
        return TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job);
    }

    private boolean isReplayed() {
        return readIndex().getOffsets().containsOffset("0", 0);
    }

    private ReplayIndex readIndex() {
        return new ReplayIndex(new ReplayLedger(fixture.storage), readHistory(), OffsetPartition.ALL);
    }

    private ReplayLedger.History readHistory() {
        return new ReplayLedger(fixture.storage)
                .readHistory(loadMainHistory(), job.getName(), job.getState().getUuid());
    }

    private MainHistory loadMainHistory() {
        return ((LoadedTable) committer.loadTable()).getHistory();
    }

    private TableMetadata loadMetadata() {
        return ((BaseTable) fixture.loadTable()).operations().current();
    }

    private long getHeadId() {
        return fixture.loadTable().currentSnapshot().snapshotId();
    }
}
