package io.epochsink.writer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.GuardedEventLoop;
import io.epochsink.runtime.PauseMeter;
import io.epochsink.writer.log.FileLogDisk;
import io.epochsink.writer.log.LogDisk;
import io.epochsink.writer.session.PoolLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the writers that a pool places on this process, and measures their load. It runs on the event loop. */
final class PoolAgent implements PoolLink.Agent {
    private static final Logger LOG = LoggerFactory.getLogger(PoolAgent.class);
    private static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The CPU time is divided among the jobs by their bytes. A record and a writer's second count as this many. */
    private static final double RECORD_COST_BYTES = 100;

    private static final double WRITER_COST_BYTES = 10_000;

    /** The share of the latest second in a job's load. */
    private static final double SMOOTHING_FACTOR = 0.5;

    private static final class Share {
        /** By the index in the writer's id. */
        final List<Writer> writers = new ArrayList<>();

        /** The totals of the current writers at the last measurement. */
        long recordCount;

        long byteCount;
        double recordsPerSecond;
        double bytesPerSecond;
        double loadCores;
        int offeredRegisteredCount;

        /** A close that has failed halfway may have stopped the appends, so it is repeated whatever the placement is. */
        boolean isLastWriterClosing;

        long sumStatistic(ToLongFunction<WriterStatistics> getter) {
            return writers.stream().map(Writer::getStatistics).mapToLong(getter).sum();
        }

        int countRegisteredWriters() {
            return (int) sumStatistic(writer -> writer.roundCount() + writer.refusalCount() > 0 ? 1 : 0);
        }

        double getCost() {
            return bytesPerSecond + RECORD_COST_BYTES * recordsPerSecond + WRITER_COST_BYTES * writers.size();
        }
    }

    private final WriterEnvironment environment;
    private final GuardedEventLoop loop;
    private final Alarm alarm;
    private final PoolLink link;
    private final PoolHost.Identity identity;
    private final PoolHost host;
    private final long startedUnixMillis;
    private final SortedMap<String, Share> shares = new TreeMap<>();

    /** An id cannot be used again until its writer has closed. */
    private final Multiset<String> closingJobs = HashMultiset.create();

    private final PauseMeter pauseMeter = new PauseMeter(POLL_INTERVAL);
    private Map<String, Integer> placedCounts = Map.of();
    private long measuredNanos;
    private Duration measuredCpuTime = Duration.ZERO;
    private volatile boolean stopped;

    PoolAgent(WriterEnvironment environment, PoolLink link, PoolHost.Identity identity, PoolHost host) {
        this.environment = environment;
        this.link = link;
        this.identity = identity;
        this.host = host;
        // Each poll compares the writers with the placement, so it completes whatever a failed task has left undone.
        loop = new GuardedEventLoop(environment.session().loop(), this::onFailure);
        alarm = new Alarm(loop, this::advanceState);
        startedUnixMillis = loop.getUnixMillis();
    }

    void start() {
        loop.execute(() -> {
            link.setAgent(this);
            measuredCpuTime = host.getCpuTime();
            measuredNanos = loop.getNanoTime();
            schedulePauseSample();
            advanceState();
        });
    }

    /** Ignores later placements. It may be called from any thread. */
    void stop() {
        stopped = true;
    }

    @Override
    public PoolOffer createOffer() {
        PoolOffer.Builder offer = PoolOffer.newBuilder()
                .setPool(identity.pool())
                .setZone(identity.zone())
                .setStartedUnixMs(startedUnixMillis)
                .setProcessName(identity.processName())
                .setCapacityCores(identity.capacityCores())
                .setPausedFraction(pauseMeter.getPausedFraction());
        shares.forEach((job, share) -> {
            share.offeredRegisteredCount = share.countRegisteredWriters();
            offer.addShares(JobShare.newBuilder()
                    .setJob(job)
                    .setWriterCount(share.writers.size())
                    .setRegisteredCount(share.offeredRegisteredCount)
                    .setMemberCount((int) share.sumStatistic(writer -> writer.isMember() ? 1 : 0))
                    .setError(link.getJobError(job))
                    .setIsSourceError(link.hasOnlySourceErrors(job))
                    .setLoadCores(share.loadCores)
                    .setRecordsPerSecond(share.recordsPerSecond)
                    .setBytesPerSecond(share.bytesPerSecond));
        });
        return offer.build();
    }

    @Override
    public void onPlacement(Map<String, Integer> writerCounts) {
        loop.runGuarded(host::onPlacement);
        if (!writerCounts.equals(placedCounts)) {
            LOG.info("Pool {} places the writers {} on this process", identity.pool(), writerCounts);
            placedCounts = writerCounts;
            loop.runGuarded(alarm::wakeNow);
        }
    }

    private void schedulePauseSample() {
        long startNanos = loop.getNanoTime();
        loop.schedule(POLL_INTERVAL, () -> {
            pauseMeter.recordTick(loop.getElapsed(startNanos));
            if (!stopped) {
                schedulePauseSample();
            }
        });
    }

    private void onFailure(Throwable error) {
        if (!stopped) {
            LOG.error("Cannot follow the placement of pool {}", identity.pool(), error);
            alarm.wakeAt(loop.getNanoTime() + OFFER_INTERVAL.toNanos());
        }
    }

    private void advanceState() {
        if (stopped) {
            return;
        }
        boolean changed = false;
        for (String job : new TreeSet<>(Sets.union(shares.keySet(), placedCounts.keySet()))) {
            changed |= adjustWriters(job, Math.min(placedCounts.getOrDefault(job, 0), Limits.MAX_WRITERS_PER_JOB));
        }
        for (Share share : shares.values()) {
            if (share.offeredRegisteredCount < share.writers.size()) {
                changed |= share.countRegisteredWriters() == share.writers.size();
                alarm.wakeAt(loop.getNanoTime() + POLL_INTERVAL.toNanos());
            }
        }
        if (loop.getElapsed(measuredNanos).abs().compareTo(OFFER_INTERVAL) >= 0) {
            measureLoad();
            changed = true;
        }
        alarm.wakeAt(measuredNanos + OFFER_INTERVAL.toNanos());
        if (changed) {
            link.sendOffer();
        }
    }

    /** Returns whether any writer was started or closed. */
    private boolean adjustWriters(String job, int placedCount) {
        Share share = shares.getOrDefault(job, new Share());
        int previousCount = share.writers.size();
        while (share.writers.size() < placedCount && !share.isLastWriterClosing && !closingJobs.contains(job)) {
            share.writers.add(host.startWriter(job, identity.processName() + "-" + share.writers.size()));
            shares.put(job, share);
        }
        while (share.isLastWriterClosing || share.writers.size() > Math.max(0, placedCount)) {
            Writer writer = share.writers.get(share.writers.size() - 1);
            share.isLastWriterClosing = true;
            closeWriter(writer);
            share.isLastWriterClosing = false;
            share.writers.remove(share.writers.size() - 1);
            share.recordCount -= writer.getStatistics().appendedRecordCount();
            share.byteCount -= writer.getStatistics().appendedBytes();
        }
        if (share.writers.isEmpty()) {
            shares.remove(job);
        }
        return share.writers.size() != previousCount;
    }

    private void closeWriter(Writer writer) {
        CompletableFuture<Void> closed = writer.close(Duration.ZERO)
                .thenRunAsync(() -> deleteLog(writer), environment.session().diskLogExecutor());
        closingJobs.add(writer.getJobName());
        Runnable finish = () -> {
            closingJobs.remove(writer.getJobName());
            host.onWriterClosed(writer);
            alarm.wakeNow();
        };
        loop.whenComplete(closed, done -> finish.run(), error -> {
            LOG.warn(
                    "Cannot delete the log of writer {} of job {}: {}",
                    writer.getWriterId(),
                    writer.getJobName(),
                    error.toString());
            finish.run();
        });
    }

    /** The next owners of the writer's slices read the unsaved records from the source. */
    private void deleteLog(Writer writer) {
        LogDisk disk = environment.disks().apply(writer.getJobName(), writer.getWriterId());
        try {
            FileLogDisk.deleteLog(disk);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void measureLoad() {
        long nowNanos = loop.getNanoTime();
        double seconds = Math.max(1, (nowNanos - measuredNanos) / 1e9);
        Duration cpuTime = host.getCpuTime();
        double cores = Math.max(0, cpuTime.minus(measuredCpuTime).toNanos()) / 1e9 / seconds;
        measuredNanos = nowNanos;
        measuredCpuTime = cpuTime;
        for (Share share : shares.values()) {
            long recordCount = share.sumStatistic(WriterStatistics::appendedRecordCount);
            long byteCount = share.sumStatistic(WriterStatistics::appendedBytes);
            share.recordsPerSecond = Math.max(0, recordCount - share.recordCount) / seconds;
            share.bytesPerSecond = Math.max(0, byteCount - share.byteCount) / seconds;
            share.recordCount = recordCount;
            share.byteCount = byteCount;
        }
        double totalCost = shares.values().stream().mapToDouble(Share::getCost).sum();
        for (Share share : shares.values()) {
            share.loadCores += SMOOTHING_FACTOR * (cores * share.getCost() / totalCost - share.loadCores);
        }
    }
}
