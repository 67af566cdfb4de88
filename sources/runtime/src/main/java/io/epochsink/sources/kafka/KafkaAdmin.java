package io.epochsink.sources.kafka;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.sources.options.AdminClients;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The admin requests of the Kafka source. It is thread-safe. A client is created on first use, since that resolves
 * host names and may log in.
 */
final class KafkaAdmin {
    private static final int TIMEOUT_MS = 5_000;
    private static final Duration MIN_REPLACEMENT_INTERVAL = Duration.ofSeconds(10);
    private static final Duration MAX_REUSE_AGE = Duration.ofSeconds(3);
    private static final Duration MIN_LOGIN_INTERVAL = Duration.ofSeconds(2);

    private final Map<String, Object> config;
    private @Nullable Admin client;
    private volatile @Nullable Admin refusedClient;
    private long nextLoginNanos;
    private boolean isClosed;
    private List<String> replacedServers = List.of();
    private long reuseDeadlineNanos = System.nanoTime();
    private long nextReplacementNanos = System.nanoTime();

    KafkaAdmin(Map<String, Object> config) {
        this.config = config;
    }

    /** Blocks, and throws the {@link KafkaException} with which the request failed. */
    Collection<Node> fetchBrokers() {
        return fetchBrokers(TIMEOUT_MS);
    }

    Collection<Node> fetchBrokers(int timeoutMs) {
        DescribeClusterOptions options = new DescribeClusterOptions().timeoutMs(timeoutMs);
        return awaitResult(sendRequest(admin -> admin.describeCluster(options), DescribeClusterResult::nodes)
                .nodes());
    }

    /** Continues with a client that knows only {@code brokers}, since the present one stays with a deposed leader. */
    synchronized void replaceBootstrapServers(Collection<Node> brokers) {
        if (!brokers.isEmpty() && System.nanoTime() - nextReplacementNanos >= 0) {
            nextReplacementNanos = System.nanoTime() + MIN_REPLACEMENT_INTERVAL.toNanos();
            replacedServers = formatAddresses(brokers);
            retireClient();
        }
    }

    /**
     * Continues with a client that knows only {@code brokers}. The present one may have learned of another since it started, so it
     * stays only if it is too new for that broker to have joined and been fenced. Returns whether it was replaced.
     */
    synchronized boolean setBootstrapServers(Collection<Node> brokers, long nowNanos) {
        List<String> servers = formatAddresses(brokers);
        if (servers.equals(replacedServers) && nowNanos - reuseDeadlineNanos < 0) {
            return false;
        }
        reuseDeadlineNanos = nowNanos + MAX_REUSE_AGE.toNanos();
        replacedServers = servers;
        retireClient();
        return true;
    }

    synchronized Optional<List<String>> findReplacedServers() {
        return Optional.of(replacedServers).filter(servers -> !servers.isEmpty());
    }

    private static List<String> formatAddresses(Collection<Node> brokers) {
        return brokers.stream()
                .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
                .sorted()
                .toList();
    }

    /** Undoes {@link #replaceBootstrapServers}, whose brokers may have been removed since. */
    synchronized void restoreBootstrapServers() {
        if (!replacedServers.isEmpty()) {
            replacedServers = List.of();
            retireClient();
        }
    }

    /** Blocks, and throws the {@link KafkaException} with which the request failed. */
    TopicDescription describeTopic(String topic) {
        DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(TIMEOUT_MS);
        return Objects.requireNonNull(awaitResult(sendRequest(
                                admin -> admin.describeTopics(List.of(topic), options),
                                DescribeTopicsResult::allTopicNames)
                        .allTopicNames())
                .get(topic));
    }

    /**
     * Blocks, and throws the {@link KafkaException} with which the request failed. The latest offset is the last stable
     * one, at which a {@code read_committed} consumer stops.
     */
    Map<TopicPartition, Long> fetchOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
        return fetchOffsets(partitions, spec, IsolationLevel.READ_COMMITTED);
    }

    Map<TopicPartition, Long> fetchOffsets(
            Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        awaitResult(requestOffsets(partitions, spec, isolation).all())
                .forEach((partition, result) -> offsets.put(partition, result.offset()));
        return offsets;
    }

    /** Requests the offset before which each partition's records are deleted. */
    ListOffsetsResult requestLogStarts(Collection<TopicPartition> partitions) {
        return requestOffsets(partitions, OffsetSpec.earliest(), IsolationLevel.READ_COMMITTED);
    }

    /** Blocks. The result is -1 or absent for a partition whose broker does not know its highest timestamp. */
    Map<TopicPartition, Long> fetchMaxTimestamps(Collection<TopicPartition> partitions) {
        try {
            return Maps.transformValues(
                    awaitResult(requestOffsets(partitions, OffsetSpec.maxTimestamp(), IsolationLevel.READ_UNCOMMITTED)
                            .all()),
                    ListOffsetsResult.ListOffsetsResultInfo::timestamp);
        } catch (UnsupportedVersionException e) {
            return Map.of();
        }
    }

    /** Blocks, and returns the epoch of each partition's current leader. */
    Map<TopicPartition, Optional<Integer>> fetchLeaderEpochs(Collection<TopicPartition> partitions) {
        return Maps.transformValues(
                awaitResult(requestHighWatermarks(partitions).all()),
                ListOffsetsResult.ListOffsetsResultInfo::leaderEpoch);
    }

    /** Blocks. The result is empty if the principal may not read the topic's configuration, or the brokers have none. */
    Optional<String> fetchCleanupPolicy(String topic) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        DescribeConfigsOptions options = new DescribeConfigsOptions().timeoutMs(TIMEOUT_MS);
        try {
            return Optional.ofNullable(awaitResult(getClient()
                                    .describeConfigs(List.of(resource), options)
                                    .all())
                            .get(resource))
                    .map(topicConfig -> topicConfig.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                    .map(ConfigEntry::value);
        } catch (AuthorizationException | UnsupportedVersionException e) {
            return Optional.empty();
        }
    }

    /** Requests the offset that follows each partition's records, including those of open transactions. */
    ListOffsetsResult requestHighWatermarks(Collection<TopicPartition> partitions) {
        return requestOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    }

    /** Requests the offset at which a {@code read_committed} consumer of each partition stops. */
    ListOffsetsResult requestStableOffsets(Collection<TopicPartition> partitions) {
        return requestOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    }

    private ListOffsetsResult requestOffsets(
            Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        partitions.forEach(partition -> specs.put(partition, spec));
        ListOffsetsOptions options = new ListOffsetsOptions(isolation).timeoutMs(TIMEOUT_MS);
        return sendRequest(admin -> admin.listOffsets(specs, options), ListOffsetsResult::all);
    }

    /**
     * Replaces the client if the request's login is refused. A client whose metadata request was refused repeats that
     * error without connecting, until {@code metadata.max.age.ms} has passed.
     */
    private <R> R sendRequest(Function<Admin, R> request, Function<R, KafkaFuture<?>> getOutcome) {
        Admin sender = getClient();
        R result = request.apply(sender);
        var unused = getOutcome.apply(result).whenComplete((ignored, error) -> {
            if (error != null
                    && Throwables.getCausalChain(error).stream().anyMatch(AuthenticationException.class::isInstance)) {
                refusedClient = sender;
            }
        });
        return result;
    }

    /** The result maps a partition without a committed offset to null. */
    KafkaFuture<Map<TopicPartition, OffsetAndMetadata>> requestGroupOffsets(
            String groupId, Collection<TopicPartition> partitions) {
        return getClient()
                .listConsumerGroupOffsets(
                        Map.of(groupId, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions)),
                        new ListConsumerGroupOffsetsOptions()
                                .requireStable(true)
                                .timeoutMs(TIMEOUT_MS))
                .partitionsToOffsetAndMetadata(groupId);
    }

    /** Blocks, and omits the partitions without a committed offset. */
    Map<TopicPartition, OffsetAndMetadata> fetchGroupOffsets(String groupId, Collection<TopicPartition> partitions) {
        return Maps.filterValues(awaitResult(requestGroupOffsets(groupId, partitions)), Objects::nonNull);
    }

    KafkaFuture<Void> commitGroupOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> offsets) {
        return getClient()
                .alterConsumerGroupOffsets(
                        groupId, offsets, new AlterConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MS))
                .all();
    }

    /** Waits up to {@code timeout} for the requests in flight. */
    synchronized void close(Duration timeout) {
        isClosed = true;
        if (client != null) {
            client.close(timeout);
        }
    }

    /** Lets the requests in flight finish. The caller may be the client's own thread. */
    private void retireClient() {
        Admin retired = client;
        if (retired != null) {
            DaemonThreads.createFactory("kafka-admin-close")
                    .newThread(() -> retired.close(Duration.ofMillis(TIMEOUT_MS)))
                    .start();
        }
        client = null;
    }

    @VisibleForTesting
    synchronized Admin getClient() {
        if (isClosed) {
            throw new TimeoutException("The Kafka admin client is closed");
        }
        if (client != null && client.equals(refusedClient) && System.nanoTime() - nextLoginNanos >= 0) {
            retireClient();
        }
        if (client == null) {
            nextLoginNanos = System.nanoTime() + MIN_LOGIN_INTERVAL.toNanos();
            Map<String, Object> clientConfig = new HashMap<>(config);
            if (!replacedServers.isEmpty()) {
                clientConfig.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, replacedServers);
            }
            client = AdminClients.createClient(clientConfig);
        }
        return client;
    }

    private static <T> T awaitResult(KafkaFuture<T> future) {
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(future));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        }
    }
}
