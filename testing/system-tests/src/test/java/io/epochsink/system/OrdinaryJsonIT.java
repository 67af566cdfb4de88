package io.epochsink.system;

import static io.epochsink.system.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** JSON as common producers write it, in files that {@code source.pattern} selects. */
class OrdinaryJsonIT {
    private static final String COLUMNS = "columns: {order_id: long, at: timestamptz, note: string, level: int}\n";

    @TempDir
    Path directory;

    @Test
    void savesOrdinaryRecordsAndNamesTheKeyThatOthersNeed() throws Exception {
        writeSourceFiles();
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.startCluster(List.of(
                    "--job=" + writeJob("defaults", COLUMNS + "source: {type: jsonl, path: events}"),
                    "--job=" + writeJob("selected", COLUMNS + """
                            partition_by: ['truncate(100, level)']
                            timestamp_unit: ms
                            source: {type: jsonl, path: events, pattern: '*.{json,json.gz}'}
                            """)));

            assertThat(waitForRows(cluster, "selected", 7))
                    .containsExactlyInAnyOrder(
                            "Record(1, 2027-01-15T08:00:00.123Z, null, null)",
                            "Record(2, 2027-01-07T08:02:11Z, null, null)",
                            "Record(3, 2027-01-07T08:02:11Z, null, null)",
                            "Record(4, null, null, null)",
                            "Record(5, null, {\"a\":1}, null)",
                            "Record(6, null, [1,2], null)",
                            "Record(7, null, null, null)");
            assertThat(waitForRows(cluster, "selected_dead_letters", 1).get(0)).contains("level", "-2147483648");
            assertThat(waitForRows(cluster, "defaults_dead_letters", 1).get(0)).contains("timestamp_unit");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.getJobStatus("defaults")
                                    .path("blocked_by")
                                    .asText())
                            .contains("a.json", "b.json.gz", "source.pattern"));
            writeJob("reserved", "columns: {_file: string}\nsource: {type: jsonl, path: events}");
            assertThatThrownBy(() -> cluster.submitJob("reserved")).hasMessageContaining("_file");
        }
    }

    private void writeSourceFiles() throws IOException {
        Path events = Files.createDirectory(directory.resolve("events"));
        Files.writeString(events.resolve("a.json"), """
                {"order_id": 1, "at": 1800000000123}
                {"order_id": "2", "at": "2027-01-07 08:02:11 UTC"}
                {"ORDER_ID": 3, "at": "2027-01-07T09:02:11+01:00[Europe/Zurich]"}
                {"order_id": 4, "new_key": null}
                {"level": -2147483648}
                """);
        try (var output = new GZIPOutputStream(Files.newOutputStream(events.resolve("b.json.gz")))) {
            output.write("""
                    {"order_id": 5, "note": {"a":1}}
                    {"order_id": 6, "note": [1,2]}
                    \0\0\0\0\7{"order_id": 7}
                    """.getBytes(UTF_8));
        }
        Files.writeString(events.resolve("c.jsonl"), "{\"at\": 1800000000123}\n");
    }

    private Path writeJob(String name, String settings) throws IOException {
        return Files.writeString(
                directory.resolve(name + ".yaml"),
                "name: %s\ntable: test.%s\nwriters: 1\n%s".formatted(name, name, settings));
    }

    private static List<String> waitForRows(TestCluster cluster, String table, int rowCount) {
        return await().atMost(TIMEOUT).until(() -> cluster.readRows(table), rows -> rows.size() == rowCount).stream()
                .map(Object::toString)
                .toList();
    }
}
