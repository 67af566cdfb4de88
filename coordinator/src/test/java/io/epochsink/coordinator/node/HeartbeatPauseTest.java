package io.epochsink.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.job.TestJob;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.Hello;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.WatchJob;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The stream of a process that watches a job and then fails without closing the stream. */
class HeartbeatPauseTest implements WriterConnection {
    private final ManualEventLoop loop = new ManualEventLoop();
    private final TestJob job = new TestJob();
    private final CoordinatorNode node = new CoordinatorNode(
            "c0",
            "first",
            new NodeEnvironment(
                    loop, record -> new CompletableFuture<>(), job, NodeSettings.DEFAULTS, new NodeObserver() {}));
    private final List<Integer> pauseMillis = new ArrayList<>();
    private boolean isClosed;

    @Test
    void streamOfAnotherNodesJobIsPausedOnceAndThenTimesOut() {
        openStream(true);

        loop.advance(Duration.ofSeconds(6));
        assertThat(pauseMillis).containsExactly(6_000);
        assertThat(isClosed).isFalse();

        loop.advance(Duration.ofSeconds(3));
        assertThat(pauseMillis).containsOnlyOnce(6_000);
        assertThat(isClosed).isTrue();
    }

    @Test
    void processWithoutSupportIsNotPaused() {
        openStream(false);

        loop.advance(Duration.ofSeconds(2));

        assertThat(pauseMillis).containsOnly(0);
        assertThat(isClosed).isTrue();
    }

    @Test
    void ownerDoesNotPause() {
        grantJob();
        openStream(true);

        loop.advance(Duration.ofSeconds(2));

        assertThat(pauseMillis).containsOnly(0);
        assertThat(isClosed).isTrue();
    }

    @Test
    void pauseEndsWhenTheNodeBecomesTheOwner() {
        openStream(true);
        loop.advance(Duration.ofSeconds(1));

        grantJob();
        loop.advance(Duration.ofSeconds(2));

        assertThat(pauseMillis).startsWith(6_000, 0);
        assertThat(isClosed).isTrue();
    }

    private void openStream(boolean supportsPauses) {
        Hello.Builder hello = Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setProcessId("p")
                .setSupportsPauses(supportsPauses);
        node.openStream(this)
                .onBatch(WriterBatch.newBuilder()
                        .addMessages(WriterMessage.newBuilder().setHello(hello))
                        .addMessages(
                                WriterMessage.newBuilder().setJob("job").setWatchJob(WatchJob.getDefaultInstance()))
                        .build());
    }

    private void grantJob() {
        JobState owned = job.getJob().toBuilder()
                .setOwner(Ownership.newBuilder()
                        .setNodeId("c0")
                        .setIncarnation("first")
                        .setTerm(2))
                .build();
        node.onClusterState(ClusterTransitions.INITIAL_STATE.toBuilder()
                .setLastTerm(2)
                .putJobs("job", owned)
                .build());
    }

    @Override
    public void send(CoordinatorBatch batch) {
        if (batch.getMessagesCount() == 0) {
            pauseMillis.add(batch.getPauseMs());
        }
    }

    @Override
    public boolean authorizeJob(String jobName) {
        return true;
    }

    @Override
    public void close(String reason) {
        isClosed = true;
    }
}
