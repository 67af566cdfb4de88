package io.epochsink.sources.kafka;

import io.epochsink.runtime.DaemonThreads;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every broker of a cluster for its metadata, on a thread of its own. The admin client can neither choose the broker
 * nor return leader epochs, so this uses connections of its own. It is thread-safe.
 */
final class MetadataProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataProbe.class);
    private static final int TIMEOUT_MS = 5_000;
    /** How long a probe waits for a broker that is no in-sync follower, once two have answered. */
    private static final Duration SLOW_BROKER_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    private record Request(Set<String> topics, CompletableFuture<BrokerViews> result) {}

    private final Supplier<BrokerConnections> connectionFactory;
    private final KafkaAdmin admin;
    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(DaemonThreads.createFactory("kafka-probe"));
    private final Map<Integer, Node> brokersById = new HashMap<>();
    private @Nullable BrokerConnections connections;
    private @Nullable Request queuedRequest;

    MetadataProbe(Supplier<BrokerConnections> connectionFactory, KafkaAdmin admin) {
        this.connectionFactory = connectionFactory;
        this.admin = admin;
    }

    /** Every view of the result is requested after this call. It lacks the brokers that fail, and is never an error. */
    synchronized CompletableFuture<BrokerViews> requestViews(Collection<String> topics) {
        if (queuedRequest == null) {
            Request request = new Request(new HashSet<>(), new CompletableFuture<>());
            queuedRequest = request;
            executor.execute(() -> runRequest(request));
        }
        queuedRequest.topics.addAll(topics);
        return queuedRequest.result;
    }

    @Override
    public void close() {
        executor.execute(() -> {
            if (connections != null) {
                connections.close();
            }
        });
        executor.shutdown();
    }

    private void runRequest(Request request) {
        synchronized (this) {
            queuedRequest = null;
        }
        Map<Integer, MetadataResponse> responses = Map.of();
        try {
            responses = fetchResponses(List.copyOf(request.topics));
        } catch (RuntimeException e) {
            LOG.debug("Cannot request the metadata of the topics {}: {}", request.topics, KafkaErrors.describeCause(e));
        }
        brokersById.clear();
        responses.values().forEach(response -> brokersById.putAll(response.brokersById()));
        if (responses.isEmpty()) {
            admin.restoreBootstrapServers();
        }
        request.result.complete(new BrokerViews(responses));
    }

    private Map<Integer, MetadataResponse> fetchResponses(List<String> topics) {
        if (brokersById.isEmpty()) {
            admin.fetchBrokers().forEach(broker -> brokersById.put(broker.id(), broker));
        }
        if (connections == null) {
            connections = connectionFactory.get();
        }
        Map<Integer, Node> unaskedBrokers = new HashMap<>(brokersById);
        Map<Integer, Integer> brokerIdsByRequestId = new HashMap<>();
        Map<Integer, MetadataResponse> responses = new HashMap<>();
        Timer timer = Time.SYSTEM.timer(TIMEOUT_MS);
        Set<Integer> awaitedIds = new HashSet<>(brokersById.keySet());
        while (!awaitedIds.isEmpty()
                && timer.notExpired()
                && (responses.size() < 2
                        || timer.elapsedMs() < SLOW_BROKER_TIMEOUT.toMillis()
                        || new BrokerViews(responses).needsAnyBroker(awaitedIds))) {
            for (Node broker : List.copyOf(unaskedBrokers.values())) {
                if (connections.tryConnect(broker)) {
                    var request = new MetadataRequest.Builder(topics, /* allowAutoTopicCreation= */ false);
                    brokerIdsByRequestId.put(connections.sendRequest(broker, request, TIMEOUT_MS), broker.id());
                    unaskedBrokers.remove(broker.id());
                }
            }
            // A response to the request of an earlier call has an unknown id.
            connections.pollResponses(POLL_TIMEOUT.toMillis(), response -> {
                Integer brokerId =
                        brokerIdsByRequestId.get(response.requestHeader().correlationId());
                if (brokerId != null && awaitedIds.remove(brokerId) && response.hasResponse()) {
                    responses.put(brokerId, (MetadataResponse) response.responseBody());
                }
            });
            for (Node broker : List.copyOf(unaskedBrokers.values())) {
                if (connections.isDisconnected(broker)) {
                    unaskedBrokers.remove(broker.id());
                    awaitedIds.remove(broker.id());
                }
            }
            timer.update();
        }
        return responses;
    }
}
