package io.epochsink.sources.kafka;

import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import java.util.HashMap;
import java.util.Map;

/** The Kafka clients of one process, shared by all its jobs and writers. It is not thread-safe. */
public final class KafkaClusters implements AutoCloseable {
    private static final long MIN_CONSUMER_BYTES = 512 << 10;

    private final ClientProperties properties;
    private final int maxConsumerCount;
    private final long memoryBytes;
    private final RecordFormats formats;
    private final Map<String, KafkaCluster> clustersByServers = new HashMap<>();
    private long consumerCount;

    /**
     * Connects to a cluster only when a job needs it, with up to {@code maxConsumerCount} consumers.
     *
     * @param memoryBytes for the fetched records of all consumers
     * @throws IllegalArgumentException if {@code clientProperties} has an invalid JAAS configuration
     */
    public KafkaClusters(
            Map<String, String> clientProperties, int maxConsumerCount, long memoryBytes, RecordFormats formats) {
        this.formats = formats;
        this.memoryBytes = memoryBytes;
        this.properties = new ClientProperties(clientProperties);
        this.maxConsumerCount = maxConsumerCount;
    }

    public Source openSource(String jobName, String jobUuid, KafkaOptions options) {
        KafkaCluster cluster = clustersByServers.computeIfAbsent(
                properties.resolveBootstrapServers(options.bootstrapServers()),
                servers -> new KafkaCluster(servers, properties, maxConsumerCount, this::allocateConsumerMemory));
        return new KafkaSource(jobName, jobUuid, options, cluster, formats);
    }

    /**
     * The expected consumers share three quarters of the memory. A further cluster, or a further job of one topic, needs
     * another; the n-th of those gets 1 / (n (n + 1)) of the last quarter, and that series sums to one.
     */
    private long allocateConsumerMemory() {
        long extraCount = ++consumerCount - maxConsumerCount;
        return Math.max(
                MIN_CONSUMER_BYTES,
                extraCount <= 0
                        ? memoryBytes * 3 / 4 / maxConsumerCount
                        : memoryBytes / 4 / (extraCount * (extraCount + 1)));
    }

    /** Call it after closing the sources, whose last offsets it still sends. */
    @Override
    public void close() {
        clustersByServers.values().forEach(KafkaCluster::close);
    }
}
