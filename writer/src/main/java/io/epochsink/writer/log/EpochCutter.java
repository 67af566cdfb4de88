package io.epochsink.writer.log;

import io.epochsink.protocol.v1.SliceRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Divides the replay of one round into consecutive epochs. It is used by one thread at a time. */
public final class EpochCutter {
    private static final long NOT_IDLE = -1;
    /** An epoch of at most this size is read once, and held in memory until it is saved. */
    private static final long MAX_LOADED_BYTES = 32 << 10;

    private record Scan(ReplayPoint end, long recordCount, boolean hasBacklog) {}

    private final WriterLog log;
    private final SegmentStore store;
    private final LogDisk disk;
    private final List<SliceAppender> appenders;
    private ReplayPoint nextStart;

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
     * @param idleTimeout how long a slice must have been caught up to count as idle
     * @throws IOException if the log is unreadable or corrupt
     */
    public LogEpoch cutEpoch(CutLimits limits, Duration idleTimeout) throws IOException {
        ReplayPoint start = nextStart;
        List<Extent> storedExtents;
        LogStatistics statistics;
        long[] idleOffsets = new long[appenders.size()];
        synchronized (log) {
            store.flushForCut();
            storedExtents = store.getExtents(start);
            statistics = log.getStatistics();
            for (int index = 0; index < idleOffsets.length; index++) {
                SliceAppender appender = appenders.get(index);
                idleOffsets[index] = appender.isIdle(idleTimeout) ? appender.nextOffset : NOT_IDLE;
            }
        }

        List<Extent> extents = loadIfSmall(storedExtents);
        long[] recordCounts = new long[appenders.size()];
        Scan scan = scanEntries(start, extents, limits, recordCounts);
        nextStart = scan.end();
        List<SliceRange> ranges = new ArrayList<>();
        Set<Integer> idleSlices = new TreeSet<>();
        for (int index = 0; index < idleOffsets.length; index++) {
            SliceRange range = SliceRange.newBuilder()
                    .setSlice(appenders.get(index).getSlice())
                    .setStartOffset(start.offsets().getOffset(index))
                    .setEndOffset(scan.end().offsets().getOffset(index))
                    .setRecordCount(recordCounts[index])
                    .build();
            ranges.add(range);
            if (idleOffsets[index] == range.getEndOffset()) {
                idleSlices.add(range.getSlice());
            }
        }
        return new LogEpoch(
                new LogEpoch.Summary(
                        List.copyOf(ranges), idleSlices, scan.recordCount(), scan.hasBacklog(), statistics),
                start,
                scan.end(),
                appenders,
                () -> new ReplayCursor(disk, extents, start.offsets(), scan.recordCount()));
    }

    /** Undoes the cuts of {@code epoch} and of all later ones, none of which may be saved. */
    public void restartAt(LogEpoch epoch) {
        nextStart = epoch.start;
    }

    /** The scan and the encoder both read the frames, and for a small epoch most of that cost is system calls. */
    private List<Extent> loadIfSmall(List<Extent> extents) throws IOException {
        long sizeBytes = 0;
        for (Extent extent : extents) {
            sizeBytes += extent.getSize();
        }
        if (sizeBytes > MAX_LOADED_BYTES) {
            return extents;
        }
        List<Extent> loaded = new ArrayList<>(extents.size());
        for (Extent extent : extents) {
            loaded.add(extent.loadContent(disk));
        }
        return loaded;
    }

    /** Finds the end of the epoch, and adds the records of each slice to {@code recordCounts}. */
    private Scan scanEntries(ReplayPoint start, List<Extent> extents, CutLimits limits, long[] recordCounts)
            throws IOException {
        SliceOffsets offsets = start.offsets().copy();
        long recordCount = 0;
        long payloadBytes = 0;
        try (EntryReader reader = new EntryReader(disk, extents)) {
            while (recordCount < limits.maxRecordCount() && payloadBytes < limits.maxPayloadBytes() && reader.next()) {
                int index = offsets.followEntry(reader);
                if (index >= 0) {
                    recordCounts[index]++;
                    recordCount++;
                    payloadBytes += reader.getPayloadLength();
                }
            }
            ReplayPoint end = extents.isEmpty() ? start : reader.getReplayPoint(offsets);
            return new Scan(end, recordCount, reader.hasNext());
        }
    }
}
