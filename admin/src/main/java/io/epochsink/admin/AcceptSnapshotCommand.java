package io.epochsink.admin;

import io.epochsink.protocol.v1.TableRequest;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code table accept-snapshot} command. */
@Command(
        name = "accept-snapshot",
        description =
                "Continue committing after another client's snapshot that lacks files. The rows or deletes of those files stay lost; to keep them, roll the table back instead.")
public final class AcceptSnapshotCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table, with its namespace.")
    private String table = "";

    @Parameters(index = "1", paramLabel = "ID", description = "The snapshot that the table's status names.")
    private long snapshotId;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() {
        try (AdminClient client = connection.openForChange()) {
            client.runTableRequest(TableRequest.newBuilder().setTable(table).setAcceptedSnapshotId(snapshotId));
        }
        command.commandLine().getOut().printf("Accepted snapshot %d of table %s%n", snapshotId, table);
        return ExitCode.OK;
    }
}
