package io.epochsink.storage;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The AWS SDK's clients for one {@link S3Settings}, which share connections, credentials and a timer thread. */
final class SdkClients implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 512;
    /** A new connection follows changes in DNS. */
    private static final Duration CONNECTION_LIFETIME = Duration.ofMinutes(5);

    private final S3Settings settings;
    private final SdkCredentials credentials;
    private final SdkHttpClient httpClient;
    private final ScheduledExecutorService timer = ThreadPools.createTimer("s3-timeout");
    private final Map<Integer, S3Client> clientsByMaxAttempts = new HashMap<>();

    SdkClients(S3Settings settings) {
        this.settings = settings;
        httpClient = SdkHttpClients.createBuilder(HttpProxies.readEnvironment())
                .maxConnections(MAX_CONNECTIONS)
                .connectionTimeout(S3Timeouts.CONNECT_TIMEOUT)
                .socketTimeout(S3Timeouts.READ_TIMEOUT)
                .connectionMaxIdleTime(S3Timeouts.READ_TIMEOUT)
                .connectionTimeToLive(CONNECTION_LIFETIME)
                .expectContinueEnabled(false)
                .build();
        credentials = new SdkCredentials(settings, httpClient);
    }

    /** Returns a client with the SDK's standard retry strategy: exponential backoff with jitter. */
    S3Client getRetryingClient() {
        return getClient(S3Timeouts.MAX_ATTEMPTS);
    }

    S3Client getSingleAttemptClient() {
        return getClient(1);
    }

    private synchronized S3Client getClient(int maxAttempts) {
        return clientsByMaxAttempts.computeIfAbsent(maxAttempts, this::createClient);
    }

    private S3Client createClient(int maxAttempts) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClient(httpClient)
                .credentialsProvider(credentials.getProvider())
                .forcePathStyle(settings.pathStyleAccess())
                .crossRegionAccessEnabled(settings.followsRegionRedirects())
                // Many S3-compatible stores lack trailing checksums, so uploads carry theirs in a header.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create())
                .putAuthScheme(new SignedChecksumAuthScheme())
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(override -> override.scheduledExecutorService(timer)
                        .retryStrategy(new ThrottlingRetries(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(maxAttempts)
                                // All tables would share its quota, so the failures of one would end the retries of the
                                // others.
                                .circuitBreakerEnabled(false)
                                .build())));
        if (settings.endpoint() != null) {
            builder.endpointOverride(settings.endpoint());
        }
        if (settings.region() != null) {
            builder.region(Region.of(settings.region()));
        }
        return builder.build();
    }

    @Override
    public synchronized void close() {
        clientsByMaxAttempts.values().forEach(S3Client::close);
        httpClient.close();
        credentials.close();
        timer.shutdownNow();
    }
}
