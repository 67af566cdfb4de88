package io.epochsink.sources.kafka;

import java.util.Optional;
import org.apache.kafka.clients.Metadata.LeaderAndEpoch;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Where a {@link FetchClient} reads one partition. Each seek creates another, so a response to an earlier one is dropped. */
final class FetchPosition {
    /**
     * Receives the results of one position during {@link FetchClient#poll}, and may seek or remove any partition. Each
     * {@code topicId} is the one with which the client has sent the request.
     */
    interface Listener {
        /** The position passes {@code records} only if they are read to their end. They are invalid after this call. */
        void onRecords(PartitionRecords records, Uuid topicId);

        /** Takes a leader's answer before the client compares it with the position, and before it fetches from that leader. */
        default void onEpochEnd(EpochEnd end, Uuid topicId) {}

        /** Returns whether {@link #onEpochEnd} decides on a leader that lacks the epoch. Otherwise that counts as a truncation. */
        default boolean checksUndefinedEpoch(Uuid topicId) {
            return false;
        }

        /** Takes an error that new metadata does not resolve. The client repeats the request unless the position is removed. */
        default void onError(KafkaException error, Uuid topicId) {
            throw error;
        }
    }

    static final int NO_REPLICA = -1;
    static final long NO_REQUEST = Long.MIN_VALUE;

    final TopicPartition partition;
    final Listener listener;
    long offset;
    /** The leader epoch of the batch before {@link #offset}. */
    Optional<Integer> lastEpoch;

    /** The last stable offset in the latest response that had this partition, or -1. */
    long stableOffset = -1;

    LeaderAndEpoch leader = LeaderAndEpoch.noLeaderOrEpoch();
    Uuid topicId = Uuid.ZERO_UUID;
    /** Whether {@link #leader} has yet to confirm that its log has {@link #lastEpoch} up to {@link #offset}. */
    boolean needsValidation;
    /** The follower to which the leader has redirected the client. */
    int replicaId = NO_REPLICA;

    long replicaExpiryNanos;
    /** The high watermark in the latest response since {@link #replicaId} changed, or -1. */
    long highWatermark = -1;
    /** The leader's high watermark that the follower must have reached at its next response, or -1. */
    long requiredEndOffset = -1;
    /** The correlation id of the only request whose response counts. */
    long requestId = NO_REQUEST;
    /** When the position last advanced. A broker fills a response in the order of its request, so the oldest is first. */
    long progressSequence;
    /** Whether it was in a request whose response exceeded the memory limit, and has not been requested since. */
    boolean mayHaveOversizedBatch;

    boolean isRemoved;

    FetchPosition(TopicPartition partition, OffsetAndMetadata start, Listener listener) {
        this.partition = partition;
        this.listener = listener;
        offset = start.offset();
        lastEpoch = start.leaderEpoch();
    }

    void updateLeader(LeaderAndEpoch currentLeader, Uuid currentTopicId) {
        if (!leader.equals(currentLeader) || !topicId.equals(currentTopicId)) {
            leader = currentLeader;
            topicId = currentTopicId;
            needsValidation = lastEpoch.isPresent() && leader.epoch.isPresent();
            replicaId = NO_REPLICA;
            requestId = NO_REQUEST;
        }
    }

    boolean isLeader(Node broker) {
        return leader.leader.filter(node -> node.id() == broker.id()).isPresent();
    }

    boolean hasUnreadOffsets() {
        return !isRemoved && offset < stableOffset;
    }

    boolean isAwaiting(int correlationId) {
        return !isRemoved && requestId == correlationId;
    }

    void reportError(KafkaException error) {
        if (!isRemoved) {
            listener.onError(error, topicId);
        }
    }
}
