package io.epochsink.tablesim;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.SizeLatency;
import io.epochsink.tablesim.api.TableSimClient;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Durations are asserted from below only, which a slow machine cannot violate. */
@Timeout(120)
class ReadFaultAndSizeLatencyTest {
    @TempDir
    Path directory;

    private TableSim simulator;
    private TableSimClient control;
    private S3Client s3;

    @BeforeEach
    void startSimulator() throws IOException {
        simulator = TableSim.start(directory);
        control = simulator.createClient();
        s3 = Clients.openS3(simulator.getUri(), "writer");
        putObject("abcdef");
    }

    @AfterEach
    void stopSimulator() {
        s3.close();
        simulator.close();
    }

    @Test
    void delaysTransfersByTheirBytes() {
        control.updateSettings(settings -> settings.withSizeLatency(new SizeLatency(3_000, 0, 0)));

        assertThat(measureMillis(() -> putObject("x".repeat(100_000)))).isGreaterThanOrEqualTo(300);
        assertThat(measureMillis(() -> getObject(s3, null))).isGreaterThanOrEqualTo(300);
    }

    @Test
    void delaysListingsAndDeletionsByTheirKeys() {
        control.updateSettings(settings -> settings.withSizeLatency(new SizeLatency(0, 0, 300)));

        assertThat(measureMillis(() -> s3.listObjectsV2(request -> request.bucket("warehouse"))))
                .isGreaterThanOrEqualTo(300);
        assertThat(measureMillis(() -> s3.deleteObjects(request -> request.bucket("warehouse")
                        .delete(delete -> delete.objects(
                                ObjectIdentifier.builder().key("a").build(),
                                ObjectIdentifier.builder().key("b").build())))))
                .isGreaterThanOrEqualTo(600);
    }

    @Test
    void delaysACommitByTheSizeOfTheMetadata() throws IOException {
        try (var catalog = Clients.openCatalog(simulator.getCatalogProperties())) {
            Table table = Clients.createTable(catalog);
            table.updateProperties().set("padding", "x".repeat(1_000_000)).commit();
            control.updateSettings(settings -> settings.withSizeLatency(new SizeLatency(0, 40, 0)));

            table.updateProperties().set("key", "value").commit();
        }

        assertThat(control.getHistory(1).get(0).latencyMicros()).isBetween(40_000L, 40_100L);
    }

    @Test
    void truncatesOnlyReadsThatReachTheEndOfTheObject() {
        control.addFault(Fault.truncate());

        assertThat(getObject(s3, null)).isEqualTo("abcde");
        assertThat(getObject(s3, "bytes=3-5")).isEqualTo("de");
        assertThat(getObject(s3, "bytes=1-2")).isEqualTo("bc");
    }

    @Test
    void exemptsTheCheckerFromFaultsAndCounters() {
        control.addFault(Fault.truncate());

        try (S3Client checker = Clients.openS3(simulator.getUri(), TableSimClient.CHECKER_ACCESS_KEY)) {
            assertThat(getObject(checker, null)).isEqualTo("abcdef");
        }
        assertThat(control.getCounters()).containsEntry("get_requests", 0L).containsEntry("put_requests", 1L);
    }

    @Test
    void servesAStaleTableUntilTheReplicaHasCaughtUp() throws Exception {
        try (var catalog = Clients.openCatalog(simulator.getCatalogProperties())) {
            Clients.createTable(catalog).updateProperties().set("key", "value").commit();
            control.addFault(Fault.staleLoad());

            while (!catalog.loadTable(Clients.TABLE).properties().containsKey("key")) {
                Thread.sleep(50);
            }
        }

        assertThat(System.currentTimeMillis() - control.getHistory(0).get(0).appliedAtMicros() / 1_000)
                .isGreaterThanOrEqualTo(2_000);
    }

    private void putObject(String text) {
        s3.putObject(request -> request.bucket("warehouse").key("object"), RequestBody.fromString(text));
    }

    private static String getObject(S3Client client, String range) {
        return client.getObjectAsBytes(
                        request -> request.bucket("warehouse").key("object").range(range))
                .asUtf8String();
    }

    private static long measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
