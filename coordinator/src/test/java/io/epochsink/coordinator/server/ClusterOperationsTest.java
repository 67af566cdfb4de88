package io.epochsink.coordinator.server;

import static io.epochsink.coordinator.server.TestServers.createJobFile;
import static io.epochsink.coordinator.server.TestServers.waitUntil;
import static io.epochsink.protocol.security.TransportSecurity.LOOPBACK_PLAINTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.admin.AdminClient;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.NodeStatus;
import io.epochsink.protocol.v1.WatchJob;
import io.epochsink.protocol.v1.WriterMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterOperationsTest {
    @TempDir
    Path directory;

    private TestServers servers;
    private AdminClient client;

    @BeforeEach
    void startCluster() throws IOException {
        servers = new TestServers(directory, 3);
        client = servers.openClient(LOOPBACK_PLAINTEXT);
        waitUntil(() -> client.getClusterStatus().getNodesList().stream()
                        .filter(NodeStatus::getLive)
                        .count()
                == 3);
        client.submitJob(createJobFile("parcels"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        servers.close();
    }

    @Test
    void everyNodeAnswersWithTheOwnersStatus() {
        for (int index = 0; index < 3; index++) {
            AdminClient node = servers.openClient(LOOPBACK_PLAINTEXT, index);
            waitUntil(() -> node.getJobStatus("parcels").getRecentRoundsCount() > 0);
            assertThat(node.getJobStatus("parcels").getBlockedBy()).contains("0 writers have joined");
        }
    }

    @Test
    void clientFailsOverFromAStoppedNode() throws IOException {
        servers.stopNode(0);

        client.rescaleJob("parcels", 4);

        waitUntil(() -> !client.getJobStatus("parcels").getOwner().equals("c0"));
        assertThat(client.getJobStatus("parcels").getTargetWriterCount()).isEqualTo(4);
    }

    @Test
    void handoverTellsWritersTheNewOwnerBeforeTheNodeStops() throws Exception {
        String owner = client.getJobStatus("parcels").getOwner();
        int ownerIndex = Integer.parseInt(owner.substring(1));
        try (TestStream stream =
                TestStream.open(LOOPBACK_PLAINTEXT.openChannel(servers.getAddress(ownerIndex)), "test")) {
            stream.sendMessages(List.of(WriterMessage.newBuilder()
                    .setJob("parcels")
                    .setWatchJob(WatchJob.getDefaultInstance())
                    .build()));
            stream.awaitMessage(message -> message.getJobOwner().getNodeId().equals(owner));

            servers.getServer(ownerIndex).handOver();
            servers.stopNode(ownerIndex);

            assertThat(stream.awaitMessage(CoordinatorMessage::hasJobOwner)
                            .getJobOwner()
                            .getNodeId())
                    .isNotIn(owner, "");
            assertThat(stream.awaitClose().getDescription()).contains("stopping");
        }
    }

    @Test
    void addsDrainsAndRemovesNodes() throws IOException {
        int index = servers.startAdditionalNode();
        assertThat(servers.openClient(LOOPBACK_PLAINTEXT, index, 0)
                        .getClusterStatus()
                        .getAnsweredBy())
                .as("a seed with a quorum is preferred to one without")
                .isEqualTo("c0");
        client.addNode("c3", "127.0.0.1:" + servers.getPorts(index).raft(), /* listener= */ true);
        waitUntil(() -> findNode("c3")
                .filter(node -> node.getLive() && node.getRaftRole().equals("listener"))
                .isPresent());

        List.of("c0", "c1", "c2").forEach(node -> client.setDraining(node, true));
        assertThat(client.getJobStatus("parcels").getOwner()).isEqualTo("c3");

        client.removeNode("c3");
        waitUntil(() -> findNode("c3").isEmpty()
                && !client.getJobStatus("parcels").getOwner().equals("c3"));
    }

    @Test
    void nodeWithoutQuorumSaysSoAndStaysHealthy() throws Exception {
        servers.stopNode(1);
        servers.stopNode(2);

        waitUntil(() -> !client.getClusterStatus().getHasQuorum());

        assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(3)).listJobs())
                .hasMessageContaining("quorum");
        assertThat(TestHttp.fetchPath(servers.getPorts(0).http(), "/readyz").statusCode())
                .isEqualTo(503);
        assertThat(TestHttp.fetchPath(servers.getPorts(0).http(), "/healthz").statusCode())
                .isEqualTo(200);
    }

    private Optional<NodeStatus> findNode(String id) {
        return client.getClusterStatus().getNodesList().stream()
                .filter(node -> node.getId().equals(id))
                .findFirst();
    }
}
