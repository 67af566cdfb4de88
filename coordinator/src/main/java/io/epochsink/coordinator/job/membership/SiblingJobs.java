package io.epochsink.coordinator.job.membership;

import com.google.common.collect.ImmutableSet;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.runtime.Secrets;
import io.epochsink.table.api.JobPosition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The other jobs of a job's table. The deleted ones are read from the table when they are first needed after a deletion. */
public final class SiblingJobs {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final JobContext context;
    private List<JobState> existingJobs = List.of();
    /** Increases with each change of the names or adoptions of {@link #existingJobs}, which makes a read obsolete. */
    private long generation;

    /**
     * The job's last prepared epoch at the first read of this generation, and {@link Long#MAX_VALUE} after the second. A deleted
     * job's request can be applied until a later epoch is committed.
     */
    private OptionalLong firstReadEpoch = OptionalLong.empty();

    private boolean isReading;
    private @Nullable SortedMap<String, JobPosition> deletedJobs;
    private long completionNanos;
    private Optional<String> readError = Optional.empty();

    SiblingJobs(JobContext context) {
        this.context = context;
    }

    /** {@code jobs} is the table's list of {@link io.epochsink.coordinator.state.JobIndex#listJobs}. */
    @SuppressWarnings("ReferenceEquality") // The index replaces the list when a name, an adoption or a spec changes.
    public void onTableJobs(List<JobState> jobs) {
        if (jobs != existingJobs) {
            existingJobs = jobs;
            generation++;
            firstReadEpoch = OptionalLong.empty();
            isReading = false;
            deletedJobs = null;
        }
    }

    Optional<String> findError() {
        return readError;
    }

    List<JobState> getExistingJobs() {
        return existingJobs;
    }

    /** Returns nothing until the table has been read, which wakes the alarm. */
    Optional<SortedMap<String, JobPosition>> pollDeletedJobs() {
        if (firstReadEpoch.isEmpty()) {
            firstReadEpoch =
                    OptionalLong.of(Jobs.getLastPrepared(context.getJob()).getEpoch());
        } else if (!isReading && context.getJob().getCommitted().getEpoch() > firstReadEpoch.getAsLong()) {
            firstReadEpoch = OptionalLong.of(Long.MAX_VALUE);
            deletedJobs = null;
        }
        if (deletedJobs == null
                && !isReading
                && (readError.isEmpty() || context.alarm.checkOrArmTimeout(completionNanos, RETRY_DELAY))) {
            startRead();
        }
        return Optional.ofNullable(deletedJobs);
    }

    private void startRead() {
        String table = context.getJob().getSpec().getTable();
        Set<String> excludedNames = ImmutableSet.<String>builder()
                .add(context.name)
                .addAll(listExcludedNames(existingJobs))
                .build();
        CompletableFuture<SortedMap<String, JobPosition>> read =
                context.environment.warehouse().readPositions(table, excludedNames);
        isReading = true;
        long readGeneration = generation;
        context.loop.whenComplete(
                read,
                positions -> finishRead(readGeneration, positions, Optional.empty()),
                error -> finishRead(
                        readGeneration,
                        null,
                        Optional.of("New slices wait until table %s has been read: %s"
                                .formatted(table, Secrets.redactText(error.toString())))));
    }

    private void finishRead(
            long readGeneration, @Nullable SortedMap<String, JobPosition> positions, Optional<String> error) {
        if (readGeneration == generation) {
            isReading = false;
            deletedJobs = positions;
            readError = error;
            completionNanos = context.loop.getNanoTime();
        }
        context.alarm.wakeNow();
    }

    /** Until a job has adopted its watermark, only the table has the slices that were saved under its name. */
    private List<String> listExcludedNames(List<JobState> jobs) {
        return jobs.stream()
                .filter(job -> job.getAdopted()
                        || job.getSpec().getRepeatsInputOfList().contains(context.name))
                .map(job -> job.getSpec().getName())
                .toList();
    }
}
