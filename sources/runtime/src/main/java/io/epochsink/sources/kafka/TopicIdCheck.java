package io.epochsink.sources.kafka;

import io.epochsink.sources.spi.SourceException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;

/**
 * Proves that fetched records are not from a topic that was recreated under the same name.
 *
 * <p>A consumer follows a recreated topic silently at its old position, and does not expose topic ids. But it fetches
 * by topic id, and it changes that id only in a metadata update, of which it notifies its deserializers. So one lookup
 * after an update covers every record until the next update.
 */
final class TopicIdCheck {
    private final KafkaAdmin admin;
    private final Map<String, String> topicIdsSinceUpdate = new HashMap<>();

    TopicIdCheck(KafkaAdmin admin) {
        this.admin = admin;
    }

    static String getTopicId(TopicDescription topic) {
        if (Uuid.ZERO_UUID.equals(topic.topicId())) {
            throw new SourceException("Kafka topic " + topic.name() + " has no topic id, without which a recreated"
                    + " topic cannot be detected; the brokers must be Kafka 3.1 or later");
        }
        return topic.topicId().toString();
    }

    static void checkTopicId(String topic, String expectedId, String actualId) {
        if (!actualId.equals(expectedId)) {
            throw new SourceException("Kafka topic " + topic + " was deleted and recreated: the job's offsets belong to"
                    + " topic id " + expectedId + ", but the topic now has the id " + actualId);
        }
    }

    void onMetadataUpdate() {
        topicIdsSinceUpdate.clear();
    }

    /** Call it after a poll and before using its result. It blocks if the topic id must be looked up. */
    void checkSlice(PartitionSlice slice) {
        String topic = slice.getPartition().topic();
        String expectedId = slice.getSlice().getIdentity();
        if (!expectedId.equals(topicIdsSinceUpdate.get(topic))) {
            String actualId = getTopicId(admin.describeTopic(topic));
            topicIdsSinceUpdate.put(topic, actualId);
            checkTopicId(topic, expectedId, actualId);
        }
    }
}
