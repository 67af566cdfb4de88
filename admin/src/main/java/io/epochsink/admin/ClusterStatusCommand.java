package io.epochsink.admin;

import io.epochsink.monitoring.StatusJson;
import io.epochsink.protocol.v1.ClusterStatus;
import io.epochsink.protocol.v1.JobDetails;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code cluster status} command. */
@Command(name = "status", description = "Show the nodes and jobs of a cluster. It also answers without a quorum.")
public final class ClusterStatusCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    private record Overview(ClusterStatus cluster, List<JobDetails> jobs) {}

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient client = connection.openForQuery()) {
            output.printStatus(
                    command.commandLine().getOut(),
                    () -> fetchOverview(client),
                    overview -> StatusText.formatCluster(overview.cluster, overview.jobs),
                    overview -> StatusJson.convertCluster(overview.cluster, overview.jobs));
        }
        return ExitCode.OK;
    }

    private static Overview fetchOverview(AdminClient client) {
        ClusterStatus cluster = client.getClusterStatus();
        return new Overview(cluster, cluster.getHasQuorum() ? client.listJobs() : List.of());
    }
}
