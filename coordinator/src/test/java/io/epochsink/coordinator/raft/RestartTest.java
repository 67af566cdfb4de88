package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochsink.coordinator.state.ClusterTransitions;
import java.io.IOError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with intact, old, empty and torn disks. Every start has the same settings, including bootstrap. */
class RestartTest {
    @TempDir
    Path directory;

    @Test
    void withoutTheGateAnOldDiskLosesAnAcknowledgedRecord() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            leaveOnlyC0WithTheRecord(cluster);

            cluster.startWithoutGate("c1");
            cluster.startWithoutGate("c2");

            assertThat(cluster.readState("c1").getJobsMap()).doesNotContainKey("acknowledged");
        }
    }

    @Test
    void withTheGateAnOldDiskWaitsForTheRecord() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            leaveOnlyC0WithTheRecord(cluster);

            RaftNode restored = cluster.start("c1");
            // The lagging node stands for one that was only cut off, so it is a candidate.
            cluster.startWithoutGate("c2");

            assertThatThrownBy(() -> restored.readState().get()).hasCauseInstanceOf(TimeoutException.class);
            assertThat(restored.getStatus().blockedBy()).contains("waiting for the voters [c0]");
            assertThat(restored.getState()).isEqualTo(ClusterTransitions.INITIAL_STATE);
            cluster.startAll();
            assertThat(cluster.getDeliveredStates("c1")).allMatch(state -> state.containsJobs("acknowledged"));
            assertThat(cluster.readState("c2").getJobsMap()).containsKey("acknowledged");
        }
    }

    @Test
    void wholeClusterRestartElectsTheLongestLog() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            leaveOnlyC0WithTheRecord(cluster);

            cluster.startAll();

            assertThat(cluster.readState("c2").getJobsMap()).containsKey("acknowledged");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerWithAnOldOrEmptyDiskRejoinsARunningLeader(boolean empty) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            String leaderId = cluster.waitForLeader();
            String followerId = cluster.getOtherIds(leaderId).get(0);
            cluster.stop(followerId);
            cluster.backUpDisk(followerId);
            cluster.startAll();
            cluster.submitJob(followerId, "parcels");
            cluster.readState(followerId);
            cluster.stop(followerId);
            if (empty) {
                cluster.wipeDisk(followerId);
            } else {
                cluster.restoreDisk(followerId);
            }

            cluster.startAll();
            cluster.stop(leaderId);

            assertThat(cluster.getDeliveredStates(followerId)).allMatch(state -> state.containsJobs("parcels"));
            cluster.submitJob(followerId, "vehicles");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void votersWithEmptyMetadataFilesContinueInALaterTerm(int voterCount) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, voterCount)) {
            // The log then has a term that one election from term 0 does not reach.
            for (int restartCount = 0; restartCount < 2; restartCount++) {
                cluster.startAll();
                cluster.stopAll();
            }
            cluster.startAll();
            cluster.submitJob("c0", "parcels");
            long term = cluster.getLocalReplica("c0")
                    .getRatis()
                    .readStatus()
                    .getLastEntry()
                    .getTerm();
            cluster.stopAll();
            for (int index = 0; index < voterCount; index++) {
                Files.write(cluster.listFiles("c" + index, "raft-meta").get(0), new byte[0]);
            }

            cluster.startAll();

            cluster.submitJob("c0", "vehicles");
            assertThat(cluster.readState("c0").getJobsMap()).containsOnlyKeys("parcels", "vehicles");
            assertThat(cluster.getLocalReplica("c0").getRatis().readStatus().getTerm())
                    .isGreaterThan(term);
        }
    }

    @Test
    void serverClosesAlthoughApplyingAnEntryFailsMeanwhile() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            CompletableFuture<Void> applying = new CompletableFuture<>();
            cluster.setStateListener(state -> {
                if (state.containsJobs("parcels") && applying.complete(null)) {
                    await().atMost(Duration.ofMinutes(1))
                            .until(() -> Thread.getAllStackTraces().values().stream()
                                    .flatMap(Arrays::stream)
                                    .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin")));
                    throw new IOError(new IOException("No space left on device"));
                }
            });
            cluster.startAll();
            var unused = cluster.getMember("c0").append(TestCluster.createSubmission("parcels"));
            applying.get();

            cluster.stop("c0");
            cluster.startAll();

            assertThat(cluster.readState("c0").getJobsMap()).containsOnlyKeys("parcels");
        }
    }

    @Test
    void nodeIsUnhealthyAndNotReadyWhileItsLoopIsBlocked() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            RaftNode member = cluster.getMember("c0");

            synchronized (cluster.getLocalReplica("c0").getRatis()) {
                cluster.waitUntil("c0 is unhealthy", () -> !member.isHealthy());
                assertThat(member.isReady()).isFalse();
            }

            cluster.waitUntil("c0 is healthy", member::isHealthy);
        }
    }

    @Test
    void fiveVotersRecoverAnEmptyDiskWhileAnotherNodeIsDown() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 5)) {
            cluster.startAll();
            cluster.submitJob("c0", "parcels");
            cluster.stop("c4");
            cluster.stop("c0");
            cluster.wipeDisk("c0");

            cluster.start("c0");
            cluster.waitUntilReady();

            assertThat(cluster.getDeliveredStates("c0").get(0).getJobsMap()).containsKey("parcels");
        }
    }

    @Test
    void lostQuorumIsRestoredByEmptyNodesWithTheLostIds() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            cluster.submitJob("c0", "parcels");
            String clusterUuid = cluster.readState("c0").getClusterUuid();
            for (String id : List.of("c1", "c2")) {
                cluster.stop(id);
                cluster.wipeDisk(id);
            }
            cluster.waitUntil(
                    "c0 has lost its quorum", () -> !cluster.getMember("c0").isInContact());

            cluster.startAll();

            assertThat(cluster.readState("c1").getJobsMap()).containsKey("parcels");
            assertThat(cluster.readState("c2").getClusterUuid()).isEqualTo(clusterUuid);
        }
    }

    @Test
    void wipedClusterFormsAgainOnlyWithBootstrap() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            String clusterUuid = cluster.readState("c0").getClusterUuid();
            cluster.stopAll();
            cluster.setBootstrap(false);
            for (String id : List.of("c0", "c1", "c2")) {
                cluster.wipeDisk(id);
                cluster.start(id);
            }
            cluster.waitUntil(
                    "c0 asks for bootstrap",
                    () -> cluster.getMember("c0").getStatus().blockedBy().contains("--bootstrap"));
            cluster.stop("c0");

            cluster.setBootstrap(true);
            cluster.startAll();

            assertThat(cluster.readState("c1").getClusterUuid()).isNotEmpty().isNotEqualTo(clusterUuid);
        }
    }

    @Test
    void corruptLogIsRecoveredFromPeers() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.startAll();
            cluster.submitJob("c1", "parcels");
            cluster.readState("c1");
            cluster.stop("c1");
            for (Path file : cluster.listFiles("c1", "log_inprogress_.*")) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                Files.writeString(file, content.replace("parcels", "damaged"), StandardCharsets.ISO_8859_1);
            }

            cluster.startAll();

            assertThat(cluster.readState("c1").getJobsMap()).containsOnlyKeys("parcels");
        }
    }

    @Test
    void logThatEndsBeforeTheSnapshotIsDiscarded() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.setSnapshotInterval(10);
            cluster.startAll();
            cluster.stop("c1");
            Map<Path, byte[]> oldSegments = new HashMap<>();
            for (Path file : cluster.listFiles("c1", "log_.*")) {
                oldSegments.put(file, Files.readAllBytes(file));
            }
            cluster.startAll();
            for (int index = 0; index < 30; index++) {
                cluster.submitJob("c1", "job" + index);
            }
            cluster.readState("c1");
            cluster.stop("c1");
            // A crash while a snapshot is being installed leaves the new snapshot beside the old log.
            for (Path file : cluster.listFiles("c1", "log_.*")) {
                Files.delete(file);
            }
            for (Map.Entry<Path, byte[]> segment : oldSegments.entrySet()) {
                Files.write(segment.getKey(), segment.getValue());
            }

            cluster.startAll();

            assertThat(cluster.readState("c1").getJobsMap()).hasSize(30);
        }
    }

    @Test
    void backupWithoutTheEmptySnapshotDirectoryTakesSnapshots() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            cluster.stop("c0");
            Files.delete(cluster.listFiles("c0", "raft-meta").get(0).getParent().resolveSibling("sm"));
            cluster.setSnapshotInterval(2);

            cluster.startAll();
            for (int index = 0; index < 5; index++) {
                cluster.submitJob("c0", "job" + index);
            }
            cluster.stop("c0");

            assertThat(cluster.listFiles("c0", "snapshot\\.\\d+_\\d+")).isNotEmpty();
        }
    }

    /** Commits a record on c0 and c1 while c2 is down, stops both, and rolls c1's disk back to before the record. */
    private static void leaveOnlyC0WithTheRecord(TestCluster cluster) throws Exception {
        cluster.startAll();
        cluster.stop("c1");
        cluster.backUpDisk("c1");
        cluster.startAll();
        cluster.stop("c2");
        cluster.submitJob("c0", "acknowledged");
        cluster.stopAll();
        cluster.restoreDisk("c1");
    }
}
