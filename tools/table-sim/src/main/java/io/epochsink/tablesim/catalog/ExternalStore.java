package io.epochsink.tablesim.catalog;

import java.net.URI;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Another S3 service that holds the tables' files, and so must get the metadata files that the catalog writes. */
public final class ExternalStore implements AutoCloseable {
    private final S3Client client;

    public ExternalStore(Map<String, String> properties) {
        client = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder())
                .endpointOverride(URI.create(getProperty(properties, "s3.endpoint")))
                .forcePathStyle(true)
                .region(Region.of(properties.getOrDefault("s3.region", "us-east-1")))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        getProperty(properties, "s3.access-key-id"), getProperty(properties, "s3.secret-access-key"))))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build();
    }

    /** {@code storeKey} is BUCKET/KEY. */
    void putObject(String storeKey, byte[] content) {
        String[] parts = storeKey.split("/", 2);
        client.putObject(request -> request.bucket(parts[0]).key(parts[1]), RequestBody.fromBytes(content));
    }

    void deleteObject(String storeKey) {
        String[] parts = storeKey.split("/", 2);
        client.deleteObject(request -> request.bucket(parts[0]).key(parts[1]));
    }

    @Override
    public void close() {
        client.close();
    }

    private static String getProperty(Map<String, String> properties, String key) {
        String value = properties.get(key);
        if (value == null) {
            throw new IllegalArgumentException("--external-store lacks " + key);
        }
        return value;
    }
}
