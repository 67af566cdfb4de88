package io.epochsink.coordinator.table.plan;

import com.google.common.hash.Hashing;
import io.epochsink.table.api.CompactionStage;
import java.time.Duration;
import java.util.List;

/**
 * Which merges also concatenate large staged files. That costs CPU time and an upload, so it happens only as far as it must to limit
 * the live files. journal/columnar-compaction.md has the measurements.
 *
 * @param mergedShare of the merge tasks; it may be below 0 or above 1
 */
record LargeFilePolicy(double mergedShare) {
    /** The share rises from 0 to 1 between this number of files that await their final encoding, and twice as many. */
    private static final double WAITING_FILE_THRESHOLD = 6_000;

    /** After this wait, in multiples of the interval, the final encoding is behind and needs the CPU time itself. */
    private static final int MAX_WAITING_INTERVALS = 9;

    static LargeFilePolicy create(List<TrackedManifest> manifests, Duration interval, long nowNanos) {
        Duration maxAge = CompactionPolicy.scaleInterval(interval, MAX_WAITING_INTERVALS);
        List<TrackedManifest> waiting = manifests.stream()
                .filter(manifest ->
                        manifest.isTransient() && manifest.stage != CompactionStage.NEW && !manifest.hasFailed())
                .toList();
        if (waiting.stream().anyMatch(manifest -> manifest.getAge(nowNanos).compareTo(maxAge) > 0)) {
            return new LargeFilePolicy(0);
        }
        double fileCount =
                waiting.stream().mapToDouble(TrackedManifest::getFileCount).sum();
        return new LargeFilePolicy(fileCount / WAITING_FILE_THRESHOLD - 1);
    }

    boolean needsMerge(TrackedManifest firstInput) {
        int hash = Hashing.murmur3_32_fixed()
                .hashUnencodedChars(firstInput.info.getLocation())
                .asInt();
        return (hash >>> 1) < mergedShare * Integer.MAX_VALUE;
    }
}
