package io.epochsink.cli;

import java.util.List;

/**
 * A command, named by its class so that a process loads only the one that it runs.
 *
 * @param summary the line in the list of commands; empty to hide the command
 */
record CommandEntry(String name, String className, String summary) {
    static final List<CommandEntry> ALL = List.of(
            new CommandEntry(
                    "demo",
                    "io.epochsink.harness.DemoCommand",
                    "Run a local cluster through faults, and verify the table"),
            new CommandEntry(
                    "coordinator", "io.epochsink.coordinator.server.CoordinatorCommand", "Run a coordinator node"),
            new CommandEntry("writer", "io.epochsink.sources.WriterCommand", "Run writers of one or more jobs"),
            new CommandEntry(
                    "compactor",
                    "io.epochsink.compaction.CompactorCommand",
                    "Compact small files on behalf of the coordinators"),
            new CommandEntry("table-sim", "io.epochsink.tablesim.TableSimCommand", "Run the simulated table service"),
            new CommandEntry(
                    "job replay-dead-letters",
                    "io.epochsink.replay.ReplayCommand",
                    "Save the dead letters that now fit"),
            new CommandEntry(
                    "job",
                    "io.epochsink.admin.JobCommand",
                    "Submit, inspect, list, rescale, pause, resume or delete jobs"),
            new CommandEntry(
                    "cluster up", "io.epochsink.harness.ClusterUpCommand", "Start a cluster of local processes"),
            new CommandEntry(
                    "cluster down", "io.epochsink.harness.ClusterDownCommand", "Stop a cluster of local processes"),
            new CommandEntry(
                    "cluster status",
                    "io.epochsink.admin.ClusterStatusCommand",
                    "Show the nodes and jobs of a cluster"),
            new CommandEntry(
                    "table status",
                    "io.epochsink.admin.TableStatusCommand",
                    "Show a table's files, compaction backlog and maintenance"),
            new CommandEntry(
                    "table accept-snapshot",
                    "io.epochsink.admin.AcceptSnapshotCommand",
                    "Continue after another client's snapshot that lacks files"),
            new CommandEntry(
                    "table accept-rollback",
                    "io.epochsink.admin.AcceptRollbackCommand",
                    "Continue without the rows that a rollback has removed"),
            new CommandEntry(
                    "table confirm-replays",
                    "io.epochsink.admin.ConfirmReplaysCommand",
                    "Count unverified replays of dead letters as saved"),
            new CommandEntry("node", "io.epochsink.admin.NodeCommand", "Drain, add or remove a coordinator node"),
            new CommandEntry(
                    "credentials",
                    "io.epochsink.admin.credentials.CredentialsCommand",
                    "Create a CA and certificates for mutual TLS"),
            new CommandEntry("audit", "io.epochsink.table.audit.AuditCommand", "Check a table against its ledger"),
            new CommandEntry(
                    "bench",
                    "io.epochsink.harness.BenchCommand",
                    "Run a scenario with load and faults, and check the result"),
            new CommandEntry(
                    "bench-sources",
                    "io.epochsink.harness.throughput.BenchSourcesCommand",
                    "Measure the events per core of each source type"),
            new CommandEntry("simulate", "io.epochsink.simulation.SimulateCommand", "Run the deterministic simulation"),
            new CommandEntry("bench-part", "io.epochsink.harness.BenchPartCommand", ""));

    List<String> getWords() {
        return List.of(name.split(" "));
    }

    /** Returns false for a test tool in the server package. */
    boolean isInstalled() {
        return CommandEntry.class.getResource("/" + className.replace('.', '/') + ".class") != null;
    }

    boolean matches(List<String> arguments) {
        List<String> words = getWords();
        return arguments.size() >= words.size()
                && arguments.subList(0, words.size()).equals(words);
    }
}
