package io.epochsink.sources.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

/**
 * The metadata of some topics, as each broker that answered has it. A broker that is cut off from the controller keeps its
 * last metadata, and answers as the leader of partitions that have moved. See journal/bug-deposed-kafka-leader.md.
 */
final class BrokerViews {
    /** One partition in the {@code response} of one broker. */
    record View(int brokerId, PartitionMetadata partition, MetadataResponse response) {
        int getLeaderEpoch() {
            return partition.leaderEpoch.orElse(-1);
        }

        /** A leader is its own witness only if no other replica could have been elected. */
        private boolean isWitness() {
            return !partition.leaderId.equals(Optional.of(brokerId)) || partition.inSyncReplicaIds.size() <= 1;
        }
    }

    private record Key(String topicId, int partition) {}

    private final Map<Key, List<View>> viewsByPartition = new HashMap<>();
    private final Map<String, Integer> partitionCountsByTopicId = new HashMap<>();

    BrokerViews(Map<Integer, MetadataResponse> responsesByBroker) {
        responsesByBroker.forEach((brokerId, response) -> {
            for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
                String topicId = topic.topicId().toString();
                for (PartitionMetadata partition : topic.partitionMetadata()) {
                    viewsByPartition
                            .computeIfAbsent(new Key(topicId, partition.partition()), unused -> new ArrayList<>())
                            .add(new View(brokerId, partition, response));
                    partitionCountsByTopicId.merge(topicId, partition.partition() + 1, Math::max);
                }
            }
        });
    }

    /** Returns the highest count that a broker knows, or 0 if none has described the topic. */
    int getPartitionCount(String topicId) {
        return partitionCountsByTopicId.getOrDefault(topicId, 0);
    }

    Optional<View> findNewestView(String topicId, TopicPartition partition) {
        return listViews(topicId, partition).stream().max(Comparator.comparingInt(View::getLeaderEpoch));
    }

    /** Returns a view in which a later leader has replaced that of {@code leaderEpoch}. */
    Optional<View> findLaterView(String topicId, TopicPartition partition, Optional<Integer> leaderEpoch) {
        return findNewestView(topicId, partition)
                .filter(view -> view.getLeaderEpoch() > leaderEpoch.orElse(Integer.MAX_VALUE));
    }

    /** Returns whether the leader of {@code leaderEpoch} had not been replaced when the views were requested. */
    boolean confirmsLeader(String topicId, TopicPartition partition, Optional<Integer> leaderEpoch) {
        return findLaterView(topicId, partition, leaderEpoch).isEmpty()
                && listViews(topicId, partition).stream().anyMatch(View::isWitness);
    }

    private List<View> listViews(String topicId, TopicPartition partition) {
        return viewsByPartition.getOrDefault(new Key(topicId, partition.partition()), List.of());
    }
}
