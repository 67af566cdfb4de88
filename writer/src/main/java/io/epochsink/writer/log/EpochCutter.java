package io.epochsink.writer.log;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.staging.StagingInput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Divides the replay of one round into consecutive epochs. It is used by one thread at a time. */
public final class EpochCutter {
    /**
     * The log at the time of a cut.
     *
     * @param nextOffsets of the appenders; an old segment can hold later records, which no epoch may take
     * @param idleIndexes of the appenders that were idle
     */
    record Snapshot(List<Extent> extents, SliceOffsets nextOffsets, BitSet idleIndexes, LogStatistics statistics) {}

    private final WriterLog log;
    private final SegmentStore store;
    private final LogDisk disk;
    private final List<SliceAppender> appenders;
    private ReplayPoint nextStart;
    /** The extents of the one epoch that holds a copy of its last frame. */
    private List<Extent> extentsWithCopy = List.of();

    EpochCutter(WriterLog log, SegmentStore store, LogDisk disk, List<SliceAppender> appenders, SliceOffsets offsets) {
        this.log = log;
        this.store = store;
        this.disk = disk;
        this.appenders = appenders;
        nextStart = new ReplayPoint(-1, 0, offsets);
    }

    /**
     * Takes the oldest records that are in no epoch yet. Appends continue while it reads them.
     *
     * @param maxPayloadBytes the epoch ends with the record that reaches this positive limit
     * @param idleTimeout how long a slice must have been caught up to count as idle
     * @throws IOException if the log is unreadable or corrupt
     */
    public LogEpoch cutEpoch(long maxPayloadBytes, Duration idleTimeout) throws IOException {
        List<Extent> extents;
        LogStatistics statistics;
        SliceOffsets nextOffsets = nextStart.offsets().copy();
        BitSet idleIndexes = new BitSet();
        synchronized (log) {
            Extent lastFrame = store.flushForCut();
            extents = store.getExtents(nextStart);
            substituteLastFrame(extents, lastFrame);
            statistics = log.getStatistics();
            for (int index = 0; index < appenders.size(); index++) {
                nextOffsets.setOffset(index, appenders.get(index).nextOffset);
                idleIndexes.set(index, appenders.get(index).isIdle(idleTimeout));
            }
        }
        Snapshot snapshot = new Snapshot(extents, nextOffsets, idleIndexes, statistics);
        return scanEpoch(nextStart, snapshot, maxPayloadBytes, slice -> Long.MAX_VALUE);
    }

    /**
     * Replaces the latest cut, {@code epoch}, by one that holds only the first records of each slice. The next cut takes
     * the others.
     *
     * @param recordCounts by slice; absent means 0
     */
    public LogEpoch shortenEpoch(LogEpoch epoch, Map<Integer, Long> recordCounts) throws IOException {
        checkState(epoch.end.equals(nextStart), "Cannot shorten an epoch that is not the latest cut");
        return scanEpoch(epoch.start, epoch.snapshot, Long.MAX_VALUE, slice -> recordCounts.getOrDefault(slice, 0L));
    }

    /** Returns the size of the frames that the next cut reads, which is at least that of their payloads. */
    public long getPendingBytes() {
        synchronized (log) {
            return store.getBytesAfter(nextStart);
        }
    }

    /**
     * Lets the epoch read its last frame from memory. That frame is all of a small epoch, for which the scan and the
     * encoder would otherwise make twelve system calls. The previous epoch loses its copy, which bounds the memory.
     */
    private void substituteLastFrame(List<Extent> extents, @Nullable Extent lastFrame) {
        if (!extentsWithCopy.isEmpty()) {
            Extent copy = extentsWithCopy.get(extentsWithCopy.size() - 1);
            extentsWithCopy.set(extentsWithCopy.size() - 1, copy.toFileExtent(copy.end()));
            extentsWithCopy = List.of();
        }
        if (lastFrame != null) {
            Extent stored = extents.remove(extents.size() - 1);
            if (stored.start() < lastFrame.start()) {
                extents.add(stored.toFileExtent(lastFrame.start()));
            }
            extents.add(lastFrame);
            extentsWithCopy = extents;
        }
    }

    /** Finds the end of the epoch, and makes it the start of the next one. */
    private LogEpoch scanEpoch(
            ReplayPoint start, Snapshot snapshot, long maxPayloadBytes, IntToLongFunction maxRecordCountBySlice)
            throws IOException {
        SliceOffsets offsets = start.offsets().copy();
        SliceOffsets limits = snapshot.nextOffsets().copy();
        long[] recordCounts = new long[appenders.size()];
        long payloadBytes = 0;
        ReplayPoint end = null;
        boolean hasBacklog = true;
        try (EntryReader reader = new EntryReader(disk, snapshot.extents())) {
            int unfinishedCount = appenders.size();
            while (payloadBytes < maxPayloadBytes && (end == null || unfinishedCount > 0) && reader.next()) {
                int index = offsets.followEntry(reader, limits);
                if (index >= 0 && recordCounts[index] < maxRecordCountBySlice.applyAsLong(reader.slice)) {
                    recordCounts[index]++;
                    payloadBytes += reader.getPayloadLength();
                } else if (index >= 0) {
                    offsets.undoLastMove(index);
                    limits.setOffset(index, offsets.getOffset(index));
                    unfinishedCount--;
                    end = end != null ? end : reader.getPointBeforeEntry(offsets);
                }
            }
            if (end == null) {
                end = snapshot.extents().isEmpty() ? start : reader.getPointAfterEntry(offsets);
                hasBacklog = reader.hasNext();
            }
        }
        nextStart = end;
        LogEpoch.Summary summary = createSummary(start.offsets(), offsets, recordCounts, hasBacklog, snapshot);
        StagingInput input = new StagingInput(
                summary.recordCount(),
                payloadBytes,
                () -> new ReplayCursor(disk, snapshot.extents(), start.offsets(), offsets, summary.recordCount()));
        return new LogEpoch(summary, start, end, appenders, snapshot, input);
    }

    private LogEpoch.Summary createSummary(
            SliceOffsets start, SliceOffsets end, long[] recordCounts, boolean hasBacklog, Snapshot snapshot) {
        List<SliceRange> ranges = new ArrayList<>();
        Set<Integer> idleSlices = new TreeSet<>();
        long recordCount = 0;
        for (int index = 0; index < recordCounts.length; index++) {
            int slice = appenders.get(index).getSlice();
            ranges.add(SliceRange.newBuilder()
                    .setSlice(slice)
                    .setStartOffset(start.getOffset(index))
                    .setEndOffset(end.getOffset(index))
                    .setEndFingerprint(end.getFingerprint(index))
                    .setRecordCount(recordCounts[index])
                    .build());
            recordCount += recordCounts[index];
            if (snapshot.idleIndexes().get(index) && snapshot.nextOffsets().getOffset(index) == end.getOffset(index)) {
                idleSlices.add(slice);
            }
        }
        return new LogEpoch.Summary(List.copyOf(ranges), idleSlices, recordCount, hasBacklog, snapshot.statistics());
    }
}
