package io.epochsink.tablesim.catalog;

import io.epochsink.tablesim.control.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.catalog.TableIdentifier;

/** The tables as a replica of the catalog has them, which applies each change {@link #LAG} late. Thread-safe. */
final class LaggingReplica {
    private static final Duration LAG = Duration.ofSeconds(2);

    /** By table, the version that the replica serves, followed by those that it has yet to apply. */
    private final Map<TableIdentifier, List<TableVersion>> versionsByTable = new HashMap<>();

    synchronized void addVersion(TableIdentifier table, TableVersion version) {
        applyDueVersions(table).add(version);
    }

    /** Returns empty if the table has not changed since this process started. */
    synchronized Optional<TableVersion> findVersion(TableIdentifier table) {
        return applyDueVersions(table).stream().findFirst();
    }

    private List<TableVersion> applyDueVersions(TableIdentifier table) {
        List<TableVersion> versions = versionsByTable.computeIfAbsent(table, ignored -> new ArrayList<>());
        long replicaTimeMicros = Simulation.getTimeMicros() - TimeUnit.MICROSECONDS.convert(LAG);
        while (versions.size() > 1 && versions.get(1).pointer().appliedAtMicros() <= replicaTimeMicros) {
            versions.remove(0);
        }
        return versions;
    }
}
