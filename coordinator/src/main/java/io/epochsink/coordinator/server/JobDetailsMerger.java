package io.epochsink.coordinator.server;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochsink.coordinator.job.JobStatusReader;
import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.coordinator.job.context.JobHistory;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.DeadLetterCounts;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.JobStatusOrBuilder;
import io.epochsink.protocol.v1.LocalStatus;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.TableStatus;
import java.util.List;
import java.util.Optional;

/** Combines a job's replicated state with what its coordinator and its table's committer report. */
final class JobDetailsMerger {
    private final ClusterState state;
    private final ListMultimap<String, JobStatus> jobsByName = ArrayListMultimap.create();
    private final ListMultimap<String, TableStatus> tablesByName = ArrayListMultimap.create();

    /** {@code reports} are the answers of the nodes; one that did not answer has an empty report. */
    JobDetailsMerger(ClusterState state, List<LocalStatus> reports) {
        this.state = state;
        for (LocalStatus report : reports) {
            report.getJobsList().forEach(job -> jobsByName.put(job.getName(), job));
            report.getTablesList().forEach(table -> tablesByName.put(table.getTable(), table));
        }
    }

    JobDetails mergeDetails(JobState job, long nowUnixMillis) {
        TableStatus committer = findCommitterStatus(job.getSpec().getTable());
        JobStatus.Builder status = findJobStatus(job, nowUnixMillis);
        boolean needsCommitter = !job.getAdopted()
                || (!Jobs.isVerified(job) && status.getPhase().equals("aligning") && dependsOnCommitter(status))
                || !job.getRequestedSchemaJson().isEmpty()
                || status.getPreparedEpoch() > status.getSavedEpoch();
        if (needsCommitter && !Jobs.isFailed(job) && !committer.getBlockedBy().isEmpty()) {
            addCommitterBlocker(status, committer);
        }
        if (Jobs.isFailed(job)
                && committer.getSourceTime().isEmpty()
                && committer.getSourceTimeJobsList().contains(status.getName())
                && status.hasSourceTimeMicros()) {
            // The replicated times are those of epochs that the table lacks, or from before a reset.
            status.clearSourceTimeMicros().clearSavedThroughUnixMs();
        }
        addOpenDeadLetterCount(status, committer);
        return JobDetails.newBuilder()
                .setStatus(status)
                .setCommitter(committer)
                .setSpec(job.getSpec())
                .setAdopted(job.getAdopted())
                .setFailure(job.getFailure())
                .putAllFoundMappings(job.getFoundMappingsMap())
                .putAllHiddenMappings(job.getHiddenMappingsMap())
                .build();
    }

    private static void addOpenDeadLetterCount(JobStatus.Builder status, TableStatus committer) {
        DeadLetterCounts counts =
                committer.getDeadLettersOrDefault(status.getName(), DeadLetterCounts.getDefaultInstance());
        if (status.getDeadLetterCount() == 0 && counts.getSavedCount() == 0) {
            status.setOpenDeadLetterCount(0);
        } else if (counts.hasReplayedCount()
                && counts.hasDeletedCount()
                && counts.getJobUuid().equals(status.getJobUuid())) {
            status.setOpenDeadLetterCount(Math.max(status.getDeadLetterCount(), counts.getSavedCount())
                    - counts.getReplayedCount()
                    - counts.getDeletedCount());
        }
    }

    /** Returns whether the status of the table's committer can correct {@code status}. */
    static boolean dependsOnCommitter(JobStatusOrBuilder status) {
        return status.getPhase().equals("failed")
                || status.getBlockersList().stream()
                        .anyMatch(blocker -> blocker.getCause().equals(BlockerCause.CATALOG.getLabel()));
    }

    /** The job's coordinator knows only that it waits for the committer, and takes the catalog for the cause. */
    private static void addCommitterBlocker(JobStatus.Builder status, TableStatus committer) {
        Blockers.prependBlocker(status, BlockerCause.CATALOG.createBlocker(committer.getBlockedBy()));
        if (!committer.getBlockedCause().isEmpty()) {
            status.getBlockersBuilderList().stream()
                    .filter(blocker -> blocker.getCause().equals(BlockerCause.CATALOG.getLabel()))
                    .forEach(blocker -> blocker.setCause(committer.getBlockedCause()));
        }
    }

    private JobStatus.Builder findJobStatus(JobState job, long nowUnixMillis) {
        JobStatus.Builder replicated = JobStatusReader.readReplicatedStatus(job);
        Optional<JobStatus> reported = jobsByName.get(replicated.getName()).stream()
                .filter(status -> status.getTerm() == replicated.getTerm())
                .findFirst();
        boolean isStopped = job.getPaused() || Jobs.isFailed(job);
        if (reported.isEmpty()) {
            if (!isStopped) {
                if (job.getRoundStatus() == RoundStatus.ROUND_STATUS_ASSIGNED) {
                    // No round is open, and only the owner knows whether it still closes epochs.
                    replicated.setPhase("unknown");
                }
                Blockers.appendBlocker(
                        replicated,
                        BlockerCause.COORDINATOR.createBlocker(describeSilence("job's coordinator", job.getOwner())));
                JobHistory.estimateSavedCloseMillis(job)
                        .ifPresent(millis -> replicated.setFreshnessMs(Math.max(0, nowUnixMillis - millis)));
            }
            return replicated;
        }
        // The owner may not yet have applied a change that this node has just acknowledged.
        JobStatus.Builder status = reported.get().toBuilder().setTargetWriterCount(replicated.getTargetWriterCount());
        if (status.getSavedEpoch() == 0) {
            status.setSavedEpoch(replicated.getSavedEpoch())
                    .setSavedRowCount(replicated.getSavedRowCount())
                    .setDeadLetterCount(replicated.getDeadLetterCount());
        }
        return isStopped ? status.setPhase(replicated.getPhase()) : status;
    }

    TableStatus findCommitterStatus(String table) {
        Ownership owner = state.getTablesOrDefault(table, Ownership.getDefaultInstance());
        return tablesByName.get(table).stream()
                .filter(status -> status.getTerm() == owner.getTerm())
                .findFirst()
                .orElseGet(() -> TableStatus.newBuilder()
                        .setTable(table)
                        .setOwner(owner.getNodeId())
                        .setTerm(owner.getTerm())
                        .setBlockedBy(describeSilence("table's committer", owner))
                        .setBlockedCause(BlockerCause.COORDINATOR.getLabel())
                        .build());
    }

    private static String describeSilence(String component, Ownership owner) {
        return owner.getNodeId().isEmpty()
                ? "No live node runs the " + component
                : "The " + component + " on node " + owner.getNodeId() + " does not answer";
    }
}
