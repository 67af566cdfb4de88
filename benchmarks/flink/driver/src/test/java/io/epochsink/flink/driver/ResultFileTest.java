package io.epochsink.flink.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.epochsink.harness.util.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultFileTest {
    @Test
    void appendsOneRowPerRunAndLeavesMissingFiguresEmpty(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("results.csv");
        appendReport(file, new RunLabel("rescale", 1, "flink", ""), """
                {"cpu_cores": {"job-manager": 0.5, "task-manager": 2.25, "table-sim": 1, "harness": 1},
                 "freshness_curve_ms": {"99.9": 3623.9},
                 "faults": [{"stall_ms": 4000}, {"stall_ms": 1000}, {"stall_ms": 9000}, {"stall_ms": 2000}]}
                """);
        appendReport(file, new RunLabel("steady", 2, "epochsink", "baseline"), """
                {"overhead_ms": {"p50": 78.2}, "violations": [{}], "faults": [],
                 "events_sent": 100, "events_in_table": 90, "events_dead_lettered": 3}
                """);

        List<Map<String, String>> rows = readRows(file);
        assertThat(rows).hasSize(2);
        assertThat(rows.get(0))
                .containsEntry("system", "flink")
                .containsEntry("cores", "2.75")
                .containsEntry("curve_p99.9_ms", "3624")
                .containsEntry("stall_median_ms", "3000")
                .containsEntry("stall_worst_ms", "9000")
                .containsEntry("overhead_p50_ms", "");
        assertThat(rows.get(1))
                .containsEntry("system", "epochsink-baseline")
                .containsEntry("violations", "1")
                .containsEntry("unsaved_events", "7")
                .containsEntry("overhead_p50_ms", "78")
                .containsEntry("stall_median_ms", "");
    }

    private static void appendReport(Path file, RunLabel label, String report) throws IOException {
        ResultFile.appendResult(file, new RunResult(label, Json.MAPPER.readTree(report)));
    }

    private static List<Map<String, String>> readRows(Path file) throws IOException {
        try (MappingIterator<Map<String, String>> rows = new CsvMapper()
                .readerForMapOf(String.class)
                .with(CsvSchema.emptySchema().withHeader())
                .readValues(file.toFile())) {
            return rows.readAll();
        }
    }
}
