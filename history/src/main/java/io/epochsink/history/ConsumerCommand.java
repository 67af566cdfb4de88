package io.epochsink.history;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.table.history.ConsumerRecords;
import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import org.apache.iceberg.SnapshotSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code consumer} commands. They need the catalog and storage, and no coordinator. */
@Command(
        name = "consumer",
        description = "Manages consumers: views of a table's commit log whose first snapshot adds the whole table.")
public final class ConsumerCommand {
    private static final String SKIP_DESCRIPTION =
            "Let streams pass other clients' deletes and overwrites, whose changes they then lack.";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** Added to the interval of the log, for the commit that publishes its first segment. */
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Command(name = "create", description = "Create a consumer. Start its stream within the table's grace period.")
    void createConsumer(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--skip-corrections", description = SKIP_DESCRIPTION) boolean skipsCorrections,
            @Mixin TableOptions options)
            throws InterruptedException {
        try (LogReader reader = options.openReader()) {
            TableLog log = options.readLog(reader);
            long deadlineNanos =
                    System.nanoTime() + log.interval().plus(PUBLICATION_TIMEOUT).toNanos();
            while (!log.hasStartingState()) {
                checkState(
                        System.nanoTime() - deadlineNanos < 0,
                        "The commit log of table %s has no snapshot; the table needs a job, which may be paused",
                        log.name());
                Thread.sleep(POLL_INTERVAL.toMillis());
                log = options.readLog(reader);
            }
            printConsumer(
                    spec.commandLine().getOut(),
                    log.name(),
                    name,
                    new ConsumerCreator(log, reader.getThreads()).createConsumer(name, skipsCorrections));
        }
    }

    @Command(name = "update", description = "Change a consumer. Its streams keep their positions.")
    void updateConsumer(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--skip-corrections",
                            required = true,
                            arity = "0..1",
                            fallbackValue = "true",
                            description = SKIP_DESCRIPTION)
                    boolean skipsCorrections,
            @Mixin TableOptions options) {
        try (LogReader reader = options.openReader()) {
            StoredTable table = options.loadTable(reader);
            ConsumerRecords store = table.getConsumers();
            LogConsumer consumer =
                    store.findConsumer(name).orElseThrow(() -> createMissingError(table.name(), name)).toBuilder()
                            .setSkipsCorrections(skipsCorrections)
                            .build();
            store.writeConsumer(name, consumer);
            printConsumer(spec.commandLine().getOut(), table.name(), name, consumer);
        }
    }

    @Command(name = "list", description = "List the table's consumers and retained states.")
    void listConsumers(@Mixin TableOptions options) {
        try (LogReader reader = options.openReader()) {
            StoredTable table = options.loadTable(reader);
            ConsumerRecords store = table.getConsumers();
            for (String name : store.listNames()) {
                store.findConsumer(name)
                        .ifPresent(
                                consumer -> printConsumer(spec.commandLine().getOut(), table.name(), name, consumer));
            }
        }
    }

    @Command(name = "delete", description = "Delete a consumer, whose streams then fail, or release a retained state.")
    void deleteConsumer(@Parameters(paramLabel = "NAME") String name, @Mixin TableOptions options) {
        try (LogReader reader = options.openReader()) {
            StoredTable table = options.loadTable(reader);
            ConsumerRecords store = table.getConsumers();
            if (!store.deleteConsumer(name)) {
                throw createMissingError(table.name(), name);
            }
        }
    }

    static void printConsumer(PrintWriter output, String tableName, String name, LogConsumer consumer) {
        LogSnapshot first = consumer.getFirstSnapshot();
        String rows = consumer.hasFirstSnapshot()
                ? "the %s rows of %s"
                        .formatted(
                                first.getSummaryOrThrow(SnapshotSummary.TOTAL_RECORDS_PROP),
                                Instant.ofEpochMilli(first.getTimestampUnixMs()))
                : "the empty table";
        String description = consumer.getRetainedUntilUnixMs() > 0
                ? "retains %s until %s".formatted(rows, Instant.ofEpochMilli(consumer.getRetainedUntilUnixMs()))
                : "starts with %s, and %s corrections"
                        .formatted(rows, consumer.getSkipsCorrections() ? "skips" : "stops at");
        output.printf("%s%s%s: %s%n", tableName, TableLog.CONSUMER_SEPARATOR, name, description);
        output.flush();
    }

    private static IllegalArgumentException createMissingError(String tableName, String name) {
        return new IllegalArgumentException("Table %s has no consumer %s".formatted(tableName, name));
    }
}
