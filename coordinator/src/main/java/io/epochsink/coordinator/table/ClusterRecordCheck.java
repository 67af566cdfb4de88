package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.VoterConfiguration;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records the cluster's voters beside a table's ledger, and suspends a committer whose Raft log is from before a recorded change of them.
 */
final class ClusterRecordCheck {
    private static final Duration CONFLICT_POLL_INTERVAL = Duration.ofSeconds(2);

    private record Subject(String tableUuid, VoterConfiguration voters) {}

    private final CommitContext context;
    private final CallSlot calls;
    private String clusterUuid = "";
    private VoterConfiguration voters = VoterConfiguration.getDefaultInstance();
    private List<JobState> jobs = List.of();
    /** What the last check that succeeded has recorded; null before the first, and after a conflict. */
    private @Nullable Subject recorded;

    private @Nullable Subject checked;
    private Optional<String> conflict = Optional.empty();
    private boolean isSuspended;

    ClusterRecordCheck(CommitContext context) {
        this.context = context;
        calls = new CallSlot(
                context.createPlannerContext(), "record the cluster's voters beside the ledger", Adoption.BACKOFF);
    }

    void setState(ClusterState state, List<JobState> tableJobs) {
        clusterUuid = state.getClusterUuid();
        voters = state.getVoterConfiguration();
        jobs = tableJobs;
    }

    /** Returns whether the committer may act on its view. If not, the alarm runs again. */
    boolean checkRecord() {
        TableView view = context.loader.getView();
        if (view == null || view.findVersion().isEmpty() || clusterUuid.isEmpty()) {
            isSuspended = conflict.isPresent();
            return !isSuspended;
        }
        Subject subject = new Subject(view.getVersion().uuid(), voters);
        // After a change of the voters, another table's committer can store the record before this node has the state.
        if (!subject.equals(recorded)
                && calls.isDue(subject.equals(checked) ? CONFLICT_POLL_INTERVAL : Duration.ZERO)) {
            checked = subject;
            calls.startCall(
                    context.environment.warehouse().recordVoters(view, clusterUuid, subject.voters()), result -> {
                        conflict = result;
                        recorded = result.isEmpty() ? subject : null;
                    });
        }
        // A job advances only after a committer has passed this check, so an ordinary failover does not wait for it.
        isSuspended = conflict.isPresent() || (recorded == null && !hasCurrentJob());
        return !isSuspended;
    }

    void populateStatus(TableStatus.Builder status) {
        if (conflict.isPresent()) {
            status.setBlockedBy(conflict.get()).setBlockedCause("coordinator");
        } else if (isSuspended && !calls.getError().isEmpty()) {
            status.setBlockedBy(calls.getError()).setBlockedCause(TableSequencer.STORAGE_CAUSE);
        }
    }

    private boolean hasCurrentJob() {
        return jobs.stream()
                .anyMatch(job ->
                        context.environment.isJobCurrent().test(job.getSpec().getName()));
    }
}
