package io.epochsink.sources.kafka;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.sources.spi.SourceException;
import io.epochsink.sources.spi.SourceThreads;
import io.epochsink.writer.RecordBatch;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link FetchClient} on its own thread, which reads partitions for any number of writers and jobs.
 *
 * <p>A partition whose log is full, or whose fetch fails, is removed from the client. It holds no memory meanwhile, and
 * reading always resumes at the slice writer's next offset.
 */
final class PartitionFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionFetcher.class);
    /** The longest delay before a stopped slice is removed, or a slice without new records gets the seek that it requests. */
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(200);

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MIN_FETCH_BYTES = 64 << 10;
    static final int MAX_FETCH_BYTES = 4 << 20;

    private final Map<String, Object> config;
    private final KafkaAdmin admin;
    private final EndOffsetRequests logStarts;
    private final long memoryBytes;
    private final ResponseMemory responseMemory;
    private final Thread thread;
    private final Queue<PartitionSlice> addedSlices = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> completedLookups = new ConcurrentLinkedQueue<>();
    private final Set<CloseForecast> forecasts = new CopyOnWriteArraySet<>();
    private final Map<String, BrokerViews> offeredViewsByTopic = new ConcurrentHashMap<>();
    private final Map<TopicPartition, PartitionSlice> fetchedSlices = new HashMap<>();
    private final RecordBatch batch = new RecordBatch();
    private long nextScanNanos = System.nanoTime();
    private long nextWarningNanos = System.nanoTime();
    private volatile @Nullable FetchClient client;
    private @Nullable LeaderViews leaderViews;
    private volatile boolean isClosed;

    /** Three quarters of {@code memoryBytes} are for fetch responses, and the rest is left for decompression. */
    PartitionFetcher(
            String threadName,
            Map<String, Object> config,
            KafkaAdmin admin,
            EndOffsetRequests logStarts,
            long memoryBytes,
            ResponseMemory responseMemory) {
        this.responseMemory = responseMemory;
        this.config = config;
        this.admin = admin;
        this.logStarts = logStarts;
        this.memoryBytes = memoryBytes;
        this.thread = SourceThreads.createThread(threadName, this::fetchUntilClosed);
        thread.start();
    }

    /** Reads {@code slices} until each is inactive. The caller stops an earlier slice of the same partition first. */
    void addSlices(List<PartitionSlice> slices) {
        addedSlices.addAll(slices);
        wakeUp();
    }

    /** Fetches more often before each close that {@code forecast} predicts, until {@link #removeForecast}. */
    void addForecast(CloseForecast forecast) {
        forecasts.add(forecast);
    }

    void removeForecast(CloseForecast forecast) {
        forecasts.remove(forecast);
    }

    /** Lets the client leave a broker whose metadata of {@code topic} is stale. */
    void offerViews(String topic, BrokerViews views) {
        offeredViewsByTopic.put(topic, views);
    }

    void close(Duration timeout) {
        isClosed = true;
        wakeUp();
        Uninterruptibles.joinUninterruptibly(thread, timeout);
    }

    /** The client holds one response of each broker, in an array that it may have rounded up. */
    static Map<String, Object> limitFetchBytes(Map<String, Object> config, long memoryBytes, int brokerCount) {
        long responseBytes = memoryBytes * 3 / 4 / (2L * Math.max(1, brokerCount));
        Map<String, Object> limitedConfig = new HashMap<>(config);
        limitedConfig.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, (int)
                Longs.constrainToRange(responseBytes, MIN_FETCH_BYTES, MAX_FETCH_BYTES));
        return limitedConfig;
    }

    private void wakeUp() {
        FetchClient current = client;
        if (current != null) {
            current.wakeUp();
        }
        LockSupport.unpark(thread);
    }

    private void fetchUntilClosed() {
        while (!isClosed) {
            try {
                fetchOnce();
            } catch (RuntimeException e) {
                retrySlices(fetchedSlices.values(), e);
                closeClient();
            }
        }
        closeClient();
    }

    private void closeClient() {
        FetchClient closed = client;
        client = null;
        if (closed != null) {
            closed.close();
        }
    }

    private void fetchOnce() {
        for (Runnable task = completedLookups.poll(); task != null; task = completedLookups.poll()) {
            task.run();
        }
        if (!addedSlices.isEmpty()) {
            startAddedSlices();
        }
        FetchClient current = client;
        if (current == null) {
            LockSupport.parkNanos(SCAN_INTERVAL.toNanos());
            return;
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - nextScanNanos >= 0) {
            nextScanNanos = nowNanos + SCAN_INTERVAL.toNanos();
            scanSlices();
        }
        long closeDelayNanos = Long.MAX_VALUE;
        for (CloseForecast forecast : forecasts) {
            closeDelayNanos = Math.min(closeDelayNanos, forecast.getDelayNanos(nowNanos));
        }
        boolean isCloseNear = closeDelayNanos == 0;
        long timeoutNanos = Math.min(nextScanNanos - nowNanos, isCloseNear ? Long.MAX_VALUE : closeDelayNanos);
        current.poll(addedSlices.isEmpty() ? Duration.ofNanos(timeoutNanos) : Duration.ZERO, isCloseNear);
        checkMetadata(current);
    }

    private void startAddedSlices() {
        Map<TopicPartition, PartitionSlice> startedSlices = new HashMap<>();
        for (PartitionSlice slice = addedSlices.poll(); slice != null; slice = addedSlices.poll()) {
            if (slice.isActive()) {
                startedSlices.put(slice.getPartition(), slice);
            }
        }
        fetchedSlices.putAll(startedSlices);
        if (client == null && !startedSlices.isEmpty()) {
            FetchClient created = new FetchClient(
                    limitFetchBytes(config, memoryBytes, admin.fetchBrokers().size()),
                    responseMemory.createAccount(memoryBytes * 3 / 4));
            leaderViews = new LeaderViews(created.getMetadata());
            client = created;
        }
        startedSlices.values().forEach(this::seekSlice);
    }

    private void seekSlice(PartitionSlice slice) {
        Objects.requireNonNull(client)
                .seek(slice.getPartition(), slice.getTruncationCheck().startSeek(), new SliceListener(slice));
    }

    private void scanSlices() {
        for (PartitionSlice slice : List.copyOf(fetchedSlices.values())) {
            if (!slice.isActive()) {
                removeSlice(slice);
            } else if (slice.getTruncationCheck().isSeekRequested()) {
                seekSlice(slice);
            } else {
                Objects.requireNonNull(client)
                        .leaveLaggingFollower(slice.getPartition(), slice.pollPreviousEndOffset());
            }
        }
        for (String topic : List.copyOf(offeredViewsByTopic.keySet())) {
            BrokerViews views = Objects.requireNonNull(offeredViewsByTopic.remove(topic));
            if (!Objects.requireNonNull(leaderViews).tryApplyViews(listSlices(Set.of(topic)), views)) {
                throw new KafkaException("the brokers have a lower leader epoch than the client, as after a restore");
            }
        }
    }

    /** Hosted brokers refuse authentication when they throttle, and tokens and ACLs reach brokers late. */
    private void checkMetadata(FetchClient current) {
        try {
            current.getMetadata().maybeThrowAnyException();
        } catch (TopicAuthorizationException e) {
            retrySlices(listSlices(e.unauthorizedTopics()), e);
        } catch (AuthenticationException e) {
            retrySlices(fetchedSlices.values(), e);
        }
    }

    private List<PartitionSlice> listSlices(Set<String> topics) {
        return fetchedSlices.values().stream()
                .filter(slice -> topics.contains(slice.getPartition().topic()))
                .toList();
    }

    private boolean removeSlice(PartitionSlice slice) {
        FetchClient current = client;
        boolean isRemoved = fetchedSlices.remove(slice.getPartition(), slice);
        if (isRemoved && current != null) {
            current.removePartition(slice.getPartition());
        }
        return isRemoved;
    }

    /** The slice starts again at its seek position once {@code resumption} is complete. */
    private void pauseSlice(PartitionSlice slice, CompletableFuture<?> resumption) {
        if (removeSlice(slice)) {
            var unused = resumption.whenComplete((ignored, error) -> addSlices(List.of(slice)));
        }
    }

    private void retrySlices(Collection<PartitionSlice> slices, RuntimeException error) {
        if (!slices.isEmpty() && System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + RETRY_DELAY.toNanos();
            LOG.warn(
                    "Cannot read the Kafka topics {}; retrying: {}",
                    slices.stream()
                            .map(slice -> slice.getPartition().topic())
                            .distinct()
                            .toList(),
                    KafkaErrors.describeCause(error));
        }
        CompletableFuture<Void> retryTime =
                new CompletableFuture<Void>().completeOnTimeout(null, RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        for (PartitionSlice slice : List.copyOf(slices)) {
            slice.setFetchError(error);
            pauseSlice(slice, retryTime);
        }
    }

    /** Applies the results of one seek to its slice, if they are of its topic. An error affects no other job. */
    private final class SliceListener implements FetchPosition.Listener {
        private final PartitionSlice slice;
        private final TruncationCheck truncationCheck;
        private Uuid verifiedTopicId = Uuid.ZERO_UUID;

        SliceListener(PartitionSlice slice) {
            this.slice = slice;
            truncationCheck = slice.getTruncationCheck();
        }

        @Override
        public void onRecords(PartitionRecords records, Uuid topicId) {
            updateSlice(topicId, () -> {
                truncationCheck.recordContact();
                if (truncationCheck.isSeekRequested()) {
                    seekSlice(slice);
                } else if (!slice.appendRecords(records, batch)) {
                    pauseSlice(slice, slice.whenAppendable());
                }
            });
        }

        /** The request names no topic id, so the client's may only be stale. A fetch then fails, and it validates again. */
        @Override
        public void onEpochEnd(EpochEnd end, Uuid topicId) {
            if (topicId.toString().equals(slice.getSlice().getIdentity())) {
                updateSlice(topicId, () -> {
                    truncationCheck.checkEpochEnd(end);
                    if (truncationCheck.isSeekRequested()) {
                        seekSlice(slice);
                    }
                });
            }
        }

        @Override
        public boolean checksUndefinedEpoch(Uuid topicId) {
            return topicId.toString().equals(slice.getSlice().getIdentity());
        }

        @Override
        public void onError(KafkaException error, Uuid topicId) {
            if (error instanceof OffsetOutOfRangeException outOfRange) {
                updateSlice(topicId, () -> handleOutOfRange(outOfRange));
            } else {
                handleError(error);
            }
        }

        private void updateSlice(Uuid topicId, Runnable update) {
            if (!slice.isActive()) {
                removeSlice(slice);
                return;
            }
            try {
                if (!topicId.equals(verifiedTopicId)) {
                    TopicIdCheck.checkTopicId(
                            slice.getPartition().topic(), slice.getSlice().getIdentity(), topicId.toString());
                    verifiedTopicId = topicId;
                }
                update.run();
            } catch (RuntimeException e) {
                handleError(e);
            }
        }

        private void handleError(RuntimeException error) {
            if (error instanceof TruncationException truncation) {
                removeSlice(slice);
                slice.failJobWhenSaved(truncation);
            } else if (error instanceof TopicCompaction.PendingException pending) {
                pauseSlice(slice, pending.getLookup());
            } else if (error instanceof TopicCompaction.UnknownPolicyException) {
                handleError(new SourceException(
                        "The new leader of Kafka partition %s has a record at an offset that the job has passed. Only compaction or a truncation explains that, and %s"
                                .formatted(slice.getPartition(), error.getMessage())));
            } else if (error instanceof SourceException) {
                removeSlice(slice);
                slice.failJob(error);
            } else {
                if (error instanceof CorruptRecordException) {
                    slice.recordCorruption(error);
                }
                retrySlices(List.of(slice), error);
            }
        }

        private void handleOutOfRange(OffsetOutOfRangeException error) {
            if (error instanceof LogTruncationException) {
                // onEpochEnd has stopped a truncated slice. Another one needs a seek, which validates it again.
                pauseSlice(slice, slice.whenAppendable());
                return;
            }
            TopicPartition partition = slice.getPartition();
            long fetchedOffset = error.offsetOutOfRangePartitions().getOrDefault(partition, 0L);
            int leaderId = Objects.requireNonNull(client)
                    .getMetadata()
                    .currentLeader(partition)
                    .leader
                    .map(Node::id)
                    .orElse(-1);
            if (removeSlice(slice)) {
                var lookup = Objects.requireNonNull(
                        logStarts.requestOffsets(Map.of(partition, leaderId)).get(partition));
                var unused = lookup.whenComplete((ignored, failure) -> {
                    completedLookups.add(() -> applyLogStart(fetchedOffset, lookup));
                    wakeUp();
                });
            }
        }

        private void applyLogStart(long fetchedOffset, CompletableFuture<ListOffsetsResultInfo> lookup) {
            if (!slice.isActive()) {
                return;
            }
            // It has no position in the client, and each outcome below removes it again.
            fetchedSlices.put(slice.getPartition(), slice);
            updateSlice(verifiedTopicId, () -> {
                ListOffsetsResultInfo logStart = lookup.join();
                if (fetchedOffset >= logStart.offset()) {
                    throw TruncationException.createAtUnknownOffset(
                            slice.getPartition(), slice.getSlice().getNextOffset());
                }
                slice.skipDeletedOffsets(logStart.offset(), logStart.leaderEpoch());
                pauseSlice(slice, slice.whenAppendable());
            });
        }
    }
}
