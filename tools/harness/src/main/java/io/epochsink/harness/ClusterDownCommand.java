package io.epochsink.harness;

import io.epochsink.harness.cluster.ClusterProcess;
import io.epochsink.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops a local cluster. */
@Command(description = "Stops the processes of a local cluster, restarted ones too, and keeps its data.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class ClusterDownCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "As given to 'cluster up'.")
    private Path directory;

    @Override
    public Integer call() {
        LocalCluster cluster = LocalCluster.openCluster(directory);
        long runningCount = cluster.getProcesses().stream()
                .filter(ClusterProcess::isRunning)
                .count();
        cluster.stopProcesses();
        System.out.printf("Stopped %d processes.%n", runningCount);
        return 0;
    }
}
