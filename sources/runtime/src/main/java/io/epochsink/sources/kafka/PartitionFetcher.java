package io.epochsink.sources.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.sources.spi.SourceThreads;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer on its own thread, which reads partitions for any number of writers and jobs.
 *
 * <p>A partition whose log is full is paused by removing it from the consumer's assignment. Unlike {@link
 * KafkaConsumer#pause}, that releases its prefetched records, so memory does not grow with the number of paused partitions.
 * Reading always resumes at the slice writer's next offset.
 *
 * <p>Most errors of a consumer, such as a corrupt batch, do not identify their partition. A fetcher of several topics then
 * moves half of them to a new fetcher, until the error recurs on a consumer that reads for one job only.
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
    private final Map<String, PartitionFetcher> fetchersByMovedTopic = new ConcurrentHashMap<>();
    private boolean hasStaleAssignment;
    private @Nullable KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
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
        fetchersByMovedTopic.values().forEach(fetcher -> fetcher.close(timeout));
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
        KafkaConsumer<ByteBuffer, ByteBuffer> client = consumer;
        if (hasStaleAssignment || !startedSlices.isEmpty()) {
            client.assign(Set.copyOf(fetchedSlices.keySet()));
            hasStaleAssignment = false;
            startedSlices.forEach((partition, slice) -> client.seek(partition, slice.getSeekPosition()));
        }
        if (fetchedSlices.isEmpty()) {
            LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
            return;
        }
        try {
            appendRecords(client, client.poll(POLL_TIMEOUT));
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions()
                    .keySet()
                    .forEach(partition -> updateSlice(partition, slice -> handleOutOfRange(slice, e)));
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
            PartitionFetcher successor =
                    fetchersByMovedTopic.get(slice.getPartition().topic());
            if (successor != null) {
                successor.addSlices(List.of(slice));
            } else if (slice.isActive()) {
                startedSlices.put(slice.getPartition(), slice);
            }
        }
        return startedSlices;
    }

    private void appendRecords(
            KafkaConsumer<ByteBuffer, ByteBuffer> client, ConsumerRecords<ByteBuffer, ByteBuffer> records) {
        records.nextOffsets()
                .forEach((partition, next) -> updateSlice(partition, slice -> {
                    if (!slice.appendRecords(records.records(partition), next)) {
                        pauseSlice(slice);
                    } else if (client.currentLag(partition).orElse(1) <= 0) {
                        if (next.offset() < slice.getSlice().getNextOffset()) {
                            // The partition seems to end before the slice's next offset. A fetch from there decides
                            // that.
                            slice.resetPosition();
                            pauseSlice(slice);
                        } else {
                            slice.getSlice().markCaughtUp();
                        }
                    }
                }));
    }

    /** Applies a poll's result to a partition's slice, if the result is of its topic. A refusal stops only that job. */
    private void updateSlice(TopicPartition partition, Consumer<PartitionSlice> update) {
        PartitionSlice slice = fetchedSlices.get(partition);
        if (slice == null || !slice.isActive()) {
            return;
        }
        try {
            topicIdCheck.checkSlice(slice);
            update.accept(slice);
        } catch (SourceException e) {
            slice.failJob(e);
        }
    }

    /** The slice starts again at its seek position as soon as its log has space. */
    private void pauseSlice(PartitionSlice slice) {
        fetchedSlices.remove(slice.getPartition());
        pausedSlices.put(slice, slice.getSlice().whenWritable());
        hasStaleAssignment = true;
    }

    private void handleOutOfRange(PartitionSlice slice, OffsetOutOfRangeException error) {
        TopicPartition partition = slice.getPartition();
        String location = "below";
        if (error instanceof LogTruncationException truncation) {
            OffsetAndMetadata divergence = truncation.divergentOffsets().get(partition);
            if (divergence != null) {
                location = "offset " + divergence.offset() + ", below";
            }
        } else {
            long logStartOffset = admin.fetchOffsets(List.of(partition), OffsetSpec.earliest())
                    .getOrDefault(partition, 0L);
            if (error.offsetOutOfRangePartitions().getOrDefault(partition, 0L) < logStartOffset) {
                slice.skipDeletedOffsets(logStartOffset);
                pauseSlice(slice);
                return;
            }
        }
        throw new SourceException("Kafka partition " + partition + " was truncated to " + location + " offset "
                + slice.getSlice().getNextOffset()
                + ", which the job has reached; an unclean leader election can cause this");
    }

    /** The consumer may be past records that were not appended, so every slice starts again at its next offset. */
    private void recoverFrom(RuntimeException error) {
        List<String> topics = fetchedSlices.keySet().stream()
                .map(TopicPartition::topic)
                .distinct()
                .toList();
        if (KafkaAdmin.isTransient(error)) {
            LOG.warn("Cannot read from Kafka; retrying: {}", error.toString());
        } else if (error instanceof TopicAuthorizationException denial
                && !denial.unauthorizedTopics().isEmpty()) {
            failJobs(denial.unauthorizedTopics(), error);
        } else if (topics.size() <= 1 || consumer == null || error instanceof AuthenticationException) {
            failJobs(topics, error);
        } else {
            List<String> movedTopics = topics.subList(0, topics.size() / 2);
            LOG.warn(
                    "Moving the topics {} to another consumer, to find the cause of: {}",
                    movedTopics,
                    error.toString());
            PartitionFetcher successor =
                    new PartitionFetcher(thread.getName() + "." + fetchersByMovedTopic.size(), config, admin);
            movedTopics.forEach(topic -> fetchersByMovedTopic.put(topic, successor));
        }
        addedSlices.addAll(fetchedSlices.values());
        fetchedSlices.clear();
        hasStaleAssignment = true;
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }

    private void failJobs(Collection<String> topics, RuntimeException error) {
        fetchedSlices.forEach((partition, slice) -> {
            if (topics.contains(partition.topic())) {
                slice.failJob(KafkaAdmin.describeFailure(partition.topic(), error));
            }
        });
    }
}
