package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRequirements;
import io.epochsink.table.api.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Stops a job that a restore of the catalog has taken back to before one of its columns or accepted truncations. Such a job is
 * submitted again, or returns with restored coordinator state, so a job that is known to be current is not checked.
 */
final class RequirementCheck {
    private final CommitContext context;
    private final CallSlot calls;
    private @Nullable JobRequirements requirements;

    RequirementCheck(CommitContext context, String job) {
        this.context = context;
        calls = new CallSlot(context.createPlannerContext(), "read the requirements of job " + job, Adoption.BACKOFF);
    }

    /** Starts the read that {@link #checkJob} needs, so that it overlaps the job's fence. */
    void startDueRead(JobState job, TableView view) {
        if (requirements == null && needsCheck(job) && view.findVersion().isPresent() && calls.isFree()) {
            calls.startCall(context.store.readRequirements(view, job.getSpec().getName()), read -> requirements = read);
        }
    }

    /**
     * Returns whether {@code job} may continue at {@code position}; false until the read has finished, which wakes the alarm.
     * {@code view} must follow a fence, because a stale one can lack a column too.
     *
     * @throws InvalidJobException if the job would lose or double saved data
     */
    boolean checkJob(JobState job, TableView view, JobPosition position) {
        if (!needsCheck(job)) {
            return true;
        }
        startDueRead(job, view);
        if (requirements == null) {
            return false;
        }
        requirements.findError(view, job, position).ifPresent(error -> {
            throw new InvalidJobException(error);
        });
        return true;
    }

    String getError() {
        return calls.getError();
    }

    private boolean needsCheck(JobState job) {
        boolean mayHaveRequirements = job.getSpec().getSource().getType().equals("kafka")
                || job.getSpec().getUnknownFieldPolicy() == UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE;
        return mayHaveRequirements
                && !(job.getAdopted()
                        && context.environment.isJobCurrent().test(job.getSpec().getName()));
    }
}
