package io.epochsink.coordinator.node;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.JobIndex;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import java.util.HashSet;
import java.util.Set;

/**
 * The jobs whose replicated state is known not to come from a backup. State can be restored only while nodes are stopped,
 * and after that a job is adopted, verified or prepares an epoch only once a commit has shown the table's current version.
 * A job that reads or decodes other input since an update is not current either, because it has not been checked for that.
 */
final class CurrentJobs {
    private final Set<String> names = new HashSet<>();
    private ClusterState previous = ClusterTransitions.INITIAL_STATE;

    void onClusterState(ClusterState state, JobIndex.Change change) {
        boolean hasNewNode = state.getNodesMap().values().stream()
                .anyMatch(node -> !ClusterTransitions.isLive(previous, node.getId(), node.getIncarnation()));
        if (hasNewNode) {
            names.clear();
        } else {
            change.removedJobs().forEach(names::remove);
            change.listJobs().forEach(job -> {
                String name = job.getSpec().getName();
                JobState before = previous.getJobsOrDefault(name, JobState.getDefaultInstance());
                if (!hasSameInput(before.getSpec(), job.getSpec())) {
                    names.remove(name);
                } else if (hasAdvanced(before, job)) {
                    names.add(name);
                }
            });
        }
        previous = state;
    }

    boolean containsJob(String name) {
        return names.contains(name);
    }

    private static boolean hasSameInput(JobSpec before, JobSpec after) {
        return before.getSource().equals(after.getSource())
                && before.getTimestampUnit() == after.getTimestampUnit()
                && before.getColumnTimestampUnitsList().equals(after.getColumnTimestampUnitsList());
    }

    /** A committed epoch proves nothing, because a lagging replica can show an epoch that the backup has as prepared. */
    private static boolean hasAdvanced(JobState before, JobState after) {
        return (after.getAdopted() && !before.getAdopted())
                // The verification of an earlier term may precede an update.
                || (after.getVerifiedTerm() > before.getVerifiedTerm() && Jobs.isVerified(after))
                || Jobs.getLastPrepared(after).getEpoch()
                        > Jobs.getLastPrepared(before).getEpoch();
    }
}
