package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.context.JobContext;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.Optional;

/**
 * Limits the members of a job whose reports have exceeded the report memory.
 *
 * <p>A writer that knows no budget cannot be made to shorten its epochs, but each of its reports has a limited number of
 * files. So the job continues with as many writers as reports of the largest size did fit. If {@code min_writers} forbids
 * that, the files lose their column statistics. If they still do not fit, attempts are delayed with backoff.
 */
public final class MemberLimit {
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofMinutes(1));
    /** Other jobs may have freed their memory. The limit lasts twice as long each time that its expiry was too early. */
    private static final ExponentialBackoff LIMIT_EXPIRY =
            new ExponentialBackoff(Duration.ofMinutes(1), Duration.ofMinutes(10));

    private static final Duration OVERFLOW_RETENTION = Duration.ofMinutes(20);

    private static final int SMALL_EPOCHS_PER_INCREASE = 3;

    private final JobContext context;
    private long maxMemberCount = Long.MAX_VALUE;
    private boolean omitsStatistics;
    private long fittingBytes;
    private int consecutiveOverflowCount;
    private int smallEpochCount;
    private int expiryCount;
    private long lastOverflowNanos;

    MemberLimit(JobContext context) {
        this.context = context;
    }

    /** Returns how many members the job should have. */
    public int getTargetMemberCount() {
        int writerCount = context.getJob().getSpec().getWriterCount();
        return isLimitExpired()
                ? writerCount
                : (int) Math.min(
                        Math.max(maxMemberCount, context.getJob().getSpec().getMinWriterCount()), writerCount);
    }

    void recordOverflow(ReportMemory.Reservation reservation) {
        if (maxMemberCount == Long.MAX_VALUE
                || context.loop.getElapsed(lastOverflowNanos).compareTo(OVERFLOW_RETENTION) > 0) {
            expiryCount = 0;
        } else if (isLimitExpired()) {
            expiryCount++;
        }
        consecutiveOverflowCount++;
        lastOverflowNanos = context.loop.getNanoTime();
        fittingBytes = reservation.getUsedBytes();
        maxMemberCount = fittingBytes / reservation.getLargestRequestBytes();
        omitsStatistics |= maxMemberCount < context.getJob().getSpec().getMinWriterCount();
    }

    /** Returns {@code report} without column statistics, if the reports of {@code min_writers} members did not fit with them. */
    public Report trimReport(Report report) {
        omitsStatistics &= context.loop.getElapsed(lastOverflowNanos).compareTo(OVERFLOW_RETENTION) <= 0;
        if (!omitsStatistics) {
            return report;
        }
        Report.Builder trimmed = report.toBuilder();
        trimmed.getFilesBuilderList().forEach(StagedFile.Builder::clearColumns);
        trimmed.getDeadLetterFilesBuilderList().forEach(StagedFile.Builder::clearColumns);
        return trimmed.build();
    }

    /** Raises the limit once reports stay much smaller, because a change costs a round, whose first epoch is small. */
    public void recordCompleteEpoch(ReportMemory.Reservation reservation) {
        consecutiveOverflowCount = 0;
        long fittingCount = fittingBytes / reservation.getLargestRequestBytes();
        smallEpochCount = fittingCount / 2 >= maxMemberCount ? smallEpochCount + 1 : 0;
        if (smallEpochCount == SMALL_EPOCHS_PER_INCREASE) {
            smallEpochCount = 0;
            maxMemberCount = fittingCount;
        }
    }

    /** Returns when the next epoch may close at the earliest. */
    public long getRetryNanos() {
        return consecutiveOverflowCount < 2
                ? context.loop.getNanoTime()
                : lastOverflowNanos
                        + BACKOFF.getDelay(consecutiveOverflowCount - 2).toNanos();
    }

    public Optional<String> describeDelay() {
        return consecutiveOverflowCount < 2
                ? Optional.empty()
                : Optional.of("The reports of the last " + consecutiveOverflowCount
                        + " epochs had more files than the coordinator can hold;"
                        + " upgrade the writers to a release that obeys the file budget, or lower min_writers");
    }

    private boolean isLimitExpired() {
        return context.loop.getElapsed(lastOverflowNanos).compareTo(LIMIT_EXPIRY.getDelay(expiryCount)) > 0;
    }
}
