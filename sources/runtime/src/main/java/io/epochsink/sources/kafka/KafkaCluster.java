package io.epochsink.sources.kafka;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.MoreExecutors;
import io.epochsink.runtime.DaemonThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's clients of one Kafka cluster: an admin client, a thread for periodic requests, and a few consumers. */
final class KafkaCluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaCluster.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final int SEARCH_FETCH_BYTES = 64 << 10;
    /** Each job commits to its own consumer group, so these requests cannot be merged. */
    private static final int MAX_GROUP_COMMIT_COUNT = 4;

    /** {@code jobsByTopic} has an entry for each open source, so a job's name is repeated while its source is replaced. */
    private record FetcherUse(PartitionFetcher fetcher, int memoryIndex, ListMultimap<String, String> jobsByTopic) {}

    private final String bootstrapServers;
    private final ClientProperties properties;
    private final int maxConsumerCount;
    private final ConsumerMemory memory;
    private final KafkaAdmin admin;
    private final MetadataProbe probe;
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("kafka-monitor"));
    private final ExecutorService scanThreads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("kafka-scan"));
    private final ExecutorService mirrorThreads =
            Executors.newFixedThreadPool(MAX_GROUP_COMMIT_COUNT, DaemonThreads.createFactory("kafka-mirror"));
    private final EndOffsetRequests highWatermarks;
    private final EndOffsetRequests stableOffsets;
    private final EndOffsetRequests logStarts;
    private final Lock searchLock = new ReentrantLock(/* fair= */ true);
    private final List<FetcherUse> fetcherUses = new ArrayList<>();

    KafkaCluster(String bootstrapServers, ClientProperties properties, int maxConsumerCount, ConsumerMemory memory) {
        this.memory = memory;
        this.bootstrapServers = bootstrapServers;
        this.properties = properties;
        this.maxConsumerCount = maxConsumerCount;
        this.admin = new KafkaAdmin(properties.createAdminConfig(bootstrapServers));
        this.probe = new MetadataProbe(
                () -> new BrokerConnections(properties.createConsumerConfig(bootstrapServers), null), admin);
        this.highWatermarks = new EndOffsetRequests(admin::requestHighWatermarks);
        this.stableOffsets = new EndOffsetRequests(admin::requestStableOffsets);
        this.logStarts = new EndOffsetRequests(admin::requestLogStarts);
        scheduler.execute(KafkaCluster::loadSnappyLibrary);
    }

    KafkaAdmin getAdmin() {
        return admin;
    }

    MetadataProbe getProbe() {
        return probe;
    }

    /** Blocks. Afterwards the admin client and new search clients know no broker that another broker has ceased to list. */
    void excludeFencedBrokers(String topic) {
        List<Node> brokers = probe.requestViews(List.of(topic)).join().listCommonBrokers();
        if (brokers.isEmpty()) {
            throw new TimeoutException("no broker that answers is listed by all the others");
        }
        var unused = admin.setBootstrapServers(brokers, System.nanoTime());
    }

    /** Returns a client for a short read. The caller closes it. */
    FetchClient createSearchClient() {
        Map<String, Object> config = properties.createConsumerConfig(bootstrapServers);
        admin.findReplacedServers().ifPresent(servers -> config.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, servers));
        config.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1);
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, SEARCH_FETCH_BYTES);
        config.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, PartitionFetcher.MAX_FETCH_BYTES);
        return new FetchClient(config, null);
    }

    ScheduledExecutorService getScheduler() {
        return scheduler;
    }

    EndOffsetRequests getHighWatermarks() {
        return highWatermarks;
    }

    EndOffsetRequests getStableOffsets() {
        return stableOffsets;
    }

    /** Returns the executor of blocking commits to consumer groups, which limits how many wait for a broker. */
    ExecutorService getMirrorExecutor() {
        return mirrorThreads;
    }

    /** Returns an executor for a job's blocking requests, which runs them in order and delays no other job. */
    Executor createScanExecutor() {
        return MoreExecutors.newSequentialExecutor(scanThreads);
    }

    /** Only the holder of this lock may read with a search client, which holds a whole batch. */
    Lock getSearchLock() {
        return searchLock;
    }

    /**
     * A consumer has one position per partition, so two jobs that read one topic never share one. Each call needs one of
     * {@link #releaseFetcher}.
     */
    synchronized PartitionFetcher acquireFetcher(String jobName, String topic) {
        FetcherUse use = fetcherUses.stream()
                .filter(candidate -> candidate.jobsByTopic.containsEntry(topic, jobName))
                .findFirst()
                .or(() -> fetcherUses.stream()
                        .filter(candidate -> !candidate.jobsByTopic.containsKey(topic))
                        .min(Comparator.comparingInt(
                                candidate -> candidate.jobsByTopic.keySet().size()))
                        .filter(candidate -> candidate.jobsByTopic.isEmpty() || fetcherUses.size() >= maxConsumerCount))
                .orElseGet(this::startFetcher);
        use.jobsByTopic.put(topic, jobName);
        return use.fetcher;
    }

    /** Call it after stopping the job's slices. One unused fetcher is kept for the next job. */
    synchronized void releaseFetcher(PartitionFetcher fetcher, String jobName, String topic) {
        fetcherUses.stream()
                .filter(use -> use.fetcher.equals(fetcher))
                .forEach(use -> use.jobsByTopic.remove(topic, jobName));
        List<FetcherUse> surplusUses = fetcherUses.stream()
                .filter(use -> use.jobsByTopic.isEmpty())
                .sorted(Comparator.comparingInt(FetcherUse::memoryIndex))
                .skip(1)
                .toList();
        for (FetcherUse use : surplusUses) {
            fetcherUses.remove(use);
            use.fetcher.close(Duration.ZERO);
            memory.releaseIndex(use.memoryIndex);
        }
    }

    @Override
    public synchronized void close() {
        scheduler.shutdownNow();
        scanThreads.shutdownNow();
        mirrorThreads.shutdownNow();
        probe.close();
        fetcherUses.forEach(use -> use.fetcher.close(CLOSE_TIMEOUT));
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

    private FetcherUse startFetcher() {
        int index = memory.acquireIndex();
        PartitionFetcher fetcher = new PartitionFetcher(
                "kafka-fetcher-" + index,
                properties.createConsumerConfig(bootstrapServers),
                admin,
                logStarts,
                memory.getShareBytes(index),
                memory.getResponseMemory());
        FetcherUse use = new FetcherUse(fetcher, index, ArrayListMultimap.create());
        fetcherUses.add(use);
        return use;
    }
}
