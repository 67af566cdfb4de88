package io.epochsink.tablesim.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

/**
 * The behavior of the service that can change at run time.
 *
 * @param loadLatency applies to table loads from the catalog
 * @param getLatency applies to S3 GET and HEAD requests
 * @param putLatency applies to S3 uploads, deletes and listings
 * @param sizeLatency is added to the other latencies; none if the JSON omits it
 * @param rejectMultipleSnapshots whether a commit that adds more than one snapshot gets status 400
 */
public record Settings(
        long seed,
        StoreMode mode,
        Latency commitLatency,
        Latency loadLatency,
        Latency getLatency,
        Latency putLatency,
        SizeLatency sizeLatency,
        boolean rejectMultipleSnapshots) {
    /** No latency at all. */
    public static final Settings IMMEDIATE = new Settings(
            1, StoreMode.INDEPENDENT, Latency.NONE, Latency.NONE, Latency.NONE, Latency.NONE, SizeLatency.NONE, false);

    /** Commit latency with a median of 300 ms and a p99 of 2 s, and no other latency. */
    public static final Settings DEFAULT = IMMEDIATE.withCommitLatency(Latency.DEFAULT_COMMIT);

    public Settings {
        requireNonNull(mode, "mode");
        requireNonNull(commitLatency, "commitLatency");
        requireNonNull(loadLatency, "loadLatency");
        requireNonNull(getLatency, "getLatency");
        requireNonNull(putLatency, "putLatency");
        sizeLatency = requireNonNullElse(sizeLatency, SizeLatency.NONE);
    }

    public Settings withSeed(long value) {
        return new Settings(
                value, mode, commitLatency, loadLatency, getLatency, putLatency, sizeLatency, rejectMultipleSnapshots);
    }

    public Settings withMode(StoreMode value) {
        return new Settings(
                seed, value, commitLatency, loadLatency, getLatency, putLatency, sizeLatency, rejectMultipleSnapshots);
    }

    public Settings withCommitLatency(Latency value) {
        return new Settings(
                seed, mode, value, loadLatency, getLatency, putLatency, sizeLatency, rejectMultipleSnapshots);
    }

    public Settings withGetLatency(Latency value) {
        return new Settings(
                seed, mode, commitLatency, loadLatency, value, putLatency, sizeLatency, rejectMultipleSnapshots);
    }

    public Settings withPutLatency(Latency value) {
        return new Settings(
                seed, mode, commitLatency, loadLatency, getLatency, value, sizeLatency, rejectMultipleSnapshots);
    }

    public Settings withSizeLatency(SizeLatency value) {
        return new Settings(
                seed, mode, commitLatency, loadLatency, getLatency, putLatency, value, rejectMultipleSnapshots);
    }

    public Settings withRejectMultipleSnapshots(boolean value) {
        return new Settings(seed, mode, commitLatency, loadLatency, getLatency, putLatency, sizeLatency, value);
    }
}
