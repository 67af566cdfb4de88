package io.epochsink.sources.kafka;

import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.Source;
import java.util.HashMap;
import java.util.Map;

/** The Kafka clients of one process, shared by all its jobs and writers. It is not thread-safe. */
public final class KafkaClusters implements AutoCloseable {
    private final ClientProperties properties;
    private final int maxConsumerCount;
    private final Map<String, KafkaCluster> clustersByServers = new HashMap<>();

    /** Connects to a cluster only when a job needs it, with up to {@code maxConsumerCount} consumers. */
    public KafkaClusters(Map<String, String> clientProperties, int maxConsumerCount) {
        this.properties = new ClientProperties(clientProperties);
        this.maxConsumerCount = maxConsumerCount;
    }

    public Source openSource(String jobName, String jobUuid, KafkaOptions options) {
        KafkaCluster cluster = clustersByServers.computeIfAbsent(
                properties.resolveBootstrapServers(options.bootstrapServers()),
                servers -> new KafkaCluster(servers, properties, maxConsumerCount));
        return new KafkaSource(jobName, jobUuid, options, cluster);
    }

    /** Call it after closing the sources, whose last offsets it still sends. */
    @Override
    public void close() {
        clustersByServers.values().forEach(KafkaCluster::close);
    }
}
