package io.epochsink.coordinator.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.compaction.CompactionService;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.table.IcebergWarehouse;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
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
        IcebergWarehouse warehouse = IcebergWarehouse.open(catalog.loadProperties(), compaction::startDispatcher);
        CoordinatorServer server = CoordinatorServer.start(config, warehouse, compaction);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
        Thread warmUp = new Thread(() -> warmUp(server, warehouse), "warm-up");
        warmUp.setDaemon(true);
        warmUp.start();
        command.commandLine()
                .getOut()
                .printf("coordinator %s listening on %s%n", config.cluster().nodeId(), config.listenAddress());
        throw server.getFailure().join();
    }

    /** Prepares this node to take over a job: its code first, then its connections, once any job has a table. */
    private static void warmUp(CoordinatorServer server, IcebergWarehouse warehouse) {
        WarmUp.runEpochs();
        Optional<JobState> job = server.findAdoptedJob();
        for (; job.isEmpty(); job = server.findAdoptedJob()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
        }
        try {
            warehouse.openConnections(job.get().getSpec().getTable());
        } catch (RuntimeException error) {
            LOG.info("Cannot connect to the catalog ahead of its use: {}", error.toString());
        }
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
