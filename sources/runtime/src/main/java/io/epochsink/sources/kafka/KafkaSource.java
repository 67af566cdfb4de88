package io.epochsink.sources.kafka;

import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.sources.spi.LatestRound;
import io.epochsink.sources.spi.SliceDiscovery;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.SavedEpoch;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Kafka source of one job. Its requests are made once for all the job's writers in this process. */
final class KafkaSource implements Source {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(2);

    private final String jobName;
    private final KafkaOptions options;
    private final String groupId;
    private final KafkaCluster cluster;
    private final RecordFormats formats;
    private final Map<String, PartitionFetcher> fetchersByTopic;
    private final Map<String, TopicCompaction> compactionsByTopic;
    private final List<PartitionScanner> scanners;
    private final OffsetMirror mirror;
    private final PositionLoader positionLoader;
    private final CloseForecast closeForecast = new CloseForecast(System.nanoTime());
    private final LatestRound latestRound = new LatestRound();
    private final SliceDiscovery discovery;
    private final Map<Integer, PartitionSlice> slicesByIndex = new ConcurrentHashMap<>();
    private final Map<Writer, Set<PartitionSlice>> slicesByWriter = new ConcurrentHashMap<>();
    private final AtomicBoolean isMonitorRequested = new AtomicBoolean();
    private final AtomicBoolean isScanRequested = new AtomicBoolean();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final Executor scanExecutor;
    private final Future<?> monitorTask;
    private volatile boolean hasJobSlices;
    private volatile BrokerViews latestViews = new BrokerViews(Map.of());

    KafkaSource(String jobName, String jobUuid, KafkaOptions options, KafkaCluster cluster, RecordFormats formats) {
        this.jobName = jobName;
        this.scanExecutor = cluster.createScanExecutor();
        this.options = options;
        this.groupId = options.resolveGroupId(jobName);
        this.cluster = cluster;
        this.formats = formats;
        this.fetchersByTopic = Maps.toMap(options.topics(), topic -> cluster.acquireFetcher(jobName, topic));
        fetchersByTopic.values().forEach(fetcher -> fetcher.addForecast(closeForecast));
        this.compactionsByTopic = Maps.toMap(
                options.topics(),
                topic -> new TopicCompaction(topic, cluster.getAdmin(), cluster.createScanExecutor()));
        this.scanners = options.topics().stream()
                .map(topic -> new PartitionScanner(topic, new StartOffsets(options, cluster), cluster))
                .toList();
        this.discovery = new SliceDiscovery(scanners);
        this.mirror = new OffsetMirror(groupId, jobUuid, cluster.getAdmin());
        this.positionLoader = new PositionLoader(mirror, this::startFetching);
        long intervalMs = MONITOR_INTERVAL.toMillis();
        this.monitorTask = cluster.getScheduler()
                .scheduleWithFixedDelay(this::monitorTopic, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void onAssigned(Writer writer, Assignment assignment) {
        if (!latestRound.tryAdvance(assignment.round())) {
            return;
        }
        closeForecast.startRound(Duration.ofMillis(assignment.spec().getEpochIntervalMs()), System.nanoTime());
        hasJobSlices = !assignment.jobSlices().isEmpty() || !assignment.slices().isEmpty();
        scanners.forEach(scanner -> scanner.setAssignment(assignment));
        for (SliceWriter slice : assignment.slices()) {
            PartitionSlice previous = slicesByIndex.get(slice.getSlice());
            if (slice.isRevoked()) {
                continue;
            }
            if (previous != null && previous.getSlice().equals(slice) && previous.isActive()) {
                previous.setLayout(assignment.layout());
                continue;
            }
            if (previous != null) {
                previous.stop();
                slicesByWriter.computeIfPresent(previous.getWriter(), (unused, slices) -> {
                    slices.remove(previous);
                    return slices.isEmpty() ? null : slices;
                });
            }
            PartitionSlice added = new PartitionSlice(
                    writer,
                    slice,
                    options,
                    formats.createEncoder(options, assignment.layout()),
                    topic -> Objects.requireNonNull(compactionsByTopic.get(topic))
                            .mayBeCompacted());
            slicesByIndex.put(slice.getSlice(), added);
            slicesByWriter
                    .computeIfAbsent(writer, unused -> ConcurrentHashMap.newKeySet())
                    .add(added);
            added.checkAcceptedTruncation();
            positionLoader.addSlice(added);
        }
        discovery.onAssigned(writer, assignment);
        if (!isMonitorRequested.getAndSet(true)) {
            cluster.getScheduler().execute(this::monitorTopic);
        }
    }

    @Override
    public void beforeEpochClose(Writer writer) {
        closeForecast.recordClose(System.nanoTime());
    }

    @Override
    public void onSaved(SavedEpoch epoch) {
        for (SliceRange range : epoch.ranges()) {
            PartitionSlice slice = slicesByIndex.get(range.getSlice());
            if (slice != null) {
                slice.findEndPosition(range).ifPresent(saved -> mirror.recordSavedOffset(slice.getPartition(), saved));
            }
        }
    }

    @Override
    public Optional<String> findError(Writer writer) {
        return slicesByWriter.getOrDefault(writer, Set.of()).stream()
                .filter(PartitionSlice::isActive)
                .flatMap(slice -> slice.findError().stream())
                .findFirst()
                .or(() -> scanners.stream()
                        .flatMap(scanner -> scanner.findError().stream())
                        .findFirst()
                        .filter(unused -> discovery.isDiscovering(writer)));
    }

    @Override
    public boolean isWaitingForProducer(SliceWriter slice) {
        PartitionSlice partition = slicesByIndex.get(slice.getSlice());
        return partition != null && partition.isAtStableOffset();
    }

    @Override
    public String describeRecord(SliceWriter slice, long offset) {
        return "Kafka partition " + slice.getName() + ", offset " + offset;
    }

    @Override
    public void close() {
        monitorTask.cancel(false);
        discovery.close();
        slicesByIndex.values().forEach(PartitionSlice::stop);
        if (!isClosed.getAndSet(true)) {
            fetchersByTopic.values().forEach(fetcher -> fetcher.removeForecast(closeForecast));
            fetchersByTopic.forEach((topic, fetcher) -> cluster.releaseFetcher(fetcher, jobName, topic));
        }
        var unused = mirror.sendOffsets();
    }

    private void startFetching(PartitionSlice slice) {
        if (isClosed.get()) {
            // Another job may have the partition on this fetcher.
            return;
        }
        slice.markStarted();
        Objects.requireNonNull(fetchersByTopic.get(slice.getPartition().topic()))
                .addSlices(List.of(slice));
    }

    private void monitorTopic() {
        isMonitorRequested.set(false);
        positionLoader.requestPositions();
        Instant time = Instant.now();
        if (!hasJobSlices) {
            requestScan(time, CompletableFuture.completedFuture(Optional.empty()));
            return;
        }
        CompletableFuture<BrokerViews> views = cluster.getProbe().requestViews(options.topics());
        var unused = views.thenAccept(result -> {
            latestViews = result;
            fetchersByTopic.forEach((topic, fetcher) -> fetcher.offerViews(topic, result));
        });
        try {
            sampleEndOffsets(time, views);
            mirror.sendOffsetsIfIdle(cluster.getMirrorExecutor());
        } catch (RuntimeException e) {
            LOG.warn("Cannot request the offsets of Kafka topics {}: {}", options.topics(), e.toString());
        }
        requestScan(time, views.thenApply(Optional::of));
    }

    private void requestScan(Instant time, CompletableFuture<Optional<BrokerViews>> views) {
        if (!isScanRequested.getAndSet(true)) {
            var unused = views.thenAcceptAsync(
                    result -> {
                        isScanRequested.set(false);
                        if (!isClosed.get()) {
                            discoverPartitions(time, result);
                        }
                    },
                    scanExecutor);
        }
    }

    private void discoverPartitions(Instant time, Optional<BrokerViews> views) {
        scanners.forEach(scanner -> scanner.setViews(views));
        discovery.discoverSlices(time);
    }

    /**
     * A partition without records and one whose broker is unreachable look the same to a consumer. Only the first may
     * become idle for the source-time watermark, so this asks the brokers. A partition whose records wait behind an open
     * transaction is not idle either.
     */
    private void sampleEndOffsets(Instant time, CompletableFuture<BrokerViews> views) {
        List<PartitionSlice> slices =
                slicesByIndex.values().stream().filter(PartitionSlice::isActive).toList();
        if (slices.isEmpty()) {
            return;
        }
        Map<PartitionSlice, Long> readOffsets =
                Maps.toMap(slices, slice -> slice.getSlice().getNextOffset());
        sampleStableOffsets(
                Maps.filterEntries(readOffsets, entry -> entry.getKey().hadUnreadOffsetsAt(entry.getValue())));
        requestOffsets(cluster.getHighWatermarks(), slices).forEach((slice, request) -> {
            var unused = request.whenComplete((end, error) -> {
                if (error != null) {
                    slice.setSampleError(Optional.of("is unavailable: " + error.getMessage()));
                    return;
                }
                slice.getTruncationCheck().recordContact();
                var unusedResult = views.thenAccept(result -> {
                    if (checkLeader(slice, end.leaderEpoch(), result)) {
                        slice.recordEndSample(time, Objects.requireNonNull(readOffsets.get(slice)), end.offset());
                    }
                });
            });
        });
    }

    private Map<PartitionSlice, CompletableFuture<ListOffsetsResultInfo>> requestOffsets(
            EndOffsetRequests requests, Collection<PartitionSlice> slices) {
        Map<TopicPartition, Integer> leaderIds = new HashMap<>();
        for (PartitionSlice slice : slices) {
            leaderIds.put(
                    slice.getPartition(),
                    latestViews.getLeaderId(slice.getSlice().getIdentity(), slice.getPartition()));
        }
        var results = requests.requestOffsets(leaderIds);
        return Maps.toMap(slices, slice -> Objects.requireNonNull(results.get(slice.getPartition())));
    }

    /** Returns whether the broker that answered in {@code leaderEpoch} has all of the partition's records. */
    private boolean checkLeader(PartitionSlice slice, Optional<Integer> leaderEpoch, BrokerViews views) {
        String topicId = slice.getSlice().getIdentity();
        boolean isConfirmed = views.confirmsLeader(topicId, slice.getPartition(), leaderEpoch);
        slice.setSampleError(
                isConfirmed
                        ? Optional.empty()
                        : Optional.of(views.describeUnconfirmedLeader(topicId, slice.getPartition())));
        views.findLaterView(topicId, slice.getPartition(), leaderEpoch)
                .ifPresent(view -> cluster.getAdmin()
                        .replaceBootstrapServers(view.response().brokers()));
        return isConfirmed;
    }

    /** Tells a partition that waits for an open transaction from one that is not read, since a poll reports neither. */
    private void sampleStableOffsets(Map<PartitionSlice, Long> readOffsets) {
        Map<PartitionSlice, Long> stalledOffsets = Map.copyOf(readOffsets);
        requestOffsets(cluster.getStableOffsets(), stalledOffsets.keySet()).forEach((slice, request) -> {
            long readOffset = Objects.requireNonNull(stalledOffsets.get(slice));
            var unused = request.thenAccept(stable -> {
                if (stable.offset() >= 0 && stable.offset() <= readOffset) {
                    slice.recordStableOffsetReached();
                }
            });
        });
    }
}
