package io.epochsink.sources.kafka;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the fingerprints that are stored with start offsets. If the offset before one cannot be read, because it is
 * deleted, compacted, corrupt or in an open transaction, the fingerprint has only the partition's current leader epoch.
 */
final class StartFingerprints {
    private static final Logger LOG = LoggerFactory.getLogger(StartFingerprints.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final KafkaCluster cluster;
    private final Map<TopicPartition, Long> fingerprints = new HashMap<>();
    private final Map<TopicPartition, Long> unreadOffsets = new HashMap<>();

    private StartFingerprints(KafkaCluster cluster) {
        this.cluster = cluster;
    }

    /** Blocks. The result omits each partition that starts at offset 0, below which nothing can be truncated. */
    static Map<TopicPartition, Long> readFingerprints(KafkaCluster cluster, Map<TopicPartition, Long> startOffsets) {
        StartFingerprints reader = new StartFingerprints(cluster);
        reader.fetchLeaderEpochs(Maps.filterValues(startOffsets, offset -> offset > 0));
        if (!reader.unreadOffsets.isEmpty()) {
            cluster.getSearchLock().lock();
            try {
                reader.readHashes();
            } finally {
                cluster.getSearchLock().unlock();
            }
        }
        return reader.fingerprints;
    }

    private void fetchLeaderEpochs(Map<TopicPartition, Long> startOffsets) {
        if (startOffsets.isEmpty()) {
            return;
        }
        KafkaAdmin admin = cluster.getAdmin();
        admin.fetchLeaderEpochs(startOffsets.keySet())
                .forEach((partition, epoch) -> fingerprints.put(partition, KafkaFingerprints.encodeUpperBound(epoch)));
        Map<TopicPartition, Long> logStarts = admin.fetchOffsets(startOffsets.keySet(), OffsetSpec.earliest());
        Map<TopicPartition, Long> stableOffsets = admin.fetchOffsets(startOffsets.keySet(), OffsetSpec.latest());
        startOffsets.forEach((partition, offset) -> {
            if (offset > Objects.requireNonNull(logStarts.get(partition))
                    && offset <= Objects.requireNonNull(stableOffsets.get(partition))) {
                unreadOffsets.put(partition, offset - 1);
            }
        });
    }

    private void readHashes() {
        try (FetchClient client = cluster.createSearchClient()) {
            unreadOffsets.forEach(
                    (partition, offset) -> client.seek(partition, new OffsetAndMetadata(offset), (records, topicId) -> {
                        addHash(partition, records);
                        client.removePartition(partition);
                    }));
            Timer timer = Time.SYSTEM.timer(READ_TIMEOUT);
            while (!unreadOffsets.isEmpty()) {
                int unreadCount = unreadOffsets.size();
                client.pollOrThrow(POLL_TIMEOUT);
                timer.update();
                if (unreadOffsets.size() < unreadCount) {
                    timer.reset(READ_TIMEOUT.toMillis());
                } else if (timer.isExpired()) {
                    throw new KafkaException("no batch arrived within " + READ_TIMEOUT.toSeconds() + " s");
                }
            }
        } catch (KafkaException e) {
            LOG.warn(
                    "The start offsets of the Kafka partitions {} are stored without a hash: {}",
                    unreadOffsets.keySet(),
                    KafkaErrors.describeCause(e));
        }
    }

    private void addHash(TopicPartition partition, PartitionRecords records) {
        ConsumerRecord<ByteBuffer, ByteBuffer> firstRecord = records.readRecord();
        long offset = Objects.requireNonNull(unreadOffsets.remove(partition));
        KafkaFingerprints.encodeOffset(offset, firstRecord, records.getOpenedBatches())
                .ifPresent(fingerprint -> fingerprints.put(partition, fingerprint));
    }
}
