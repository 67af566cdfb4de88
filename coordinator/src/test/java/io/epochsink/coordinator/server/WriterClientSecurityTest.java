package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.WriterClient;
import io.epochsink.writer.WriterClientConfig;
import io.epochsink.writer.WriterListener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the production writer client against a coordinator with mutual TLS. */
class WriterClientSecurityTest {
    @Test
    void writerSavesRecordsOfItsOwnJobAndIsRefusedForAnother(@TempDir Path directory) throws Exception {
        TestCredentials credentials = new TestCredentials(directory.resolve("credentials"));
        Path tlsDirectory = credentials.issueCredentials(Duration.ofHours(1), Role.COORDINATOR);
        try (TestServers servers = new TestServers(directory, 1, "--tls-directory=" + tlsDirectory);
                WriterClient client = WriterClient.open(WriterClientConfig.of(
                                List.of(servers.getAddress(0)),
                                directory.resolve("writer"),
                                servers.tableSim.getCatalogProperties())
                        .withSecurity(credentials.createSecurity(Role.WRITER, "parcels")))) {
            servers.openClient(credentials.createSecurity(Role.ADMIN)).submitJob(TestServers.createJobFile("parcels"));
            FirstEvents own = new FirstEvents();
            FirstEvents other = new FirstEvents();

            client.startWriter("parcels", "w-0", own);
            client.startWriter("vehicles", "w-0", other);

            assertThat(own.assignment).succeedsWithin(TestServers.TIMEOUT);
            SliceWriter slice = own.assignment.join().slices().get(0);
            assertThat(slice.tryAppend(0, Payload.ofJson("{\"id\":1}"))).isEqualTo(AppendResult.APPENDED);
            assertThat(slice.whenSaved(0)).succeedsWithin(TestServers.TIMEOUT);
            assertThat(other.refusalCode)
                    .succeedsWithin(TestServers.TIMEOUT)
                    .isEqualTo(RefusalCode.REFUSAL_CODE_PERMISSION_DENIED);
        }
    }

    private static final class FirstEvents implements WriterListener {
        final CompletableFuture<Assignment> assignment = new CompletableFuture<>();
        final CompletableFuture<RefusalCode> refusalCode = new CompletableFuture<>();

        @Override
        public void onAssigned(Assignment received) {
            assignment.complete(received);
        }

        @Override
        public void onRefused(Refusal refusal) {
            refusalCode.complete(refusal.getCode());
        }
    }
}
