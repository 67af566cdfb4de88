package io.epochsink.writer.session;

import io.epochsink.writer.log.CutLimits;

/**
 * Limits what the epochs of one round take from the log.
 *
 * <p>The byte limit starts low and doubles with each epoch, so that a round which lasts only seconds still saves part
 * of a large backlog. The record limit applies only after an epoch has had too many files for one report.
 */
final class EpochSizeLimit {
    static final long INITIAL_BYTES = 4 << 20;
    // The stager holds an epoch's compressed files in memory until they are stored.
    static final long MAX_BYTES = 64 << 20;

    private long maxBytes = INITIAL_BYTES;
    private long maxRecordCount = Integer.MAX_VALUE;

    CutLimits takeNextLimits() {
        CutLimits limits = new CutLimits(maxBytes, maxRecordCount);
        maxBytes = Math.min(2 * maxBytes, MAX_BYTES);
        maxRecordCount = Math.min(maxRecordCount + maxRecordCount / 4 + 1, Integer.MAX_VALUE);
        return limits;
    }

    void limitRecordCount(long recordCount) {
        maxRecordCount = Math.max(1, Math.min(recordCount, Integer.MAX_VALUE));
    }
}
