package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.commit.LoadedTable;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch is committed only while the table has the epoch from which it was selected. */
class ReplayAfterRestoreTest extends SimulatedTableTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void batchIsRefusedIfARestoreHasReusedItsEpochNumber(int laterEpochCount) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Checkpoint restoredCheckpoint = job.getCheckpoint();
        String backup = loadTable().getMetadata().metadataFileLocation();
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
        TableRequest replay = TestReplays.stageReplay(fixture, loadTable(), job);

        TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, backup);
        replaceCommitter();
        job.rewindTo(restoredCheckpoint);
        committer.commitEpochs(job, laterEpochCount);

        assertThat(commitReplay(replay)).contains("it lacks epoch 2");
        assertTableHolds(job);
    }

    @Test
    void batchIsCommittedAfterLaterEpochs() {
        TestJob job = startJob();
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));
        Checkpoint checkpoint = job.getCheckpoint();
        TableRequest replay = TestReplays.stageReplay(fixture, loadTable(), job);
        job.rewindTo(checkpoint);
        committer.commitEpochs(job, 3);
        List<Long> previousIds = fixture.readIds();

        assertThat(commitReplay(replay)).isEmpty();
        assertThat(fixture.readIds()).hasSize(previousIds.size() + 1);
    }

    /** Returns the refusal, or an empty string. */
    private String commitReplay(TableRequest replay) {
        committer.commitRequest(replay);
        return loadTable().getRequestLog().findOutcome(replay).orElseThrow().getError();
    }

    private LoadedTable loadTable() {
        return (LoadedTable) committer.loadTable();
    }
}
