package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.coordinator.raft.FaultyDisk.Mode;
import io.epochsink.coordinator.raft.FaultyDisk.Write;
import io.epochsink.protocol.v1.LogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Records the writes of one node in a scenario, and repeats the scenario with a kill or a full disk at each of them. By
 * default that is the first write of each operation and file. With {@code -Depochsink.writeFaultOccurrences=N}, it is the
 * first N of each in every phase, and a full disk also follows a short write, and fails syncs and renames.
 */
class WriteFaultTest {
    private static final int OCCURRENCE_COUNT = Integer.getInteger("epochsink.writeFaultOccurrences", 0);
    private static final int THREAD_COUNT = 12;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeRecoversFromAFaultAtEachWrite(boolean hasPeers) throws Exception {
        List<Write> writes = new Run(hasPeers, null, Mode.FULL).call();
        assertThat(writes).extracting(Write::operation).contains("write", "positioned write", "move", "delete");
        Map<String, Future<Boolean>> outcomes = new LinkedHashMap<>();
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        List<String> failures = new ArrayList<>();
        int injectedCount = 0;
        try {
            for (Write write : writes) {
                for (Mode mode : listModes(write)) {
                    outcomes.computeIfAbsent(
                            mode + " at " + (OCCURRENCE_COUNT > 0 ? write : write.operation() + " of " + write.file()),
                            name -> executor.submit(
                                    () -> new Run(hasPeers, write, mode).call().contains(write)));
                }
            }
            for (Map.Entry<String, Future<Boolean>> outcome : outcomes.entrySet()) {
                try {
                    if (outcome.getValue().get(3, TimeUnit.MINUTES)) {
                        injectedCount++;
                    } else {
                        System.out.println("Not reached: " + outcome.getKey());
                    }
                } catch (ExecutionException | TimeoutException error) {
                    failures.add(outcome.getKey() + ": " + error);
                    System.out.println("FAILED " + outcome.getKey() + ": " + Throwables.getStackTraceAsString(error));
                }
            }
        } finally {
            executor.shutdownNow();
        }
        System.out.printf("Recovered from %d faults in %d runs%n", injectedCount, outcomes.size());

        assertThat(failures).isEmpty();
        // A few writes depend on timing, such as that of the term of an additional election.
        assertThat(injectedCount).isGreaterThan(outcomes.size() * 3 / 4);
    }

    @Test
    void candidateThatCannotStoreItsTermHoldsAnotherElection() throws Exception {
        Write vote = new Write("restart", "write", "raft/N/current/raft-meta.tmp", 2);

        assertThat(new Run(/* hasPeers= */ false, vote, Mode.FULL).call()).contains(vote);
    }

    private static List<Mode> listModes(Write write) {
        if (write.occurrence() > Math.max(1, OCCURRENCE_COUNT)) {
            return List.of();
        }
        boolean isExtended = OCCURRENCE_COUNT > 0;
        return switch (write.operation()) {
            case "write", "positioned write" ->
                isExtended ? List.of(Mode.KILL, Mode.FULL, Mode.FULL_AFTER_SHORT_WRITE) : List.of(Mode.KILL, Mode.FULL);
            case "force" -> isExtended ? List.of(Mode.FULL_WITH_FAILING_SYNCS) : List.of();
            case "move", "createDirectory" ->
                isExtended ? List.of(Mode.KILL, Mode.FULL_WITH_FAILING_SYNCS) : List.of(Mode.KILL);
            default -> List.of(Mode.KILL);
        };
    }

    /** A node forms a cluster or is added to one from a snapshot, stores records and snapshots, and restarts. */
    private final class Run implements Callable<List<Write>> {
        private final boolean hasPeers;
        private final Mode mode;
        private final String nodeId;
        private final Path runDirectory = Files.createTempDirectory(directory, "run");
        private final TestCluster cluster;
        private final FaultyDisk disk;
        private final List<String> acknowledgedJobs = new ArrayList<>();

        Run(boolean hasPeers, Write target, Mode mode) throws IOException {
            this.hasPeers = hasPeers;
            this.mode = mode;
            nodeId = hasPeers ? "c2" : "c0";
            cluster = new TestCluster(runDirectory, 1);
            disk = new FaultyDisk(runDirectory.resolve(nodeId), target, mode);
        }

        @Override
        public List<Write> call() throws Exception {
            try (disk;
                    cluster) {
                cluster.setSnapshotInterval(6);
                if (hasPeers) {
                    // The new node's --peers lack c1, so it must keep the membership that it receives.
                    cluster.startAll();
                    cluster.start("c1");
                    addVoter("c1");
                    submitJobs("c0");
                }
                disk.startPhase("first start");
                startNode();
                if (hasPeers) {
                    addVoter(nodeId);
                }
                waitUntilReady();
                disk.startPhase("serving");
                submitJobs(nodeId);
                cluster.stop(nodeId);
                disk.startPhase("restart");
                startNode();
                waitUntilReady();

                assertThat(callUntilSuccess(() -> cluster.getMember(nodeId).readState())
                                .getJobsMap())
                        .containsOnlyKeys(acknowledgedJobs);
                assertThat(cluster.getMember(nodeId).getStatus().members()).hasSize(hasPeers ? 3 : 1);
            }
            MoreFiles.deleteRecursively(runDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            return disk.listWrites();
        }

        private void addVoter(String id) throws Exception {
            String address = cluster.getAddress(id);
            callUntilSuccess(() -> cluster.getMember("c0").addMember(id, address, RaftRole.VOTER));
        }

        /** The large records are rejected. They fill a log segment, which a snapshot then purges. */
        private void submitJobs(String id) throws Exception {
            for (int index = 0; index < 8; index++) {
                String job = index < 2 ? "x".repeat(2_200_000) : "job" + acknowledgedJobs.size();
                LogRecord.Builder record = TestCluster.createSubmission("parcels").toBuilder();
                record.getSubmitJobBuilder().getSpecBuilder().setName(job);
                if (callUntilSuccess(() -> cluster.getMember(id).append(record.build()))
                        .getRejection()
                        .isEmpty()) {
                    acknowledgedJobs.add(job);
                }
            }
        }

        @CanIgnoreReturnValue
        private <T> T callUntilSuccess(Callable<CompletableFuture<T>> request) throws Exception {
            return cluster.retry("the request succeeds", () -> {
                CompletableFuture<T> result = request.call();
                waitUntil("the request has ended", result::isDone);
                return result.get();
            });
        }

        private void waitUntilReady() throws Exception {
            waitUntil(nodeId + " is ready", () -> cluster.getMember(nodeId).isReady());
        }

        /** Ends the fault if it begins meanwhile. Only a killed node is started again. */
        private void waitUntil(String description, BooleanSupplier condition) throws Exception {
            cluster.waitUntil(description, () -> disk.isFailing() || condition.getAsBoolean());
            if (!disk.isFailing()) {
                return;
            }
            if (mode == Mode.KILL) {
                cluster.stop(nodeId);
                disk.endFault();
                cluster.start(nodeId);
            } else {
                disk.endFault();
            }
            cluster.waitUntil(description, condition);
        }

        /** A process whose start fails on a full disk exits, and its supervisor starts it again. */
        private void startNode() throws IOException {
            try {
                cluster.start(nodeId);
            } catch (IOException error) {
                if (!disk.isFailing()) {
                    throw error;
                }
                disk.endFault();
                cluster.start(nodeId);
            }
        }
    }
}
