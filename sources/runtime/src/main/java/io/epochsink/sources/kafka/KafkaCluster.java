package io.epochsink.sources.kafka;

import io.epochsink.runtime.DaemonThreads;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's clients of one Kafka cluster: an admin client, a thread for periodic requests, and a few consumers. */
final class KafkaCluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaCluster.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final int SEARCH_FETCH_BYTES = 64 << 10;

    private final String bootstrapServers;
    private final ClientProperties properties;
    private final int maxConsumerCount;
    private final LongSupplier consumerMemory;
    private final KafkaAdmin admin;
    private final MetadataProbe probe;
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("kafka-monitor"));
    private final List<PartitionFetcher> fetchers = new ArrayList<>();
    /** For each fetcher, the job for which it reads each topic. */
    private final Map<PartitionFetcher, Map<String, String>> jobsByTopic = new HashMap<>();

    KafkaCluster(
            String bootstrapServers, ClientProperties properties, int maxConsumerCount, LongSupplier consumerMemory) {
        this.consumerMemory = consumerMemory;
        this.bootstrapServers = bootstrapServers;
        this.properties = properties;
        this.maxConsumerCount = maxConsumerCount;
        this.admin = new KafkaAdmin(properties.createAdminConfig(bootstrapServers));
        this.probe = new MetadataProbe(this::createSearchConsumer, admin);
        scheduler.execute(KafkaCluster::loadSnappyLibrary);
    }

    KafkaAdmin getAdmin() {
        return admin;
    }

    MetadataProbe getProbe() {
        return probe;
    }

    /** Returns a consumer for a short read of one record per poll. The caller closes it. */
    KafkaConsumer<ByteBuffer, ByteBuffer> createSearchConsumer() {
        Map<String, Object> config = properties.createConsumerConfig(bootstrapServers);
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 1);
        config.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1);
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, SEARCH_FETCH_BYTES);
        return BoundedConsumers.createConsumer(config, new ByteBufferDeserializer());
    }

    ScheduledExecutorService getScheduler() {
        return scheduler;
    }

    /** A consumer has one position per partition, so two jobs that read one topic never share one. */
    PartitionFetcher selectFetcher(String jobName, String topic) {
        for (PartitionFetcher fetcher : fetchers) {
            if (jobName.equals(getJobsByTopic(fetcher).get(topic))) {
                return fetcher;
            }
        }
        Optional<PartitionFetcher> shared = fetchers.stream()
                .filter(fetcher -> !getJobsByTopic(fetcher).containsKey(topic))
                .min(Comparator.comparingInt(fetcher -> getJobsByTopic(fetcher).size()));
        PartitionFetcher fetcher =
                shared.filter(unused -> fetchers.size() >= maxConsumerCount).orElseGet(this::startFetcher);
        getJobsByTopic(fetcher).put(topic, jobName);
        return fetcher;
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        probe.close();
        fetchers.forEach(fetcher -> fetcher.close(CLOSE_TIMEOUT));
        admin.close(CLOSE_TIMEOUT);
    }

    /** Snappy unpacks its native library at first use, and fails permanently if the disk is full at that time. */
    private static void loadSnappyLibrary() {
        try {
            Class.forName("org.xerial.snappy.Snappy");
        } catch (ClassNotFoundException | LinkageError e) {
            LOG.warn("Cannot load Snappy; the process will exit at the first batch that needs it: {}", e.toString());
        }
    }

    private Map<String, String> getJobsByTopic(PartitionFetcher fetcher) {
        return jobsByTopic.computeIfAbsent(fetcher, unused -> new HashMap<>());
    }

    private PartitionFetcher startFetcher() {
        PartitionFetcher fetcher = new PartitionFetcher(
                "kafka-fetcher-" + fetchers.size(),
                properties.createConsumerConfig(bootstrapServers),
                admin,
                consumerMemory.getAsLong());
        fetchers.add(fetcher);
        return fetcher;
    }
}
