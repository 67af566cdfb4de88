package io.epochsink.coordinator.state;

import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Applies consecutive records with the same result as {@link ClusterTransitions#applyRecord}, but copies the state's maps
 * once for a run of records of epochs and rounds, and not once for each.
 *
 * <p>Such a record reads and changes only its own jobs. So it is applied to a state that has
 * only those jobs and their table.
 */
public final class BatchTransition {
    private final Map<String, JobState> changedJobs = new HashMap<>();
    private ClusterState base;

    public BatchTransition(ClusterState state) {
        base = state;
    }

    /** If it throws, the record has had no effect. */
    public ApplyResult applyRecord(LogRecord record) {
        Optional<ClusterState> projection = projectState(record);
        Transition transition = ClusterTransitions.applyRecord(projection.orElseGet(this::buildState), record);
        if (projection.isEmpty()) {
            base = transition.state();
        } else if (transition.result().getRejection().isEmpty()) {
            changedJobs.putAll(transition.state().getJobsMap());
        }
        return transition.result();
    }

    /** Returns the state after all records so far. */
    public ClusterState buildState() {
        if (!changedJobs.isEmpty()) {
            base = CatalogIds.updateId(base.toBuilder().putAllJobs(changedJobs).build());
            changedJobs.clear();
        }
        return base;
    }

    private Optional<ClusterState> projectState(LogRecord record) {
        List<String> jobs = listIndependentJobs(record);
        if (jobs.isEmpty() || !jobs.stream().allMatch(base::containsJobs)) {
            return Optional.empty();
        }
        ClusterState.Builder projection = ClusterState.newBuilder()
                .setFormatVersion(base.getFormatVersion())
                .setClusterUuid(base.getClusterUuid())
                .setCatalogId(base.getCatalogId())
                .setLastTerm(base.getLastTerm());
        jobs.forEach(job -> projection.putJobs(job, changedJobs.getOrDefault(job, base.getJobsOrThrow(job))));
        String table = record.getCommitterRecord().getTable();
        if (base.containsTables(table)) {
            projection.putTables(table, base.getTablesOrThrow(table));
        }
        return Optional.of(projection.build());
    }

    /** Returns the jobs of a record that only advances epochs, rounds or verified terms, and none for any other record. */
    private static List<String> listIndependentJobs(LogRecord record) {
        if (record.hasCommand()) {
            return List.of();
        }
        CoordinatorRecord step = record.getCoordinatorRecord();
        if (step.hasPrepareEpoch() || step.hasOpenRound() || step.hasAssignRound()) {
            return List.of(step.getJob());
        }
        List<JobUpdate> updates = record.getCommitterRecord().getUpdatesList();
        return updates.stream().allMatch(update -> update.hasCommitEpoch() || update.hasVerifyTerm())
                ? updates.stream().map(JobUpdate::getJob).toList()
                : List.of();
    }
}
