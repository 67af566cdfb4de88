package io.epochsink.tablesim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.tablesim.api.CommitCall;
import io.epochsink.tablesim.api.CommitCall.Outcome;
import io.epochsink.tablesim.api.CommitCondition;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.StoreMode;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends commits as plain HTTP, since Iceberg's client would retry and hide the individual responses. */
@Timeout(120)
class CommitFaultTest {
    private static final String TABLE = "analytics.events";

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path directory;

    private TableSim simulator;
    private TableSimClient control;
    private RESTCatalog catalog;

    @BeforeEach
    void startSimulator() throws IOException {
        simulator = TableSim.start(directory);
        control = simulator.createClient();
        catalog = Clients.openCatalog(simulator.getCatalogProperties());
        Clients.createTable(catalog);
    }

    @AfterEach
    void stopSimulator() throws IOException {
        catalog.close();
        simulator.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {409, 429, 500, 502, 503, 504})
    void appliesAndThenRespondsWithError(int status) {
        control.addFault(Fault.error(Target.COMMIT, status)
                .afterApplying()
                .withRetryAfterSeconds(3)
                .withMaxCount(1));
        HttpResponse<String> response = sendCommit("events", 1).join();
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.headers().firstValue("retry-after")).contains("3");
        assertThat(getSnapshotIds()).containsExactly(1L);
        assertThat(sendCommit("events", 1).join().statusCode())
                .as("a resent request is not deduplicated")
                .isEqualTo(409);
        assertThat(control.getHistory(0)).map(CommitCall::outcome).containsExactly(Outcome.APPLIED, Outcome.CONFLICT);
    }

    @Test
    void appliesAndThenResetsConnection() {
        control.addFault(Fault.reset(Target.COMMIT).afterApplying());
        assertThatThrownBy(sendCommit("events", 1)::join).hasCauseInstanceOf(IOException.class);
        assertThat(getSnapshotIds()).containsExactly(1L);
    }

    @Test
    void respondsWithSuccessWithoutApplying() {
        control.addFault(Fault.skipApply());
        HttpResponse<String> response = sendCommit("events", 7).join();
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.body()).contains("\"current-snapshot-id\":7");
        assertThat(getSnapshotIds()).isEmpty();
        assertThat(control.getHistory(0)).map(CommitCall::outcome).containsExactly(Outcome.FAULTED);
    }

    @Test
    void appliesHeldCommitAfterItsCallerDisconnects() throws Exception {
        var holdBefore = control.addFault(Fault.hold(Target.COMMIT));
        control.addFault(Fault.hold(Target.COMMIT).afterApplying());
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), simulator.getUri().getPort())) {
            String body = createCommitBody(1);
            socket.getOutputStream()
                    .write(("POST /v1/namespaces/analytics/tables/events HTTP/1.1\r\nContent-Length: " + body.length()
                                    + "\r\n\r\n" + body)
                            .getBytes(UTF_8));
            holdBefore.waitUntilTriggered(1, Clients.TIMEOUT);
        }
        assertThat(control.waitForCommit(CommitCondition.IN_FLIGHT, TABLE, Clients.TIMEOUT)
                        .id())
                .isZero();
        assertThatThrownBy(
                        () -> control.waitForCommit(CommitCondition.APPLIED_UNANSWERED, TABLE, Duration.ofMillis(20)))
                .isInstanceOf(TimeoutException.class);
        assertThat(getSnapshotIds()).isEmpty();

        holdBefore.releaseRequests();
        control.waitForCommit(CommitCondition.APPLIED_UNANSWERED, null, Clients.TIMEOUT);
        assertThat(getSnapshotIds()).containsExactly(1L);
    }

    @Test
    void holdsOneTableOnly() throws Exception {
        catalog.createTable(TableIdentifier.of("analytics", "other"), Clients.SCHEMA);
        var outage = control.addFault(Fault.hold(Target.CATALOG).forTable(TABLE));
        CompletableFuture<HttpResponse<String>> held = sendCommit("events", 1);
        outage.waitUntilTriggered(1, Clients.TIMEOUT);
        assertThat(sendCommit("other", 1).join().statusCode()).isEqualTo(200);
        assertThat(held).isNotDone();
        control.clearFaults();
        assertThat(held.join().statusCode()).isEqualTo(200);
    }

    @Test
    void throttlesCommitsAboveRate() {
        control.addFault(Fault.throttle(Target.COMMIT, 0.0001));
        assertThat(sendCommit("events", 1).join().statusCode()).isEqualTo(200);
        assertThat(sendCommit("events", 2).join().statusCode()).isEqualTo(429);
    }

    @Test
    void serializesCallsAndChargesLosersTheirSeededLatency() {
        Latency latency = new Latency(20, 60);
        control.updateSettings(
                settings -> settings.withSeed(5).withMode(StoreMode.SERIALIZED).withCommitLatency(latency));
        IntStream.rangeClosed(1, 8)
                .mapToObj(id -> sendCommit("events", id))
                .toList()
                .forEach(CompletableFuture::join);

        List<CommitCall> calls = control.getHistory(0).stream()
                .sorted(Comparator.comparingLong(CommitCall::startedAtMicros))
                .toList();
        assertThat(calls)
                .hasSize(8)
                .filteredOn(call -> call.outcome() == Outcome.APPLIED)
                .hasSize(1);
        long previousEndMicros = 0;
        for (CommitCall call : calls) {
            assertThat(call.latencyMicros())
                    .isEqualTo(latency.getDraw(5, TABLE, call.callIndex()).latencyMicros());
            assertThat(call.startedAtMicros()).isGreaterThanOrEqualTo(previousEndMicros);
            previousEndMicros = call.startedAtMicros() + call.latencyMicros();
            assertThat(call.repliedAtMicros()).isGreaterThanOrEqualTo(previousEndMicros);
        }
    }

    @Test
    void overlapsCallsInIndependentMode() throws Exception {
        control.updateSettings(settings -> settings.withCommitLatency(Latency.fixed(Duration.ofDays(1_000))));
        CompletableFuture<HttpResponse<String>> slow = sendCommit("events", 1);
        while (control.waitForCommit(CommitCondition.IN_FLIGHT, TABLE, Clients.TIMEOUT)
                        .startedAtMicros()
                == 0) {
            Thread.sleep(1);
        }
        control.updateSettings(settings -> settings.withCommitLatency(Latency.NONE));
        assertThat(sendCommit("events", 2).join().statusCode()).isEqualTo(200);
        assertThat(slow).isNotDone();
    }

    private List<Long> getSnapshotIds() {
        List<Long> ids = new ArrayList<>();
        catalog.loadTable(Clients.TABLE).snapshots().forEach(snapshot -> ids.add(snapshot.snapshotId()));
        return ids;
    }

    private CompletableFuture<HttpResponse<String>> sendCommit(String table, long snapshotId) {
        HttpRequest request = HttpRequest.newBuilder(
                        simulator.getUri().resolve("/v1/namespaces/analytics/tables/" + table))
                .POST(HttpRequest.BodyPublishers.ofString(createCommitBody(snapshotId)))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    }

    /** Returns a request for the first snapshot of a table, so that any two of them conflict. */
    private static String createCommitBody(long snapshotId) {
        return """
                {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": null}],
                 "updates": [
                  {"action": "add-snapshot", "snapshot": {"snapshot-id": %d, "sequence-number": 1, "timestamp-ms": %d,
                   "manifest-list": "s3://warehouse/list.avro", "summary": {"operation": "append"}}},
                  {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(snapshotId, System.currentTimeMillis(), snapshotId);
    }
}
