package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.api.BuildResult;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A restore of the catalog undoes a schema change and no snapshot, while the committer has a finished rewrite. */
class RestoredSchemaTest extends CompactedTableTest {
    @Test
    void rewriteIsDiscardedAfterARestoreUndoesTheDropOfAColumn() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        addColumn("fee");
        String backup = getMetadataLocation();
        fixture.loadTable().updateSchema().deleteColumn("fee").commit();
        finishRewrite();

        restoreCatalog(backup);

        assertRewriteIsPlannedAgain(job);
    }

    @Test
    void rewriteIsDiscardedAfterARestoreUndoesTheAdditionOfAColumn() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        String backup = getMetadataLocation();
        addColumn("fee");
        finishRewrite();

        restoreCatalog(backup);

        assertRewriteIsPlannedAgain(job);
    }

    @Test
    void rewriteIsCommittedAfterASchemaChangeWithoutARestore() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        finishRewrite();

        addColumn("fee");

        commitOneRewrite();
        assertTableHolds(job);
    }

    /** The results of later tasks are withheld. */
    private void finishRewrite() {
        enableMaintenance();
        TableFixture.repeatUntil(
                "a rewrite waits for its commit", committer::loadTable, getPlanners()::hasPendingMaintenance);
        resultGate = new CompletableFuture<>();
    }

    private void assertRewriteIsPlannedAgain(TestJob job) {
        enableMaintenance();
        assertThat(buildMaintenanceRequest()).isEqualTo(new BuildResult.NothingToCommit());

        resultGate.complete(null);
        commitRewritesUntil(job, this::hasOnlyFinalFiles);
        assertTableHolds(job);
    }

    private void addColumn(String name) {
        fixture.loadTable().updateSchema().addColumn(name, Types.LongType.get()).commit();
    }

    private String getMetadataLocation() {
        return ((HasTableOperations) fixture.loadTable()).operations().current().metadataFileLocation();
    }

    private void restoreCatalog(String metadataLocation) {
        TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, metadataLocation);
    }
}
