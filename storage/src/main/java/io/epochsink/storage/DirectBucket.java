package io.epochsink.storage;

import io.epochsink.runtime.Futures;
import io.epochsink.storage.HttpEndpoint.Request;
import io.epochsink.storage.HttpEndpoint.Response;
import io.epochsink.storage.S3Settings.AccessKeys;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Signed requests to one bucket without the SDK's request pipeline, with retries of transient errors. No method blocks.
 * Futures complete on an I/O thread, and cancelling one ends its retries.
 */
final class DirectBucket {
    private final List<Gateway> gateways;
    private final RequestSigner signer;
    private final Supplier<CompletableFuture<AccessKeys>> credentials;

    private record Gateway(HttpEndpoint endpoint, String pathPrefix) {}

    /** {@code bucketUris} are equivalent, and end with the slash that precedes a key. */
    DirectBucket(
            List<URI> bucketUris,
            String region,
            Supplier<CompletableFuture<AccessKeys>> credentials,
            HttpConnector connector,
            Executor blockingExecutor) {
        gateways = bucketUris.stream()
                .map(uri -> new Gateway(new HttpEndpoint(uri, connector, blockingExecutor), uri.getRawPath()))
                .toList();
        signer = new RequestSigner(region);
        this.credentials = credentials;
    }

    /** Resolves credentials, loads the cryptographic providers and opens a connection. */
    CompletableFuture<Void> warmUp() {
        return credentials.get().thenCompose(keys -> {
            signer.signRequest("PUT", "/", new TreeMap<>(), keys, Instant.now());
            return gateways.get(0).endpoint().connectAhead();
        });
    }

    /** The signed CRC-32, which the store verifies, protects the body at a fraction of the cost of SHA-256. */
    CompletableFuture<Response> putObject(String key, byte[] content, Map<String, String> putHeaders) {
        Map<String, String> headers = new TreeMap<>(putHeaders);
        byte[] checksum = ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) computeChecksum(content))
                .array();
        headers.put("x-amz-checksum-crc32", Base64.getEncoder().encodeToString(checksum));
        return sendWithRetries("PUT", key, headers, content);
    }

    CompletableFuture<Response> getObject(String key) {
        return sendWithRetries("GET", key, Map.of(), null);
    }

    CompletableFuture<Response> headObject(String key) {
        return sendWithRetries("HEAD", key, Map.of(), null);
    }

    /** Completes with the first response that is not a transient error. */
    private CompletableFuture<Response> sendWithRetries(
            String method, String key, Map<String, String> headers, byte @Nullable [] body) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        sendAttempt(new Request(method, key, headers, body), 0, result);
        return result;
    }

    /** The path of {@code request} is a key. Each retry goes to the next gateway. */
    private void sendAttempt(Request request, int attemptIndex, CompletableFuture<Response> result) {
        if (result.isDone()) {
            return;
        }
        long keyHash = gateways.size() == 1 ? 0 : computeChecksum(request.path().getBytes(StandardCharsets.UTF_8));
        Gateway gateway = gateways.get((int) ((keyHash + attemptIndex) % gateways.size()));
        long startNanos = System.nanoTime();
        var unused = credentials
                .get()
                .thenCompose(keys -> gateway.endpoint().sendRequest(signRequest(request, gateway, keys)))
                .whenComplete((response, failure) -> {
                    if (request.body() != null) {
                        UploadLatencies.recordRequest(
                                gateway.endpoint().getHostHeader(), request.body().length, startNanos);
                    }
                    if (failure == null && !isTransientError(response)) {
                        result.complete(response);
                        return;
                    }
                    Throwable cause = failure == null
                            ? new IOException("HTTP status " + response.status())
                            : Futures.unwrapError(failure);
                    if (!(cause instanceof IOException)) {
                        result.completeExceptionally(cause);
                    } else if (attemptIndex + 1 == S3Timeouts.MAX_ATTEMPTS) {
                        result.completeExceptionally(new IOException(
                                cause + " from " + gateway.endpoint().getHostHeader() + " after "
                                        + S3Timeouts.MAX_ATTEMPTS + " attempts",
                                cause));
                    } else {
                        CompletableFuture.delayedExecutor(
                                        S3Timeouts.drawBackoffNanos(attemptIndex), TimeUnit.NANOSECONDS, Runnable::run)
                                .execute(() -> sendAttempt(request, attemptIndex + 1, result));
                    }
                });
    }

    private Request signRequest(Request request, Gateway gateway, AccessKeys keys) {
        String path = gateway.pathPrefix().concat(RequestSigner.encodePath(request.path()));
        SortedMap<String, String> headers = new TreeMap<>(request.headers());
        headers.put("host", gateway.endpoint().getHostHeader());
        signer.signRequest(request.method(), path, headers, keys, Instant.now());
        return new Request(request.method(), path, headers, request.body());
    }

    static boolean hasErrorCode(Response response, String code) {
        return new String(response.body(), StandardCharsets.UTF_8).contains("<Code>" + code + "</Code>");
    }

    private static boolean isTransientError(Response response) {
        return switch (response.status()) {
            case HttpStatus.SC_REQUEST_TIMEOUT,
                    HttpStatus.SC_TOO_MANY_REQUESTS,
                    HttpStatus.SC_INTERNAL_SERVER_ERROR,
                    HttpStatus.SC_BAD_GATEWAY,
                    HttpStatus.SC_SERVICE_UNAVAILABLE,
                    HttpStatus.SC_GATEWAY_TIMEOUT -> true;
            case HttpStatus.SC_BAD_REQUEST ->
                hasErrorCode(response, "RequestTimeout") || hasErrorCode(response, "BadDigest");
            // A hedge can collide with the request that it duplicates.
            case HttpStatus.SC_CONFLICT -> hasErrorCode(response, "OperationAborted");
            default -> false;
        };
    }

    private static long computeChecksum(byte[] bytes) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
