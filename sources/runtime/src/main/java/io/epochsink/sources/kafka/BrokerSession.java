package io.epochsink.sources.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates and fetches the positions that a {@link FetchClient} reads from one broker, with one request in flight. In a fetch
 * session (KIP-227), a request has only the positions that have changed, and a response only the partitions with news.
 */
final class BrokerSession {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerSession.class);
    private static final Comparator<FetchPosition> OLDEST_FIRST =
            Comparator.comparingLong(position -> position.progressSequence);

    private final FetchClient client;
    private final BrokerConnections connections;
    private final FetchSettings settings;
    private final FetchSessionHandler session;
    private final FetchPacer pacer;
    private final List<FetchPosition> positions = new ArrayList<>();
    /** Those of the fetch in flight. */
    private final Map<TopicPartition, FetchPosition> fetchedPositions = new HashMap<>();

    private Node broker;
    private @Nullable EpochValidator validator;
    private boolean mayNeedValidation;
    private long validationRetryNanos;
    private long fetchRetryNanos;
    private long responseCount;

    BrokerSession(FetchClient client, BrokerConnections connections, FetchSettings settings, Node broker) {
        this.client = client;
        this.connections = connections;
        this.settings = settings;
        this.broker = broker;
        session = new FetchSessionHandler(connections.getLogContext(), broker.id());
        long nowNanos = System.nanoTime();
        pacer = new FetchPacer(settings.maxBytes(), nowNanos);
        validationRetryNanos = nowNanos;
        fetchRetryNanos = nowNanos;
    }

    void clearPositions() {
        positions.clear();
    }

    /** {@code currentBroker} has this session's id, and possibly a new address. */
    void addPosition(FetchPosition position, Node currentBroker) {
        broker = currentBroker;
        positions.add(position);
        mayNeedValidation |= position.needsValidation;
        if (position.requestId == FetchPosition.NO_REQUEST) {
            pacer.requestFetch();
        }
    }

    /** Sends a request if one is due. Returns the time after which this must be called again, also without a network event. */
    long sendDueRequest(long nowNanos, boolean isCloseNear) {
        if (positions.isEmpty() || validator != null || !fetchedPositions.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long validationDelayNanos = mayNeedValidation ? validationRetryNanos - nowNanos : Long.MAX_VALUE;
        long fetchDelayNanos = Math.max(
                fetchRetryNanos - nowNanos, settings.isPaced() ? pacer.getDelayNanos(nowNanos, isCloseNear) : 0);
        if (validationDelayNanos > 0 && fetchDelayNanos > 0) {
            return Math.min(validationDelayNanos, fetchDelayNanos);
        }
        if (!connections.tryConnect(broker)) {
            if (connections.isDisconnected(broker)) {
                handleDisconnection(connections.findAuthenticationError(broker));
            }
            return TimeUnit.MILLISECONDS.toNanos(Math.max(1, connections.getRetryDelayMillis(broker)));
        }
        // Fetches take turns with validations, which slices that keep pausing would otherwise request without end.
        boolean isFetchFirst = fetchDelayNanos <= 0 && (validationDelayNanos > 0 || responseCount % 2 == 1);
        if ((isFetchFirst && trySendFetch(nowNanos)) || (validationDelayNanos <= 0 && trySendValidation())) {
            return Long.MAX_VALUE;
        }
        if (fetchDelayNanos > 0) {
            return fetchDelayNanos;
        }
        return !isFetchFirst && trySendFetch(nowNanos) ? Long.MAX_VALUE : Math.max(0, validationDelayNanos);
    }

    /** {@code refusedBytes} is the size of a response for which a connection was closed during this poll, or 0. */
    void handleResponse(ClientResponse response, int refusedBytes) {
        responseCount++;
        EpochValidator completedValidator = validator;
        validator = null;
        if (!response.hasResponse()) {
            handleFailure(response, refusedBytes);
        } else if (completedValidator == null) {
            handleFetchResponse(response);
        } else {
            if (completedValidator.applyResponse((OffsetsForLeaderEpochResponse) response.responseBody())) {
                validationRetryNanos = getRetryTimeNanos();
                client.requestMetadata();
            }
            pacer.requestFetch();
        }
        fetchedPositions.clear();
    }

    private boolean trySendValidation() {
        List<FetchPosition> unvalidated = positions.stream()
                .filter(position -> position.needsValidation && !position.isRemoved)
                .toList();
        mayNeedValidation = !unvalidated.isEmpty();
        if (mayNeedValidation) {
            validator = new EpochValidator(connections, broker, unvalidated, settings.requestTimeoutMs());
        }
        return mayNeedValidation;
    }

    private boolean trySendFetch(long nowNanos) {
        List<FetchPosition> selected = selectFetchedPositions();
        if (selected.isEmpty()) {
            return false;
        }
        FetchSessionHandler.Builder builder = session.newBuilder(selected.size(), /* copySessionPartitions= */ false);
        for (FetchPosition position : selected) {
            builder.add(
                    position.partition,
                    new FetchRequest.PartitionData(
                            position.topicId,
                            position.offset,
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            settings.maxPartitionBytes(),
                            position.leader.epoch,
                            Optional.empty()));
        }
        FetchSessionHandler.FetchRequestData data = builder.build();
        int requestId = connections.sendRequest(
                broker,
                FetchRequest.Builder.forConsumer(
                                ApiKeys.FETCH.latestVersion(), settings.maxWaitMs(), settings.minBytes(), data.toSend())
                        .isolationLevel(IsolationLevel.READ_COMMITTED)
                        .setMaxBytes(settings.maxBytes())
                        .metadata(data.metadata())
                        .removed(data.toForget())
                        .replaced(data.toReplace())
                        .rackId(settings.rack()),
                settings.requestTimeoutMs());
        for (FetchPosition position : selected) {
            position.requestId = requestId;
            position.mayHaveOversizedBatch = false;
            fetchedPositions.put(position.partition, position);
        }
        pacer.recordRequest(nowNanos);
        return true;
    }

    /** A response that is too large does not name its partition, so each topic of that request is then fetched alone once. */
    private List<FetchPosition> selectFetchedPositions() {
        positions.sort(OLDEST_FIRST);
        List<FetchPosition> selected = new ArrayList<>(positions.size());
        String suspectTopic = null;
        for (FetchPosition position : positions) {
            if (!position.needsValidation && !position.isRemoved) {
                selected.add(position);
                suspectTopic = position.mayHaveOversizedBatch ? position.partition.topic() : suspectTopic;
            }
        }
        if (suspectTopic != null) {
            String topic = suspectTopic;
            selected.removeIf(position -> !position.partition.topic().equals(topic));
        }
        return selected;
    }

    private void handleFetchResponse(ClientResponse response) {
        FetchResponse body = (FetchResponse) response.responseBody();
        short version = response.requestHeader().apiVersion();
        if (!session.handleResponse(body, version)) {
            // The next request starts a new session. A throttled response is empty, and the connection enforces its
            // delay.
            if (body.error() == Errors.FETCH_SESSION_TOPIC_ID_ERROR) {
                client.requestMetadata();
            }
            return;
        }
        long recordBytes = 0;
        boolean hasAdvanced = false;
        for (var entry : body.responseData(session.sessionTopicNames(), version).entrySet()) {
            FetchPosition position = fetchedPositions.get(entry.getKey());
            if (position != null && position.isAwaiting(response.requestHeader().correlationId())) {
                recordBytes += FetchResponse.recordsSize(entry.getValue());
                hasAdvanced |= applyPartitionData(position, entry.getValue());
            }
        }
        // An incremental response omits a partition that has not changed.
        for (FetchPosition position : fetchedPositions.values()) {
            if (position.replicaId == broker.id()
                    && Math.max(position.offset, position.highWatermark) < position.requiredEndOffset) {
                client.setReplica(position, FetchPosition.NO_REPLICA);
            }
        }
        pacer.recordResponse(recordBytes);
        // A size limit can leave a partition without any record in a small response.
        if (hasAdvanced && fetchedPositions.values().stream().anyMatch(FetchPosition::hasUnreadOffsets)) {
            pacer.requestFetch();
        }
        if (recordBytes > 0) {
            // The error of one partition does not slow the others.
            fetchRetryNanos = System.nanoTime();
        }
    }

    /** Returns whether the position has advanced. */
    private boolean applyPartitionData(FetchPosition position, PartitionData data) {
        position.stableOffset = data.lastStableOffset();
        position.highWatermark = data.highWatermark();
        if (data.errorCode() != Errors.NONE.code()) {
            fetchRetryNanos = getRetryTimeNanos();
            handlePartitionError(position, Errors.forCode(data.errorCode()));
            return false;
        }
        if (FetchResponse.isPreferredReplica(data)) {
            client.setReplica(position, data.preferredReadReplica());
        }
        return FetchResponse.recordsSize(data) > 0 && client.deliverRecords(position, data);
    }

    private void handlePartitionError(FetchPosition position, Errors error) {
        switch (error) {
            case NOT_LEADER_OR_FOLLOWER,
                    REPLICA_NOT_AVAILABLE,
                    KAFKA_STORAGE_ERROR,
                    FENCED_LEADER_EPOCH,
                    OFFSET_NOT_AVAILABLE,
                    UNKNOWN_TOPIC_OR_PARTITION,
                    UNKNOWN_TOPIC_ID,
                    INCONSISTENT_TOPIC_ID -> {
                client.setReplica(position, FetchPosition.NO_REPLICA);
                client.requestMetadata();
            }
            case OFFSET_OUT_OF_RANGE -> {
                // Only the leader's range counts. A redirection can expire during a fetch from the follower.
                if (position.isLeader(broker)) {
                    position.reportError(new OffsetOutOfRangeException(Map.of(position.partition, position.offset)));
                } else {
                    client.setReplica(position, FetchPosition.NO_REPLICA);
                }
            }
            case UNKNOWN_LEADER_EPOCH ->
                LOG.debug("Broker {} does not know the leader epoch of {} yet", broker, position.partition);
            case TOPIC_AUTHORIZATION_FAILED ->
                position.reportError(new TopicAuthorizationException(Set.of(position.partition.topic())));
            default ->
                position.reportError(error.exception("Broker %d answered %s to a fetch at offset %d of partition %s"
                        .formatted(broker.id(), error, position.offset, position.partition)));
        }
    }

    private void handleFailure(ClientResponse response, int refusedBytes) {
        fetchRetryNanos = getRetryTimeNanos();
        validationRetryNanos = fetchRetryNanos;
        if (!fetchedPositions.isEmpty()) {
            session.handleError(DisconnectException.INSTANCE);
        }
        if (refusedBytes > 0) {
            handleOversizedResponse(refusedBytes);
        }
        KafkaException mismatch = response.versionMismatch();
        if (mismatch != null) {
            positions.forEach(position -> position.reportError(mismatch));
        }
        handleDisconnection(response.authenticationException());
    }

    private void handleOversizedResponse(int sizeBytes) {
        if (fetchedPositions.keySet().stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .count()
                > 1) {
            fetchedPositions.values().forEach(position -> position.mayHaveOversizedBatch = true);
            return;
        }
        KafkaException error =
                new CorruptRecordException("a response has " + sizeBytes + " bytes, which is over half of"
                        + " the writer's heap. A broker always returns a whole batch, so raise the heap");
        fetchedPositions.values().forEach(position -> position.reportError(error));
    }

    private void handleDisconnection(@Nullable AuthenticationException error) {
        for (FetchPosition position : positions) {
            client.setReplica(position, FetchPosition.NO_REPLICA);
            if (error != null) {
                position.reportError(error);
            }
        }
    }

    private long getRetryTimeNanos() {
        return System.nanoTime() + settings.retryBackoff().toNanos();
    }
}
