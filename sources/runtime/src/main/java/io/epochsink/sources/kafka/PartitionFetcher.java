package io.epochsink.sources.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.sources.spi.SourceThreads;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer on its own thread, which reads partitions for any number of writers and jobs.
 *
 * <p>A partition whose log is full is paused by removing it from the consumer's assignment. Unlike {@link
 * Consumer#pause}, that releases its prefetched records, so memory does not grow with the number of paused partitions.
 * Reading always resumes at the slice writer's next offset.
 */
final class PartitionFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionFetcher.class);
    /** Also the longest delay before a new or resumed partition is fetched. */
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Map<String, Object> config;
    private final KafkaAdmin admin;
    private final TopicIdCheck topicIdCheck;
    private final Thread thread;
    private final Queue<PartitionSlice> addedSlices = new ConcurrentLinkedQueue<>();
    private final Map<TopicPartition, PartitionSlice> fetchedSlices = new HashMap<>();
    private final Map<PartitionSlice, CompletableFuture<Void>> pausedSlices = new HashMap<>();
    private boolean hasStaleAssignment;
    private @Nullable Consumer<ByteBuffer, ByteBuffer> consumer;
    private volatile boolean isClosed;

    PartitionFetcher(String threadName, Map<String, Object> config, KafkaAdmin admin) {
        this.config = config;
        this.admin = admin;
        this.topicIdCheck = new TopicIdCheck(admin);
        this.thread = SourceThreads.createThread(threadName, this::fetchUntilClosed);
        thread.start();
    }

    /** Reads {@code slices} until each is inactive. The caller stops an earlier slice of the same partition first. */
    void addSlices(List<PartitionSlice> slices) {
        addedSlices.addAll(slices);
        LockSupport.unpark(thread);
    }

    void close(Duration timeout) {
        isClosed = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread, timeout);
    }

    private void fetchUntilClosed() {
        while (!isClosed) {
            try {
                fetchOnce();
            } catch (RuntimeException e) {
                recoverFrom(e);
            }
        }
        if (consumer != null) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void fetchOnce() {
        Map<TopicPartition, PartitionSlice> startedSlices = takeStartedSlices();
        hasStaleAssignment |= fetchedSlices.values().removeIf(slice -> !slice.isActive());
        fetchedSlices.putAll(startedSlices);
        if (consumer == null) {
            if (fetchedSlices.isEmpty()) {
                LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
                return;
            }
            consumer = new KafkaConsumer<>(config, topicIdCheck.createDeserializer(), new ByteBufferDeserializer());
        }
        Consumer<ByteBuffer, ByteBuffer> client = consumer;
        if (hasStaleAssignment || !startedSlices.isEmpty()) {
            client.assign(Set.copyOf(fetchedSlices.keySet()));
            hasStaleAssignment = false;
            startedSlices.forEach((partition, slice) ->
                    client.seek(partition, slice.getSlice().getNextOffset()));
        }
        if (fetchedSlices.isEmpty()) {
            LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
            return;
        }
        try {
            appendRecords(client, client.poll(POLL_TIMEOUT));
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions().forEach(this::failOutOfRange);
        }
    }

    /** Returns the slices that were added or became writable since the last call. */
    private Map<TopicPartition, PartitionSlice> takeStartedSlices() {
        pausedSlices
                .entrySet()
                .removeIf(entry ->
                        !entry.getKey().isActive() || (entry.getValue().isDone() && addedSlices.add(entry.getKey())));
        Map<TopicPartition, PartitionSlice> startedSlices = new HashMap<>();
        for (PartitionSlice slice = addedSlices.poll(); slice != null; slice = addedSlices.poll()) {
            if (slice.isActive()) {
                startedSlices.put(slice.getPartition(), slice);
            }
        }
        return startedSlices;
    }

    private void appendRecords(
            Consumer<ByteBuffer, ByteBuffer> client, ConsumerRecords<ByteBuffer, ByteBuffer> records) {
        records.nextOffsets().forEach((partition, next) -> {
            PartitionSlice slice = fetchedSlices.get(partition);
            if (slice == null || !slice.isActive()) {
                return;
            }
            try {
                topicIdCheck.checkSlice(slice);
            } catch (SourceException e) {
                slice.failJob(e);
                return;
            }
            if (!slice.appendRecords(records.records(partition), next.offset())) {
                fetchedSlices.remove(partition);
                pausedSlices.put(slice, slice.getSlice().whenWritable());
                hasStaleAssignment = true;
            } else if (client.currentLag(partition).orElse(1) <= 0) {
                slice.getSlice().markCaughtUp();
            }
        });
    }

    private void failOutOfRange(TopicPartition partition, long offset) {
        PartitionSlice slice = fetchedSlices.get(partition);
        if (slice == null) {
            return;
        }
        try {
            topicIdCheck.checkSlice(slice);
            long startOffset = admin.fetchOffsets(List.of(partition), OffsetSpec.earliest())
                    .getOrDefault(partition, 0L);
            throw new SourceException(
                    offset < startOffset
                            ? "Kafka partition " + partition + " lost offsets " + offset + " to " + (startOffset - 1)
                                    + " before they were saved: retention or an operator deleted them"
                            : "Kafka partition " + partition + " was truncated to below offset " + offset
                                    + ", which the job has reached; an unclean leader election can cause this");
        } catch (SourceException e) {
            slice.failJob(e);
        }
    }

    /** The consumer may be past records that were not appended, so every slice starts again at its next offset. */
    private void recoverFrom(RuntimeException error) {
        if (KafkaAdmin.isTransient(error)) {
            LOG.warn("Cannot read from Kafka; retrying: {}", error.toString());
        } else {
            Predicate<TopicPartition> isAffected = partition -> !(error instanceof TopicAuthorizationException denial)
                    || denial.unauthorizedTopics().isEmpty()
                    || denial.unauthorizedTopics().contains(partition.topic());
            fetchedSlices.forEach((partition, slice) -> {
                if (isAffected.test(partition)) {
                    slice.failJob(KafkaAdmin.describeFailure(partition.topic(), error));
                }
            });
        }
        addedSlices.addAll(fetchedSlices.values());
        fetchedSlices.clear();
        hasStaleAssignment = true;
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
}
