package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.commit.LoadedTable;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** Each snapshot with a source time counts the open dead letters. An epoch with dead letters has two. */
class DeadLetterSourceTimeTest extends SequencedTableTest {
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
        // The deletion needs a file for each epoch.
        fixture.loadDeadLetterTable()
                .updateProperties()
                .set("epochsink.maintenance.enabled", "false")
                .commit();
        publishEpoch(2);
        publishEpoch(4);
        node.alterJob(job, AlterJob.newBuilder().setPaused(true));

        fixture.loadDeadLetterTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("epoch", 1L))
                .commit();
        TableFixture.waitUntil("the head counts 2 open dead letters", () -> "2".equals(readOpenCount()));

        node.alterJob(job, AlterJob.newBuilder().setPaused(false));
        publishEpoch(4);
        assertThat(readOpenCount()).isEqualTo("4");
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
