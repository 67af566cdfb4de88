package io.epochsink.coordinator.job.epoch;

import io.epochsink.coordinator.job.context.BlockerCause;
import io.epochsink.coordinator.job.context.Blockers;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.Blocker;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.Report;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** The limits that have kept records out of one epoch, according to its reports. */
final class EpochLimits {
    private final Map<EpochLimit, String> writerIdsByLimit = new EnumMap<>(EpochLimit.class);
    private final BitSet waitingSlices = new BitSet();

    void addReport(Report report) {
        EpochLimit limit = report.getLimit();
        if (limit != EpochLimit.EPOCH_LIMIT_UNSPECIFIED || report.getHasBacklog()) {
            writerIdsByLimit.putIfAbsent(
                    limit == EpochLimit.EPOCH_LIMIT_UNSPECIFIED ? EpochLimit.EPOCH_LIMIT_BYTES : limit,
                    report.getWriterId());
            report.getWaitingSlicesList().stream()
                    .filter(slice -> slice >= 0 && slice < Limits.MAX_SLICES_PER_JOB)
                    .forEach(waitingSlices::set);
        }
    }

    boolean isEmpty() {
        return writerIdsByLimit.isEmpty();
    }

    void populateStatus(JobStatus.Builder status, Duration delay) {
        waitingSlices.stream().forEach(status::addWaitingSlices);
        writerIdsByLimit.forEach((limit, writerId) -> Blockers.appendBlocker(
                status,
                createBlocker(
                        limit,
                        "The job has had a backlog for %d s, and writer %s ".formatted(delay.toSeconds(), writerId))));
    }

    private static Blocker createBlocker(EpochLimit limit, String prefix) {
        return switch (limit) {
            case EPOCH_LIMIT_FILES ->
                BlockerCause.FILE_LIMIT.createBlocker(
                        prefix + "has records of more partitions than an epoch has files");
            case EPOCH_LIMIT_STAGING_MEMORY ->
                BlockerCause.MEMORY_LIMIT.createBlocker(
                        prefix + "has more records than its heap can stage in one epoch");
            case EPOCH_LIMIT_SCHEMA_CHANGE ->
                BlockerCause.ROUNDS.createBlocker(prefix + "has records that need another schema change");
            case EPOCH_LIMIT_LOG_SIZE ->
                BlockerCause.LOG_LIMIT.createBlocker(prefix + "has a full log or disk, so records wait in the source");
            case EPOCH_LIMIT_BYTES, EPOCH_LIMIT_UNSPECIFIED, UNRECOGNIZED ->
                BlockerCause.BYTE_LIMIT.createBlocker(prefix + "has more records than one epoch holds");
        };
    }
}
