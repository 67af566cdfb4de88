package io.epochsink.tablesim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.tablesim.api.CommitCall;
import io.epochsink.tablesim.api.CommitCall.Outcome;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Table;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(180)
class TableSimCommandTest {
    @TempDir
    Path directory;

    @Test
    void keepsTablesObjectsAndHistoryAcrossKill() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        TableSimCommand.class.getName(),
                        "--data-directory",
                        directory.toString(),
                        "--listen",
                        "127.0.0.1:0",
                        "--commit-latency",
                        "0")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            String announcement = process.inputReader(UTF_8).readLine();
            TableSimClient control =
                    new TableSimClient(URI.create(announcement.substring(announcement.indexOf("http://"))));
            assertThatThrownBy(() -> TableSim.start(directory)).hasMessageContaining("another table-sim is using it");
            try (RESTCatalog catalog = Clients.openCatalog(control.getCatalogProperties())) {
                Clients.createTable(catalog)
                        .newFastAppend()
                        .appendFile(Clients.createDataFile("answered"))
                        .commit();
                startHeldCommit(catalog, control, Fault.hold(Target.COMMIT).afterApplying(), "unanswered");
                startHeldCommit(catalog, control, Fault.hold(Target.COMMIT), "pending");
                process.destroyForcibly().waitFor();
            }
        } finally {
            process.destroyForcibly().waitFor();
        }

        try (TableSim simulator = TableSim.start(directory);
                RESTCatalog catalog = Clients.openCatalog(simulator.getCatalogProperties())) {
            Table table = catalog.loadTable(Clients.TABLE);
            assertThat(table.newScan().planFiles()).hasSize(2);
            table.newFastAppend().appendFile(Clients.createDataFile("later")).commit();
            List<CommitCall> history = simulator.createClient().getHistory(0);
            assertThat(history)
                    .map(CommitCall::outcome)
                    .containsExactly(Outcome.APPLIED, Outcome.APPLIED, Outcome.ABORTED, Outcome.APPLIED);
            assertThat(history).map(CommitCall::status).containsExactly(200, 0, 0, 200);
            assertThat(history).map(CommitCall::callIndex).containsExactly(0L, 1L, 2L, 3L);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--listen=nowhere",
                "--mode=parallel",
                "--commit-latency=slow",
                "--commit-latency=300,20",
                "--shard-index=2"
            })
    void rejectsInvalidOption(String option) {
        StringWriter errors = new StringWriter();
        int exitCode = new CommandLine(new TableSimCommand())
                .setErr(new PrintWriter(errors))
                .execute("--data-directory", directory.toString(), option);
        assertThat(exitCode).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString().lines().findFirst().orElseThrow()).contains(option.replaceAll(".*[=,]", ""));
    }

    private static void startHeldCommit(RESTCatalog catalog, TableSimClient control, Fault fault, String fileName)
            throws Exception {
        var hold = control.addFault(fault.withMaxCount(1));
        Table table = catalog.loadTable(Clients.TABLE);
        var unused = CompletableFuture.runAsync(
                () -> table.newFastAppend()
                        .appendFile(Clients.createDataFile(fileName))
                        .commit(),
                task -> new Thread(task).start());
        hold.waitUntilTriggered(1, Clients.TIMEOUT);
    }
}
