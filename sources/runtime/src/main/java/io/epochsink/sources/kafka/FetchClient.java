package io.epochsink.sources.kafka;

import com.google.common.annotations.VisibleForTesting;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records of some partitions, each from its leader or from the follower that the leader names.
 *
 * <p>It buffers nothing: a response is passed to the listeners of its partitions, and its memory is reused. A position
 * advances only over records that its listener has read, and is validated with each new leader before it is fetched. Only
 * {@link #wakeUp} is thread-safe. See journal/kafka-fetch-client.md.
 */
final class FetchClient implements AutoCloseable {
    /** No event tells that another client has released memory. */
    private static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(10);

    private static final Duration ROUTE_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final BrokerConnections connections;
    private final Metadata metadata;
    private final FetchSettings settings;
    private final RecordInterceptors interceptors;
    private final ResponseMemory.@Nullable Account memory;
    private final Map<TopicPartition, FetchPosition> positions = new LinkedHashMap<>();
    private final Map<String, BrokerSession> sessionsByBrokerId = new HashMap<>();
    private final DecompressionBuffers buffers = new DecompressionBuffers();
    private boolean hasStaleRoutes;
    /** Whether a route depends on time, because it is a follower's or awaits metadata. */
    private boolean hasTemporaryRoute;

    private long routingNanos;
    private int routedMetadataVersion;
    private long progressSequence;

    /** Without {@code memory}, the records of a response stay valid until the next poll. */
    FetchClient(Map<String, Object> properties, ResponseMemory.@Nullable Account memory) {
        this.memory = memory;
        connections = new BrokerConnections(properties, memory);
        metadata = connections.getMetadata();
        settings = FetchSettings.fromConfig(connections.getConfig());
        try {
            interceptors = new RecordInterceptors(connections.getConfig(), connections.getMetrics());
        } catch (RuntimeException error) {
            connections.close();
            throw error;
        }
    }

    @VisibleForTesting
    BrokerConnections getConnections() {
        return connections;
    }

    /** Returns the broker from which {@code partition} is read, or -1. */
    @VisibleForTesting
    int getBrokerId(TopicPartition partition) {
        return Optional.ofNullable(positions.get(partition))
                .flatMap(position -> findBroker(position, System.nanoTime()))
                .map(Node::id)
                .orElse(-1);
    }

    Metadata getMetadata() {
        return metadata;
    }

    /** Reads {@code partition} from {@code start}, whose leader epoch is that of the batch before it. */
    void seek(TopicPartition partition, OffsetAndMetadata start, FetchPosition.Listener listener) {
        removePartition(partition);
        // An earlier leader lacks that epoch, and its answer would look like a truncation.
        start.leaderEpoch().ifPresent(epoch -> metadata.updateLastSeenEpochIfNewer(partition, epoch));
        FetchPosition position = new FetchPosition(partition, start, listener);
        position.progressSequence = ++progressSequence;
        positions.put(partition, position);
        hasStaleRoutes = true;
    }

    void removePartition(TopicPartition partition) {
        FetchPosition position = positions.remove(partition);
        if (position != null) {
            position.isRemoved = true;
            hasStaleRoutes = true;
        }
    }

    /**
     * Sends the requests that are due, waits up to {@code timeout} for a network event, and calls the listeners. If it throws,
     * because a listener has thrown or a response is malformed, the client must be closed.
     *
     * @param isCloseNear whether an epoch is about to close, so that new records are needed without delay
     */
    void poll(Duration timeout, boolean isCloseNear) {
        long nowNanos = System.nanoTime();
        if (hasStaleRoutes
                || routedMetadataVersion != metadata.updateVersion()
                || (hasTemporaryRoute && nowNanos - routingNanos > ROUTE_CHECK_INTERVAL.toNanos())) {
            routePositions(nowNanos);
        }
        long delayNanos = memory != null && memory.isWaiting()
                ? Math.min(timeout.toNanos(), MEMORY_POLL_INTERVAL.toNanos())
                : timeout.toNanos();
        for (BrokerSession session : sessionsByBrokerId.values()) {
            delayNanos = Math.min(delayNanos, session.sendDueRequest(nowNanos, isCloseNear));
        }
        long timeoutMs = hasStaleRoutes || delayNanos <= 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(delayNanos - 1) + 1;
        connections.pollResponses(timeoutMs, this::handleResponse);
        if (memory != null) {
            memory.clearRefusedSize();
        }
    }

    /** Like {@link #poll(Duration, boolean)}, and throws a pending error of the metadata. */
    void pollOrThrow(Duration timeout) {
        poll(timeout, /* isCloseNear= */ true);
        metadata.maybeThrowAnyException();
    }

    /** Ends the present or the next wait of {@link #poll}. */
    void wakeUp() {
        connections.wakeUp();
    }

    @Override
    public void close() {
        interceptors.close();
        connections.close();
        buffers.close();
    }

    void requestMetadata() {
        metadata.requestUpdate(/* resetEquivalentResponseBackoff= */ false);
    }

    /** Reads {@code position} from a follower, or from its leader if {@code replicaId} is {@link FetchPosition#NO_REPLICA}. */
    void setReplica(FetchPosition position, int replicaId) {
        if (position.replicaId != replicaId) {
            position.replicaId = replicaId;
            position.highWatermark = -1;
            position.requiredEndOffset = -1;
            position.replicaExpiryNanos =
                    System.nanoTime() + settings.replicaLifetime().toNanos();
            hasStaleRoutes = true;
        }
    }

    /**
     * Returns to the leader of {@code partition} if its follower's next response lacks offsets below {@code endOffset}. A follower that does not
     * replicate answers without an error. The leader redirects the client again while that follower is in sync.
     */
    void leaveLaggingFollower(TopicPartition partition, long endOffset) {
        FetchPosition position = positions.get(partition);
        if (position != null) {
            position.requiredEndOffset = Math.max(position.requiredEndOffset, endOffset);
        }
    }

    /** Returns whether the position has advanced. */
    boolean deliverRecords(FetchPosition position, PartitionData data) {
        try (PartitionRecords records = new PartitionRecords(position.partition, position.offset, data, buffers)) {
            records.setInterceptors(interceptors);
            position.listener.onRecords(records, position.topicId);
            if (!records.isExhausted() || records.getNextOffset() == position.offset) {
                return false;
            }
            position.offset = records.getNextOffset();
            position.lastEpoch = records.getLeaderEpoch();
            position.progressSequence = ++progressSequence;
            return true;
        }
    }

    private void handleResponse(ClientResponse response) {
        BrokerSession session = sessionsByBrokerId.get(response.destination());
        if (session != null) {
            session.handleResponse(response, memory == null ? 0 : memory.getRefusedSize());
        }
    }

    private void routePositions(long nowNanos) {
        hasStaleRoutes = false;
        hasTemporaryRoute = false;
        routingNanos = nowNanos;
        routedMetadataVersion = metadata.updateVersion();
        sessionsByBrokerId.values().forEach(BrokerSession::clearPositions);
        Map<String, Uuid> topicIds = metadata.topicIds();
        Set<String> topics = new HashSet<>();
        for (FetchPosition position : positions.values()) {
            topics.add(position.partition.topic());
            position.updateLeader(
                    metadata.currentLeader(position.partition),
                    topicIds.getOrDefault(position.partition.topic(), Uuid.ZERO_UUID));
            Node broker = findBroker(position, nowNanos).orElse(null);
            hasTemporaryRoute |= broker == null || position.replicaId != FetchPosition.NO_REPLICA;
            if (broker == null) {
                requestMetadata();
            } else {
                sessionsByBrokerId
                        .computeIfAbsent(
                                broker.idString(), unused -> new BrokerSession(this, connections, settings, broker))
                        .addPosition(position, broker);
            }
        }
        connections.setTopics(topics);
    }

    /** Without a topic id, nothing would prove that the records are not those of a recreated topic. */
    private Optional<Node> findBroker(FetchPosition position, long nowNanos) {
        if (position.topicId.equals(Uuid.ZERO_UUID)) {
            return Optional.empty();
        }
        if (position.replicaId != FetchPosition.NO_REPLICA && nowNanos - position.replicaExpiryNanos < 0) {
            Optional<Node> follower = metadata.fetch().nodeIfOnline(position.partition, position.replicaId);
            if (follower.isPresent()) {
                return follower;
            }
            requestMetadata();
        }
        position.replicaId = FetchPosition.NO_REPLICA;
        return position.leader.leader;
    }
}
