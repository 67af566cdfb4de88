package io.epochsink.coordinator.server;

import io.epochsink.coordinator.job.epoch.DelayMonitor;
import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.protocol.v1.TableStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The status of all jobs and committers of this node, which concurrent readers share. Thread-safe.
 *
 * <p>Only the event loop can read the state machines. It does so in short tasks, and a snapshot is reused for a multiple
 * of the time that they took. So any number of readers take a bounded share of the loop, and delay no epoch for long.
 * No status was read more than {@link DelayMonitor#MAX_STATUS_AGE} before its request.
 */
final class StatusSnapshots {
    /** A task that has waited longer in the loop's queue may run for as long as it has waited. */
    private static final Duration TASK_DURATION = Duration.ofMillis(2);

    private static final int REUSE_FACTOR = 20;

    record Snapshot(Map<String, JobStatus> jobs, Map<String, TableStatus> tables, long expiryNanos) {
        boolean isExpired(long requestNanos) {
            return requestNanos - expiryNanos > 0;
        }
    }

    private final NodeHost host;
    private final LongSupplier nanoClock;
    private @Nullable CompletableFuture<Snapshot> latest;

    StatusSnapshots(NodeHost host, LongSupplier nanoClock) {
        this.host = host;
        this.nanoClock = nanoClock;
    }

    /** The future never completes if the host is closed first. */
    CompletableFuture<Snapshot> getSnapshot() {
        return getSnapshot(nanoClock.getAsLong());
    }

    private CompletableFuture<Snapshot> getSnapshot(long requestNanos) {
        return getLatestSnapshot(requestNanos)
                .thenCompose(snapshot -> snapshot.isExpired(requestNanos)
                        ? getSnapshot(requestNanos)
                        : CompletableFuture.completedFuture(snapshot));
    }

    private synchronized CompletableFuture<Snapshot> getLatestSnapshot(long requestNanos) {
        if (latest == null
                || latest.isCompletedExceptionally()
                || (latest.isDone() && latest.join().isExpired(requestNanos))) {
            latest = host.queryNode(SnapshotBuilder::new).thenCompose(SnapshotBuilder::readRemaining);
        }
        return latest;
    }

    private final class SnapshotBuilder {
        private final Map<String, JobStatus> jobs = new HashMap<>();
        private final Map<String, TableStatus> tables = new HashMap<>();
        private final Queue<Consumer<CoordinatorNode>> reads = new ArrayDeque<>();
        private final long startNanos = nanoClock.getAsLong();
        private long lastTaskEndNanos = startNanos;
        private long totalNanos;

        SnapshotBuilder(CoordinatorNode owner) {
            for (String job : owner.listOwnedJobs()) {
                reads.add(node -> node.getJobStatus(job).ifPresent(status -> jobs.put(job, status)));
            }
            for (String table : owner.listOwnedTables()) {
                reads.add(node -> node.getTableStatus(table).ifPresent(status -> tables.put(table, status)));
            }
        }

        CompletableFuture<Snapshot> readRemaining() {
            if (!reads.isEmpty()) {
                return host.runTask(this::readBatch).thenCompose(unused -> readRemaining());
            }
            long maxAgeNanos = Math.min(
                    lastTaskEndNanos - startNanos + REUSE_FACTOR * totalNanos, DelayMonitor.MAX_STATUS_AGE.toNanos());
            return CompletableFuture.completedFuture(new Snapshot(
                    Collections.unmodifiableMap(jobs), Collections.unmodifiableMap(tables), startNanos + maxAgeNanos));
        }

        private void readBatch(CoordinatorNode node) {
            long taskStartNanos = nanoClock.getAsLong();
            long maxTaskNanos = Math.max(TASK_DURATION.toNanos(), taskStartNanos - lastTaskEndNanos);
            do {
                reads.remove().accept(node);
                lastTaskEndNanos = nanoClock.getAsLong();
            } while (!reads.isEmpty() && lastTaskEndNanos - taskStartNanos < maxTaskNanos);
            totalNanos += lastTaskEndNanos - taskStartNanos;
        }
    }
}
