package io.epochsink.coordinator.job.membership;

import com.google.common.collect.Iterables;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.SliceLists;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.AppendSlices;
import io.epochsink.protocol.v1.CoordinatorRecord;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The slices that writers have named and that the replicated state lacks. Recording them ends the round. */
public final class DiscoveredSlices {
    private final JobContext context;
    private final Map<String, Slice> slicesByName = new LinkedHashMap<>();

    DiscoveredSlices(JobContext context) {
        this.context = context;
    }

    public Optional<String> findValidationError(AddSlices message) {
        JobState job = context.getJob();
        if (!message.getJobUuid().equals(job.getUuid()) || job.getSpec().getFixedSliceCount() > 0) {
            return Optional.of("AddSlices needs the job's UUID, and a job without a fixed number of slices");
        }
        return message.getSlicesList().stream().allMatch(DiscoveredSlices::isValidSlice)
                ? Optional.empty()
                : Optional.of("A slice needs a name, a start_offset below 2^63, and texts of at most "
                        + Limits.MAX_TEXT_LENGTH + " characters");
    }

    public void addSlices(AddSlices message) {
        // One slice beyond the limit is enough to fail the job.
        message.getSlicesList().stream()
                .takeWhile(slice -> slicesByName.size() <= Limits.MAX_SLICES_PER_JOB)
                .forEach(slice -> slicesByName.putIfAbsent(slice.getName(), slice));
        context.alarm.wakeNow();
    }

    /** Proposes the slices, or the job's failure if they exceed a limit. Returns false if there are none. */
    public boolean proposeSlices(RoundId round) {
        if (!slicesByName.isEmpty()) {
            context.getJob().getSlicesList().forEach(slice -> slicesByName.remove(slice.getName()));
        }
        if (slicesByName.isEmpty()) {
            return false;
        }
        CoordinatorRecord.Builder record = CoordinatorRecord.newBuilder();
        SliceLists.findExceededLimit(Iterables.concat(context.getJob().getSlicesList(), slicesByName.values()))
                .ifPresentOrElse(
                        record::setFailJob,
                        () -> record.setAppendSlices(AppendSlices.newBuilder().addAllSlices(slicesByName.values())));
        context.proposeRecord(round, record);
        return true;
    }

    public void clearSlices() {
        slicesByName.clear();
    }

    private static boolean isValidSlice(Slice slice) {
        return !slice.getName().isEmpty()
                && slice.getName().length() <= Limits.MAX_TEXT_LENGTH
                && slice.getIdentity().length() <= Limits.MAX_TEXT_LENGTH
                && slice.getStartOffset() >= 0;
    }
}
