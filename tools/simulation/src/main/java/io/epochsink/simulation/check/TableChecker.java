package io.epochsink.simulation.check;

import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** All checks of one table and its dead-letter table. */
public final class TableChecker {
    /** The checks of how soon deletion stops assume that no load is staler. */
    public static final Duration MAX_REPLICA_LAG = Duration.ofSeconds(4);

    private final TablePair tables;
    private final DeadLetterChecker deadLetters;
    private final RequestChecker requests;
    private final Map<SimulatedTable, DeletionChecker> deletions = new LinkedHashMap<>();

    /** Registers the checks as listeners of {@code tables}. */
    public TableChecker(Scheduler scheduler, TablePair tables, Supplier<ClusterState> clusterState) {
        this.tables = tables;
        deadLetters = new DeadLetterChecker(scheduler, tables);
        tables.deadLetters().addListener(deadLetters);
        requests = new RequestChecker(scheduler, tables.main(), clusterState);
        tables.main().addListener(requests);
        for (SimulatedTable table : tables.listTables()) {
            DeletionChecker checker = new DeletionChecker(scheduler, tables, table, clusterState);
            deletions.put(table, checker);
            table.addListener(checker);
            table.addListener(new CommitChecker(scheduler, table));
        }
    }

    public RequestChecker getRequestChecker() {
        return requests;
    }

    public TablePair getTables() {
        return tables;
    }

    public Optional<String> findUnpublishedDeadLetters() {
        long count = deadLetters.countUnpublished();
        return count == 0
                ? Optional.empty()
                : Optional.of("table " + tables.main().getName() + " has " + count + " unpublished dead letters");
    }

    /** Records the present garbage, and returns for each table what describes the part of it that remains. */
    public List<Supplier<Optional<String>>> recordGarbage() {
        List<Supplier<Optional<String>>> backlogs = new ArrayList<>();
        deletions.forEach(
                (table, checker) -> backlogs.add(new MaintenanceBacklog(tables, table, checker)::findRemainingWork));
        return backlogs;
    }
}
