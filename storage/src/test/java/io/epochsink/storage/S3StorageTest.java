package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.tablesim.TableSim;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StorageTest extends ObjectStorageContract {
    private static TableSim simulator;
    private static TableSimClient control;

    @BeforeAll
    static void startSimulator(@TempDir Path directory) throws IOException {
        simulator = TableSim.start(directory);
        control = simulator.createClient();
    }

    @AfterAll
    static void stopSimulator() {
        simulator.close();
    }

    @Override
    Map<String, String> getProperties() {
        Map<String, String> properties = new HashMap<>(simulator.getCatalogProperties());
        properties.remove("client.region");
        return properties;
    }

    @Override
    String getRootLocation() {
        return "s3://warehouse";
    }

    @Test
    void writesAnObjectWithOneRequest() {
        Map<String, Long> before = control.getCounters();
        storage.putObject(prefix + "object", new byte[10]);
        assertThat(control.getCounters())
                .containsEntry("put_requests", before.get("put_requests") + 1)
                .containsEntry("head_requests", before.get("head_requests"));
    }

    @Test
    void retriesTransientErrors() {
        for (Fault fault : List.of(
                Fault.error(Target.STORAGE, 500), Fault.error(Target.STORAGE, 503), Fault.reset(Target.STORAGE))) {
            try (var handle = control.addFault(fault.withMaxCount(2))) {
                storage.putObject(prefix + "object", new byte[] {7});
                assertThat(handle.getTriggerCount()).isEqualTo(2);
            }
            assertThat(storage.getObject(prefix + "object")).containsExactly(7);
            storage.deleteObjects(List.of(prefix + "object"));
        }
    }

    @Test
    void reportsAnErrorThatPersists() {
        for (int status : new int[] {403, 500}) {
            try (var handle = control.addFault(Fault.error(Target.PUT, status))) {
                assertThatThrownBy(() -> storage.putObject(prefix + "object", new byte[1]))
                        .isInstanceOf(UncheckedIOException.class)
                        .hasMessageContaining(prefix + "object")
                        .hasMessageContaining(Integer.toString(status));
                assertThat(handle.getTriggerCount()).isBetween(1L, (long) S3Timeouts.MAX_ATTEMPTS);
            }
        }
    }

    @Test
    void resolvesWhatThePropertiesLeaveOpenThroughTheSdk() {
        Map<String, String> sdkSettings = Map.of(
                "aws.endpointUrlS3", simulator.getUri().toString(),
                "aws.region", "eu-west-1",
                "aws.accessKeyId", "from-the-chain",
                "aws.secretAccessKey", "secret");
        sdkSettings.forEach(System::setProperty);
        try (ObjectStorage unconfigured = ObjectStorage.create(Map.of());
                SdkClients clients = new SdkClients(S3Settings.parseProperties(Map.of()));
                var handle = control.addFault(Fault.error(Target.PUT, 500)
                        .forAccessKey("from-the-chain")
                        .withMaxCount(1))) {
            // Checked before any request, so that a failure cannot send one to Amazon S3.
            assertThat(clients.getRetryingClient()
                            .utilities()
                            .getUrl(request -> request.bucket("warehouse").key("key")))
                    .hasToString(simulator.getUri() + "/warehouse/key");
            unconfigured.putObject(prefix + "object", new byte[] {7});
            assertThat(handle.getTriggerCount()).isEqualTo(1);
        } finally {
            sdkSettings.keySet().forEach(System::clearProperty);
        }
        assertThat(storage.getObject(prefix + "object")).containsExactly(7);
    }
}
