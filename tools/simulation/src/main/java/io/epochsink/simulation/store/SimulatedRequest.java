package io.epochsink.simulation.store;

import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.SnapshotChain;
import io.epochsink.table.api.TableVersion.Reference;
import io.epochsink.table.api.Watermark;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The updates of one commit call.
 *
 * @param rewriteSnapshots those of {@code snapshots} that must have the rows of their parents
 * @param updates the changes of the table that no other component holds
 */
public record SimulatedRequest(
        TableState base,
        SimulatedProcess sender,
        List<Snapshot> snapshots,
        List<Snapshot> rewriteSnapshots,
        Map<String, Reference> references,
        Map<String, Watermark> watermarks,
        List<CommitIntent.JobEpochs> epochs,
        SnapshotChain chain,
        List<CommitIntent> intents,
        List<Consumer<TableState>> updates)
        implements CommitRequest {

    /** Returns whether the requirements of the request hold in {@code state}. Like a real catalog, it ignores watermarks. */
    public boolean isApplicableTo(TableState state) {
        return state.lastSequenceNumber <= base.lastSequenceNumber
                && (!chain.getAssertions().contains(SnapshotChain.Assertion.SCHEMA_ID)
                        || state.schemaId == base.schemaId)
                && chain.getAssertedReferences().stream()
                        .allMatch(name -> state.findSnapshot(name)
                                .map(Snapshot::id)
                                .equals(base.findSnapshot(name).map(Snapshot::id)));
    }

    public List<Long> expiredSnapshotIds() {
        return chain.getExpiredSnapshotIds();
    }

    public boolean changesSchema() {
        return intents.stream()
                .anyMatch(intent -> intent instanceof CommitIntent.SchemaUpdate
                        || (intent instanceof CommitIntent.Request queued
                                && queued.refusal().isEmpty()
                                && queued.request().hasSchemaJson()));
    }
}
