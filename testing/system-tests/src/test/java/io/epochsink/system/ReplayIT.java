package io.epochsink.system;

import static io.epochsink.system.TestCluster.TIMEOUT;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replay of dead letters beside a running job. */
class ReplayIT {
    private static final String JOB = "parcels";
    private static final String DEAD_LETTERS = JOB + "_dead_letters";
    private static final Fault HOLD_FIRST_COMMIT =
            Fault.hold(Target.COMMIT).forSubstring("replayed-dead-letters").withMaxCount(1);

    @Test
    void savesEachLiveDeadLetterOnceThroughLostRepliesAndConcurrentRuns(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startJobs(3, JOB);
            Files.writeString(cluster.getSourceFile(JOB, 0), "{\"value\": \"erased\", \"grams\": 1}\n", APPEND);
            waitForDeadLetters(cluster, 1);
            cluster.changeTable(
                    DEAD_LETTERS,
                    table -> table.newDelete()
                            .deleteFromRowFilter(Expressions.alwaysTrue())
                            .commit());
            Files.writeString(cluster.getSourceFile(JOB, 2), "not JSON\n" + "x".repeat(5 << 20) + "\n", APPEND);
            for (int slice = 0; slice < 3; slice++) {
                cluster.appendRows(JOB, slice, "replayed", 10, ", \"grams\": 5");
            }
            waitForDeadLetters(cluster, 32);
            addGramsColumn(cluster);
            cluster.changeTable(
                    JOB, table -> table.updateSpec().addField("grams").commit());
            assertThat(cluster.replayDeadLetters(JOB, "--dry-run")).contains("Would save 30 dead letters");

            try (var unused = cluster.getSimulator().addFault(failAfterApplying(500))) {
                assertThatThrownBy(() -> cluster.replayDeadLetters(JOB, "--slice=0.jsonl"))
                        .hasMessageContaining("safe to repeat");
            }
            try (var conflict = cluster.getSimulator().addFault(failAfterApplying(409))) {
                assertThat(cluster.replayDeadLetters(JOB, "--slice=1.jsonl")).contains("Saved 10 dead letters");
                assertThat(conflict.getTriggerCount()).isPositive();
            }
            try (var hold = cluster.getSimulator().addFault(HOLD_FIRST_COMMIT)) {
                FutureTask<String> delayed = new FutureTask<>(() -> cluster.replayDeadLetters(JOB));
                new Thread(delayed).start();
                hold.waitUntilTriggered(1, TIMEOUT);
                cluster.replayDeadLetters(JOB, "--reason=grams");
                hold.releaseRequests();
                assertThatThrownBy(delayed::get).hasMessageContaining("safe to repeat");
            }

            assertThat(cluster.replayDeadLetters(JOB))
                    .contains("Saved 0 dead letters. 30 were saved earlier, 1 still do not fit, and 1 are incomplete.");
            cluster.assertExactRows(JOB);
            cluster.auditTable(JOB);
        }
    }

    @Test
    void savesEachDeadLetterOnceAfterARunIsKilledDuringItsCommit(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startJobs(1, JOB);
            cluster.appendRows(JOB, 0, "replayed", 10, ", \"grams\": 5");
            waitForDeadLetters(cluster, 10);
            addGramsColumn(cluster);

            try (var hold = cluster.getSimulator().addFault(HOLD_FIRST_COMMIT.afterApplying())) {
                Process replay = cluster.startReplay(JOB);
                try {
                    hold.waitUntilTriggered(1, TIMEOUT);
                } finally {
                    replay.destroyForcibly().waitFor();
                }
                cluster.killProcess("c0");
                hold.releaseRequests();
            }
            cluster.restartProcess("c0");

            // The killed run's commit is applied unless an epoch preceded it.
            assertThat(cluster.replayDeadLetters(JOB))
                    .containsAnyOf(
                            "Saved 0 dead letters. 10 were saved earlier",
                            "Saved 10 dead letters. 0 were saved earlier");
            cluster.assertExactRows(JOB);
            cluster.auditTable(JOB);
        }
    }

    private static void addGramsColumn(TestCluster cluster) {
        cluster.changeTable(
                JOB,
                table -> table.updateSchema()
                        .addColumn("grams", Types.IntegerType.get())
                        .commit());
    }

    private static Fault failAfterApplying(int status) {
        return Fault.error(Target.COMMIT, status)
                .forSubstring("replayed-dead-letters")
                .afterApplying();
    }

    private static void waitForDeadLetters(TestCluster cluster, int expectedCount) {
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(cluster.readValues(DEAD_LETTERS)).hasSize(expectedCount));
    }
}
