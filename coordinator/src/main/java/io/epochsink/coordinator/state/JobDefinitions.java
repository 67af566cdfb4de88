package io.epochsink.coordinator.state;

import static io.epochsink.coordinator.state.RejectedRecordException.require;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import java.util.List;
import java.util.Set;

/** The conditions on a job's spec that the state machines rely on, whichever client submitted it. */
final class JobDefinitions {
    /** A rescale changes these, and submitting the job file again must not undo it. */
    private static final Set<Integer> SCALE_FIELDS =
            Set.of(JobSpec.WRITER_COUNT_FIELD_NUMBER, JobSpec.MIN_WRITER_COUNT_FIELD_NUMBER);

    private JobDefinitions() {}

    static void validateSpec(JobSpec spec) throws RejectedRecordException {
        require(Limits.NAME.matcher(spec.getName()).matches(), "The job name must match " + Limits.NAME);
        require(!spec.getTable().isEmpty(), "The job names no table");
        requireInRange("slices", spec.getFixedSliceCount(), 0, Limits.MAX_SLICES_PER_JOB);
        int maxWriterCount = spec.getFixedSliceCount() == 0
                ? Limits.MAX_WRITERS_PER_JOB
                : Math.min(spec.getFixedSliceCount(), Limits.MAX_WRITERS_PER_JOB);
        requireInRange("writers (at most one per slice)", spec.getWriterCount(), 1, maxWriterCount);
        requireInRange("min_writers", spec.getMinWriterCount(), 1, spec.getWriterCount());
        requireInRange("epoch_interval in milliseconds", spec.getEpochIntervalMs(), 1, Integer.MAX_VALUE);
        requireInRange(
                "max_snapshots_per_request", spec.getMaxSnapshotsPerRequest(), 1, Limits.MAX_SNAPSHOTS_PER_REQUEST);
    }

    /** Refuses a change that would give the job's saved position another meaning. */
    static void validateUpdate(JobSpec current, JobSpec updated) throws RejectedRecordException {
        validateSpec(updated);
        require(
                updated.getName().equals(current.getName())
                        && updated.getTable().equals(current.getTable())
                        && updated.getSource()
                                .getType()
                                .equals(current.getSource().getType())
                        && updated.getFixedSliceCount() == current.getFixedSliceCount(),
                "An update cannot change name, table, source.type or source.slices; submit a job with another name");
    }

    /** A node compares sources more closely before it appends a submission, but does not see a concurrent one. */
    static void requireDistinctSource(ClusterState state, JobSpec spec) throws RejectedRecordException {
        for (JobState other : Jobs.listJobs(state)) {
            require(
                    !RepeatedInput.needDistinctInput(spec, other.getSpec())
                            || !other.getSpec().getSource().equals(spec.getSource()),
                    "Job " + other.getSpec().getName()
                            + " has the same source and table, so each record would be saved twice");
        }
    }

    static void requireSameDefinition(JobSpec current, JobSpec submitted) throws RejectedRecordException {
        JobSpec rescaled = submitted.toBuilder()
                .setWriterCount(current.getWriterCount())
                .setMinWriterCount(current.getMinWriterCount())
                .build();
        if (removeDerivedFields(rescaled).equals(removeDerivedFields(current))) {
            return;
        }
        List<String> changedFields = JobSpec.getDescriptor().getFields().stream()
                .filter(field -> !SCALE_FIELDS.contains(field.getNumber()))
                .filter(field -> field.getNumber() != JobSpec.UNCONFIRMED_MAPPINGS_FIELD_NUMBER)
                .filter(field -> !current.getField(field).equals(submitted.getField(field)))
                .map(FieldDescriptor::getName)
                .toList();
        throw new RejectedRecordException(
                "Job '%s' exists with different values of %s. To change it, run: epochsink job update FILE"
                        .formatted(current.getName(), String.join(", ", changedFields)));
    }

    private static void requireInRange(String name, int value, int minimum, int maximum)
            throws RejectedRecordException {
        require(
                value >= minimum && value <= maximum,
                "%s must be between %d and %d, but is %s"
                        .formatted(name, minimum, maximum, Integer.toUnsignedString(value)));
    }

    /** These depend on the release of the command, and on what it could read of the source. */
    private static JobSpec removeDerivedFields(JobSpec spec) {
        return spec.toBuilder()
                .clearUnconfirmedMappings()
                .setSource(spec.getSource().toBuilder().clearPayloadDigest())
                .build();
    }
}
