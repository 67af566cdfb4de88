package io.epochsink.writer.session;

/**
 * Limits what the epochs of one round take from the log.
 *
 * <p>The byte limit starts low and doubles with each epoch, so that a round which lasts only seconds still saves part
 * of a large backlog.
 */
final class EpochSizeLimit {
    static final long INITIAL_BYTES = 4 << 20;
    // The stager holds an epoch's compressed files in memory until they are stored.
    static final long MAX_BYTES = 64 << 20;

    private long maxBytes = INITIAL_BYTES;

    long takeNextLimit() {
        long limit = maxBytes;
        maxBytes = Math.min(2 * maxBytes, MAX_BYTES);
        return limit;
    }
}
