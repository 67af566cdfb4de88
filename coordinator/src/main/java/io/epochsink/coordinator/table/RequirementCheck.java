package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRequirements;
import io.epochsink.table.api.TableView;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stops a job that a restore of the catalog has taken back to before a change of a column, an accepted truncation, or a change
 * of its decoding. Such a job is submitted again, or returns with restored coordinator state, so a job that is known to be
 * current is not checked.
 */
final class RequirementCheck {
    private final CommitContext context;
    private final CallSlot calls;
    private final DecodingBaseline baseline;
    private boolean awaitsBaseline;
    private @Nullable JobRequirements requirements;
    private Optional<String> decodingError = Optional.empty();

    // The specs for which requirements and decodingError were read.
    private @Nullable JobSpec requirementsSpec;
    private @Nullable JobSpec decodingSpec;

    RequirementCheck(CommitContext context, String job, DecodingBaseline baseline) {
        this.context = context;
        this.baseline = baseline;
        calls = new CallSlot(context.createPlannerContext(), "read the requirements of job " + job, Adoption.BACKOFF);
    }

    /** Starts the read that {@link #checkJob} needs, so that it overlaps the job's fence. */
    void startDueRead(JobState job, TableView view) {
        JobSpec spec = job.getSpec();
        if (!Objects.equals(spec, requirementsSpec)
                && needsCheck(job)
                && view.findVersion().isPresent()
                && calls.isFree()) {
            calls.startCall(context.store.readRequirements(view, spec), read -> {
                requirements = read;
                requirementsSpec = spec;
            });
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
        if (requirements == null || !Objects.equals(job.getSpec(), requirementsSpec)) {
            return false;
        }
        requirements.findError(view, job, position).ifPresent(error -> {
            throw new InvalidJobException(error);
        });
        return checkDecoding(job, view, position);
    }

    private boolean checkDecoding(JobState job, TableView view, JobPosition position) {
        JobSpec spec = job.getSpec();
        awaitsBaseline = baseline.isPendingBefore(spec);
        if (awaitsBaseline) {
            baseline.startDueUpload(view);
            return false;
        }
        if (!Objects.equals(spec, decodingSpec)) {
            if (calls.isFree()) {
                // The call may store another decoding, which invalidates the previous result.
                decodingSpec = null;
                boolean isStateOutdated = job.getAdopted()
                        && position.checkpoint().getEpoch()
                                > Jobs.getLastPrepared(job).getEpoch();
                JobState checked =
                        job.toBuilder().setSpecTerm(context.getSpecTerm(job)).build();
                calls.startCall(
                        context.store.checkDecoding(view, checked, position.checkpoint(), isStateOutdated), error -> {
                            decodingError = error;
                            decodingSpec = spec;
                            baseline.markStored();
                        });
            }
            return false;
        }
        decodingError.ifPresent(error -> {
            throw new InvalidJobException(error);
        });
        return true;
    }

    String getError() {
        return awaitsBaseline && baseline.isPending() ? baseline.getError() : calls.getError();
    }

    static boolean hasRequirements(JobState job) {
        return !job.getSpec().getSource().getType().equals("generator");
    }

    private boolean needsCheck(JobState job) {
        return hasRequirements(job)
                && !(job.getAdopted()
                        && context.environment.isJobCurrent().test(job.getSpec().getName()));
    }
}
