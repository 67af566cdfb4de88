package io.epochsink.storage.credentials;

/**
 * An S3 key for the locations that start with {@code prefix}.
 *
 * @param sessionToken empty for a key that needs none
 */
public record VendedCredential(String prefix, String accessKeyId, String secretAccessKey, String sessionToken) {
    public VendedCredential {
        prefix = normalizeScheme(prefix);
    }

    public boolean coversLocation(String location) {
        return normalizeScheme(location).startsWith(prefix);
    }

    public VendedCredential withPrefix(String otherPrefix) {
        return new VendedCredential(otherPrefix, accessKeyId, secretAccessKey, sessionToken);
    }

    @Override
    public String toString() {
        return "VendedCredential[" + prefix + "]";
    }

    private static String normalizeScheme(String location) {
        return location.startsWith("s3a://") || location.startsWith("s3n://")
                ? "s3" + location.substring("s3a".length())
                : location;
    }
}
