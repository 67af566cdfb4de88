package io.epochsink.admin;

import io.epochsink.protocol.security.Addresses;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code node} commands. */
@Command(name = "node", description = "Administer coordinator nodes.")
public final class NodeCommand {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    @Command(name = "drain", description = "Move a node's jobs and committers to other nodes, until it restarts.")
    void drainNode(@Parameters(paramLabel = "ID") String nodeId, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.setDraining(nodeId, true);
            getOut().printf("Node %s is draining: it has work only while no other node can take it.%n", nodeId);
        }
    }

    @Command(name = "undrain", description = "Let a drained node take jobs and committers again.")
    void undrainNode(@Parameters(paramLabel = "ID") String nodeId, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.setDraining(nodeId, false);
            getOut().printf("Node %s takes work again.%n", nodeId);
        }
    }

    @Command(name = "add", description = "Add a node that runs without --bootstrap, or change a node's role.")
    void addNode(
            @Parameters(paramLabel = "ID") String nodeId,
            @Option(
                            names = "--raft-address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description = "Where the other nodes reach its Raft port.")
                    String raftAddress,
            @Option(names = "--listener", description = "The node runs jobs, but does not vote.") boolean listener,
            @Mixin ConnectionOptions connection) {
        Addresses.parse(raftAddress);
        try (AdminClient client = connection.openForChange()) {
            client.addNode(nodeId, raftAddress, listener);
            getOut().printf("Node %s is a %s.%n", nodeId, listener ? "listener" : "voter");
        }
    }

    @Command(name = "remove", description = "Remove a node from the cluster, whether it is running or not.")
    void removeNode(@Parameters(paramLabel = "ID") String nodeId, @Mixin ConnectionOptions connection) {
        try (AdminClient client = connection.openForChange()) {
            client.removeNode(nodeId);
            getOut().printf("Node %s is not a member any more.%n", nodeId);
        }
    }

    private PrintWriter getOut() {
        return command.commandLine().getOut();
    }
}
