package io.epochsink.sources.kafka;

import io.epochsink.sources.spi.SourceException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;

/** Detects a topic that was recreated under the same name. A slice's identity is the id of its topic. */
final class TopicIdCheck {
    private TopicIdCheck() {}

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
}
