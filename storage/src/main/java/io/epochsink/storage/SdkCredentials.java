package io.epochsink.storage;

import com.google.common.base.Suppliers;
import io.epochsink.storage.S3Settings.AccessKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The configured access keys or else the AWS SDK's default credential chain, and the role that they may assume. */
final class SdkCredentials implements AutoCloseable {
    private final Deque<SdkAutoCloseable> resources = new ArrayDeque<>();
    private final Supplier<AwsCredentialsProvider> provider;

    SdkCredentials(S3Settings settings, SdkHttpClient httpClient) {
        provider = Suppliers.memoize(() -> {
            AwsCredentialsProvider own = createOwnProvider(settings.staticKeys());
            AssumedRole role = settings.role();
            return role == null
                    ? own
                    : registerResource(role.createProvider(registerResource(role.createStsClient(own, httpClient))));
        })::get;
    }

    private AwsCredentialsProvider createOwnProvider(@Nullable AccessKeys keys) {
        if (keys == null) {
            return registerResource(DefaultCredentialsProvider.builder()
                    .asyncCredentialUpdateEnabled(true)
                    .build());
        }
        return StaticCredentialsProvider.create(
                keys.sessionToken() == null
                        ? AwsBasicCredentials.create(keys.accessKeyId(), keys.secretAccessKey())
                        : AwsSessionCredentials.create(
                                keys.accessKeyId(), keys.secretAccessKey(), keys.sessionToken()));
    }

    private synchronized <T extends SdkAutoCloseable> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    AwsCredentialsProvider getProvider() {
        return this::resolveCredentials;
    }

    /** Once a provider of the chain has succeeded, its later failures arrive unwrapped, and would not be retried. */
    private AwsCredentials resolveCredentials() {
        try {
            return provider.get().resolveCredentials();
        } catch (RuntimeException e) {
            throw SdkClientException.create(e.getMessage(), e);
        }
    }

    @Override
    public synchronized void close() {
        resources.forEach(SdkAutoCloseable::close);
    }
}
