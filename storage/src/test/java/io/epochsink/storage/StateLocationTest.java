package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateLocationTest {
    private static final String LEDGER_ENTRY = "s3://state/epochsink-state/table/job/1";
    private final Map<String, String> properties = new HashMap<>(Map.of(
            "s3.endpoint",
            "http://127.0.0.1:1",
            "s3.endpoints",
            "http://127.0.0.1:2",
            "s3.access-key-id",
            "table",
            "s3.secret-access-key",
            "table-key",
            "s3.session-token",
            "table-token",
            "s3.sse.type",
            "kms",
            "s3.sse.key",
            "table-kms",
            "epochsink.state.location",
            "s3://state/"));

    @Test
    void inheritsTheSettingsOfTheTable() {
        assertThat(selectSettings(LEDGER_ENTRY)).isEqualTo(selectSettings("s3://warehouse/file"));
    }

    @Test
    void overrideReplacesItsWholeGroup() {
        properties.putAll(Map.of(
                "epochsink.state.s3.endpoint",
                "http://127.0.0.1:3",
                "epochsink.state.s3.access-key-id",
                "state",
                "epochsink.state.s3.secret-access-key",
                "state-key",
                "epochsink.state.s3.sse.type",
                "s3"));

        S3Settings settings = selectSettings(LEDGER_ENTRY);

        assertThat(settings.staticKeys()).isEqualTo(new S3Settings.AccessKeys("state", "state-key", null));
        assertThat(settings.objectEndpoints()).singleElement().hasToString("http://127.0.0.1:3");
        assertThat(settings.putHeaders().values()).containsExactly("AES256");
    }

    @ParameterizedTest
    @CsvSource({"s3://state/db/_epochsink/table/job/1", "s3://state/table/job/1", "s3://state/epochsink-state-2/1"})
    void existingLedgerInTheSameBucketKeepsItsEndpoint(String location) {
        properties.put("epochsink.state.s3.endpoint", "http://127.0.0.1:3");

        assertThat(selectSettings(location).endpoint()).hasToString("http://127.0.0.1:1");
    }

    @ParameterizedTest
    @CsvSource({
        "location, gs://state",
        "location, relative",
        "locaton, s3://state",
        "s3.access-key-id, without-secret",
        "s3.sse.type, custom"
    })
    void refusesAnInvalidProperty(String name, String value) {
        properties.put("epochsink.state." + name, value);

        assertThatThrownBy(() -> ObjectStorage.create(properties)).hasMessageContaining("epochsink.state.");
    }

    private S3Settings selectSettings(String location) {
        try (S3Clients clients = new S3Clients(properties)) {
            return clients.selectSettings(clients.resolveSettings(List.of()), location);
        }
    }
}
