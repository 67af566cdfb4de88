package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.table.api.JobSourceTime;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.api.TableView;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides when a table must lose a job's source time and saved-through time, because the job's input has changed.
 *
 * <p>The reset starts a generation of the source time, so the job is adopted again, which discards its prepared
 * epochs. See journal/saved-through.md.
 */
public final class InputChanges {
    private InputChanges() {}

    /** Returns whether the committed or a prepared epoch has a time of the job's previous input. */
    public static boolean hasPreviousTimes(JobState job) {
        return Stream.concat(
                        Stream.of(job.getCommitted()),
                        job.getPreparedList().stream().map(PreparedEpoch::getCheckpoint))
                .anyMatch(checkpoint -> Jobs.hasPreviousInputTimes(job, checkpoint));
    }

    /** Returns whether {@code view} has a time of the job's previous input, or a prepared epoch can still give it one. */
    public static boolean isResetPending(JobState job, TableView view) {

        // Nothing is committed for a job that waits for the repair of its table.
        if (!hasPreviousTimes(job)
                || (Jobs.isFailed(job) && !(Comparison.compare(job, view) instanceof Comparison.Consistent))) {
            return false;
        }
        long generation = view.findSourceTime(job.getSpec().getName())
                .map(JobSourceTime::generation)
                .orElse(0L);
        return hasTimes(view, job) || generation <= job.getLayout().getSourceTimeGeneration();
    }

    /** The id changes with each request that the table settles, so that a refused reset is requested again. */
    static TableRequest createResetRequest(JobState job, TableView view) {
        long lastSequenceNumber = view.getRequestLog().entries().stream()
                .mapToLong(RequestLog.Entry::sequenceNumber)
                .max()
                .orElse(0);
        return TableRequest.newBuilder()
                .setId("input-change-" + job.getUuid() + "-" + lastSequenceNumber)
                .setTable(job.getSpec().getTable())
                .setBaseSequenceNumber(lastSequenceNumber)
                .setSourceTime(SourceTimeEdit.newBuilder()
                        .setJob(job.getSpec().getName())
                        .setReset(SourceTimeEdit.Reset.newBuilder().setRemovesSavedThrough(true)))
                .build();
    }

    /** Returns whether an adopted checkpoint may be of another input. Those of release 0.2.0 do not name theirs. */
    static boolean hasPreviousInput(JobState job, Checkpoint checkpoint) {
        return checkpoint.hasCompleteness()
                ? checkpoint.getCompleteness().getInputDigest() != SourceSpecs.computeInputDigest(job.getSpec())
                : !job.getAdopted()
                        && Set.of("kafka", "jsonl")
                                .contains(job.getSpec().getSource().getType());
    }

    static boolean hasTimes(TableView view, JobState job) {
        String name = job.getSpec().getName();
        return view.hasSavedThroughTime(name)
                || view.findSourceTime(name).flatMap(JobSourceTime::time).isPresent();
    }
}
