package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What manifests and live files prove of {@code main} once no parent ids connect it to a commit of epochsink. */
class WitnessTest extends SimulatedTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsStopNoJob(boolean areManifestsRewritten) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));
        committer.commitFence();
        if (areManifestsRewritten) {
            rewriteManifests();
        }

        appendAndRemoveHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(3);
        committer.commitEpoch(job);
        assertTableHolds(job, -1L, -2L);
    }

    @Test
    void deleteThatLeavesOneFileOfTheLastEpochStopsNoJob() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        DataFile file = fixture.listLiveFiles().stream()
                .filter(each -> job.getLastStagedLocations().contains(each.location()))
                .findFirst()
                .orElseThrow();
        fixture.loadTable().newDelete().deleteFile(file).commit();

        appendAndRemoveHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void compactionBeforeTheLastCommitStopsNoJob() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.compactAllFiles();
        committer.commitFence();
        rewriteManifests();
        committer.commitFence();
        rewriteManifests();

        appendAndRemoveHistory();

        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lineageOfRelease040HasAWitnessUnlessARollbackWasAccepted(boolean isRollbackAccepted) throws IOException {
        TestJob job = startJob();
        committer.commitEpoch(job);
        if (isRollbackAccepted) {
            rollBackOneEpoch(job);
            committer.acceptRollback(committer.loadTable().getHeadSnapshotId());
        }
        committer.commitEpoch(job);
        committer.commitFence();
        ObjectNode lineage = (ObjectNode)
                JsonUtil.mapper().readTree(fixture.loadTable().properties().get(Lineage.PROPERTY));
        lineage.remove("witnesses");
        fixture.loadTable()
                .updateProperties()
                .set(Lineage.PROPERTY, lineage.toString())
                .commit();

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isEqualTo(isRollbackAccepted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesOfEarlierEpochsProveNothing(boolean areManifestsRewritten) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        rollBackOneEpoch(job);
        if (areManifestsRewritten) {
            rewriteManifests();
        }

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    @Test
    void cherryPickOfTheLastEpochProvesNothingOfTheEpochBefore() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpochs(job, 2);
        long lastId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        fixture.loadTable().manageSnapshots().cherrypick(lastId).commit();
        rewriteManifests();

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    @Test
    void branchCommitBetweenOwnCommitsIsNoWitness() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().createBranch("correction").commit();
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        table.newFastAppend()
                .appendFile(fixture.writeExternalFile(table, 100))
                .toBranch("correction")
                .commit();
        committer.commitFence();
        fixture.loadTable()
                .manageSnapshots()
                .replaceBranch("main", "correction")
                .removeBranch("correction")
                .commit();

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    /** A catalog does not require a new sequence number of a snapshot without a parent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementWithTheSequenceNumberOfTheLastEpochIsNoWitness(boolean areManifestsRewritten) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Transaction replacement = fixture.startReplacement(-3);
        committer.commitEpoch(job);
        replacement.commitTransaction();
        if (areManifestsRewritten) {
            rewriteManifests();
        }

        appendAndExpire();

        assertThat(fixture.readIds()).containsExactlyInAnyOrder(-1L, -2L, -3L);
        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
    }

    /** The catalog sets the last sequence number to that of the replacement, unless it retains a later snapshot. */
    @Test
    void sequenceNumbersOfLostEpochsAreNotAssignedAgain() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long targetId = committer.loadTable().getHeadSnapshotId();
        Transaction replacement = fixture.startReplacement(-3);
        committer.commitEpochs(job, 3);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
        replacement.commitTransaction();
        replaceCommitter();

        for (int fenceCount = 0; fenceCount < 4; fenceCount++) {
            committer.commitFence();
            assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
        }
        assertThat(committer.acceptRollback(committer.loadTable().getHeadSnapshotId()))
                .isEmpty();
        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    /** Otherwise the accepted epoch would count as lost, although {@code main} has it again. */
    @Test
    void filesOfAnAbandonedSnapshotProveNothing() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        long abandonedId = rollBackOneEpoch(job);
        committer.acceptRollback(committer.loadTable().getHeadSnapshotId());
        fixture.loadTable().manageSnapshots().setCurrentSnapshot(abandonedId).commit();

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    @Test
    void compactionOfAllFilesLeavesNoWitness() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.compactAllFiles();

        appendAndRemoveHistory();

        assertThat(committer.isAncestryUnknown()).isTrue();
    }

    @Test
    void failedReadOfAManifestFailsTheLoad() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        rewriteManifests();
        appendAndRemoveHistory();
        fixture.simulator.addFault(Fault.truncate().forSubstring("-m0.avro"));

        assertThatThrownBy(committer.store().loadTable()::join).hasMessageContaining("-m0.avro");

        fixture.simulator.clearFaults();
        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(2);
    }

    @Test
    void appendsNeedNoAccessToMetadataFiles() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        appendAndExpire();
        denyMetadataFiles();

        committer.commitEpoch(job);

        fixture.simulator.clearFaults();
        assertTableHolds(job, -1L, -2L);
    }

    @Test
    void acceptanceOfAProvenRollbackNeedsNoAccessToMetadataFiles() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        rollBackOneEpoch(job);
        long targetId = committer.loadTable().getHeadSnapshotId();
        denyMetadataFiles();
        committer.commitFence();

        assertThat(committer.acceptRollback(targetId)).isEmpty();

        assertThat(committer.loadWatermark(job).isRolledBack()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403})
    void deniedReadOfAMetadataFileNamesAnAcceptanceThatWorks(int status) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        appendAndExpire();
        fixture.simulator.addFault(Fault.error(Target.GET, status).forSubstring(".metadata.json"));
        assertThatThrownBy(committer.store().loadTable()::join)
                .hasMessageContainingAll(".metadata.json was denied", "removing its property epochsink.lineage");

        fixture.loadTable().updateProperties().remove(Lineage.PROPERTY).commit();

        committer.commitEpoch(job);
        assertThat(committer.loadWatermark(job).lastEpochOnMain()).isEqualTo(3);
    }

    @Test
    void unobservedDeletionWithoutAnyHistoryIsNoRollback() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        appendAndExpire();
        fixture.deleteEarlierVersions();

        Watermark watermark = committer.loadWatermark(job);

        KnownIssue.expectFailure(
                "While no committer runs, other clients replace",
                () -> assertThat(watermark.isRolledBack()).isFalse());
    }

    private void denyMetadataFiles() {
        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring(".metadata.json"));
    }

    /** Returns the id of the abandoned snapshot. */
    private long rollBackOneEpoch(TestJob job) {
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        long abandonedId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        return abandonedId;
    }

    private void rewriteManifests() {
        fixture.loadTable().rewriteManifests().clusterBy(file -> 0).commit();
    }

    private void appendAndRemoveHistory() {
        appendAndExpire();
        fixture.deleteEarlierVersions();
    }

    private void appendAndExpire() {
        fixture.appendExternalRow(-1);
        fixture.appendExternalRow(-2);
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE / 2)
                .commit();
    }
}
