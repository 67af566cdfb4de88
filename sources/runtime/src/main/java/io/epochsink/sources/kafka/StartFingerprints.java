package io.epochsink.sources.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the fingerprints that are stored with start offsets. If the offset before one cannot be read, because it is
 * deleted, compacted, corrupt or in an open transaction, the fingerprint has only the partition's current leader epoch. After any
 * other failure there is no result.
 */
final class StartFingerprints {
    private static final Logger LOG = LoggerFactory.getLogger(StartFingerprints.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** The brokers have answered other requests, so the caller repeats the read until it succeeds. */
    static final class UnreadException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private UnreadException(Set<TopicPartition> partitions, KafkaException cause) {
            super("Cannot read the records before the start offsets of the Kafka partitions %s: %s"
                    .formatted(Iterables.limit(partitions, 10), KafkaErrors.describeCause(cause)));
        }
    }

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
            unreadOffsets.forEach((partition, offset) ->
                    client.seek(partition, new OffsetAndMetadata(offset), new HashListener(client, partition)));
            Timer timer = Time.SYSTEM.timer(READ_TIMEOUT);
            while (!unreadOffsets.isEmpty()) {
                int unreadCount = unreadOffsets.size();
                client.pollOrThrow(POLL_TIMEOUT);
                timer.update();
                if (unreadOffsets.size() < unreadCount) {
                    timer.reset(READ_TIMEOUT.toMillis());
                } else if (timer.isExpired()) {
                    checkCompacted();
                    return;
                }
            }
        } catch (KafkaException e) {
            throw new UnreadException(unreadOffsets.keySet(), e);
        }
    }

    /** An older broker's compaction can remove a partition's last batch, and nothing else excuses a fetch without one. */
    private void checkCompacted() {
        String topic = unreadOffsets.keySet().iterator().next().topic();
        Optional<String> policy = cluster.getAdmin().fetchCleanupPolicy(topic);
        if (!policy.orElse("").contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new KafkaException("no batch arrived within " + READ_TIMEOUT.toSeconds() + " s"
                    + (policy.isPresent()
                            ? ""
                            : ". If the topic is compacted, grant the writer DescribeConfigs on topic " + topic));
        }
    }

    private final class HashListener implements FetchPosition.Listener {
        private final FetchClient client;
        private final TopicPartition partition;

        HashListener(FetchClient client, TopicPartition partition) {
            this.client = client;
            this.partition = partition;
        }

        @Override
        public void onRecords(PartitionRecords records, Uuid topicId) {
            try {
                ConsumerRecord<ByteBuffer, ByteBuffer> firstRecord = records.readRecord();
                KafkaFingerprints.encodeOffset(
                                Objects.requireNonNull(unreadOffsets.get(partition)),
                                firstRecord,
                                records.getOpenedBatches())
                        .ifPresent(fingerprint -> fingerprints.put(partition, fingerprint));
                finishPartition();
            } catch (CorruptRecordException e) {
                onError(e, topicId);
            }
        }

        /** A start offset may be meant to skip a damaged batch. */
        @Override
        public void onError(KafkaException error, Uuid topicId) {
            if (!(error instanceof CorruptRecordException || error instanceof UnknownServerException)) {
                throw error;
            }
            LOG.warn(
                    "The start offset of Kafka partition {} is stored without a hash: {}",
                    partition,
                    KafkaErrors.describeCause(error));
            finishPartition();
        }

        private void finishPartition() {
            unreadOffsets.remove(partition);
            client.removePartition(partition);
        }
    }
}
