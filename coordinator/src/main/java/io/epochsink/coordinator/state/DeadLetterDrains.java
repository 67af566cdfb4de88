package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.FinishDrain;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.NodeState;
import io.epochsink.protocol.v1.Ownership;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;

/** Keeps a committer for a table until the dead letters of its deleted jobs are published. */
public final class DeadLetterDrains {
    private DeadLetterDrains() {}

    /** Returns the tables that have a committer: for a job, a drain or a pending request. */
    public static SortedSet<String> listCommittedTables(ClusterState state) {
        SortedSet<String> tables = listTablesWithPendingWork(state);
        tables.addAll(state.getTablesMap().keySet());
        return tables;
    }

    /** Returns the tables that need a committer even without a job: for a drain, a deletion or a pending request. */
    public static SortedSet<String> listTablesWithPendingWork(ClusterState state) {
        SortedSet<String> tables = new TreeSet<>(state.getDeadLetterDrainsMap().keySet());
        state.getDeletingJobsMap()
                .values()
                .forEach(job -> tables.add(job.getSpec().getTable()));
        state.getPendingRequestsList().forEach(request -> tables.add(request.getTable()));
        return tables;
    }

    /**
     * Returns the owner of the table's committer. For a table without jobs that is the first usable node, at term 0: such
     * a committer records nothing about a job, and its requests are safe beside those of any other.
     */
    public static Ownership getTableOwner(ClusterState state, String table) {
        if (state.containsTables(table)) {
            return state.getTablesOrThrow(table);
        }
        NodeState node = state.getNodesMap().values().stream()
                .min(Comparator.comparingInt(Placement::getRank).thenComparing(NodeState::getId))
                .orElse(NodeState.getDefaultInstance());
        return Ownership.newBuilder()
                .setNodeId(node.getId())
                .setIncarnation(node.getIncarnation())
                .build();
    }

    static ClusterState startDrain(ClusterState state, JobState deletedJob) {
        return !FormatVersions.hasVersion(state, 2) || !mayHaveDeadLetters(deletedJob)
                ? state
                : state.toBuilder()
                        .putDeadLetterDrains(
                                deletedJob.getSpec().getTable(),
                                // A job that never had an owner has term 0, and drain id 0 means no drain.
                                Math.max(1, deletedJob.getOwner().getTerm()))
                        .build();
    }

    static ClusterState finishDrain(ClusterState state, FinishDrain record) {
        return state.getDeadLetterDrainsOrDefault(record.getTable(), 0) == record.getDrainId()
                ? state.toBuilder().removeDeadLetterDrains(record.getTable()).build()
                : state;
    }

    /** After coordinator state was lost or restored, the table can have dead letters that {@code job} does not count. */
    private static boolean mayHaveDeadLetters(JobState job) {
        return !job.getAdopted()
                || !Jobs.isVerified(job)
                || Jobs.getLastPrepared(job).getTotalDeadLetterCount() > 0;
    }
}
