package io.epochsink.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobOwner;
import io.epochsink.protocol.v1.SessionGrpc;
import io.epochsink.protocol.v1.Welcome;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.protocol.v1.WriterMessage;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the production client against a gRPC server that aligns every writer without slices. */
class WriterClientTest {
    private static final int WRITER_COUNT = 200;

    @TempDir
    Path directory;

    private final AtomicInteger streamCount = new AtomicInteger();
    private final CountDownLatch left = new CountDownLatch(WRITER_COUNT);
    private Server server;
    private WriterClientConfig config;

    @BeforeEach
    void startServer() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new AligningService())
                .build()
                .start();
        config = WriterClientConfig.of(List.of("127.0.0.1:" + server.getPort()), directory, Map.of());
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
    }

    @Test
    void writersShareOneStreamAndFewThreadsAndLeaveOnClose() throws Exception {
        CountDownLatch assigned = new CountDownLatch(WRITER_COUNT);
        WriterClient client = WriterClient.open(config);
        for (int index = 0; index < WRITER_COUNT; index++) {
            client.startWriter("job-" + index % 4, "w-" + index, assignment -> assigned.countDown());
        }

        assertThat(assigned.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(streamCount).hasValue(1);
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().startsWith("epochsink-"))
                .hasSizeBetween(1, 20);
        assertThat(client.close(Duration.ofMinutes(1))).isTrue();
        assertThat(left.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void dataDirectoryIsLockedUntilTheClientIsClosed() throws IOException {
        WriterClient first = WriterClient.open(config);
        assertThatThrownBy(() -> WriterClient.open(config)).hasMessageContaining("is in use");
        first.close();

        WriterClient.open(config).close();
    }

    @Test
    void nameThatWouldLeaveTheDataDirectoryIsRefused() throws IOException {
        try (WriterClient client = WriterClient.open(config)) {
            assertThatThrownBy(() -> client.startWriter("job", "../w", assignment -> {}))
                    .hasMessageContaining("writerId '../w'");
        }
    }

    private final class AligningService extends SessionGrpc.SessionImplBase {
        @Override
        public StreamObserver<WriterBatch> connect(StreamObserver<CoordinatorBatch> responses) {
            streamCount.incrementAndGet();
            return new StreamObserver<>() {
                @Override
                public void onNext(WriterBatch batch) {
                    CoordinatorBatch.Builder answers = CoordinatorBatch.newBuilder();
                    batch.getMessagesList().forEach(message -> answers.addMessages(answerMessage(message)));
                    responses.onNext(answers.build());
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {
                    responses.onCompleted();
                }
            };
        }

        private CoordinatorMessage.Builder answerMessage(WriterMessage message) {
            CoordinatorMessage.Builder answer = CoordinatorMessage.newBuilder().setJob(message.getJob());
            switch (message.getBodyCase()) {
                case HELLO ->
                    answer.setWelcome(Welcome.newBuilder()
                            .setNodeId("c0")
                            .setHeartbeatIntervalMs(1_000)
                            .setSessionTimeoutMs(60_000));
                case WATCH_JOB ->
                    answer.setJobOwner(JobOwner.newBuilder().setTerm(1).setNodeId("c0"));
                case JOIN ->
                    answer.setAlign(Align.newBuilder()
                            .setJobUuid(message.getJob())
                            .setResumeEpoch(1)
                            .addAssignments(WriterAssignment.newBuilder()
                                    .setWriterId(message.getJoin().getWriterId())
                                    .setJoinSequence(message.getJoin().getSequence())));
                case LEAVE -> left.countDown();
                default -> throw new IllegalArgumentException("Unexpected " + message.getBodyCase());
            }
            return answer;
        }
    }
}
