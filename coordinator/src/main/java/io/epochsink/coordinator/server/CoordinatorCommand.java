package io.epochsink.coordinator.server;

import io.epochsink.compaction.CompactionService;
import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.compaction.rewrite.columns.DecodingPageVerifier;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.table.IcebergWarehouse;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code coordinator} command. */
@Command(
        name = "coordinator",
        sortOptions = false,
        description = "Run a coordinator node. On SIGTERM it hands its work to the other nodes, and then exits.")
public final class CoordinatorCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorCommand.class);

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Mixin
    private CoordinatorOptions options = new CoordinatorOptions();

    @Mixin
    private CatalogOptions catalog = new CatalogOptions();

    @Override
    public Integer call() throws IOException {
        ServerConfig config = options.buildConfig();
        CompactionService compaction = new CompactionService();
        IcebergWarehouse warehouse = IcebergWarehouse.open(
                catalog.loadProperties(),
                storage -> compaction.startDispatcher(new LocalRewriteExecutor(storage)),
                DecodingPageVerifier::new);
        // In parallel with the start of the Raft server, because the first commit follows the election at once.
        warehouse.startConnecting();
        Thread warmUp = new Thread(WarmUp::runEpochs, "warm-up");
        warmUp.setDaemon(true);
        warmUp.start();
        CoordinatorServer server = CoordinatorServer.start(config, warehouse, compaction);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
        command.commandLine()
                .getOut()
                .printf("coordinator %s listening on %s%n", config.cluster().nodeId(), config.listenAddress());
        throw server.getFailure().join();
    }

    /** The warehouse stays open: the process is exiting, and calls in flight are settled by the next committer. */
    private static void stopServer(CoordinatorServer server) {
        try (server) {
            if (!server.getFailure().isDone()) {
                server.handOver();
            }
        } catch (IOException | RuntimeException error) {
            LOG.warn("Cannot stop cleanly", error);
        }
    }
}
