package io.epochsink.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.compaction.v1.CompactionGrpc;
import io.epochsink.compaction.v1.PollRequest;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.table.api.RewriteExecutor;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker and two nodes over real connections. */
@Timeout(120)
class CompactionWorkerTest {
    private static final TransportSecurity SECURITY = TransportSecurity.LOOPBACK_PLAINTEXT;

    private final List<String> addresses = new CopyOnWriteArrayList<>();

    private final class Node implements AutoCloseable {
        final CompactionService service = new CompactionService();
        final RewriteExecutor executor = service.startDispatcher(new ManualExecutor(1));
        final Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(service.bindService(() -> addresses))
                .build();
        final String address;

        Node() throws IOException {
            address = "127.0.0.1:" + server.start().getPort();
            addresses.add(address);
        }

        @Override
        public void close() {
            server.shutdownNow();
            service.close();
        }
    }

    @Test
    @SuppressWarnings("try") // The worker runs on its own threads.
    void worksForADiscoveredNodeAfterItsSeedHasGone() throws Exception {
        ManualExecutor workerExecutor = new ManualExecutor(5);
        try (Node seed = new Node();
                Node discovered = new Node();
                CompactionWorker worker = CompactionWorker.start(List.of(seed.address), SECURITY, workerExecutor)) {
            while (discovered.executor.getCapacity() != 5) {
                Thread.sleep(10);
            }
            seed.server.shutdownNow();
            RewriteTask task = RewriteTask.newBuilder().setTable("events").build();
            CompletableFuture<RewriteResult> result = discovered.executor.execute(task);

            ManualExecutor.Execution execution = workerExecutor.executions.take();
            assertThat(execution.task()).isEqualTo(task);
            // An empty result is valid: it says that the inputs stay as they are.
            execution.result().complete(RewriteResult.getDefaultInstance());
            assertThat(result.get()).isEqualTo(RewriteResult.getDefaultInstance());
        }
    }

    @Test
    void refusesAnInvalidPoll() throws IOException {
        try (Node node = new Node()) {
            ManagedChannel channel = SECURITY.openChannel(node.address);
            var stub = CompactionGrpc.newBlockingStub(channel);
            PollRequest.Builder request = PollRequest.newBuilder().setWorkerId("worker");
            assertThatThrownBy(() -> stub.poll(request.setProtocolVersion(99).build()))
                    .hasMessageContaining("protocol_version is 99");
            assertThatThrownBy(() -> stub.poll(request.setProtocolVersion(CompactionService.PROTOCOL_VERSION)
                            .build()))
                    .hasMessageContaining("runs a release before 0.4.0");
            assertThatThrownBy(
                            () -> stub.poll(request.setMaxTaskFormatVersion(4).build()))
                    .hasMessageContaining("capacity must be positive");
            assertThat(node.executor.getCapacity()).isEqualTo(1);
            channel.shutdownNow();
        }
    }
}
