package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.epochsink.admin.credentials.CertificateAuthority;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.security.Addresses;
import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.PeerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
    @TempDir
    Path directory;

    @Test
    void singleNodeKeepsItsStateAcrossARestart() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            cluster.submitJob("c0", "parcels");
            ClusterState before = cluster.readState("c0");
            cluster.stop("c0");

            cluster.startAll();

            ClusterState first = cluster.getDeliveredStates("c0").get(0);
            assertThat(first.getClusterUuid())
                    .isEqualTo(before.getClusterUuid())
                    .isNotEmpty();
            assertThat(first.getJobsOrThrow("parcels").getOwner().getIncarnation())
                    .isEqualTo(cluster.getMember("c0").getIncarnation());
            assertThat(first.getLastTerm()).isGreaterThan(before.getLastTerm());
        }
    }

    @Test
    void everyNodeAppendsAndReadsWhatOthersHaveAppended() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            for (int index = 0; index < 9; index++) {
                cluster.submitJob("c" + index % 3, "job" + index);
                assertThat(cluster.readState("c" + (index + 1) % 3).getJobsMap())
                        .containsKey("job" + index);
            }
            ApplyResult result = cluster.retry(
                    "the record is applied",
                    () -> cluster.getMember("c1")
                            .append(TestCluster.createSubmission("no spaces"))
                            .get());
            assertThat(result.getRejection()).contains("job name");
        }
    }

    @Test
    void leaderReadsLittleOfItsSnapshotForAFollowerThatIsDown() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            createLargeStateWithoutNode(cluster);

            // Ratis retains each chunk for seconds, so the bytes that it reads in this time are live at once.
            long startBytes = sumLogAppenderAllocations();
            Thread.sleep(3_000);
            assertThat(sumLogAppenderAllocations() - startBytes).isLessThan(100_000_000);

            cluster.startAll();
            assertThat(cluster.readState("c2").getJobsCount()).isEqualTo(80);
        }
    }

    @Test
    void snapshotIsInstalledOverASlowLink() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            createLargeStateWithoutNode(cluster);
            // The installation takes longer than a log may stand still.
            cluster.limitLinksTo("c2", 1_000_000);

            cluster.startAll();

            assertThat(cluster.readState("c2").getJobsCount()).isEqualTo(80);
        }
    }

    @Test
    void snapshotIsNotAbandonedOnAVerySlowLink() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            createLargeStateWithoutNode(cluster);
            cluster.limitLinksTo("c2", 250_000);

            RaftNode follower = cluster.start("c2");

            Set<Path> attempts = new HashSet<>();
            cluster.waitUntil("c2 has the state, or a second attempt has begun", () -> {
                try {
                    attempts.addAll(cluster.listFiles("c2", "snapshot-.*"));
                } catch (IOException | UncheckedIOException deletedMeanwhile) {
                    return false;
                }
                return attempts.size() > 1 || follower.getState().getJobsCount() > 0;
            });
            KnownIssue.expectFailure(
                    "A coordinator needs a Raft snapshot",
                    () -> assertThat(attempts).hasSize(1));
        }
    }

    /** Leaves c2 stopped, with an empty disk. */
    private static void createLargeStateWithoutNode(TestCluster cluster) throws Exception {
        cluster.setSnapshotInterval(20);
        cluster.startAll();
        cluster.stop("c2");
        cluster.wipeDisk("c2");
        for (int index = 0; index < 80; index++) {
            LogRecord.Builder record = TestCluster.createSubmission("job" + index).toBuilder();
            record.getSubmitJobBuilder().getSpecBuilder().putTableProperties("comment", "x".repeat(200_000));
            cluster.retry(
                    "the record is applied",
                    () -> cluster.getMember("c0").append(record.build()).get());
        }
        assertThat(cluster.readState("c0").getSerializedSize()).isGreaterThan(16_000_000);
    }

    private static long sumLogAppenderAllocations() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains("LogAppender"))
                .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getId()))
                .sum();
    }

    @Test
    void logIsPurgedAndAnEmptyNodeRecoversFromASnapshot() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.setSnapshotInterval(20);
            cluster.startAll();
            cluster.submitJob("c0", "early");
            cluster.stop("c2");
            cluster.wipeDisk("c2");
            // The records are rejected, but fill at least 8 segments of 4 MB.
            LogRecord largeRecord = TestCluster.createSubmission("x".repeat(250_000));
            for (int index = 0; index < 120; index++) {
                cluster.retry(
                        "the record is applied",
                        () -> cluster.getMember("c0").append(largeRecord).get());
            }

            Path recordingFile = directory.resolve("syncs.jfr");
            try (Recording recording = new Recording()) {
                recording.enable("jdk.FileForce").withoutThreshold();
                recording.start();
                cluster.startAll();
                recording.dump(recordingFile);
            }
            assertThat(cluster.getDeliveredStates("c2").get(0).getJobsMap()).containsKey("early");
            assertThat(RecordingFile.readAllEvents(recordingFile))
                    .extracting(event -> String.valueOf(event.getString("path")))
                    .as("the synced files")
                    .anyMatch(path -> path.matches(".*/c2/.*/tmp/.*/snapshot\\.\\d+_\\d+"));

            cluster.stopAll();
            for (String id : List.of("c0", "c1", "c2")) {
                assertThat(cluster.listFiles(id, "log_.*")).hasSizeLessThanOrEqualTo(6);
                assertThat(cluster.listFiles(id, "log_0-.*")).isEmpty();
            }
            for (Path file : cluster.listFiles("c0", "snapshot\\..*")) {
                Files.move(file, directory.resolve(file.getFileName()));
            }
            assertThatThrownBy(() -> cluster.start("c0")).hasMessageContaining("are in no snapshot");
            cluster.wipeDisk("c0");
            cluster.startAll();
            assertThat(cluster.readState("c2").getJobsMap()).containsOnlyKeys("early");
        }
    }

    @Test
    void corruptSnapshotFailsTheStartWithItsFileName() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.setSnapshotInterval(2);
            cluster.startAll();
            cluster.submitJob("c0", "parcels");
            cluster.readState("c0");
            cluster.stop("c0");
            for (Path file : cluster.listFiles("c0", "snapshot\\.\\d+_\\d+")) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }

            assertThatThrownBy(() -> cluster.start("c0"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("snapshot.")
                    .hasMessageContaining("does not match its checksum");
        }
    }

    @Test
    void recordOfALaterFormatIsRefusedAndOneInTheLogStopsTheNode() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            RaftNode member = cluster.getMember("c0");
            LogRecord record = TestCluster.createSubmission("parcels").toBuilder()
                    .setFormatVersion(99)
                    .build();
            assertThatThrownBy(() -> member.append(record).get())
                    .hasCauseInstanceOf(RequestRefusedException.class)
                    .hasMessageContaining("format_version 99");

            // As a leader of a later release would append it.
            var unused = cluster.getLocalReplica("c0").getRatis().append(StoredFormats.createBatch(List.of(record)));

            assertThat(member.getFailure().get(90, TimeUnit.SECONDS)).hasMessageContaining("format_version 99");
            assertThat(member.getState().getJobsMap()).isEmpty();
            cluster.waitUntil("the node is not ready", () -> !member.isReady());
        }
    }

    @Test
    void occupiedPortFailsTheStart() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1);
                ServerSocket occupant = new ServerSocket(
                        Addresses.parse(cluster.getAddress("c0")).getPort(), 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> cluster.start("c0"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(String.valueOf(occupant.getLocalPort()))
                    .hasMessageContaining("in use");
        }
    }

    @Test
    void serverThatHasClosedItselfIsRestartedInProcess() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            String leaderId = cluster.waitForLeader();
            cluster.submitJob(leaderId, "before");

            cluster.getLocalReplica(leaderId).getRatis().close();

            cluster.submitJob(leaderId, "after");
            cluster.waitUntilReady();
            assertThat(cluster.readState(leaderId).getJobsMap()).containsOnlyKeys("before", "after");
            assertThat(cluster.getDeliveredStates(leaderId))
                    .map(ClusterState::getLastTerm)
                    .isSorted();
        }
    }

    @Test
    void onlyCoordinatorCertificatesReachTheRaftPort() throws Exception {
        CertificateAuthority authority = CertificateAuthority.create(directory.resolve("ca"));
        TransportSecurity coordinator = issueCredentials(authority, Role.COORDINATOR);
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.setSecurity(coordinator);
            cluster.startAll();
            cluster.submitJob("c1", "parcels");
            assertThat(cluster.readState("c2").getJobsMap()).containsKey("parcels");

            String address = cluster.getAddress("c0");
            assertThat(sendProbe(address, coordinator).getId()).isEqualTo("c0");
            for (TransportSecurity other :
                    List.of(issueCredentials(authority, Role.ADMIN), TransportSecurity.LOOPBACK_PLAINTEXT)) {
                assertThatThrownBy(() -> sendProbe(address, other))
                        .isInstanceOf(ExecutionException.class)
                        .hasMessageNotContaining("DEADLINE_EXCEEDED");
            }
        }
    }

    @Test
    void closeFailsPendingAndLaterAppends() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            RaftNode member = cluster.start("c0");
            CompletableFuture<ClusterState> pending = member.readState();

            cluster.stop("c0");

            assertThat(pending).isCompletedExceptionally();
            assertThatThrownBy(() -> member.readState().get()).hasMessageContaining("closed");
        }
    }

    private TransportSecurity issueCredentials(CertificateAuthority authority, Role role) throws Exception {
        Path credentials = directory.resolve(role.toString());
        authority.issueCredentials(
                credentials,
                new Permissions(Set.of(role), Set.of()),
                List.of(),
                Instant.now().plus(Duration.ofDays(1)));
        return TransportSecurity.loadMutualTls(credentials);
    }

    private static PeerStatus sendProbe(String address, TransportSecurity security) throws Exception {
        ManagedChannel channel = PeerProtocol.openChannel(address, security);
        try {
            return PeerProtocol.callMethod(
                            channel, PeerProtocol.PROBE, PeerStatus.getDefaultInstance(), Duration.ofSeconds(60))
                    .get();
        } finally {
            channel.shutdownNow();
        }
    }
}
