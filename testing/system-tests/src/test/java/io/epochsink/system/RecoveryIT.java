package io.epochsink.system;

import static io.epochsink.system.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochsink.harness.fault.Disks;
import io.epochsink.tablesim.api.CommitCall;
import io.epochsink.tablesim.api.CommitCondition;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient.FaultHandle;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults at exact points of a commit, on real processes. */
class RecoveryIT {
    private static final String JOB = "events";
    /** Only the request of an epoch with rows has this summary key. */
    private static final String ADDS_ROWS = "\"added-records\"";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void resumesAfterAKillInMidCommitAndAfterClusterDown() throws Exception {
        cluster.startJobs(2, JOB);
        try (FaultHandle hold = cluster.getSimulator()
                .addFault(Fault.hold(Target.COMMIT).forSubstring(ADDS_ROWS).afterApplying())) {
            cluster.appendRows(JOB, 0, "unanswered", 50);
            hold.waitUntilTriggered(1, TIMEOUT);
            cluster.killProcess("c0");
            cluster.killProcess("w0");
        }
        cluster.appendRows(JOB, 1, "while-killed", 50);
        cluster.restartProcess("c0");
        cluster.restartProcess("w0");
        cluster.waitForExactRows(JOB);

        assertThat(cluster.runClusterDown()).contains("Stopped 4 processes");
        cluster.appendRows(JOB, 0, "while-down", 50);
        cluster.runClusterUp(List.of());
        cluster.waitForExactRows(JOB);
    }

    @Test
    void refusesAWriterThatJoinsOutsideARound() throws Exception {
        cluster.startJobs(1, JOB);
        Path historyFile = Files.createFile(directory.resolve("late.jsonl"));
        Process lateWriter = cluster.startExtraWriter(JOB, "--history-file=" + historyFile);
        try {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(historyFile).content().contains("NO_OPEN_ROUND"));
        } finally {
            lateWriter.destroyForcibly().waitFor();
        }
        cluster.appendRows(JOB, 0, "later", 50);
        cluster.waitForExactRows(JOB);
    }

    @Test
    void replaysAnIntactLogWithoutReadingTheSourceAgain() throws Exception {
        // These have the same length and CRC-32C, so replacing one by the other keeps the file's fingerprint.
        String loggedPrefix = "logged-qirmmeyv";
        String rereadPrefix = "reread-douzsrtg";
        cluster.startJobs(1, JOB);
        try (FaultHandle hold =
                cluster.getSimulator().addFault(Fault.hold(Target.PUT).forSubstring(".parquet"))) {
            cluster.appendRows(JOB, 0, loggedPrefix, 1);
            hold.waitUntilTriggered(1, TIMEOUT);
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> hasSpilledText("w0", loggedPrefix));
            cluster.killProcess("w0");
        }
        // The row was never reported, and from now on only the writer's log has its value.
        Path source = cluster.getSourceFile(JOB, 0);
        Files.writeString(
                source, Files.readString(source).replace(loggedPrefix, rereadPrefix), StandardOpenOption.WRITE);
        cluster.restartProcess("w0");
        cluster.waitForExactRows(JOB);
    }

    @Test
    void resumesFromTheTableWhenAllStateIsLostWhileACommitIsHeld() throws Exception {
        cluster.startJobs(2, JOB);
        CommitCall heldCall;
        try (FaultHandle hold =
                cluster.getSimulator().addFault(Fault.hold(Target.COMMIT).forSubstring(ADDS_ROWS))) {
            cluster.appendRows(JOB, 0, "held", 50);
            hold.waitUntilTriggered(1, TIMEOUT);
            cluster.killProcess("c0");
            heldCall = cluster.getSimulator().waitForCommit(CommitCondition.IN_FLIGHT, null, TIMEOUT);
            Disks.deleteDirectory(cluster.getDataDirectory("c0"));
            cluster.restartProcess("c0");
            await().atMost(TIMEOUT).ignoreException(IOException.class).untilAsserted(() -> cluster.submitJob(JOB));
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.getSimulator()
                                .getHistory(heldCall.id())
                                .get(0)
                                .outcome())
                        .isEqualTo(CommitCall.Outcome.CONFLICT));
        cluster.appendRows(JOB, 1, "later", 50);
        cluster.waitForExactRows(JOB);
    }

    @Test
    void stopsTheJobsOfARolledBackAndARecreatedTableOnly() throws Exception {
        cluster.startJobs(1, "rolled_back", "replaced", "intact");
        long snapshotId = cluster.getTables()
                .loadTable("test.rolled_back")
                .currentSnapshot()
                .snapshotId();
        List<String> valuesAtSnapshot = cluster.readValues("rolled_back");
        cluster.appendRows("rolled_back", 0, "undone", 50);
        cluster.waitForExactRows("rolled_back");
        cluster.changeTable(
                "rolled_back",
                table -> table.manageSnapshots().rollbackTo(snapshotId).commit());
        Table replaced = cluster.getTables().loadTable("test.replaced");
        cluster.getTables().getCatalog().dropTable(TableIdentifier.parse("test.replaced"), false);
        cluster.getTables().getCatalog().createTable(TableIdentifier.parse("test.replaced"), replaced.schema());

        for (String job : List.of("rolled_back", "replaced", "intact")) {
            cluster.appendRows(job, 0, "later", 50);
        }
        assertThat(cluster.waitForFailure("rolled_back"))
                .containsIgnoringCase("rolled back")
                .containsIgnoringCase("epoch");
        assertThat(cluster.waitForFailure("replaced")).containsPattern("recreated|dropped");
        cluster.waitForExactRows("intact");
        assertThat(cluster.readValues("rolled_back")).containsExactlyInAnyOrderElementsOf(valuesAtSnapshot);
        assertThat(cluster.readValues("replaced")).isEmpty();
    }

    private boolean hasSpilledText(String processId, String text) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.getDataDirectory(processId).resolve("logs"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        }
    }
}
