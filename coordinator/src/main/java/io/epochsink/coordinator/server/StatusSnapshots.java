package io.epochsink.coordinator.server;

import com.google.common.collect.Comparators;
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
import org.jspecify.annotations.Nullable;

/**
 * The status of all jobs and committers of this node, which concurrent readers share. Thread-safe.
 *
 * <p>Only the event loop can read the state machines. It does so in short tasks, and a snapshot is reused for a multiple
 * of the time that they took. So any number of readers take a bounded share of the loop, and delay no epoch for long.
 */
final class StatusSnapshots {
    private static final Duration MAX_TASK_DURATION = Duration.ofMillis(2);
    private static final int REUSE_FACTOR = 20;
    private static final Duration MAX_REUSE_DURATION = Duration.ofSeconds(1);

    record Snapshot(Map<String, JobStatus> jobs, Map<String, TableStatus> tables, long expiryNanos) {}

    private final NodeHost host;
    private @Nullable CompletableFuture<Snapshot> latest;

    StatusSnapshots(NodeHost host) {
        this.host = host;
    }

    /** The future never completes if the host is closed first. */
    synchronized CompletableFuture<Snapshot> getSnapshot() {
        if (latest == null
                || latest.isCompletedExceptionally()
                || (latest.isDone() && System.nanoTime() - latest.join().expiryNanos() >= 0)) {
            latest = host.queryNode(SnapshotBuilder::new).thenCompose(SnapshotBuilder::readRemaining);
        }
        return latest.copy();
    }

    private final class SnapshotBuilder {
        private final Map<String, JobStatus> jobs = new HashMap<>();
        private final Map<String, TableStatus> tables = new HashMap<>();
        private final Queue<Consumer<CoordinatorNode>> reads = new ArrayDeque<>();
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
            Duration reuseDuration = Comparators.min(Duration.ofNanos(REUSE_FACTOR * totalNanos), MAX_REUSE_DURATION);
            return CompletableFuture.completedFuture(new Snapshot(
                    Collections.unmodifiableMap(jobs),
                    Collections.unmodifiableMap(tables),
                    System.nanoTime() + reuseDuration.toNanos()));
        }

        private void readBatch(CoordinatorNode node) {
            long startNanos = System.nanoTime();
            do {
                reads.remove().accept(node);
            } while (!reads.isEmpty() && System.nanoTime() - startNanos < MAX_TASK_DURATION.toNanos());
            totalNanos += System.nanoTime() - startNanos;
        }
    }
}
