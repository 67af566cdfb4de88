package io.epochsink.coordinator.server;

import io.epochsink.compaction.CompactionService;
import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.table.IcebergWarehouse;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine;

/** The {@code coordinator} command in this JVM. It is in this package because the server is package-private. */
public final class EmbeddedCoordinator implements AutoCloseable {
    private final IcebergWarehouse warehouse;
    private final CoordinatorServer server;

    public EmbeddedCoordinator(Map<String, String> catalogProperties, String... arguments) throws IOException {
        ServerConfig config =
                CommandLine.populateCommand(new CoordinatorOptions(), arguments).buildConfig();
        warehouse = IcebergWarehouse.open(catalogProperties, LocalRewriteExecutor::new);
        server = CoordinatorServer.start(config, warehouse, new CompactionService());
    }

    /** Stops without a handover. */
    @Override
    public void close() throws IOException {
        server.close();
        warehouse.close();
    }
}
