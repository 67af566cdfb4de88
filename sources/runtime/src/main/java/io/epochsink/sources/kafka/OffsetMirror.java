package io.epochsink.sources.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies saved offsets to a consumer group, for lag monitoring. The job never reads them, so a failure is only logged;
 * the next saved epoch records every offset again.
 */
final class OffsetMirror {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetMirror.class);

    private final String groupId;
    private final KafkaAdmin admin;
    private final Map<TopicPartition, OffsetAndMetadata> unsentOffsets = new HashMap<>();
    private volatile Future<Void> lastRequest = CompletableFuture.completedFuture(null);
    private volatile boolean isFailing;

    OffsetMirror(String groupId, KafkaAdmin admin) {
        this.groupId = groupId;
        this.admin = admin;
    }

    synchronized void recordSavedOffset(TopicPartition partition, long offset) {
        unsentOffsets.put(partition, new OffsetAndMetadata(offset));
    }

    /** Keeps at most one request in flight, so that a retried older one cannot overtake it. */
    void sendOffsetsIfIdle() {
        if (lastRequest.isDone()) {
            sendOffsets();
        }
    }

    void sendOffsets() {
        Map<TopicPartition, OffsetAndMetadata> offsets = takeUnsentOffsets();
        if (!offsets.isEmpty()) {
            lastRequest = admin.commitGroupOffsets(groupId, offsets).whenComplete((unused, error) -> {
                if (error != null && !isFailing) {
                    LOG.warn("Cannot mirror saved offsets to consumer group {}: {}", groupId, error.toString());
                }
                isFailing = error != null;
            });
        }
    }

    private synchronized Map<TopicPartition, OffsetAndMetadata> takeUnsentOffsets() {
        Map<TopicPartition, OffsetAndMetadata> offsets = Map.copyOf(unsentOffsets);
        unsentOffsets.clear();
        return offsets;
    }
}
