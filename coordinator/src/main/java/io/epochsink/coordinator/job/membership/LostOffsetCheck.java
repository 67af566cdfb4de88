package io.epochsink.coordinator.job.membership;

import com.google.common.collect.Iterables;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.coordinator.state.RepeatedInput;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.runtime.Futures;
import io.epochsink.runtime.Secrets;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.options.SourceSpecs;
import io.epochsink.sources.options.StartPosition;
import io.epochsink.table.api.SliceKey;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Stops a job that would start a slice after records which a restore of the catalog has removed from its table. The job
 * resolves its start position again then, and {@code latest}, a consumer group or a predecessor's end offset lies past them.
 */
final class LostOffsetCheck {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final JobContext context;
    /** The slices of the last successful read, and its result. */
    private Set<SliceKey> checkedSlices = Set.of();

    private Map<SliceKey, Long> lostOffsets = Map.of();
    private boolean isReading;
    private long failureNanos;
    private Optional<String> readError = Optional.empty();

    LostOffsetCheck(JobContext context) {
        this.context = context;
    }

    /** Returns whether {@link #findGapError} can judge {@code newSlices}. If not, it reads the ledger, which wakes the alarm. */
    boolean pollLedger(Collection<Slice> newSlices) {
        Set<SliceKey> slices = newSlices.stream().map(SliceKey::of).collect(Collectors.toUnmodifiableSet());
        if (checkedSlices.containsAll(slices)
                || !RepeatedInput.hasComparableSlices(context.getJob().getSpec())
                || newSlices.stream().allMatch(slice -> slice.getStartOffset() == 0)) {
            return true;
        }
        if (!isReading && (readError.isEmpty() || context.alarm.checkOrArmTimeout(failureNanos, RETRY_DELAY))) {
            startRead(slices);
        }
        return false;
    }

    Optional<String> findGapError(Collection<Slice> newSlices) {
        Map<String, Long> offsets = new TreeMap<>();
        boolean hasGap = false;
        for (Slice slice : newSlices) {
            long offset = lostOffsets.getOrDefault(SliceKey.of(slice), slice.getStartOffset());
            offsets.put(slice.getName(), offset);
            hasGap |= slice.getStartOffset() > offset;
        }
        return hasGap
                ? Optional.of(
                        "Table %s lacks epochs that this job has read, or that a deleted job has saved, as after a restore of the catalog, and start_from would skip their records. Set start_from: {offsets: {%s}} with job update, and resume this job. If you dropped the table or removed the job's watermark on purpose, set start_from to earliest, a timestamp or any offsets instead. To skip the records after a restore, submit this job under another name, after deleting each record of a deleted job that epochsink audit names"
                                .formatted(
                                        context.getJob().getSpec().getTable(),
                                        String.join(
                                                ", ",
                                                Iterables.transform(
                                                        offsets.entrySet(),
                                                        entry -> entry.getKey() + ": " + entry.getValue()))))
                : Optional.empty();
    }

    Optional<String> findReadError() {
        return readError;
    }

    /** Another job may save the records while this one is stopped. */
    void clearResult() {
        checkedSlices = Set.of();
        lostOffsets = Map.of();
    }

    private void startRead(Set<SliceKey> slices) {
        String table = context.getJob().getSpec().getTable();
        isReading = true;
        context.loop.whenComplete(
                context.environment.warehouse().readLostOffsets(context.getJob().getSpec(), slices, hasMovingStart()),
                offsets -> finishRead(slices, offsets, Optional.empty()),
                error -> finishRead(
                        Set.of(),
                        Map.of(),
                        Optional.of("New slices wait until the ledger of table %s has been read: %s"
                                .formatted(
                                        table,
                                        Secrets.redactText(
                                                Futures.unwrapError(error).toString())))));
    }

    /** Any other start position is the operator's explicit choice for a table that was created again. */
    private boolean hasMovingStart() {
        try {
            return SourceSpecs.parseOptions(context.getJob().getSpec().getSource()) instanceof KafkaOptions kafka
                    && (kafka.startPosition() instanceof StartPosition.Latest
                            || kafka.startPosition() instanceof StartPosition.GroupOffsets);
        } catch (IllegalArgumentException invalidOptions) {
            return true;
        }
    }

    private void finishRead(Set<SliceKey> slices, Map<SliceKey, Long> offsets, Optional<String> error) {
        isReading = false;
        checkedSlices = slices;
        lostOffsets = offsets;
        readError = error;
        failureNanos = context.loop.getNanoTime();
        context.alarm.wakeNow();
    }
}
