package io.epochsink.storage;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the latency of this process's PUT requests by endpoint. An epoch waits for its slowest upload, so one slow
 * endpoint among many delays every job while the overall quantiles look normal.
 */
public final class UploadLatencies {
    private static final Logger LOG = LoggerFactory.getLogger(UploadLatencies.class);
    private static final Duration SLOW_LATENCY = Duration.ofSeconds(1);
    private static final int MAX_LOGGED_BYTES = 4 << 20;
    private static final RateLimiter LOG_LIMITER = RateLimiter.create(1);

    private static volatile BiConsumer<String, Duration> listener = (endpoint, latency) -> {};

    private UploadLatencies() {}

    /** Sets what receives the endpoint and the latency of each request, failed ones too. It must not block. */
    public static void setListener(BiConsumer<String, Duration> newListener) {
        listener = newListener;
    }

    static void recordRequest(String endpoint, int sizeBytes, long startNanos) {
        Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);
        listener.accept(endpoint, latency);
        if (latency.compareTo(SLOW_LATENCY) >= 0 && sizeBytes <= MAX_LOGGED_BYTES && LOG_LIMITER.tryAcquire()) {
            LOG.info("A PUT of {} bytes to {} took {} ms", sizeBytes, endpoint, latency.toMillis());
        }
    }
}
