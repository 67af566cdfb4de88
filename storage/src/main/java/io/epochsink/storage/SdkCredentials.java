package io.epochsink.storage;

import io.epochsink.storage.S3Settings.AccessKeys;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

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
        return provider;
    }

    AccessKeys resolveKeys() {
        AwsCredentials credentials =
                SdkS3Storage.callService("get credentials for", "S3", provider::resolveCredentials);
        return new AccessKeys(
                credentials.accessKeyId(),
                credentials.secretAccessKey(),
                credentials instanceof AwsSessionCredentials session ? session.sessionToken() : null);
    }

    @Override
    public void close() {
        if (provider instanceof DefaultCredentialsProvider chain) {
            chain.close();
        }
    }
}
