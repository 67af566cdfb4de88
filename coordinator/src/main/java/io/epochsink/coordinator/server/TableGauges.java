package io.epochsink.coordinator.server;

import static io.epochsink.coordinator.server.StatusGauges.createPoint;

import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.protocol.v1.TaskStatus;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gauges of the tables whose committers run on this node, and of their dead-letter tables. */
final class TableGauges {
    private static final List<String> TASK_STATES = List.of("on", "off", "blocked", "failing");

    private record Gauge(String name, String help, ToLongFunction<TableStatus> reader) {}

    private static final List<Gauge> GAUGES = List.of(
            new Gauge(
                    "live_files", "The data and delete files of the current snapshot.", TableStatus::getLiveFileCount),
            new Gauge("backlog_files", "Files that are due for compaction.", TableStatus::getBacklogFileCount),
            new Gauge(
                    "backlog_age_seconds",
                    "For how long the oldest file has been due for compaction.",
                    table -> table.getBacklogAgeMs() / 1_000),
            new Gauge("snapshots", "The snapshots in the table's metadata.", TableStatus::getSnapshotCount),
            new Gauge(
                    "deleted_files",
                    "The files that orphan removal has deleted in the committer's term.",
                    TableStatus::getDeletedFileCount),
            new Gauge(
                    "unpublished_dead_letters",
                    "Saved dead letters that the dead-letter table does not have yet.",
                    TableStatus::getUnpublishedDeadLetterCount));

    private TableGauges() {}

    static void addGauges(MetricSnapshots.Builder snapshots, List<TableStatus> committers) {
        List<TableStatus> loadedTables = committers.stream()
                .flatMap(table -> Stream.of(table, table.getDeadLetterTable()))
                .filter(table -> table.getTasksCount() > 0)
                .toList();
        // A job can write to another table's dead-letter table, and a repeated label would fail the scrape.
        Collection<TableStatus> tables = loadedTables.stream()
                .collect(Collectors.toMap(TableStatus::getTable, table -> table, (first, second) -> first))
                .values();
        for (Gauge gauge : GAUGES) {
            GaugeSnapshot.Builder snapshot = GaugeSnapshot.builder()
                    .name("epochsink_table_" + gauge.name)
                    .help(gauge.help);
            tables.forEach(table -> snapshot.dataPoint(
                    createPoint((double) gauge.reader.applyAsLong(table), "table", table.getTable())));
            snapshots.metricSnapshot(snapshot.build());
        }
        GaugeSnapshot.Builder states = GaugeSnapshot.builder()
                .name("epochsink_table_task_state")
                .help("1 for the current state of a maintenance task.");
        for (TableStatus table : tables) {
            for (TaskStatus task : table.getTasksList()) {
                TASK_STATES.forEach(state -> states.dataPoint(createPoint(
                        task.getState().equals(state) ? 1 : 0,
                        "table",
                        table.getTable(),
                        "task",
                        task.getName(),
                        "state",
                        state)));
            }
        }
        snapshots.metricSnapshot(states.build());
    }
}
