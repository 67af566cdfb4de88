package io.epochsink.admin;

import io.epochsink.monitoring.StatusJson;
import io.epochsink.protocol.v1.PoolOverview;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code pool status} command. */
@Command(
        name = "status",
        description = "Show the load of each process and each job of a pool, and where the writers run.")
public final class PoolStatusCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Parameters(paramLabel = "POOL", arity = "0..1", description = "By default, all pools.")
    private @Nullable String name;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient client = connection.openForQuery()) {
            output.printStatus(
                    command.commandLine().getOut(),
                    () -> fetchPools(client),
                    PoolStatusText::formatPools,
                    StatusJson::convertPools);
        }
        return ExitCode.OK;
    }

    private List<PoolOverview> fetchPools(AdminClient client) {
        List<PoolOverview> pools = client
                .listProcesses(/* includesPools= */ true)
                .orElseThrow(() -> new AdminException(
                        Status.Code.UNIMPLEMENTED,
                        "the node that answered runs release 0.4.0; name an upgraded one in --coordinators"))
                .getPoolsList()
                .stream()
                .filter(pool -> name == null || pool.getName().equals(name))
                .toList();
        if (name != null && pools.isEmpty()) {
            throw new AdminException(Status.Code.NOT_FOUND, "no job and no process names the pool " + name);
        }
        return pools;
    }
}
