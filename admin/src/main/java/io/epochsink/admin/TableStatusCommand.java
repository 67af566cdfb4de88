package io.epochsink.admin;

import io.epochsink.monitoring.StatusJson;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code table status} command. */
@Command(name = "status", description = "Show a table's completeness, files, compaction backlog, history and cleanup.")
public final class TableStatusCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Parameters(paramLabel = "TABLE", description = "The table of a job, or its dead-letter table.")
    private String table = "";

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient client = connection.openForQuery()) {
            output.printStatus(
                    command.commandLine().getOut(),
                    () -> client.getTable(table),
                    TableStatusText::formatTable,
                    StatusJson::convertTable);
        }
        return ExitCode.OK;
    }
}
