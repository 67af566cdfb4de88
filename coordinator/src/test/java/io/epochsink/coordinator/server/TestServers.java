package io.epochsink.coordinator.server;

import static org.awaitility.Awaitility.await;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.JobFile;
import io.epochsink.compaction.CompactionService;
import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.ports.PortAllocator;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.table.IcebergWarehouse;
import io.epochsink.tablesim.TableSim;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Coordinator servers in this JVM, on loopback ports, with a simulated table service. */
final class TestServers implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    record Ports(int service, int raft, int http) {}

    final TableSim tableSim;
    private final Path directory;
    private final List<String> extraArguments;
    private final IcebergWarehouse warehouse;
    private final List<Ports> ports = new ArrayList<>();
    private final Map<Integer, CoordinatorServer> servers = new HashMap<>();
    private final List<AdminClient> clients = new ArrayList<>();

    TestServers(Path directory, int nodeCount, String... extraArguments) throws IOException {
        this.directory = directory;
        this.extraArguments = List.of(extraArguments);
        tableSim = TableSim.start(directory.resolve("table-sim"));
        Map<String, String> properties = new HashMap<>(tableSim.getCatalogProperties());
        properties.remove("io-impl");
        warehouse = IcebergWarehouse.open(properties, LocalRewriteExecutor::new);
        for (int index = 0; index < nodeCount; index++) {
            ports.add(reservePorts());
        }
        for (int index = 0; index < nodeCount; index++) {
            startNode(index, "--bootstrap");
        }
    }

    static JobFile createJobFile(String name, String... extraLines) {
        String text = """
                name: %s
                table: test.events
                writers: 2
                source: {type: application, slices: 4}
                """.formatted(name);
        String extraText = String.join("\n", extraLines);
        return JobFile.parse(
                text + (extraText.contains("columns:") ? "" : "columns: {id: long}\n") + extraText, Path.of(""));
    }

    static ServerConfig parseArguments(List<String> arguments) {
        return CommandLine.populateCommand(new CoordinatorOptions(), arguments.toArray(String[]::new))
                .buildConfig();
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).until(condition);
    }

    Ports getPorts(int index) {
        return ports.get(index);
    }

    String getAddress(int index) {
        return "127.0.0.1:" + ports.get(index).service;
    }

    CoordinatorServer getServer(int index) {
        return servers.get(index);
    }

    /** Returns a client of the given nodes, or of all if none is given. */
    AdminClient openClient(TransportSecurity security, int... indexes) {
        IntStream selected = indexes.length > 0 ? IntStream.of(indexes) : IntStream.range(0, ports.size());
        AdminClient client = new AdminClient(selected.mapToObj(this::getAddress).toList(), security, TIMEOUT);
        clients.add(client);
        return client;
    }

    /** Starts a node that is not yet a member, and returns its index. */
    int startAdditionalNode() throws IOException {
        ports.add(reservePorts());
        startNode(ports.size() - 1);
        return ports.size() - 1;
    }

    void stopNode(int index) throws IOException {
        servers.remove(index).close();
    }

    @Override
    public void close() throws IOException {
        clients.forEach(AdminClient::close);
        for (int index : List.copyOf(servers.keySet())) {
            stopNode(index);
        }
        warehouse.close();
        tableSim.close();
    }

    private void startNode(int index, String... nodeArguments) throws IOException {
        String peers = IntStream.range(0, ports.size())
                .mapToObj(peer -> "c" + peer + "=127.0.0.1:" + ports.get(peer).raft)
                .collect(Collectors.joining(","));
        List<String> arguments = new ArrayList<>(List.of(
                "--id=c" + index,
                "--data-directory=" + directory.resolve("c" + index),
                "--listen=" + getAddress(index),
                "--raft-listen=127.0.0.1:" + ports.get(index).raft,
                "--http-listen=127.0.0.1:" + ports.get(index).http,
                "--peers=" + peers,
                // Test streams send no heartbeats, and the machine may be loaded.
                "--session-timeout=10m",
                "--report-timeout=10m",
                "--node-timeout=4s"));
        arguments.addAll(extraArguments);
        arguments.addAll(List.of(nodeArguments));
        servers.put(index, CoordinatorServer.start(parseArguments(arguments), warehouse, new CompactionService()));
    }

    private Ports reservePorts() {
        var allocator = new PortAllocator(directory);
        return new Ports(allocator.getPort("service"), allocator.getPort("raft"), allocator.getPort("http"));
    }
}
