package io.epochsink.storage;

import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;

/**
 * An IAM role whose temporary credentials sign storage requests.
 *
 * @param region of STS; null to use the AWS SDK's region chain
 * @param endpoint of STS; null for Amazon's
 */
record AssumedRole(
        String arn,
        String sessionName,
        @Nullable String externalId,
        @Nullable String region,
        @Nullable URI endpoint) {
    private static final String ENDPOINT = "client.assume-role.endpoint";

    /** Reads the property names of Iceberg and of PyIceberg. Returns null if none names a role. */
    static @Nullable AssumedRole parseProperties(Map<String, String> properties) {
        String arn = findValue(properties, "client.assume-role.arn", "s3.role-arn", "client.role-arn");
        if (arn == null) {
            return null;
        }
        String sessionName = findValue(
                properties, "client.assume-role.session-name", "s3.role-session-name", "client.role-session-name");
        String endpoint = properties.get(ENDPOINT);
        return new AssumedRole(
                arn,
                Objects.requireNonNullElse(sessionName, "epochsink"),
                properties.get("client.assume-role.external-id"),
                findValue(properties, "client.assume-role.region", "s3.region", "client.region"),
                endpoint == null ? null : S3Settings.parseEndpoint(ENDPOINT, endpoint));
    }

    StsClient createStsClient(AwsCredentialsProvider ownCredentials, SdkHttpClient httpClient) {
        var builder = StsClient.builder().httpClient(httpClient).credentialsProvider(ownCredentials);
        if (region != null) {
            builder.region(Region.of(region));
        }
        if (endpoint != null) {
            builder.endpointOverride(endpoint);
        }
        return builder.build();
    }

    /** The provider renews the credentials in the background, minutes before they expire. */
    StsAssumeRoleCredentialsProvider createProvider(StsClient client) {
        return StsAssumeRoleCredentialsProvider.builder()
                .stsClient(client)
                .asyncCredentialUpdateEnabled(true)
                .refreshRequest(request ->
                        request.roleArn(arn).roleSessionName(sessionName).externalId(externalId))
                .build();
    }

    private static @Nullable String findValue(Map<String, String> properties, String... names) {
        return Stream.of(names)
                .map(properties::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
