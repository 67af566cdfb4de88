package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.epochsink.protocol.security.Peer;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The process tests cover certificates. */
class CredentialServiceTest {
    private static final ClusterState STATE = ClusterState.newBuilder()
            .putJobs(
                    "a",
                    JobState.newBuilder()
                            .setSpec(JobSpec.newBuilder().setName("a").setTable("db.events"))
                            .build())
            .build();

    @Test
    void plaintextClientGetsCredentialsOnlyOnLoopbackAndForATableOfTheCluster() {
        assertThat(findRefusal("127.0.0.1", "db.events")).isEmpty();
        assertThat(findRefusal("127.0.0.1", "db.salaries")).get().asString().contains("no job of that table");
        assertThat(findRefusal("192.0.2.1", "db.events")).get().asString().contains("only over TLS");
    }

    private static Optional<String> findRefusal(String host, String table) {
        return CredentialService.findRefusal(
                STATE, Peer.PLAINTEXT, new InetSocketAddress(InetAddresses.forString(host), 1), table);
    }
}
