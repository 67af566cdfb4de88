package io.epochsink.tablesim.profile;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

/**
 * Gets keys for one table's directory from the STS of the external store, which enforces their scope. STS issues no key for
 * less than 15 minutes, so a condition in the session policy ends each at the stated time.
 */
final class CredentialVendor {
    static final List<String> EXPIRY_PROPERTIES = List.of("s3.session-token-expires-at-ms", "expiration-time");

    private static final Duration MIN_STS_DURATION = Duration.ofMinutes(15);
    private static final String POLICY = """
            {"Version": "2012-10-17", "Statement": [
              {"Effect": "Allow", "Resource": ["arn:aws:s3:::%1$s/%2$s/*"],
               "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"],
               "Condition": {"DateLessThan": {"aws:CurrentTime": "%3$s"}}},
              {"Effect": "Allow", "Resource": ["arn:aws:s3:::%1$s"], "Action": ["s3:ListBucket"],
               "Condition": {"StringLike": {"s3:prefix": "%2$s/*"}, "DateLessThan": {"aws:CurrentTime": "%3$s"}}}]}
            """;

    private record Key(Credentials credentials, Instant expiry) {}

    private final String endpoint;
    private final String region;
    private final Duration lifetime;
    private final StsClient client;
    private final Map<String, Key> keysByLocation = new HashMap<>();

    CredentialVendor(Map<String, String> externalStore, Duration lifetime) {
        if (externalStore.isEmpty()) {
            throw new IllegalArgumentException("A profile that vends credentials requires --external-store");
        }
        this.lifetime = lifetime;
        endpoint = externalStore.getOrDefault("s3.endpoint", "");
        region = externalStore.getOrDefault("s3.region", "us-east-1");
        client = StsClient.builder()
                .httpClientBuilder(Apache5HttpClient.builder())
                .endpointOverride(URI.create(endpoint))
                .region(Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        externalStore.getOrDefault("s3.access-key-id", ""),
                        externalStore.getOrDefault("s3.secret-access-key", ""))))
                .build();
    }

    /** Adds the store's address to the configuration in the response to a load, and returns that configuration. */
    ObjectNode addEndpoint(ObjectNode response) {
        return response.withObjectProperty("config")
                .put("s3.endpoint", endpoint)
                .put("s3.path-style-access", "true")
                .put("client.region", region);
    }

    /** Adds a credential for the table's location to the response to a load, and returns its properties. */
    ObjectNode addCredential(ObjectNode response) {
        String location = response.at("/metadata/location").asText();
        Key key = getKey(location);
        ObjectNode properties = response.putArray("storage-credentials")
                .addObject()
                .put("prefix", location)
                .putObject("config")
                .put("s3.access-key-id", key.credentials().accessKeyId())
                .put("s3.secret-access-key", key.credentials().secretAccessKey())
                .put("s3.session-token", key.credentials().sessionToken());
        EXPIRY_PROPERTIES.forEach(
                name -> properties.put(name, Long.toString(key.expiry().toEpochMilli())));
        return properties;
    }

    /** Both services reuse a key for the first half of its lifetime. */
    private synchronized Key getKey(String location) {
        Key key = keysByLocation.get(location);
        if (key == null || Instant.now().plus(lifetime.dividedBy(2)).isAfter(key.expiry())) {
            String[] bucketAndPath = location.substring("s3://".length()).split("/", 2);
            Instant expiry = Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS);
            key = new Key(
                    client.assumeRole(request -> request.roleArn("arn:aws:iam::123456789012:role/catalog")
                                    .roleSessionName("table-sim")
                                    .durationSeconds((int) Math.max(MIN_STS_DURATION.toSeconds(), lifetime.toSeconds()))
                                    .policy(POLICY.formatted(bucketAndPath[0], bucketAndPath[1], expiry)))
                            .credentials(),
                    expiry);
            keysByLocation.put(location, key);
        }
        return key;
    }
}
