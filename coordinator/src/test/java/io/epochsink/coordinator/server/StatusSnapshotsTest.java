package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.TestJob;
import io.epochsink.coordinator.node.CoordinatorNode;
import io.epochsink.coordinator.node.NodeEnvironment;
import io.epochsink.coordinator.node.NodeObserver;
import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.coordinator.server.StatusSnapshots.Snapshot;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Ownership;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each reading of the clock takes a millisecond, and so does the status of each job. */
class StatusSnapshotsTest {
    private static final int JOB_COUNT = 200;

    private final NodeHost host = new NodeHost();
    private final AtomicLong clockNanos = new AtomicLong();
    private final StatusSnapshots snapshots = new StatusSnapshots(
            host, () -> clockNanos.addAndGet(Duration.ofMillis(1).toNanos()));

    @BeforeEach
    void startNode() {
        host.startNode(
                loop -> new CoordinatorNode(
                        "a",
                        "a",
                        new NodeEnvironment(
                                loop,
                                record -> new CompletableFuture<>(),
                                new TestJob(),
                                NodeSettings.DEFAULTS,
                                NodeObserver.NONE)),
                () -> true,
                () -> false);
        ClusterState.Builder state = ClusterTransitions.INITIAL_STATE.toBuilder();
        for (int index = 0; index < JOB_COUNT; index++) {
            JobState.Builder job = JobState.newBuilder()
                    .setOwner(Ownership.newBuilder()
                            .setNodeId("a")
                            .setIncarnation("a")
                            .setTerm(1));
            job.getSpecBuilder().setName("job" + index).setTable("table").setEpochIntervalMs(1_000);
            state.putJobs("job" + index, job.build());
        }
        host.offerClusterState(state.build());
    }

    @AfterEach
    void closeHost() {
        host.close();
    }

    @Test
    void snapshotIsReusedWithinItsMaximumAge() {
        Snapshot first = snapshots.getSnapshot().join();

        assertThat(first.jobs()).hasSize(JOB_COUNT);
        assertThat(snapshots.getSnapshot().join()).isSameAs(first);
    }

    @Test
    void requestDoesNotGetAPendingSnapshotThatStartedSecondsEarlier() {
        var first = new CompletableFuture<CompletableFuture<Snapshot>>();
        var second = new CompletableFuture<CompletableFuture<Snapshot>>();

        host.execute(unused -> {
            first.complete(snapshots.getSnapshot());
            // The second task is behind the first one that reads jobs.
            host.execute(outer -> host.execute(inner -> {
                clockNanos.addAndGet(Duration.ofSeconds(5).toNanos());
                second.complete(snapshots.getSnapshot());
            }));
        });

        assertThat(second.join().join().jobs())
                .hasSize(JOB_COUNT)
                .isNotSameAs(first.join().join().jobs());
    }

    @Test
    void saturatedLoopCompletesASnapshotWithinASecond() {
        long startNanos = clockNanos.get();
        var endNanos = new CompletableFuture<Long>();

        host.execute(node -> {
            var unused = snapshots.getSnapshot().thenRun(() -> endNanos.complete(clockNanos.get()));
            saturateLoopUntil(endNanos);
        });

        assertThat(Duration.ofNanos(endNanos.join() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    /** Every other task waits for 100 ms. */
    private void saturateLoopUntil(CompletableFuture<?> end) {
        if (!end.isDone()) {
            host.execute(unused -> {
                clockNanos.addAndGet(Duration.ofMillis(100).toNanos());
                saturateLoopUntil(end);
            });
        }
    }
}
