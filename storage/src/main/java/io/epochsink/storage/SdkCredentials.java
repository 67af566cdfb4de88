package io.epochsink.storage;

import io.epochsink.storage.S3Settings.AccessKeys;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** The configured access keys, or else the AWS SDK's default credential chain, which caches and refreshes. */
final class SdkCredentials implements AutoCloseable {
    private final AwsCredentialsProvider provider;

    SdkCredentials(S3Settings settings) {
        AccessKeys keys = settings.staticKeys();
        if (keys == null) {
            provider = DefaultCredentialsProvider.builder()
                    .asyncCredentialUpdateEnabled(true)
                    .build();
        } else {
            provider = StaticCredentialsProvider.create(
                    keys.sessionToken() == null
                            ? AwsBasicCredentials.create(keys.accessKeyId(), keys.secretAccessKey())
                            : AwsSessionCredentials.create(
                                    keys.accessKeyId(), keys.secretAccessKey(), keys.sessionToken()));
        }
    }

    AwsCredentialsProvider getProvider() {
        return this::resolveCredentials;
    }

    /** Once a provider of the chain has succeeded, its later failures arrive unwrapped, and would not be retried. */
    private AwsCredentials resolveCredentials() {
        try {
            return provider.resolveCredentials();
        } catch (RuntimeException e) {
            throw SdkClientException.create(e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        if (provider instanceof DefaultCredentialsProvider chain) {
            chain.close();
        }
    }
}
