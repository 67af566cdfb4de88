package io.epochsink.coordinator.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.table.IcebergWarehouse;
import java.util.concurrent.CompletableFuture;

/** Validates a change of a job's source time against the cluster's jobs, and applies it to the table. */
final class SourceTimeHandler {
    private final IcebergWarehouse warehouse;

    SourceTimeHandler(IcebergWarehouse warehouse) {
        this.warehouse = warehouse;
    }

    CompletableFuture<Void> applyEdit(ClusterState state, SourceTimeEdit edit) {
        checkArgument(edit.hasRetire() || edit.hasReset(), "the request has neither retire nor reset");
        String currentTable = state.getJobsOrDefault(edit.getJob(), JobState.getDefaultInstance())
                .getSpec()
                .getTable();
        String table = edit.getTable().isEmpty() ? currentTable : edit.getTable();
        checkArgument(
                !table.isEmpty(),
                "no job is named '%s'; for a deleted job, name its table with --table",
                edit.getJob());
        checkArgument(
                !edit.hasRetire() || !table.equals(currentTable),
                "job %s can still write to table %s; to delete and retire it, run: epochsink job delete %s --retire",
                edit.getJob(),
                table,
                edit.getJob());
        return warehouse.editSourceTime(edit.toBuilder().setTable(table).build());
    }
}
