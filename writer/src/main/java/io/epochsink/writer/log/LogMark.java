package io.epochsink.writer.log;

import io.epochsink.writer.staging.StagingInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The end of a log at one time, for the slices of one round. It is immutable. */
public final class LogMark {
    /** The records after a mark, and the mark after them. */
    public record Increment(StagingInput records, LogMark end) {}

    /** The next offsets of the appenders. An old segment can hold later records, which no epoch may take. */
    final SliceOffsets offsets;
    /** Of everything that the appenders have appended. */
    final SliceTotals totals;

    private final WriterLog log;
    private final List<SliceAppender> appenders;
    /** The first frame after the mark. */
    private final FramePosition nextFrame;

    /** The caller holds the log's lock. {@code slices} names the slices of {@code appenders}. */
    LogMark(WriterLog log, List<SliceAppender> appenders, SliceOffsets slices) {
        this.log = log;
        this.appenders = appenders;
        offsets = slices.copy();
        totals = new SliceTotals(appenders.size());
        for (int index = 0; index < appenders.size(); index++) {
            SliceAppender appender = appenders.get(index);
            offsets.setOffset(index, appender.nextOffset);
            offsets.setFingerprint(index, appender.fingerprint);
            totals.addRecords(index, appender.appendedRecordCount, appender.appendedBytes);
        }
        nextFrame = log.store.markEnd();
    }

    /** Returns the records that were appended since this mark. It changes no later cut, and does no I/O. */
    public Increment findIncrement() {
        List<Extent> extents = new ArrayList<>();
        LogMark end;
        synchronized (log) {
            end = new LogMark(log, appenders, offsets);
            for (Segment segment : log.store.getSegments()) {
                if (segment.id >= nextFrame.segmentId()) {
                    segment.addExtents(
                            segment.id == nextFrame.segmentId() ? nextFrame.position() : SegmentHeader.BYTES, extents);
                }
            }
        }
        return new Increment(createInput(extents, end), end);
    }

    /** Returns the records between this mark and {@code end}, which {@code extents} hold. */
    StagingInput createInput(List<Extent> extents, LogMark end) {
        SliceTotals difference = end.totals.subtractTotals(totals);
        ReplayPoint start = new ReplayPoint(offsets, Collections.nCopies(appenders.size(), nextFrame));
        return new StagingInput(
                difference.getRecordCount(),
                difference.getPayloadBytes(),
                () -> new ReplayCursor(
                        new SliceReplay(log.disk, extents, start, end.offsets),
                        difference.getRecordCount(),
                        appenders));
    }
}
