package io.epochsink.sources.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** One request that asks a leader whether its log still has what precedes some positions (KIP-320). */
final class EpochValidator {
    private final Map<TopicPartition, FetchPosition> positions = new HashMap<>();
    private final int requestId;

    /** Sends the request. Each of {@code unvalidated} has a last epoch and a leader epoch. */
    EpochValidator(BrokerConnections connections, Node leader, List<FetchPosition> unvalidated, int timeoutMs) {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        for (FetchPosition position : unvalidated) {
            OffsetForLeaderTopic topic = topics.find(position.partition.topic());
            if (topic == null) {
                topic = new OffsetForLeaderTopic().setTopic(position.partition.topic());
                topics.add(topic);
            }
            topic.partitions()
                    .add(new OffsetForLeaderPartition()
                            .setPartition(position.partition.partition())
                            .setLeaderEpoch(position.lastEpoch.orElseThrow())
                            .setCurrentLeaderEpoch(position.leader.epoch.orElseThrow()));
            positions.put(position.partition, position);
        }
        requestId =
                connections.sendRequest(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics), timeoutMs);
        unvalidated.forEach(position -> position.requestId = requestId);
    }

    /** Returns whether the request must be repeated for any position. */
    boolean applyResponse(OffsetsForLeaderEpochResponse response) {
        for (var topic : response.data().topics()) {
            for (EpochEndOffset answer : topic.partitions()) {
                FetchPosition position = positions.get(new TopicPartition(topic.topic(), answer.partition()));
                if (position != null && position.isAwaiting(requestId)) {
                    applyAnswer(position, answer);
                }
            }
        }
        return positions.values().stream()
                .anyMatch(position -> position.isAwaiting(requestId) && position.needsValidation);
    }

    private static void applyAnswer(FetchPosition position, EpochEndOffset answer) {
        Errors error = Errors.forCode(answer.errorCode());
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            position.reportError(new TopicAuthorizationException(Set.of(position.partition.topic())));
        } else if (error == Errors.NONE) {
            position.listener.onEpochEnd(
                    new EpochEnd(
                            position.partition,
                            position.lastEpoch.orElseThrow(),
                            position.leader.epoch.orElseThrow(),
                            answer.leaderEpoch(),
                            answer.endOffset()),
                    position.topicId);
            if (answer.leaderEpoch() < 0
                    ? !position.listener.checksUndefinedEpoch(position.topicId)
                    : answer.endOffset() < position.offset) {
                position.reportError(new LogTruncationException(Map.of(position.partition, position.offset), Map.of()));
            } else {
                position.needsValidation = false;
            }
        }
    }
}
