package io.epochsink.writer.log;

import com.google.common.collect.Streams;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.staging.StagingInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The part of a log that belongs to one epoch. Its records stay in the log. */
public final class LogEpoch {
    /**
     * What a report says of the epoch.
     *
     * @param ranges one for each assigned slice, by increasing index
     * @param idleSlices the slices that were idle, and have no record after this epoch
     * @param recordCount the sum of the ranges' record counts
     * @param waitingSlices the slices of which the log held more than the epoch's limits
     * @param isLogFull whether the log has refused a record since the previous cut
     * @param log the state of the log when the epoch was cut
     */
    public record Summary(
            List<SliceRange> ranges,
            Set<Integer> idleSlices,
            long recordCount,
            List<Integer> waitingSlices,
            boolean isLogFull,
            LogStatistics log) {
        public boolean hasBacklog() {
            return !waitingSlices.isEmpty();
        }
    }

    final ReplayPoint end;
    final List<SliceAppender> appenders;
    final EpochCutter.Snapshot snapshot;

    private final SliceTotals totals;
    private final Summary summary;

    LogEpoch(EpochCutter.Snapshot snapshot, ReplayPoint end, List<SliceAppender> appenders, SliceTotals totals) {
        this.snapshot = snapshot;
        this.end = end;
        this.appenders = appenders;
        this.totals = totals;
        summary = createSummary();
    }

    public Summary getSummary() {
        return summary;
    }

    public long getPayloadBytes() {
        return totals.getPayloadBytes();
    }

    /** Returns the records. Their cursors throw UncheckedIOException if the log is corrupt or was truncated. */
    public StagingInput getInput() {
        return getInput(index -> true);
    }

    /** Returns the records of the slices whose index in {@link Summary#ranges} is accepted by {@code indexFilter}. */
    public StagingInput getInput(IntPredicate indexFilter) {
        int[] indexes = IntStream.range(0, appenders.size()).filter(indexFilter).toArray();
        SliceOffsets endOffsets = snapshot.backlog().start().offsets().copy();
        for (int index : indexes) {
            endOffsets.setOffset(index, end.offsets().getOffset(index));
        }
        long recordCount =
                Arrays.stream(indexes).mapToLong(totals::getRecordCount).sum();
        return new StagingInput(
                recordCount,
                Arrays.stream(indexes).mapToLong(totals::getPayloadBytes).sum(),
                () -> new ReplayCursor(snapshot.openReplay(endOffsets), recordCount, appenders));
    }

    /**
     * Returns the records after {@code mark}, which was taken between the previous cut and this one. It returns nothing
     * if the epoch leaves a backlog, because it may then lack records from before the mark.
     */
    public Optional<StagingInput> findInputAfter(LogMark mark) {
        return findEndMark().map(endMark -> mark.createInput(snapshot.backlog().extents(), endMark));
    }

    /** Returns the end of the log at the cut, if the epoch has everything before it. */
    public Optional<LogMark> findEndMark() {
        return Optional.of(snapshot.mark()).filter(mark -> end.offsets().hasSameOffsets(mark.offsets));
    }

    /** Returns an estimate of the bytes that the slice at {@code index} had in the log, in this epoch and after it. */
    public long getBacklogBytes(int index) {
        return snapshot.backlog().sliceBytes().get(index);
    }

    /** Returns, for each slice, how much of its source is before the end of this epoch. */
    public List<SliceCoverage> listCoverage() {
        return Streams.zip(
                        appenders.stream(),
                        summary.ranges().stream(),
                        (appender, range) -> appender.getCoverage(range.getEndOffset()))
                .toList();
    }

    private Summary createSummary() {
        List<SliceRange> ranges = new ArrayList<>();
        Set<Integer> idleSlices = new TreeSet<>();
        List<Integer> waitingSlices = new ArrayList<>();
        long recordCount = 0;
        for (int index = 0; index < appenders.size(); index++) {
            int slice = appenders.get(index).getSlice();
            ranges.add(SliceRange.newBuilder()
                    .setSlice(slice)
                    .setStartOffset(snapshot.backlog().start().offsets().getOffset(index))
                    .setEndOffset(end.offsets().getOffset(index))
                    .setEndFingerprint(end.offsets().getFingerprint(index))
                    .setRecordCount(totals.getRecordCount(index))
                    .build());
            recordCount += totals.getRecordCount(index);
            if (end.offsets().getOffset(index) < snapshot.mark().offsets.getOffset(index)) {
                waitingSlices.add(slice);
            } else if (snapshot.idleIndexes().get(index) && totals.getRecordCount(index) == 0) {
                // The times of a slice's last records count, even if their epoch closes after the idle timeout.
                idleSlices.add(slice);
            }
        }
        return new Summary(
                List.copyOf(ranges), idleSlices, recordCount, waitingSlices, snapshot.isFull(), snapshot.statistics());
    }
}
