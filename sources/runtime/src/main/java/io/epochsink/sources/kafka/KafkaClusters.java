package io.epochsink.sources.kafka;

import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import java.util.HashMap;
import java.util.Map;

/** The Kafka clients of one process, shared by all its jobs and writers. It is not thread-safe. */
public final class KafkaClusters implements AutoCloseable {
    private final ClientProperties properties;
    private final int maxConsumerCount;
    private final RecordFormats formats;
    private final Map<String, KafkaCluster> clustersByServers = new HashMap<>();
    private final ConsumerMemory memory;

    /**
     * Connects to a cluster only when a job needs it, with up to {@code maxConsumerCount} consumers.
     *
     * @param memoryBytes for the fetched records of all consumers
     * @throws IllegalArgumentException if {@code clientProperties} has an invalid JAAS configuration
     */
    public KafkaClusters(
            Map<String, String> clientProperties, int maxConsumerCount, long memoryBytes, RecordFormats formats) {
        this.formats = formats;
        this.memory = new ConsumerMemory(memoryBytes, maxConsumerCount);
        this.properties = new ClientProperties(clientProperties);
        this.maxConsumerCount = maxConsumerCount;
    }

    public Source openSource(String jobName, String jobUuid, KafkaOptions options) {
        KafkaCluster cluster = clustersByServers.computeIfAbsent(
                properties.resolveBootstrapServers(options.bootstrapServers()),
                servers -> new KafkaCluster(servers, properties, maxConsumerCount, memory));
        return new KafkaSource(jobName, jobUuid, options, cluster, formats);
    }

    /** Call it after closing the sources, whose last offsets it still sends. */
    @Override
    public void close() {
        clustersByServers.values().forEach(KafkaCluster::close);
    }
}
