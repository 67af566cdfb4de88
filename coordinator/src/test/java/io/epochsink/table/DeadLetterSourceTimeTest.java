package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.JobWatermark;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each snapshot with a source time counts the open dead letters. An epoch with dead letters has two. */
class DeadLetterSourceTimeTest extends SequencedTableTest {
    /** A deletion needs a file for each epoch. */
    @BeforeEach
    void disableRewrites() {
        fixture.loadDeadLetterTable()
                .updateProperties()
                .set("epochsink.maintenance.enabled", "false")
                .commit();
    }

    @Test
    void snapshotOfAnEpochCountsItsUnpublishedDeadLetters() {
        saveEpochs(1);
        waitForSourceTime();
        assertThat(readOpenCount()).isEqualTo("0");
        node.close();

        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
        assertThat(readOpenCount()).isEqualTo("2");

        committer.commitEpoch(job);
        assertThat(readOpenCount()).isEqualTo("2");
    }

    @Test
    void replayLowersTheCountInItsOwnSnapshotUntilItIsRolledBack() {
        publishEpoch(2);
        node.close();
        long snapshotId = fixture.loadTable().currentSnapshot().snapshotId();

        committer.commitRequest(TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job));
        assertThat(readOpenCount()).isEqualTo("1");

        fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
        committer.commitEpoch(job);
        assertThat(readOpenCount()).isEqualTo("2");
    }

    @Test
    void deletionLowersTheCountOfAPausedJobAndOfItsLaterEpochs() {
        publishEpoch(2);
        publishEpoch(4);
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));

        deleteDeadLetters(1);
        waitForOpenCount(2);

        node.alterJob(job, AlterJob.newBuilder().setPaused(false));
        publishEpoch(4);
        assertThat(readOpenCount()).isEqualTo("4");
    }

    @Test
    void rollbackOfADeletionRaisesTheCountOfAPausedJob() {
        publishEpoch(2);
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));
        long snapshotId = fixture.loadDeadLetterTable().currentSnapshot().snapshotId();
        deleteDeadLetters(1);
        waitForOpenCount(0);

        fixture.loadDeadLetterTable().manageSnapshots().rollbackTo(snapshotId).commit();

        waitForOpenCount(2);
    }

    @Test
    void failoverAddsNoSnapshotToAPausedJobWithDeletedDeadLetters() {
        publishEpoch(2);
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));
        deleteDeadLetters(1);
        waitForOpenCount(0);
        long snapshotId = fixture.loadTable().currentSnapshot().snapshotId();

        restartNode(() -> {});

        TableFixture.waitUntil("the scan has ended", () -> getCounts().getDeletedCount() == 2);
        assertThat(fixture.loadTable().currentSnapshot().snapshotId()).isEqualTo(snapshotId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionsOfSupersededEpochsAreNotSubtractedAfterARestore(boolean deletesRestoredEpoch) {
        publishEpoch(2);
        Runnable restore = backUpTable();
        publishEpoch(4);
        deleteDeadLetters(2);
        if (deletesRestoredEpoch) {
            deleteDeadLetters(1);
        }

        restore.run();

        TableFixture.waitUntil("the scan has ended", () -> getCounts().hasDeletedCount());
        assertThat(getCounts().getDeletedCount()).isEqualTo(deletesRestoredEpoch ? 2 : 0);
        saveEpochs(1);
        waitForSourceTime();
        assertThat(readOpenCount()).isEqualTo(deletesRestoredEpoch ? "0" : "2");
    }

    @Test
    void deletionsOfSupersededEpochsAreNotSubtractedFromLaterDeadLetters() {
        publishEpoch(2);
        Runnable restore = backUpTable();
        publishEpoch(4);
        deleteDeadLetters(2);
        // With a snapshot of epochsink as the head, the next publication keeps the deletion state.
        publishEpoch(4);
        restore.run();
        TableFixture.waitUntil("the scan has ended", () -> getCounts().hasDeletedCount());

        publishEpoch(6);
        saveEpochs(5);

        assertThat(fixture.loadTable().snapshots())
                .filteredOn(snapshot -> snapshot.sequenceNumber()
                        > fixture.loadTable().currentSnapshot().sequenceNumber() - 6)
                .allSatisfy(snapshot ->
                        assertThat(snapshot.summary()).containsEntry(TableVersion.OPEN_DEAD_LETTERS_KEY, "4"));
    }

    @Test
    void deadLettersOfARemovedWatermarkStayOpenUntilTheyAreDeleted() {
        publishEpoch(2);
        publishEpoch(4);
        node.close();
        replayDeadLetter(0);
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + job.getName())
                .commit();
        String removedName = job.getName();
        job = fixture.startJob(
                committer, job.getState().getSpec().toBuilder().setName("other").build());
        node = new TestNode(fixture, TestNode.createState(job));

        saveEpochs(1);
        waitForSourceTime();
        assertThat(readOpenCount()).isEqualTo("3");
        assertThat(node.getTableStatus().getDeadLettersOrThrow(removedName).getSavedCount())
                .isEqualTo(4);

        deleteDeadLetters(1);
        deleteDeadLetters(2);
        waitForOpenCount(0);
    }

    @Test
    void batchesAfterAnUnrelatedRollbackAreSubtractedUntilTheyAreRolledBack() {
        publishEpoch(2);
        node.close();
        long snapshotId = fixture.loadTable().currentSnapshot().snapshotId();
        committer.commitFence();
        fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
        committer.commitFence();
        replayDeadLetter(0);
        long firstBatchId = fixture.loadTable().currentSnapshot().snapshotId();
        replayDeadLetter(1);
        committer.commitFence();

        restartNode(() -> {});
        waitForOpenCount(0);
        assertThat(getCounts().getReplayedCount()).isEqualTo(2);

        fixture.loadTable().manageSnapshots().rollbackTo(firstBatchId).commit();
        TableFixture.waitUntil("one batch is counted", () -> getCounts().getReplayedCount() == 1);
        fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
        saveEpochs(1);
        waitForSourceTime();
        assertThat(readOpenCount()).isEqualTo("2");
    }

    private void replayDeadLetter(long offset) {
        committer.commitRequest(
                TestReplays.stageReplay(fixture, (LoadedTable) committer.loadTable(), job, "0", offset));
    }

    /** Returns the action that restores the main table alone, and restarts the job from it. */
    private Runnable backUpTable() {
        Checkpoint checkpoint = job.getCheckpoint();
        String location = getMetadata(fixture.loadTable()).metadataFileLocation();
        return () -> {
            node.close();
            restoreTable(location);
            job.rewindTo(checkpoint);
            node = new TestNode(fixture, TestNode.createState(job));
        };
    }

    private void deleteDeadLetters(long epoch) {
        fixture.loadDeadLetterTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("epoch", epoch))
                .commit();
    }

    private DeadLetterCounts getCounts() {
        return node.getTableStatus().getDeadLettersOrDefault(job.getName(), DeadLetterCounts.getDefaultInstance());
    }

    private void waitForOpenCount(int expectedCount) {
        TableFixture.waitUntil(
                "the head counts " + expectedCount + " open dead letters",
                () -> readOpenCount().equals(Integer.toString(expectedCount)));
    }

    private void publishEpoch(int expectedLiveCount) {
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        waitForDeadLetters(expectedLiveCount);
        waitForSourceTime();
    }

    private String readOpenCount() {
        return fixture.loadTable().currentSnapshot().summary().getOrDefault(TableVersion.OPEN_DEAD_LETTERS_KEY, "");
    }
}
