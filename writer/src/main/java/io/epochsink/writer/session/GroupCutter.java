package io.epochsink.writer.session;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.log.EpochCutter;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.staging.StagingInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides the logs of a staging group into epochs. Lists of {@link LogEpoch} have one element for each member. It is used
 * by one thread at a time, and the methods that cut block on the disk.
 */
final class GroupCutter {
    // The limit doubles with each epoch, so that a round saves part of a large backlog within seconds, even on one
    // core.
    private static final long INITIAL_BYTES = 4 << 20;
    private static final long MAX_BYTES = 64 << 20;
    /** A member with an omitted slice in this many consecutive epochs has priority over those with fewer staged records. */
    private static final int PRIORITY_EPOCH_COUNT = 8;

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
    /** By member, the records that were staged since the last epoch that emptied all logs. */
    private final long[] backlogRecordCounts;
    /** By member, the consecutive epochs that omitted all offered records of some slice, since it was the first input. */
    private final int[] omittedEpochCounts;

    /** Keeps the first input from using all files of a shortened epoch. */
    private long maxBytesPerLog = MAX_BYTES;

    private int shortenedFileCount;
    private long maxBytes = INITIAL_BYTES;

    GroupCutter(List<EpochCutter> cutters, Duration idleTimeout) {
        this.cutters = cutters;
        this.idleTimeout = idleTimeout;
        backlogRecordCounts = new long[cutters.size()];
        omittedEpochCounts = new int[cutters.size()];
    }

    boolean hasPendingBytes() {
        return cutters.stream().anyMatch(cutter -> cutter.getPendingBytes() > 0);
    }

    /** Cuts the next epoch. The byte limit is divided with max-min fairness, so the smallest logs are cut first. */
    List<LogEpoch> cutEpoch() {
        LogEpoch[] epochs = new LogEpoch[cutters.size()];
        long remainingBytes = maxBytes;
        int remainingCount = epochs.length;
        for (int index : sortIndexes(
                cutters.stream().mapToLong(EpochCutter::getPendingBytes).toArray())) {
            try {
                epochs[index] = cutters.get(index)
                        .cutEpoch(Math.max(1, Math.min(remainingBytes / remainingCount, maxBytesPerLog)), idleTimeout);
            } catch (IOException error) {
                throw new UnreadableLogException(index, error);
            }
            remainingBytes -= epochs[index].getInput().payloadBytes();
            remainingCount--;
        }
        maxBytes = Math.min(2 * maxBytes, MAX_BYTES);
        return List.of(epochs);
    }

    /** Returns the inputs that have records, by decreasing priority. The stager always takes the first record. */
    List<StagingInput> listInputs(List<LogEpoch> epochs) {
        return sortIndexesByPriority().stream()
                .map(index -> epochs.get(index).getInput())
                .filter(input -> input.recordCount() > 0)
                .toList();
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
    void recordReportedEpoch(List<LogEpoch> offered, List<LogEpoch> reported, int fileCount) {
        if (reported.stream().noneMatch(epoch -> epoch.getSummary().hasBacklog())) {
            Arrays.fill(backlogRecordCounts, 0);
            Arrays.fill(omittedEpochCounts, 0);
            maxBytesPerLog = MAX_BYTES;
            return;
        }
        int firstIndex = sortIndexesByPriority().stream()
                .filter(index -> offered.get(index).getInput().recordCount() > 0)
                .findFirst()
                .orElse(0);
        if (fileCount > 1 && cutters.size() > 1 && !offered.get(firstIndex).equals(reported.get(firstIndex))) {
            maxBytesPerLog = reported.get(firstIndex).getInput().payloadBytes() * 3 / 4;
            shortenedFileCount = fileCount;
        } else if (offered.equals(reported)) {
            long increment = 2 * fileCount <= shortenedFileCount ? maxBytesPerLog : maxBytesPerLog / 8;
            maxBytesPerLog = Math.min(maxBytesPerLog + increment + 1, MAX_BYTES);
        }
        for (int index = 0; index < reported.size(); index++) {
            backlogRecordCounts[index] += reported.get(index).getInput().recordCount();
            boolean isOmitted = index != firstIndex
                    && countNonEmptySlices(reported.get(index)) < countNonEmptySlices(offered.get(index));
            omittedEpochCounts[index] = isOmitted ? omittedEpochCounts[index] + 1 : 0;
        }
    }

    private static long countNonEmptySlices(LogEpoch epoch) {
        return epoch.getSummary().ranges().stream()
                .filter(range -> range.getRecordCount() > 0)
                .count();
    }

    /**
     * Orders the members by their staged records, so that in a backfill those that are behind reach the partitions of the
     * others. Those counts can differ without bound, so members that reached {@link #PRIORITY_EPOCH_COUNT} come first.
     */
    private List<Integer> sortIndexesByPriority() {
        return sortIndexes(backlogRecordCounts).stream()
                .sorted(Comparator.comparingInt(
                        index -> omittedEpochCounts[index] >= PRIORITY_EPOCH_COUNT ? -omittedEpochCounts[index] : 0))
                .toList();
    }

    static boolean hasRecordCounts(LogEpoch epoch, Map<Integer, Long> recordCounts) {
        for (SliceRange range : epoch.getSummary().ranges()) {
            if (range.getRecordCount() != recordCounts.getOrDefault(range.getSlice(), 0L)) {
                return false;
            }
        }
        return true;
    }

    private static List<Integer> sortIndexes(long[] keys) {
        return IntStream.range(0, keys.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> keys[index]))
                .toList();
    }
}
