package io.epochsink.writer.session;

import io.epochsink.protocol.Limits;

/**
 * Limits the bytes that an epoch takes from the log.
 *
 * <p>The limit starts low in each round and doubles with each epoch, so that a round which lasts only seconds still
 * saves something of a large backlog. It also keeps the files of an epoch within the limit of one report.
 */
final class EpochSizeLimit {
    static final long INITIAL_BYTES = 4 << 20;
    static final long MAX_BYTES = 128 << 20;

    private static final int TARGET_FILE_COUNT = Limits.MAX_FILES_PER_REPORT / 2;

    private long nextBytes = INITIAL_BYTES;
    private long fileCountLimitBytes = MAX_BYTES;

    void startRound() {
        nextBytes = INITIAL_BYTES;
    }

    long takeNextLimit() {
        long limit = Math.min(nextBytes, fileCountLimitBytes);
        nextBytes = Math.min(2 * nextBytes, MAX_BYTES);
        return limit;
    }

    /** Learns how many files {@code payloadBytes} of records became. */
    void recordFileCount(long payloadBytes, int fileCount) {
        if (fileCount > TARGET_FILE_COUNT) {
            fileCountLimitBytes = Math.max(1, payloadBytes * TARGET_FILE_COUNT / fileCount);
        } else if (fileCount > 0) {
            long estimate = payloadBytes * TARGET_FILE_COUNT / fileCount;
            fileCountLimitBytes = Math.min(MAX_BYTES, Math.max(fileCountLimitBytes, estimate));
        }
    }
}
