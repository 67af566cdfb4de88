package io.epochsink.system;

import static io.epochsink.system.TestCluster.TIMEOUT;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochsink.harness.util.Json;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New JSON keys under {@code on_unknown_field: add_column}. */
class AddColumnIT {
    private static final int JOB_COUNT = 60;

    @Test
    void writersThatNeedDifferentColumnsAtOnceSaveEachRowOnce(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.addJobSetting("parcels", "on_unknown_field: add_column");
            cluster.startJobs(3, "parcels");
            for (int slice = 0; slice < 3; slice++) {
                cluster.appendRows("parcels", slice, "wider", 10, ", \"grams\": 5, \"own" + slice + "\": true");
            }

            cluster.waitForExactRows("parcels");

            Table table = cluster.getTables().loadTable("test.parcels");
            assertThat(table.schema().columns())
                    .extracting(Types.NestedField::name)
                    .containsExactlyInAnyOrder("value", "grams", "own0", "own1", "own2");
            try (var rows = IcebergGenerics.read(table)
                    .where(Expressions.equal("grams", 5))
                    .build()) {
                assertThat(rows).hasSize(30);
            }
        }
    }

    @Test
    void savesRowsBetweenChangesAndReplaysARecordWhoseColumnWasForbidden(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.addJobSetting("parcels", "on_unknown_field: add_column");
            cluster.startJobs(1, "parcels");
            TableSimClient simulator = cluster.getSimulator();

            // The second key arrives during the change for the first.
            var failure = simulator.addFault(Fault.error(Target.COMMIT, 500).forSubstring("second_key"));
            try (var hold = simulator.addFault(Fault.hold(Target.COMMIT).forSubstring("first_key"))) {
                cluster.appendRows("parcels", 0, "earlier", 1, ", \"first_key\": 1");
                hold.waitUntilTriggered(1, TIMEOUT);
                cluster.appendRows("parcels", 0, "later", 1, ", \"second_key\": 1");
            }
            await().atMost(TIMEOUT).until(() -> cluster.readValues("parcels").contains("earlier-0-0"));

            try (var unused = simulator.addFault(Fault.error(Target.COMMIT, 403).forSubstring("second_key"))) {
                failure.close();
                await().atMost(TIMEOUT)
                        .until(() -> cluster.readRows("parcels_dead_letters").size() == 1);
            }
            assertThat(cluster.replayDeadLetters("parcels", "--type=schema_change_refused"))
                    .contains("Saved 1 dead letters");
            cluster.assertExactRows("parcels");
        }
    }

    @Test
    void jobsOfOneTableAddEachColumnOnceThroughACoordinatorCrash(@TempDir Path directory) throws Exception {
        List<String> arguments = new ArrayList<>();
        for (int index = 0; index < JOB_COUNT; index++) {
            arguments.add("--job=" + writeSharedTableJob(directory, "job" + index));
        }
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startCluster(arguments);
            cluster.getSimulator().updateSettings(settings -> settings.withGetLatency(Latency.NONE));
            waitForRowCount(cluster, JOB_COUNT);
            List<Map<String, Object>> expectedRows = new ArrayList<>();
            try (var hold = cluster.getSimulator()
                    .addFault(
                            Fault.hold(Target.COMMIT).forSubstring("add-schema").withMaxCount(1))) {
                for (long index = 0; index < JOB_COUNT; index++) {
                    String job = "job" + index;
                    Map<String, Object> row = Map.of("value", job, "grams", index, "group" + index % 5, job);
                    Files.writeString(
                            cluster.getSourceFile(job, 0), Json.MAPPER.writeValueAsString(row) + "\n", APPEND);
                    expectedRows.addAll(List.of(Map.of("value", job), row));
                }
                hold.waitUntilTriggered(1, TIMEOUT);
                cluster.killProcess("c0");
                hold.releaseRequests();
            }
            cluster.restartProcess("c0");

            waitForRowCount(cluster, expectedRows.size());

            assertThat(cluster.readRows("shared"))
                    .map(AddColumnIT::getNonNullValues)
                    .containsExactlyInAnyOrderElementsOf(expectedRows);
            Schema schema = cluster.getTables().loadTable("test.shared").schema();
            assertThat(schema.columns()).hasSize(7).hasSize(schema.highestFieldId());
            cluster.auditTable("shared");
        }
    }

    private static void waitForRowCount(TestCluster cluster, int rowCount) {
        await().atMost(TIMEOUT)
                .until(
                        () -> cluster.getTables().loadTable("test.shared").currentSnapshot(),
                        snapshot -> snapshot != null
                                && Long.parseLong(snapshot.summary().get("total-records")) >= rowCount);
    }

    private static Path writeSharedTableJob(Path directory, String job) throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve(job)).resolve("0.jsonl"), "{\"value\": \"" + job + "\"}\n");
        return Files.writeString(directory.resolve(job + ".yaml"), """
                name: %s
                table: test.shared
                columns: {value: string}
                writers: 1
                on_unknown_field: add_column
                source: {type: jsonl, path: %s}
                """.formatted(job, job));
    }

    private static Map<String, Object> getNonNullValues(Record row) {
        return row.struct().fields().stream()
                .map(Types.NestedField::name)
                .filter(name -> row.getField(name) != null)
                .collect(Collectors.toMap(name -> name, row::getField));
    }
}
