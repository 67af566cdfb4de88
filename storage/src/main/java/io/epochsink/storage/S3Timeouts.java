package io.epochsink.storage;

import io.epochsink.runtime.ExponentialBackoff;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The timeouts and retry delays of S3 requests. */
final class S3Timeouts {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    /** It also ends an idle connection, before Amazon S3 does so after about 20 seconds. */
    static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    static final int MAX_ATTEMPTS = 4;

    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(100), Duration.ofSeconds(2));

    private S3Timeouts() {}

    /** A blocking socket has no write timeout, so an upload needs a limit on the whole attempt. */
    static Duration getUploadTimeout(int sizeBytes) {
        return READ_TIMEOUT.plusSeconds(sizeBytes / MIN_UPLOAD_BYTES_PER_SECOND);
    }

    /** Exponential backoff with full jitter. {@code retryIndex} is 0 for the first retry. */
    static long drawBackoffNanos(int retryIndex) {
        return ThreadLocalRandom.current().nextLong(BACKOFF.getDelay(retryIndex).toNanos());
    }
}
