package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import io.epochsink.protocol.v1.EpochLimit;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.runtime.FairShares;
import io.epochsink.writer.log.EpochCutter;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.staging.StagingInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides the logs of a staging group into epochs. Lists of {@link LogEpoch} have one element for each member. It is used
 * by one thread at a time, and the methods that cut block on the disk.
 */
final class GroupCutter {
    /** A round saves part of a large backlog within seconds, even on one core. */
    private static final long INITIAL_BYTES = 4 << 20;
    /** The limit of the first epoch in a pool's process that takes over slices. The job is stalled until that epoch is saved. */
    private static final long TAKEOVER_BYTES = 1 << 20;
    /** Each epoch has a file for every partition, so the limit reaches its maximum in few epochs. */
    private static final int GROWTH_FACTOR = 4;

    /** Beyond this size the limit follows {@link #TARGET_STAGING_TIME}. */
    private static final long BASE_BYTES = 64 << 20;

    private static final long MAX_BYTES = 512 << 20;

    /**
     * A backlog's epoch is staged while the previous one commits, so the encoders wait only for a commit that takes longer than
     * this. All groups of a job aim at the same time, so none waits long for the others. See journal/catch-up.md.
     */
    private static final Duration TARGET_STAGING_TIME = Duration.ofSeconds(2);

    /** Under overload, epochs shrink to this time. It is long enough that the latency of a slow store costs little throughput. */
    private static final Duration MAX_STAGING_TIME = Duration.ofSeconds(8);

    /** An epoch with smaller files takes its time for their number, so it does not shrink. */
    private static final long MIN_BYTES_PER_FILE = 1 << 20;

    /** A log holds the epoch that commits, the one that is staged, and the records that the source appends meanwhile. */
    private static final int EPOCHS_PER_LOG = 3;

    /** What the group of a process's next round starts with, so that frequent rounds neither slow nor starve a backlog. */
    record History(long maxBytes, boolean hasBacklog, Map<Integer, Integer> omittedEpochCounts) {
        static final History NONE = new History(INITIAL_BYTES, false, Map.of());
        static final History TAKEOVER = new History(TAKEOVER_BYTES, false, Map.of());
    }

    /** The log of one member is unreadable or corrupt. */
    static final class UnreadableLogException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        final int indexInGroup;

        UnreadableLogException(int indexInGroup, IOException cause) {
            super(cause);
            this.indexInGroup = indexInGroup;
        }
    }

    private final List<EpochCutter> cutters;
    private final Duration idleTimeout;
    private final InputOrder inputOrder;

    /** Keeps the first log from using all files of a shortened epoch. */
    private long maxBytesPerLog = MAX_BYTES;

    private int shortenedFileCount;
    private long maxBytes;
    private long reportedBytes;

    /** What fits the stager's memory, by the last epoch that did not. A shortened epoch reads its logs twice. */
    private long memoryLimitBytes = MAX_BYTES;

    private EpochLimit cutLimit = EpochLimit.EPOCH_LIMIT_BYTES;

    GroupCutter(List<EpochCutter> cutters, Duration idleTimeout, History history) {
        this.cutters = cutters;
        this.idleTimeout = idleTimeout;
        inputOrder = new InputOrder(cutters.size(), history.hasBacklog(), history.omittedEpochCounts());
        maxBytes = history.maxBytes();
    }

    /** It may be called during a cut. An epoch that was abandoned may have been too large, so the limit starts again. */
    History getHistory(boolean isEpochAbandoned) {
        return new History(
                Longs.constrainToRange(isEpochAbandoned ? 0 : 2 * reportedBytes, INITIAL_BYTES, BASE_BYTES),
                inputOrder.hasBacklog(),
                inputOrder.getOmittedEpochCounts());
    }

    /** Returns what has limited the latest cut, if it left a backlog. */
    EpochLimit getCutLimit() {
        return cutLimit;
    }

    boolean hasPendingBytes() {
        return cutters.stream()
                .anyMatch(cutter -> cutter.estimateBacklogBytes().stream().sum() > 0);
    }

    boolean hasUnreadOffsets() {
        return cutters.stream().anyMatch(EpochCutter::hasUnreadOffsets);
    }

    boolean hasPendingFingerprint() {
        return cutters.stream().anyMatch(EpochCutter::hasPendingFingerprint);
    }

    boolean isEndSampleOverdue() {
        return cutters.stream().anyMatch(EpochCutter::isEndSampleOverdue);
    }

    /** Cuts the next epoch. {@link FairShares} divides its bytes among the logs. A deferred group's epoch is empty. */
    List<LogEpoch> cutEpoch(int maxFileCount, boolean isDeferred) {
        if (maxFileCount >= shortenedFileCount * 3L / 2) {
            maxBytesPerLog = MAX_BYTES;
        }
        List<ImmutableLongArray> backlogs =
                cutters.stream().map(EpochCutter::estimateBacklogBytes).toList();
        long[] sliceBytes =
                backlogs.stream().flatMapToLong(ImmutableLongArray::stream).toArray();
        long logShareBytes = FairShares.computeLevel(
                maxBytes,
                backlogs.stream().mapToLong(backlog -> backlog.stream().sum()));
        long smallBacklogBytes = Math.min(
                FairShares.computeLevel(maxBytes, Arrays.stream(sliceBytes)),
                Arrays.stream(sliceBytes).max().orElse(0) / InputOrder.SIZE_CLASS_FACTOR);
        long logBytes = isDeferred ? 0 : Math.max(1, Math.min(logShareBytes, maxBytesPerLog));
        cutLimit = logBytes < logShareBytes ? EpochLimit.EPOCH_LIMIT_FILES : EpochLimit.EPOCH_LIMIT_BYTES;
        List<LogEpoch> epochs = new ArrayList<>();
        for (EpochCutter cutter : cutters) {
            try {
                long logLimitBytes = logBytes <= BASE_BYTES
                        ? BASE_BYTES
                        : Math.max(BASE_BYTES, cutter.getLogStatistics().maxBytes() / EPOCHS_PER_LOG);
                epochs.add(cutter.cutEpoch(Math.min(logBytes, logLimitBytes), smallBacklogBytes, idleTimeout));
            } catch (IOException error) {
                throw new UnreadableLogException(epochs.size(), error);
            }
        }
        maxBytes = Math.min(GROWTH_FACTOR * maxBytes, BASE_BYTES);
        return epochs;
    }

    /** Returns the inputs that have records, by decreasing priority. */
    List<StagingInput> listInputs(List<LogEpoch> epochs) {
        return inputOrder.listInputs(epochs);
    }

    /** Replaces the latest cut by one with {@code recordCounts}, by slice. */
    List<LogEpoch> shortenEpoch(List<LogEpoch> epochs, Map<Integer, Long> recordCounts) {
        List<LogEpoch> shortened = new ArrayList<>(epochs);
        for (int index = 0; index < epochs.size(); index++) {
            try {
                if (!hasRecordCounts(epochs.get(index), recordCounts)) {
                    shortened.set(index, cutters.get(index).shortenEpoch(epochs.get(index), recordCounts));
                }
            } catch (IOException error) {
                throw new UnreadableLogException(index, error);
            }
            checkState(
                    hasRecordCounts(shortened.get(index), recordCounts),
                    "The stager returned recordCounts %s, which exceed the records that it was given",
                    recordCounts);
        }
        return shortened;
    }

    /**
     * Adapts the next cut to what the stager took of the {@code offered} epoch. If the first input alone exhausts the file
     * budget, a member that is just one partition behind it gets nothing, and later needs files of its own. So each log
     * then offers only three quarters of what did fit. See journal/staging-groups.md.
     */
    void recordReportedEpoch(
            List<LogEpoch> offered, List<LogEpoch> reported, int fileCount, boolean isMemoryExhausted) {
        inputOrder.recordReportedEpoch(offered, reported);
        reportedBytes = reported.stream().mapToLong(LogEpoch::getPayloadBytes).sum();
        memoryLimitBytes = Longs.constrainToRange(
                isMemoryExhausted ? reportedBytes * 7 / 8 : memoryLimitBytes + memoryLimitBytes / 64,
                BASE_BYTES,
                MAX_BYTES);
        if (reported.stream().noneMatch(epoch -> epoch.getSummary().hasBacklog()) || isMemoryExhausted) {
            maxBytesPerLog = MAX_BYTES;
        } else if (offered.equals(reported) && fileCount > 0) {
            long increment = 2 * fileCount <= shortenedFileCount ? maxBytesPerLog : maxBytesPerLog / 8;
            maxBytesPerLog = Math.min(maxBytesPerLog + increment + 1, MAX_BYTES);
        } else if (fileCount > 1 && cutters.size() > 1) {
            maxBytesPerLog = IntStream.range(0, cutters.size())
                            .filter(member -> !offered.get(member).equals(reported.get(member)))
                            .mapToLong(member -> reported.get(member).getPayloadBytes())
                            .max()
                            .orElseThrow()
                    * 3
                    / 4;
            shortenedFileCount = fileCount;
        }
    }

    /** Adapts the next cut to the rate at which the reported epoch was staged, in {@code fileCount} files. */
    void recordStagingTime(Duration stagingTime, int fileCount) {
        double bytesPerSecond = 1e9 * reportedBytes / Math.max(1, stagingTime.toNanos());
        long targetBytes = Math.min(2 * reportedBytes, (long) (bytesPerSecond * TARGET_STAGING_TIME.toSeconds()));
        if (targetBytes > BASE_BYTES) {
            maxBytes = Math.min(targetBytes, memoryLimitBytes);
        } else if (stagingTime.compareTo(TARGET_STAGING_TIME) > 0) {
            long minBytes = Math.max(INITIAL_BYTES, fileCount * MIN_BYTES_PER_FILE);
            maxBytes = Math.min(maxBytes, Math.max(minBytes, (long) (bytesPerSecond * MAX_STAGING_TIME.toSeconds())));
        }
    }

    static boolean hasRecordCounts(LogEpoch epoch, Map<Integer, Long> recordCounts) {
        for (SliceRange range : epoch.getSummary().ranges()) {
            if (range.getRecordCount() != recordCounts.getOrDefault(range.getSlice(), 0L)) {
                return false;
            }
        }
        return true;
    }
}
