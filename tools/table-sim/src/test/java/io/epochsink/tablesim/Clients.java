package io.epochsink.tablesim;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Stock Iceberg and AWS clients for the tests. */
final class Clients {
    static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));
    static final TableIdentifier TABLE = TableIdentifier.of("analytics", "events");
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private Clients() {}

    static RESTCatalog openCatalog(Map<String, String> catalogProperties) {
        Map<String, String> properties = new HashMap<>(catalogProperties);
        properties.put("http-client.type", "urlconnection");
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("test", properties);
        return catalog;
    }

    static Table createTable(RESTCatalog catalog) {
        catalog.createNamespace(Namespace.of("analytics"));
        return catalog.createTable(TABLE, SCHEMA);
    }

    static DataFile createDataFile(String name) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("s3://warehouse/data/" + name + ".parquet")
                .withFileSizeInBytes(100)
                .withRecordCount(1)
                .build();
    }

    static S3Client openS3(URI endpoint, String accessKey) {
        return S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, "secret")))
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .overrideConfiguration(configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }
}
