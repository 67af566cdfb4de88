package io.epochsink.sources.kafka;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.utils.Utils;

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

        private boolean isOfLeader() {
            return partition.leaderId.equals(Optional.of(brokerId));
        }
    }

    private record Key(String topicId, int partition) {}

    private final Map<Key, List<View>> viewsByPartition = new HashMap<>();
    private final Map<String, Integer> partitionCountsByTopicId = new HashMap<>();
    private final SetMultimap<String, String> topicIdsByName = HashMultimap.create();

    private final Map<Integer, MetadataResponse> responsesByBroker;

    BrokerViews(Map<Integer, MetadataResponse> responsesByBroker) {
        this.responsesByBroker = responsesByBroker;
        responsesByBroker.forEach((brokerId, response) -> {
            for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
                String topicId = topic.topicId().toString();
                topicIdsByName.put(topic.topic(), topicId);
                for (PartitionMetadata partition : topic.partitionMetadata()) {
                    viewsByPartition
                            .computeIfAbsent(new Key(topicId, partition.partition()), unused -> new ArrayList<>())
                            .add(new View(brokerId, partition, response));
                    partitionCountsByTopicId.merge(topicId, partition.partition() + 1, Math::max);
                }
            }
        });
    }

    /** Returns the brokers that have answered, and that every answer lists. A broker with current metadata lists no fenced one. */
    List<Node> listCommonBrokers() {
        Map<Integer, Node> brokersById = new HashMap<>();
        responsesByBroker.forEach((id, response) -> response.brokers().stream()
                .filter(broker -> broker.id() == id)
                .forEach(broker -> brokersById.put(id, broker)));
        // A broker that is still starting lists none.
        responsesByBroker.values().stream()
                .filter(response -> !response.brokers().isEmpty())
                .forEach(response ->
                        brokersById.keySet().retainAll(response.brokersById().keySet()));
        return List.copyOf(brokersById.values());
    }

    /** Returns whether a broker has answered, and each one that has knows {@code topic} under {@code topicId}. */
    boolean confirmsTopicId(String topic, String topicId) {
        return topicIdsByName.get(topic).equals(Set.of(topicId)) && getPartitionCount(topicId) > 0;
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

    /**
     * Returns whether the leader of {@code leaderEpoch} had no successor when the views were requested. A successor is one
     * of its in-sync replicas, and knows its own leader epoch before it accepts a record, so each of them must answer.
     */
    boolean confirmsLeader(String topicId, TopicPartition partition, Optional<Integer> leaderEpoch) {
        List<View> views = listViews(topicId, partition);
        List<Integer> brokerIds = views.stream().map(View::brokerId).toList();
        return findLaterView(topicId, partition, leaderEpoch).isEmpty()
                && views.stream()
                        .anyMatch(view -> view.isOfLeader()
                                && view.getLeaderEpoch() >= leaderEpoch.orElse(-1)
                                && brokerIds.containsAll(view.partition.inSyncReplicaIds));
    }

    /** Returns the rest of a sentence about a partition whose leader is not confirmed. */
    String describeUnconfirmedLeader(String topicId, TopicPartition partition) {
        List<Integer> brokerIds =
                listViews(topicId, partition).stream().map(View::brokerId).toList();
        List<String> silentReplicas = findNewestView(topicId, partition).stream()
                .flatMap(view -> view.partition.inSyncReplicaIds.stream()
                        .filter(id -> !brokerIds.contains(id))
                        .map(id -> Optional.ofNullable(
                                        view.response.brokersById().get(id))
                                .map(broker -> id + " at " + Utils.formatAddress(broker.host(), broker.port()))
                                .orElse(id.toString())))
                .toList();
        return silentReplicas.isEmpty()
                ? "is unavailable: its brokers do not confirm its leader"
                : "holds the saved-through time until the writer reaches its in-sync replica on broker "
                        + String.join(" and ", silentReplicas) + ", which may have become its leader";
    }

    /** Returns whether {@link #confirmsLeader} needs the answer of any of {@code brokerIds}. */
    boolean needsAnyBroker(Set<Integer> brokerIds) {
        return viewsByPartition.values().stream()
                .flatMap(List::stream)
                .anyMatch(
                        view -> view.isOfLeader() && !Collections.disjoint(view.partition.inSyncReplicaIds, brokerIds));
    }

    /** Returns -1 if no broker knows a leader. */
    int getLeaderId(String topicId, TopicPartition partition) {
        return findNewestView(topicId, partition)
                .flatMap(view -> view.partition.leaderId)
                .orElse(-1);
    }

    private List<View> listViews(String topicId, TopicPartition partition) {
        return viewsByPartition.getOrDefault(new Key(topicId, partition.partition()), List.of());
    }
}
