package io.epochsink.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.AdminGrpc;
import io.epochsink.protocol.v1.JobDetails;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AdminClientTest {
    @Test
    void sendsNoKeyThatANodeOfThePreviousReleaseWouldIgnore() throws IOException {
        String text = "{name: parcels, table: test.events, writers: 1, source: {type: kafka, topic: a}%s}";
        JobFile supported = JobFile.parse(text.formatted(""), Path.of(""));
        JobFile unsupported = JobFile.parse(text.formatted(", column_timestamp_units: {t: s}"), Path.of(""));
        List<Object> changes = new CopyOnWriteArrayList<>();
        JobDetails job = JobDetails.newBuilder()
                .setAdopted(true)
                .setSpec(supported.buildSpec(Instant.EPOCH))
                .build();
        Server node = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(ServerServiceDefinition.builder(AdminGrpc.SERVICE_NAME)
                        .addMethod(AdminGrpc.getGetJobMethod(), ServerCalls.asyncUnaryCall((request, response) -> {
                            response.onNext(job);
                            response.onCompleted();
                        }))
                        .addMethod(createRecordingMethod(AdminGrpc.getSubmitJobMethod(), changes))
                        .addMethod(createRecordingMethod(AdminGrpc.getAlterJobMethod(), changes))
                        .build())
                .build()
                .start();
        try (AdminClient client = new AdminClient(
                List.of("127.0.0.1:" + node.getPort()), TransportSecurity.LOOPBACK_PLAINTEXT, Duration.ofMinutes(2))) {
            assertThatThrownBy(() -> client.submitJob(unsupported.buildSpec(Instant.EPOCH)))
                    .hasMessageContaining("column_timestamp_units cannot be used");
            assertThatThrownBy(() -> client.updateJob(unsupported, false))
                    .hasMessageContaining("column_timestamp_units cannot be used");
            assertThat(changes).isEmpty();

            client.submitJob(job.getSpec());
            assertThat(changes).contains(job.getSpec());
        } finally {
            node.shutdownNow();
        }
    }

    private static <Q, R> ServerMethodDefinition<Q, R> createRecordingMethod(
            MethodDescriptor<Q, R> method, List<Object> requests) {
        return ServerMethodDefinition.create(method, ServerCalls.asyncUnaryCall((request, response) -> {
            requests.add(request);
            response.onNext(method.parseResponse(InputStream.nullInputStream()));
            response.onCompleted();
        }));
    }
}
