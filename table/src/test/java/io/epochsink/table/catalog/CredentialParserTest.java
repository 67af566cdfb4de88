package io.epochsink.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.credentials.TableCredentials;
import io.epochsink.storage.credentials.VendedCredential;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class CredentialParserTest {
    private static final String LOCATION = "s3://lake/db/events";
    private static final long NOW_MILLIS = 1_000_000;

    private final LoadTableResponse.Builder response = LoadTableResponse.builder()
            .withTableMetadata(TableMetadata.newTableMetadata(
                    new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
                    PartitionSpec.unpartitioned(),
                    LOCATION,
                    Map.of("write.data.path", "s3://data/events")));

    @Test
    void longestPrefixWinsAndTheConfigurationCoversTheOtherDirectories() {
        addCredential(LOCATION, createKey("table"));
        addCredential(LOCATION + "/metadata", createKey("metadata"));
        addCredential("gs://lake", Map.of("gcs.oauth2.token", "token"));
        response.addAllConfig(createKey("config"));

        assertThat(findKey("s3a://lake/db/events/file")).isEqualTo("table");
        assertThat(findKey(LOCATION + "/metadata/file")).isEqualTo("metadata");
        assertThat(findKey("s3://data/events/file")).isEqualTo("config");
        assertThat(findKey(LOCATION + "_dead_letters/file")).isEmpty();
    }

    @Test
    void credentialWithoutABucketDoesNotCoverTheLedger() {
        addCredential("s3", createKey("any"));

        assertThat(findKey(LOCATION + "/file")).isEqualTo("any");
        assertThat(findKey("s3://lake/db/_epochsink/file")).isEmpty();
    }

    @Test
    void lifetimeEndsBeforeTheEarliestExpiry() {
        assertThat(parseCredentials().lifetime()).isEqualTo(Duration.ofMinutes(10));
        response.addConfig("expiration-time", Long.toString(NOW_MILLIS + 200_000));
        Map<String, String> key = createKey("table");
        key.put("s3.session-token-expires-at-ms", Long.toString(NOW_MILLIS + 100_000));
        addCredential(LOCATION, key);
        assertThat(parseCredentials().lifetime()).isEqualTo(Duration.ofSeconds(90));
        response.addConfig("expiration-time", Long.toString(Long.MIN_VALUE));
        assertThat(parseCredentials().lifetime()).isZero();
    }

    @Test
    void textHasNoSecret() {
        addCredential(LOCATION, createKey("table"));
        assertThat(parseCredentials().toString()).doesNotContain("secret");
    }

    private static Map<String, String> createKey(String id) {
        return new HashMap<>(
                Map.of("s3.access-key-id", id, "s3.secret-access-key", "secret", "s3.session-token", "secret token"));
    }

    private void addCredential(String prefix, Map<String, String> config) {
        response.addCredential(
                ImmutableCredential.builder().prefix(prefix).config(config).build());
    }

    private TableCredentials parseCredentials() {
        return CredentialParser.parseCredentials(response.build(), NOW_MILLIS);
    }

    private String findKey(String location) {
        return parseCredentials()
                .findCredential(location)
                .map(VendedCredential::accessKeyId)
                .orElse("");
    }
}
