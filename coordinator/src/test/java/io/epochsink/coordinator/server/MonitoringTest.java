package io.epochsink.coordinator.server;

import static io.epochsink.coordinator.server.TestServers.createJobFile;
import static io.epochsink.coordinator.server.TestServers.waitUntil;
import static io.epochsink.coordinator.server.TestStream.createJoin;
import static io.epochsink.protocol.security.TransportSecurity.LOOPBACK_PLAINTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Closer;
import com.sun.security.auth.module.UnixSystem;
import io.epochsink.admin.AdminClient;
import io.epochsink.protocol.EpochStep;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobStatus;
import io.epochsink.table.api.CallOutcome;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP port of a node whose job has saved one epoch, and now lacks the reports of the next. */
class MonitoringTest {
    private static final String MARKUP = "<b id=injected>host</b>";
    private static final Path RULES_FILE = Path.of("../deploy/prometheus/alerts.yaml");

    @TempDir
    static Path directory;

    private static TestServers servers;
    private static TestStream stream;

    @BeforeAll
    static void saveOneEpoch() throws Exception {
        servers = new TestServers(directory, 1);
        AdminClient client = servers.openClient(LOOPBACK_PLAINTEXT);
        client.submitJob(createJobFile("parcels", "columns: {id: long, time: timestamptz}", "event_time_column: time"));
        client.submitJob(createJobFile("billing"));
        client.pauseJob("billing");
        stream = TestStream.open(LOOPBACK_PLAINTEXT.openChannel(servers.getAddress(0)), MARKUP);
        stream.sendMessages(List.of(createJoin("parcels", "w-0"), createJoin("parcels", "w-1")));
        Align align = stream.awaitMessage(CoordinatorMessage::hasAlign).getAlign();
        stream.awaitMessage(message -> message.getProgress().getClosedEpoch() >= 1);
        stream.sendMessages(TestStream.createEmptyReports(align, 1));
        stream.sendMessages(List.of(createJoin("parcels", "w-2")));
        waitUntil(() -> {
            JobStatus status = client.getJobStatus("parcels");
            return status.getSavedEpoch() == 1 && status.getMissingSlicesCount() == 4;
        });
    }

    @AfterAll
    static void stopServer() throws IOException {
        stream.close();
        servers.close();
    }

    @Test
    void servesAJobAsJsonWithNumbersAndDefaults() throws Exception {
        JsonNode job = new ObjectMapper().readTree(fetchBody("/api/jobs/parcels"));

        assertThat(job.get("phase").textValue()).isEqualTo("running");
        assertThat(job.get("saved_epoch").numberValue()).isEqualTo(1);
        assertThat(job.get("saved_row_count").numberValue()).isEqualTo(0);
        assertThat(job.get("saved_through_unix_ms").numberValue()).isEqualTo(50_000);
        assertThat(job.at("/committer/source_time_jobs"))
                .extracting(JsonNode::textValue)
                .contains("billing")
                .doesNotContain("parcels");
        assertThat(job.get("session_count").numberValue()).isEqualTo(2);
        assertThat(job.get("blocked_by").textValue()).contains("Epoch 2 lacks reports", "w-0", "on " + MARKUP);
        assertThat(job.at("/blockers/0/cause").textValue()).isEqualTo("missing_reports");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/api/jobs/missing", "/missing.js", "/%2e%2e/CoordinatorMonitor.class"})
    void answersNotFoundForOtherPaths(String path) throws Exception {
        assertThat(TestHttp.fetchPath(servers.getPorts(0).http(), path).statusCode())
                .isEqualTo(404);
    }

    @Test
    void answersAllOfManyConcurrentRequests() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try (Closer closer = Closer.create()) {
            // A request holds a thread of the server until its headers are complete.
            for (int index = 0; index < 60; index++) {
                Socket socket = closer.register(new Socket(
                        InetAddress.getLoopbackAddress(), servers.getPorts(0).http()));
                socket.getOutputStream().write("GET /api/jobs/parcels HTTP/1.0\r\n".getBytes(StandardCharsets.UTF_8));
                sockets.add(socket);
            }
            assertThat(fetchBody("/healthz")).startsWith("healthy");

            for (Socket socket : sockets) {
                socket.getOutputStream().write("\r\n".getBytes(StandardCharsets.UTF_8));
            }
            for (Socket socket : sockets) {
                assertThat(socket.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .startsWith("HTTP/1.1 200");
            }
        }
    }

    @Test
    void commitCallThatOutlivesItsTableAddsNoSeries() {
        PrometheusRegistry registry = new PrometheusRegistry();
        EventMetrics metrics = new EventMetrics(registry);

        metrics.onCommitCallEnded("db.deleted", new CallOutcome.Throttled(Duration.ZERO), Duration.ofSeconds(1));

        assertThat(registry.scrape())
                .filteredOn(metric -> metric.getMetadata().getName().contains("commit_call"))
                .singleElement()
                .satisfies(metric -> assertThat(metric.getDataPoints()).isEmpty());
    }

    @Test
    void exportsTheStateOfEachJob() throws Exception {
        assertThat(fetchBody("/metrics").lines())
                .contains(
                        "epochsink_node_ready 1.0",
                        "epochsink_job_blocked{cause=\"missing_reports\",job_name=\"parcels\"} 1.0",
                        "epochsink_job_saved_epoch{job_name=\"parcels\"} 1.0",
                        "epochsink_job_saved_through_timestamp_seconds{job_name=\"parcels\"} 50.0",
                        "epochsink_job_source_time_timestamp_seconds{job_name=\"parcels\"} 40.0",
                        "epochsink_job_source_lag_offsets{job_name=\"parcels\"} 6.0",
                        "epochsink_job_missing_slices{job_name=\"parcels\"} 4.0",
                        "epochsink_job_phase{job_name=\"billing\",phase=\"paused\"} 1.0",
                        "epochsink_refusals_total{code=\"no_open_round\",job_name=\"parcels\"} 1.0",
                        "epochsink_epoch_freshness_seconds_count{job_name=\"parcels\"} 1");
    }

    @Test
    void exportsEveryStepOfAnEpoch() throws Exception {
        String table =
                servers.openClient(LOOPBACK_PLAINTEXT).getJobStatus("parcels").getTable();

        assertThat(fetchBody("/metrics").lines())
                .filteredOn(line -> line.startsWith("epochsink_epoch_step_seconds_count"))
                .hasSize(EpochStep.values().length)
                .contains("epochsink_epoch_step_seconds_count{step=\"seen_applied\",table=\"%s\"} 1".formatted(table));
    }

    @Test
    void describesATableAndNamesTheTablesIfItIsUnknown() throws Exception {
        AdminClient client = servers.openClient(LOOPBACK_PLAINTEXT);
        String table = client.getJobStatus("parcels").getTable();

        assertThat(client.getTable(table).getTasksList())
                .extracting(task -> task.getName() + " " + task.getState())
                .containsExactly("expiry on", "compaction on", "orphan-removal on", "ledger-trimming on");
        assertThat(fetchBody("/metrics").lines())
                .contains("epochsink_table_task_state{state=\"on\",table=\"%s\",task=\"expiry\"} 1.0".formatted(table));
        assertThatThrownBy(() -> client.getTable("db.other"))
                .hasMessageContainingAll("no job writes to table 'db.other'", table);
    }

    @Test
    void removesTheSeriesOfADeletedJob() throws Exception {
        AdminClient client = servers.openClient(LOOPBACK_PLAINTEXT);
        client.submitJob(createJobFile("temporary"));
        waitUntil(() -> fetchBody("/metrics").contains("epochsink_rounds_total{job_name=\"temporary\"}"));

        client.deleteJob("temporary");

        waitUntil(() -> !fetchBody("/metrics").contains("temporary"));
        assertThat(fetchBody("/metrics")).contains("epochsink_rounds_total{job_name=\"parcels\"}");
    }

    @Test
    void exportsEveryCoordinatorMetricThatAnAlertUses() throws Exception {
        // Writers export the first kind, and nodes with TLS the second.
        List<String> names = findMatches(RULES_FILE, "epochsink_(?!writer_|certificate_)\\w+");

        assertThat(names).isNotEmpty();
        assertThat(fetchBody("/metrics")).contains(names);
    }

    @Test
    void exportsEveryMetricOfTheDashboard() throws Exception {
        // This cluster has no pool, and its tables are local files.
        List<String> names =
                findMatches(Path.of("../deploy/grafana/epochsink.json"), "epochsink_(?!pool_|upload_)\\w+");

        assertThat(fetchBody("/metrics")).contains(names);
    }

    @Test
    void runbookHasASectionForEveryAlert() throws IOException {
        List<String> headings = findMatches(RULES_FILE, "(?<=alert: )\\w+").stream()
                .map(alert -> "## " + alert)
                .toList();

        assertThat(Files.readAllLines(Path.of("../docs/runbook.md"))).containsAll(headings);
    }

    @Test
    @Tag("external")
    void promtoolAcceptsTheRulesAndTheirTests() throws Exception {
        assertThat(runProgram("promtool", "check", "rules", RULES_FILE.toString()))
                .contains("SUCCESS");
        assertThat(runProgram(
                        "promtool",
                        "test",
                        "rules",
                        RULES_FILE.resolveSibling("alerts-test.yaml").toString()))
                .contains("SUCCESS");
    }

    @Test
    @Tag("external")
    void pageListsTheBlockedJobFirst() throws Exception {
        Document page = renderPage("/");

        assertThat(page.select("#jobs tbody a").eachAttr("href")).containsExactly("#/jobs/parcels", "#/jobs/billing");
        assertThat(page.select("#jobs .badge").eachText()).containsExactly("blocked", "paused");
        assertThat(page.select("#nodes tbody").text()).contains("c0 live leader");
    }

    @Test
    @Tag("external")
    void pageShowsWhatBlocksAJobAndKeepsWritersTextAsText() throws Exception {
        Document page = renderPage("/#/jobs/parcels");

        assertThat(page.select("#blocked-by").text())
                .contains("Epoch 2 lacks reports", "4 slices missing", "UTC are unsaved");
        assertThat(page.select("#freshness polyline")).hasSize(1);
        assertThat(page.select("#timeline .epoch")).hasSize(1);
        assertThat(page.select("#timeline .round-marker")).hasSize(1);
        assertThat(page.select("#writers .cell").eachAttr("class"))
                .containsExactly("cell lagging", "cell lagging", "cell standby");
        assertThat(page.select("#writers .cell").attr("data-tooltip")).contains(MARKUP);
        assertThat(page.select("#injected")).isEmpty();
        assertThat(page.html()).doesNotContain("NaN", "undefined");
    }

    private static String fetchBody(String path) throws Exception {
        return TestHttp.fetchPath(servers.getPorts(0).http(), path).body();
    }

    private static List<String> findMatches(Path file, String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static Document renderPage(String path) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,1000",
                "--virtual-time-budget=2500",
                "--dump-dom",
                "--user-data-dir=" + Files.createTempDirectory(directory, "chromium")));
        if (new UnixSystem().getUid() == 0) {
            // Chromium does not start as root otherwise.
            command.add("--no-sandbox");
        }
        command.add("http://127.0.0.1:" + servers.getPorts(0).http() + path);
        return Jsoup.parse(runProgram(command.toArray(String[]::new)));
    }

    private static String runProgram(String... command) throws Exception {
        Path output = Files.createTempFile(directory, "output", ".txt");
        Path errors = Files.createTempFile(directory, "errors", ".txt");
        Process process = new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start();
        try {
            assertThat(process.waitFor(TestServers.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .as("%s has exited", command[0])
                    .isTrue();
            assertThat(process.exitValue()).as("%s", Files.readString(errors)).isZero();
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }
}
