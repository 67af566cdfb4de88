package io.epochsink.examples;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Stands for an upstream log of parcel scans, which grows by one scan each millisecond. Like any source it is
 * replayable: an offset gives the same scan in every process.
 */
record ScanFeed(Instant startTime) {
    private static final List<String> DEPOTS = List.of("Leeds", "Malmö", "Porto");

    record Scan(long number, String parcelId, String depot, Instant time) {}

    /** Returns the offset after the newest scan. */
    long getEndOffset() {
        return Math.max(0, Duration.between(startTime, Instant.now()).toMillis());
    }

    Scan readScan(long offset) {
        return new Scan(
                offset, "P" + offset % 5_000, DEPOTS.get((int) (offset % DEPOTS.size())), startTime.plusMillis(offset));
    }
}
