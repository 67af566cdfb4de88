package io.epochsink.sources.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds each partition's first committed data record whose timestamp is not before a time, or else its end.
 *
 * <p>A broker's own search can return a transaction marker or an aborted record, which earlier records may follow. So a
 * {@link FetchClient} continues from that offset. A broker also answers -1 if the first segment with a later
 * time has no retained match, whatever the following segments have. So that answer alone excludes no offset.
 */
final class TimestampSearch {
    /** Limits one call, for which the searches of other jobs wait. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** The next call continues the search. */
    static final class UnfinishedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        UnfinishedException(TopicPartition partition, long offset) {
            super(
                    "The search for source.start_from.timestamp is at offset %d of Kafka partition %s, and may be waiting for an open transaction"
                            .formatted(offset, partition));
        }
    }

    private final long timestampMillis;
    private final KafkaCluster cluster;
    /** No matching record is before these offsets. */
    private final Map<TopicPartition, Long> offsets = new HashMap<>();
    /** The high watermarks of the partitions whose search is unfinished. */
    private final Map<TopicPartition, Long> searchEnds = new HashMap<>();
    /**
     * The log start offsets above 0 of the partitions in which no record before the time was found. Their deleted records
     * may have matched.
     */
    private final Map<TopicPartition, Long> unprovenLogStarts = new HashMap<>();

    /** Where the search continues once it has found a record before the time. */
    private final Map<TopicPartition, Long> deferredCandidates = new HashMap<>();

    TimestampSearch(Instant time, KafkaCluster cluster) {
        this.timestampMillis = Math.max(0, time.plusNanos(999_999).toEpochMilli());
        this.cluster = cluster;
    }

    /** Blocks, and throws {@link UnfinishedException} after the read timeout. */
    Map<TopicPartition, Long> findOffsets(List<TopicPartition> partitions) {
        if (!offsets.keySet().containsAll(partitions)) {
            startSearch(partitions);
        }
        if (!searchEnds.isEmpty()) {
            cluster.getSearchLock().lock();
            try {
                continueSearch();
            } finally {
                cluster.getSearchLock().unlock();
            }
        }
        searchEnds.keySet().stream().findAny().ifPresent(partition -> {
            throw new UnfinishedException(partition, getOffset(partition));
        });
        return offsets;
    }

    /** Call it after {@link #findOffsets} has returned. */
    Map<TopicPartition, Long> getUnprovenLogStarts() {
        return unprovenLogStarts;
    }

    private void continueSearch() {
        try (FetchClient client = cluster.createSearchClient()) {
            searchEnds.keySet().forEach(partition -> seekPartition(client, partition));
            long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
            while (!searchEnds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                client.pollOrThrow(POLL_TIMEOUT);
            }
        } catch (OffsetOutOfRangeException e) {
            // Retention has passed the search, so the next call starts it again.
            offsets.clear();
            throw e;
        }
    }

    private void startSearch(List<TopicPartition> partitions) {
        KafkaAdmin admin = cluster.getAdmin();
        // The end is read first, so that a record that arrives between the two requests is not skipped.
        Map<TopicPartition, Long> ends =
                admin.fetchOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        Map<TopicPartition, Long> candidates = admin.fetchOffsets(
                partitions, OffsetSpec.forTimestamp(timestampMillis), IsolationLevel.READ_UNCOMMITTED);
        Map<TopicPartition, Long> firstRecords =
                admin.fetchOffsets(partitions, OffsetSpec.forTimestamp(0), IsolationLevel.READ_UNCOMMITTED);
        Map<TopicPartition, Long> logStarts = admin.fetchOffsets(partitions, OffsetSpec.earliest());
        Map<TopicPartition, Long> maxTimestamps = admin.fetchMaxTimestamps(partitions.stream()
                .filter(partition -> candidates.getOrDefault(partition, -1L) < 0)
                .toList());
        searchEnds.putAll(ends);
        unprovenLogStarts.clear();
        deferredCandidates.clear();
        ends.forEach((partition, end) -> {
            long candidate = candidates.getOrDefault(partition, -1L);
            long logStart = Objects.requireNonNull(logStarts.get(partition));
            long maxTimestamp = maxTimestamps.getOrDefault(partition, -1L);
            boolean isAllEarlier = maxTimestamp >= 0 && maxTimestamp < timestampMillis;
            long firstRecord = firstRecords.getOrDefault(partition, -1L);
            if (logStart > 0 && !isAllEarlier && (firstRecord < 0 || candidate <= firstRecord)) {
                unprovenLogStarts.put(partition, logStart);
                if (firstRecord < 0) {
                    deferredCandidates.put(partition, candidate);
                    candidate = logStart;
                }
            }
            advanceSearch(partition, isAllEarlier ? end : candidate < 0 ? logStart : candidate, false);
        });
    }

    private void seekPartition(FetchClient client, TopicPartition partition) {
        client.seek(partition, new OffsetAndMetadata(getOffset(partition)), (records, topicId) -> {
            searchRecords(partition, records);
            if (!searchEnds.containsKey(partition)) {
                client.removePartition(partition);
            } else if (!records.isExhausted()) {
                seekPartition(client, partition);
            }
        });
    }

    /** Returns at the end of the records or of the search, or where the search skips ahead. */
    private void searchRecords(TopicPartition partition, PartitionRecords records) {
        while (searchEnds.containsKey(partition) && getOffset(partition) <= records.getNextOffset()) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = records.readRecord();
            if (record == null) {
                advanceSearch(partition, records.getNextOffset(), false);
                return;
            }
            if (record.timestamp() >= timestampMillis) {
                advanceSearch(partition, record.offset(), true);
            } else {
                unprovenLogStarts.remove(partition);
                advanceSearch(
                        partition,
                        Math.max(records.getNextOffset(), deferredCandidates.getOrDefault(partition, -1L)),
                        false);
            }
            records.recycleRecords();
        }
    }

    private void advanceSearch(TopicPartition partition, long offset, boolean isMatch) {
        offsets.put(partition, offset);
        searchEnds.computeIfPresent(partition, (unused, end) -> isMatch || offset >= end ? null : end);
    }

    private long getOffset(TopicPartition partition) {
        return Objects.requireNonNull(offsets.get(partition));
    }
}
