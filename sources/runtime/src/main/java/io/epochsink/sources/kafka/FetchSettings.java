package io.epochsink.sources.kafka;

import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerConfig;

/**
 * The consumer properties that shape fetch requests.
 *
 * @param isPaced whether {@link FetchPacer} batches the records. The broker does if the properties have {@code
 *     fetch.min.bytes} or {@code fetch.max.wait.ms}.
 */
record FetchSettings(
        boolean isPaced,
        int minBytes,
        int maxWaitMs,
        int maxBytes,
        int maxPartitionBytes,
        String rack,
        int requestTimeoutMs,
        Duration retryBackoff,
        Duration replicaLifetime) {
    private static final int DEFAULT_MIN_BYTES = 256 << 10;
    private static final int DEFAULT_MAX_WAIT_MS = 25;

    static FetchSettings fromConfig(ConsumerConfig config) {
        boolean hasMinBytes = config.originals().containsKey(ConsumerConfig.FETCH_MIN_BYTES_CONFIG);
        boolean hasMaxWait = config.originals().containsKey(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG);
        int defaultMinBytes = hasMaxWait ? DEFAULT_MIN_BYTES : 1;
        return new FetchSettings(
                !hasMinBytes && !hasMaxWait,
                hasMinBytes ? config.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG) : defaultMinBytes,
                hasMaxWait ? config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG) : DEFAULT_MAX_WAIT_MS,
                config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG),
                config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG),
                config.getString(ConsumerConfig.CLIENT_RACK_CONFIG),
                config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG),
                Duration.ofMillis(config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG)),
                Duration.ofMillis(Math.min(config.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG), Integer.MAX_VALUE)));
    }
}
