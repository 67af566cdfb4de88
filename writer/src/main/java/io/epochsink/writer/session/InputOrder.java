package io.epochsink.writer.session;

import com.google.common.collect.Streams;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.staging.StagingInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Decides which slices of a staging group get the files and the memory of an epoch that cannot hold all their records.
 *
 * <p>Slices share files, so files cannot be divided among them in advance. Serving the smallest backlogs first has the
 * effect of max-min fairness instead. Similar backlogs are ordered by the staged records of their logs, so that in a
 * backfill those that are behind reach the partitions of the others. See journal/fair-shares.md.
 */
final class InputOrder {
    /** A slice that this many consecutive epochs have omitted is staged first. */
    private static final int PROMOTION_EPOCH_COUNT = 3;

    /** Backlogs within this factor of each other are in one size class. Each class reads the log once. */
    static final int SIZE_CLASS_FACTOR = 8;

    private static final int SMALLEST_SIZE_CLASS = 3;
    private static final int PROMOTED_CLASS = SMALLEST_SIZE_CLASS + 1;
    private static final int NO_SLICE = -1;

    /** By member, the records that were staged since the last epoch that emptied all logs. */
    private final long[] backlogRecordCounts;
    /** By slice, the consecutive epochs that omitted all its offered records. */
    private final SortedMap<Integer, Integer> omittedEpochCounts;

    private boolean hasBacklog;
    private int promotedSlice = NO_SLICE;

    InputOrder(int memberCount, boolean hasBacklog, Map<Integer, Integer> omittedEpochCounts) {
        this.hasBacklog = hasBacklog;
        backlogRecordCounts = new long[memberCount];
        this.omittedEpochCounts = new TreeMap<>(omittedEpochCounts);
        promotedSlice = findStarvedSlice();
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    Map<Integer, Integer> getOmittedEpochCounts() {
        return Map.copyOf(omittedEpochCounts);
    }

    /** Returns the inputs that have records, by decreasing priority. The stager always takes the first record. */
    List<StagingInput> listInputs(List<LogEpoch> epochs) {
        if (!hasBacklog && epochs.stream().noneMatch(epoch -> epoch.getSummary().hasBacklog())) {
            return epochs.stream()
                    .map(LogEpoch::getInput)
                    .filter(input -> input.recordCount() > 0)
                    .toList();
        }
        long largestBytes = findLargestBacklogBytes(epochs);
        List<LogEpoch> sortedEpochs = IntStream.range(0, epochs.size())
                .boxed()
                .sorted(Comparator.comparingLong(member -> backlogRecordCounts[member]))
                .map(epochs::get)
                .toList();
        List<StagingInput> inputs = new ArrayList<>();
        for (int sizeClass = PROMOTED_CLASS; sizeClass >= 0; sizeClass--) {
            int expectedClass = sizeClass;
            for (LogEpoch epoch : sortedEpochs) {
                inputs.add(epoch.getInput(index -> classifySlice(epoch, index, largestBytes) == expectedClass));
            }
        }
        inputs.removeIf(input -> input.recordCount() == 0);
        return inputs;
    }

    void recordReportedEpoch(List<LogEpoch> offered, List<LogEpoch> reported) {
        hasBacklog = reported.stream().anyMatch(epoch -> epoch.getSummary().hasBacklog());
        Map<Integer, Integer> previousCounts = getOmittedEpochCounts();
        omittedEpochCounts.clear();
        for (int member = 0; member < reported.size(); member++) {
            LogEpoch.Summary summary = reported.get(member).getSummary();
            backlogRecordCounts[member] = hasBacklog ? backlogRecordCounts[member] + summary.recordCount() : 0;
            Streams.forEachPair(
                    offered.get(member).getSummary().ranges().stream(),
                    summary.ranges().stream(),
                    (offeredRange, range) -> {
                        if (offeredRange.getRecordCount() > 0 && range.getRecordCount() == 0) {
                            omittedEpochCounts.put(
                                    range.getSlice(), previousCounts.getOrDefault(range.getSlice(), 0) + 1);
                        }
                    });
        }
        // A promoted slice can take the whole epoch, so small backlogs that it has displaced get the next one.
        promotedSlice = promotedSlice != NO_SLICE && hasOmittedSmallBacklog(offered) ? NO_SLICE : findStarvedSlice();
    }

    private boolean hasOmittedSmallBacklog(List<LogEpoch> epochs) {
        long largestBytes = findLargestBacklogBytes(epochs);
        return epochs.stream()
                .anyMatch(epoch -> streamIndexes(epoch)
                        .anyMatch(index -> omittedEpochCounts.containsKey(getSlice(epoch, index))
                                && classifySlice(epoch, index, largestBytes) > 0));
    }

    private int findStarvedSlice() {
        return omittedEpochCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= PROMOTION_EPOCH_COUNT)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(NO_SLICE);
    }

    /** Returns 0 for the largest backlogs, and a higher class for a higher priority. */
    private int classifySlice(LogEpoch epoch, int index, long largestBytes) {
        if (getSlice(epoch, index) == promotedSlice) {
            return PROMOTED_CLASS;
        }
        int sizeClass = 0;
        for (long bytes = epoch.getBacklogBytes(index) * SIZE_CLASS_FACTOR;
                bytes <= largestBytes && sizeClass < SMALLEST_SIZE_CLASS;
                bytes *= SIZE_CLASS_FACTOR) {
            sizeClass++;
        }
        return sizeClass;
    }

    private static long findLargestBacklogBytes(List<LogEpoch> epochs) {
        return epochs.stream()
                .flatMapToLong(epoch -> streamIndexes(epoch).mapToLong(epoch::getBacklogBytes))
                .max()
                .orElse(0);
    }

    private static int getSlice(LogEpoch epoch, int index) {
        return epoch.getSummary().ranges().get(index).getSlice();
    }

    private static IntStream streamIndexes(LogEpoch epoch) {
        return IntStream.range(0, epoch.getSummary().ranges().size());
    }
}
