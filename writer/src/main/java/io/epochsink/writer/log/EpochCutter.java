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

    private final WriterLog log;
    private final SegmentStore store;
    private final LogDisk disk;
    private final List<SliceAppender> appenders;
    private SliceOffsets offsets;
    private LogPosition position = LogPosition.START;

    EpochCutter(WriterLog log, SegmentStore store, LogDisk disk, List<SliceAppender> appenders, SliceOffsets offsets) {
        this.log = log;
        this.store = store;
        this.disk = disk;
        this.appenders = appenders;
        this.offsets = offsets;
    }

    /**
     * Takes the oldest frames that are in no epoch yet, up to the first that reaches {@code maxPayloadBytes}. Appends
     * continue while it reads them.
     *
     * @param idleTimeout how long a slice must have been caught up to count as idle
     * @throws IOException if the log is unreadable or corrupt
     */
    public LogEpoch cutEpoch(long maxPayloadBytes, Duration idleTimeout) throws IOException {
        List<Extent> extents;
        LogStatistics statistics;
        long[] idleOffsets = new long[appenders.size()];
        synchronized (log) {
            store.flushFrame();
            extents = store.getExtents(position);
            statistics = log.getStatistics();
            for (int index = 0; index < idleOffsets.length; index++) {
                SliceAppender appender = appenders.get(index);
                idleOffsets[index] = appender.isIdle(idleTimeout) ? appender.nextOffset : NOT_IDLE;
            }
        }

        SliceOffsets startOffsets = offsets;
        Scan scan = scanFrames(extents, maxPayloadBytes);
        List<SliceRange> ranges = new ArrayList<>();
        Set<Integer> idleSlices = new TreeSet<>();
        for (int index = 0; index < idleOffsets.length; index++) {
            int slice = appenders.get(index).getSlice();
            ranges.add(SliceRange.newBuilder()
                    .setSlice(slice)
                    .setStartOffset(startOffsets.getOffset(index))
                    .setEndOffset(offsets.getOffset(index))
                    .setRecordCount(scan.recordCounts[index])
                    .build());
            if (idleOffsets[index] == offsets.getOffset(index)) {
                idleSlices.add(slice);
            }
        }
        LogEpoch.Summary summary =
                new LogEpoch.Summary(List.copyOf(ranges), idleSlices, scan.payloadBytes, scan.hasBacklog, statistics);
        return new LogEpoch(summary, appenders, position, () -> new ReplayCursor(disk, scan.extents, startOffsets));
    }

    /** Moves the offsets and the position over the next epoch. */
    private Scan scanFrames(List<Extent> extents, long maxPayloadBytes) throws IOException {
        Scan scan = new Scan(appenders.size());
        SliceOffsets endOffsets = offsets.copy();
        try (EntryReader reader = new EntryReader(disk, extents)) {
            while (scan.payloadBytes < maxPayloadBytes && reader.nextFrame()) {
                while (reader.nextEntry()) {
                    int index = endOffsets.followEntry(reader);
                    if (index >= 0) {
                        scan.recordCounts[index]++;
                        scan.payloadBytes += Math.max(1, reader.getPayloadLength());
                    }
                }
            }
            scan.hasBacklog = reader.hasNextFrame();
            int lastIndex = reader.getExtentIndex();
            if (lastIndex >= 0) {
                Extent last = extents.get(lastIndex).withEnd(reader.getFrameEnd());
                scan.extents.addAll(extents.subList(0, lastIndex));
                scan.extents.add(last);
                position = new LogPosition(last.segmentId(), last.end());
            }
        }
        offsets = endOffsets;
        return scan;
    }

    private static final class Scan {
        final List<Extent> extents = new ArrayList<>();
        final long[] recordCounts;
        long payloadBytes;
        boolean hasBacklog;

        Scan(int sliceCount) {
            recordCounts = new long[sliceCount];
        }
    }
}
