package io.epochsink.storage;

import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The S3 properties of Iceberg and PyIceberg that this package applies.
 *
 * @param endpoint null for Amazon S3
 * @param objectEndpoints equivalent endpoints over which requests for single objects are spread by key; empty for Amazon S3
 * @param region null to use the AWS SDK's region chain
 * @param staticKeys null to use the AWS SDK's credential chain
 * @param role null to sign requests with those credentials themselves
 * @param putHeaders the encryption, access control and storage class headers of every PUT
 */
record S3Settings(
        @Nullable URI endpoint,
        List<URI> objectEndpoints,
        @Nullable String region,
        boolean pathStyleAccess,
        boolean followsRegionRedirects,
        boolean allowsDeletion,
        @Nullable AccessKeys staticKeys,
        @Nullable AssumedRole role,
        Map<String, String> putHeaders) {
    static final String DELETE_ENABLED = "s3.delete-enabled";

    private static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";

    record AccessKeys(
            String accessKeyId,
            String secretAccessKey,
            @Nullable String sessionToken) {
        @Override
        public String toString() {
            return "AccessKeys[" + accessKeyId + "]";
        }
    }

    static S3Settings parseProperties(Map<String, String> properties) {
        UnsupportedProperties.checkProperties(properties);
        String endpointText = properties.get("s3.endpoint");
        URI endpoint = endpointText == null ? null : parseEndpoint("s3.endpoint", endpointText);
        String endpointList = properties.get("s3.endpoints");
        if (endpointList != null && endpoint == null) {
            throw new IllegalArgumentException("s3.endpoints requires s3.endpoint");
        }
        return new S3Settings(
                endpoint,
                endpointList == null
                        ? Stream.ofNullable(endpoint).toList()
                        : Stream.of(endpointList.split(",", -1))
                                .map(text -> parseEndpoint("s3.endpoints", text.strip()))
                                .toList(),
                properties.getOrDefault("s3.region", properties.get("client.region")),
                // As in PyIceberg, a custom endpoint is addressed by path unless the user says otherwise.
                parseBoolean(properties, "s3.path-style-access", endpoint != null),
                parseBoolean(properties, "s3.cross-region-access-enabled", false),
                parseBoolean(properties, DELETE_ENABLED, true),
                parseAccessKeys(properties),
                AssumedRole.parseProperties(properties),
                createPutHeaders(properties));
    }

    static URI parseEndpoint(String name, String text) {
        URI endpoint = URI.create(text.replaceAll("/+$", ""));
        if (endpoint.getHost() == null || !List.of("http", "https").contains(String.valueOf(endpoint.getScheme()))) {
            throw new IllegalArgumentException(name + " must be an http or https URL, but is " + text);
        }
        return endpoint;
    }

    private static boolean parseBoolean(Map<String, String> properties, String name, boolean defaultValue) {
        String text = properties.getOrDefault(name, Boolean.toString(defaultValue));
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException(name + " must be true or false, but is " + text);
        };
    }

    private static @Nullable AccessKeys parseAccessKeys(Map<String, String> properties) {
        String accessKeyId = properties.get("s3.access-key-id");
        String secretAccessKey = properties.get("s3.secret-access-key");
        if (accessKeyId == null && secretAccessKey == null) {
            return null;
        }
        if (accessKeyId == null || secretAccessKey == null) {
            throw new IllegalArgumentException("s3.access-key-id and s3.secret-access-key must be set together");
        }
        return new AccessKeys(accessKeyId, secretAccessKey, properties.get("s3.session-token"));
    }

    private static Map<String, String> createPutHeaders(Map<String, String> properties) {
        Map<String, String> headers = new LinkedHashMap<>();
        String encryption = properties.getOrDefault("s3.sse.type", "none").toLowerCase(Locale.ROOT);
        if (properties.containsKey("s3.sse.key") && List.of("none", "s3").contains(encryption)) {
            throw new IllegalArgumentException(
                    "s3.sse.key requires s3.sse.type kms or dsse-kms, but that is " + encryption);
        }
        switch (encryption) {
            case "none" -> {}
            case "s3" -> headers.put(ENCRYPTION_HEADER, "AES256");
            case "kms", "dsse-kms" -> {
                headers.put(ENCRYPTION_HEADER, encryption.equals("kms") ? "aws:kms" : "aws:kms:dsse");
                copyProperty(properties, "s3.sse.key", headers, ENCRYPTION_HEADER + "-aws-kms-key-id");
            }
            default ->
                throw new IllegalArgumentException(
                        "s3.sse.type must be none, s3, kms or dsse-kms, but is " + encryption);
        }
        copyProperty(properties, "s3.acl", headers, "x-amz-acl");
        copyProperty(properties, "s3.write.storage-class", headers, "x-amz-storage-class");
        return headers;
    }

    private static void copyProperty(
            Map<String, String> properties, String name, Map<String, String> headers, String header) {
        String value = properties.get(name);
        if (value != null) {
            headers.put(header, value);
        }
    }
}
