package io.epochsink.storage;

import com.google.common.hash.Hashing;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** Spreads the requests for single objects over the equivalent endpoints of {@code s3.endpoints}, by key. */
final class S3Gateways {
    /**
     * @param name the label of its latency metric, or null if the SDK resolves the endpoint from the bucket
     * @param endpointProvider for a request's override configuration; null selects the endpoint of {@code client}
     */
    record Gateway(
            S3Client client,
            @Nullable String name,
            @Nullable S3EndpointProvider endpointProvider) {}

    private final List<Gateway> gateways;

    S3Gateways(S3Settings settings, SdkClients clients) {
        List<URI> endpoints = settings.objectEndpoints();
        // The SDK would send each retry to the same endpoint, so with several endpoints this class retries.
        S3Client client = endpoints.size() > 1 ? clients.getSingleAttemptClient() : clients.getRetryingClient();
        gateways = endpoints.isEmpty()
                ? List.of(new Gateway(client, null, null))
                : endpoints.stream()
                        .map(endpoint -> new Gateway(
                                client,
                                endpoint.getAuthority(),
                                endpoint.equals(settings.endpoint()) ? null : createEndpointProvider(endpoint)))
                        .toList();
    }

    /** Calls {@code request} with the gateway of {@code key}, and with the next one after each transient error. */
    <T> T sendRequest(String key, Function<Gateway, T> request) {
        if (gateways.size() == 1) {
            return request.apply(gateways.get(0));
        }
        long keyHash = Hashing.crc32().hashString(key, StandardCharsets.UTF_8).padToLong();
        for (int attemptIndex = 0; ; attemptIndex++) {
            try {
                return request.apply(gateways.get((int) ((keyHash + attemptIndex) % gateways.size())));
            } catch (SdkException e) {
                if (attemptIndex + 1 == S3Timeouts.MAX_ATTEMPTS
                        || !StorageErrors.isTransient(e)
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(S3Timeouts.drawBackoffNanos(attemptIndex));
            }
        }
    }

    private static S3EndpointProvider createEndpointProvider(URI endpoint) {
        S3EndpointProvider rules = S3EndpointProvider.defaultProvider();
        return parameters -> rules.resolveEndpoint(
                parameters.toBuilder().endpoint(endpoint.toString()).build());
    }
}
