package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.AdoptableTask;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A compactor keeps its tasks across a restore of the catalog. */
class RewriteAdoptionTest extends SimulatedTableTest {
    private final List<AdoptableTask> keptTasks = new CopyOnWriteArrayList<>();

    @Override
    RewriteExecutor createExecutor(ObjectStorage storage) {
        return new RewriteExecutor() {
            @Override
            public CompletableFuture<RewriteResult> execute(RewriteTask task) {
                var result = CompletableFuture.completedFuture(RewriteResult.getDefaultInstance());
                keptTasks.add(new AdoptableTask(task, () -> result));
                return result;
            }

            @Override
            public CompletableFuture<List<AdoptableTask>> listTasks(String table) {
                return CompletableFuture.completedFuture(keptTasks);
            }

            @Override
            public int getCapacity() {
                return 1;
            }

            @Override
            public void close() {}
        };
    }

    @Test
    void taskWithASchemaThatARestoreHasUndoneIsNotAdopted() {
        startJob();
        fixture.loadTable()
                .updateSchema()
                .addColumn("fee", Types.LongType.get())
                .commit();
        String backup = ((HasTableOperations) fixture.loadTable())
                .operations()
                .current()
                .metadataFileLocation();
        fixture.loadTable().updateSchema().deleteColumn("fee").commit();
        replaceCommitter();
        RewriteTask task = RewriteTask.newBuilder()
                .addInputs(ManifestInfo.getDefaultInstance())
                .build();
        committer
                .store()
                .getMaintenanceStore()
                .runRewrite(committer.loadTable(), task)
                .join();
        assertThat(listTasksInNewTerm()).hasSize(1);

        TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, backup);

        assertThat(listTasksInNewTerm()).isEmpty();
    }

    private List<AdoptableTask> listTasksInNewTerm() {
        replaceCommitter();
        return committer
                .store()
                .getMaintenanceStore()
                .listRewrites(committer.loadTable())
                .join();
    }
}
