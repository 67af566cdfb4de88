package io.epochsink.examples;

import io.epochsink.protocol.v1.Refusal;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.KeyPartitioner;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SavedEpoch;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.WriterListener;
import io.epochsink.writer.staging.RowEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the scans whose parcels hash to the writer's slices. A scan's offset in its slice is its offset in the feed,
 * so the scans of other slices are holes.
 */
final class ScanCopier implements WriterListener {
    private static final int MAX_BATCH_SIZE = 10_000;
    private static final long POLL_INTERVAL_MILLIS = 20;

    private record Work(Assignment assignment, RowEncoder encoder) {}

    private final ScanFeed feed;
    private volatile @Nullable Work work;

    ScanCopier(ScanFeed feed) {
        this.feed = feed;
    }

    @Override
    public void onAssigned(Assignment assignment) {
        List<String> columns = List.of("scan_number", "parcel_id", "depot", "scan_time");
        work = new Work(assignment, RowEncoder.create(assignment.layout()).selectColumns(columns));
        System.out.println("Assigned " + assignment.slices().size() + " slices from epoch " + assignment.resumeEpoch());
    }

    @Override
    public void onSaved(SavedEpoch epoch) {
        // A real application acknowledges epoch.ranges() upstream here, and no earlier.
        System.out.println("Saved epoch " + epoch.epoch());
    }

    @Override
    public void onRefused(Refusal refusal) {
        System.out.println("Refused: " + refusal.getReason());
    }

    /** Runs until the thread is interrupted. */
    void copyScans() throws InterruptedException {
        while (true) {
            Work current = work;
            if (current == null || !copyBatch(current)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }

    /** Returns whether more scans are waiting. A revocation needs no handling: the slice's writer refuses appends. */
    private boolean copyBatch(Work current) throws InterruptedException {
        Map<Integer, SliceWriter> slices = current.assignment().slices().stream()
                .filter(slice -> !slice.isRevoked())
                .collect(Collectors.toMap(SliceWriter::getSlice, slice -> slice));
        long feedEnd = feed.getEndOffset();
        long start = slices.values().stream()
                .mapToLong(SliceWriter::getNextOffset)
                .min()
                .orElse(feedEnd);
        long end = Math.min(feedEnd, start + MAX_BATCH_SIZE);
        for (long offset = start; offset < end; offset++) {
            ScanFeed.Scan scan = feed.readScan(offset);
            SliceWriter slice = slices.get(KeyPartitioner.getSlice(
                    scan.parcelId(), current.assignment().getJobSliceCount()));
            if (slice != null && offset >= slice.getNextOffset()) {
                byte[] row = current.encoder().encodeValues(scan.number(), scan.parcelId(), scan.depot(), scan.time());
                slice.append(offset, Payload.ofRow(row));
            }
        }
        for (SliceWriter slice : slices.values()) {
            slice.advance(end);
            if (end == feedEnd) {
                slice.markCaughtUp();
            }
        }
        return end < feedEnd;
    }
}
