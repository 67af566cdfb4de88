package io.epochsink.simulation.store;

import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.TableVersion.Reference;
import io.epochsink.table.api.Watermark;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The updates of one commit call.
 *
 * @param rewriteSnapshots those of {@code snapshots} that must have the rows of their parents
 */
public record SimulatedRequest(
        TableState base,
        SimulatedProcess sender,
        List<Snapshot> snapshots,
        List<Snapshot> rewriteSnapshots,
        Map<String, Reference> references,
        Map<String, Watermark> watermarks,
        List<CommitIntent.JobEpochs> epochs,
        List<Long> expiredSnapshotIds)
        implements CommitRequest {

    /** Returns whether the requirements of the request hold in {@code state}. Like a real catalog, it ignores watermarks. */
    public boolean isApplicableTo(TableState state) {
        return state.getHeadSnapshotId() == base.getHeadSnapshotId()
                && state.lastSequenceNumber <= base.lastSequenceNumber
                && (epochs.isEmpty() || state.schemaId == base.schemaId)
                && references.keySet().stream()
                        .allMatch(name -> Objects.equals(state.references.get(name), base.references.get(name)));
    }
}
