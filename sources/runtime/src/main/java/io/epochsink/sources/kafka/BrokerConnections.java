package io.epochsink.sources.kafka;

import com.google.common.annotations.VisibleForTesting;
import io.epochsink.sources.options.AdminClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to the brokers of one cluster, with the metadata of some topics. TLS, SASL, version negotiation, throttling
 * and reconnection are Kafka's, and follow the client properties. Only {@link #wakeUp} is thread-safe.
 */
final class BrokerConnections implements AutoCloseable {
    private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 100;

    /** A broker sends each partition of a response separately. After a smaller read, the next waits for more of them. */
    private static final int MIN_READ_BYTES = 32 << 10;

    private static final Duration READ_DELAY = Duration.ofMillis(1);

    private final ConsumerConfig config;
    private final LogContext logContext;
    private final Metrics metrics;
    private final TopicMetadata metadata;
    private final ResponseMemory.@Nullable Account memory;
    private final Selector selector;
    private final NetworkClient client;
    private long incompleteBytes;
    private boolean isResponseTrickling;

    /** Without {@code memory}, each response has an array of its own, of up to {@link AdminClients#MAX_RESPONSE_BYTES}. */
    BrokerConnections(Map<String, Object> properties, ResponseMemory.@Nullable Account memory) {
        this.memory = memory;
        ByteBufferDeserializer unusedDeserializer = new ByteBufferDeserializer();
        config = new ConsumerConfig(
                ConsumerConfig.appendDeserializerToConfig(properties, unusedDeserializer, unusedDeserializer));
        String clientId = config.getString(CommonClientConfigs.CLIENT_ID_CONFIG);
        logContext = new LogContext("[" + clientId + "] ");
        metadata = new TopicMetadata(config, logContext);
        List<String> servers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        ChannelBuilder channels = ChunkedChannels.createBuilder(config, logContext);
        metrics = new Metrics();
        selector = new Selector(
                memory == null ? AdminClients.MAX_RESPONSE_BYTES : NetworkReceive.UNLIMITED,
                config.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                metrics,
                Time.SYSTEM,
                "consumer",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                channels,
                memory == null ? MemoryPool.NONE : memory,
                logContext);
        AdminClients.limitFirstSaslResponse(selector);
        client = new NetworkClient(
                /* metadataUpdater= */ null,
                metadata,
                selector,
                clientId,
                MAX_IN_FLIGHT_REQUEST_COUNT,
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                config.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
                config.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
                config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                Time.SYSTEM,
                /* discoverBrokerVersions= */ true,
                new ApiVersions(),
                /* throttleTimeSensor= */ null,
                logContext,
                new DefaultHostResolver(),
                /* clientTelemetrySender= */ null,
                config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
                MetadataRecoveryStrategy.forName(
                        config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
                ClientUtils.bootstrapConfiguration(config, servers),
                config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
    }

    Metrics getMetrics() {
        return metrics;
    }

    ConsumerConfig getConfig() {
        return config;
    }

    LogContext getLogContext() {
        return logContext;
    }

    Metadata getMetadata() {
        return metadata;
    }

    @VisibleForTesting
    List<KafkaChannel> listChannels() {
        return selector.channels();
    }

    /** Sets the topics whose metadata is kept current. */
    void setTopics(Set<String> topics) {
        if (!metadata.topics.containsAll(topics)) {
            metadata.requestUpdateForNewTopics();
        }
        metadata.topics = topics;
    }

    /** Returns whether a request can be sent to {@code broker}, and otherwise starts to connect unless it is backing off. */
    boolean tryConnect(Node broker) {
        return client.ready(broker, Time.SYSTEM.milliseconds());
    }

    /** Returns whether the latest connection to {@code broker} has ended, and no other is being opened. */
    boolean isDisconnected(Node broker) {
        return client.connectionFailed(broker);
    }

    @Nullable
    AuthenticationException findAuthenticationError(Node broker) {
        return client.authenticationException(broker);
    }

    /** Returns the time after which {@link #tryConnect} can succeed without a network event. */
    long getRetryDelayMillis(Node broker) {
        return client.pollDelayMs(broker, Time.SYSTEM.milliseconds());
    }

    /** Call it after {@link #tryConnect} has succeeded. Returns the correlation id of the request. */
    int sendRequest(Node broker, AbstractRequest.Builder<?> request, int timeoutMs) {
        long nowMs = Time.SYSTEM.milliseconds();
        var created = client.newClientRequest(
                broker.idString(), request, nowMs, /* expectResponse= */ true, timeoutMs, /* callback= */ null);
        client.send(created, nowMs);
        return created.correlationId();
    }

    /** Passes on each response and each failure of a request. The bytes of a response are reused once {@code handler} returns. */
    void pollResponses(long timeoutMs, Consumer<ClientResponse> handler) {
        if (isResponseTrickling && timeoutMs > 0) {
            LockSupport.parkNanos(READ_DELAY.toNanos());
        }
        try {
            client.poll(timeoutMs, Time.SYSTEM.milliseconds()).forEach(handler);
        } finally {
            if (memory != null) {
                selector.completedReceives().forEach(receive -> memory.release(receive.payload()));
                inspectChannels(memory);
            }
            selector.clearCompletedReceives();
        }
    }

    /** Ends the present or the next wait of {@link #pollResponses}. */
    void wakeUp() {
        client.wakeup();
    }

    @Override
    public void close() {
        Utils.closeQuietly(client, "Kafka network client");
        metrics.close();
        if (memory != null) {
            memory.releaseAll();
        }
    }

    private void inspectChannels(ResponseMemory.Account account) {
        boolean isWaiting = false;
        long previousBytes = incompleteBytes;
        incompleteBytes = 0;
        for (KafkaChannel channel : selector.channels()) {
            if (channel.isMuted() && !channel.isInMutableState()) {
                // A muted TLS channel can get memory by a read of its buffered bytes. The selector never unmutes it.
                selector.unmute(channel.id());
            }
            NetworkReceive receive = channel.currentReceive();
            if (receive != null && receive.memoryAllocated()) {
                incompleteBytes += receive.bytesRead();
            } else if (receive != null) {
                isWaiting |= receive.requiredMemoryAmountKnown();
            }
        }
        isResponseTrickling = incompleteBytes > previousBytes && incompleteBytes - previousBytes < MIN_READ_BYTES;
        if (!isWaiting) {
            account.stopWaiting();
            if (!client.hasInFlightRequests()) {
                // A connection that ends during a SASL re-authentication does not release its incomplete response.
                account.releaseAll();
            }
        }
    }

    private static final class TopicMetadata extends Metadata {
        private Set<String> topics = Set.of();

        TopicMetadata(ConsumerConfig config, LogContext logContext) {
            super(
                    config.getLong(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG),
                    config.getLong(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG),
                    config.getLong(CommonClientConfigs.METADATA_MAX_AGE_CONFIG),
                    logContext,
                    new ClusterResourceListeners());
        }

        @Override
        protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return new MetadataRequest.Builder(List.copyOf(topics), /* allowAutoTopicCreation= */ false);
        }

        @Override
        protected boolean retainTopic(String topic, boolean isInternal, long nowMs) {
            return topics.contains(topic);
        }
    }
}
