package io.epochsink.sources.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.TopicPartition;

/** Corrects the metadata of one {@link FetchClient}, which is from a single broker, with the views of all brokers. */
final class LeaderViews {
    /** Fewer consecutive views with a lower leader epoch may be from just before an election. */
    private static final int MAX_REGRESSION_COUNT = 3;

    private final Metadata metadata;
    private final Map<PartitionSlice, Integer> regressionCounts = new HashMap<>();

    LeaderViews(Metadata metadata) {
        this.metadata = metadata;
    }

    /** Returns false if the client must be replaced: it ignores metadata below the highest leader epoch that it has seen. */
    boolean tryApplyViews(Collection<PartitionSlice> slices, BrokerViews views) {
        regressionCounts.keySet().removeIf(slice -> !slice.isActive());
        slices.forEach(slice -> applyViews(slice, views));
        return !regressionCounts.containsValue(MAX_REGRESSION_COUNT);
    }

    private void applyViews(PartitionSlice slice, BrokerViews views) {
        String topicId = slice.getSlice().getIdentity();
        TopicPartition partition = slice.getPartition();
        views.findNewestView(topicId, partition).ifPresent(view -> {
            int seenEpoch = metadata.lastSeenLeaderEpoch(partition).orElse(-1);
            if (view.getLeaderEpoch() < seenEpoch
                    && views.confirmsLeader(topicId, partition, view.partition().leaderEpoch)) {
                if (regressionCounts.merge(slice, 1, Integer::sum) == MAX_REGRESSION_COUNT) {
                    slice.getTruncationCheck().setRegressedLeaderEpoch(view.getLeaderEpoch());
                }
                return;
            }
            regressionCounts.remove(slice);
            // A client that has seen the epoch of the view only in a saved offset has no leader for it.
            Metadata.LeaderAndEpoch current = metadata.currentLeader(partition);
            int currentEpoch = current.epoch.orElse(-1);
            if ((view.getLeaderEpoch() > currentEpoch
                            || (view.getLeaderEpoch() == currentEpoch && current.leader.isEmpty()))
                    && mayHaveTopicId(partition.topic(), topicId)) {
                // The newer metadata does not list a fenced broker, so the client also stops asking that one.
                metadata.updateWithCurrentRequestVersion(
                        view.response(), /* isPartialUpdate= */ true, System.currentTimeMillis());
            }
        });
    }

    /** A broker that is cut off from the controller does not know a later topic. */
    private boolean mayHaveTopicId(String topic, String topicId) {
        return Optional.ofNullable(metadata.topicIds().get(topic))
                .map(known -> known.toString().equals(topicId))
                .orElse(true);
    }
}
