package io.epochsink.storage;

import io.epochsink.storage.HttpEndpoint.Response;
import io.epochsink.storage.S3Settings.AccessKeys;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Signed requests to one bucket without the SDK's request pipeline, with retries of transient errors. */
final class DirectBucket implements AutoCloseable {
    private final List<Gateway> gateways;
    private final RequestSigner signer;
    private final Supplier<AccessKeys> credentials;

    private record Gateway(HttpEndpoint endpoint, String pathPrefix) {}

    /** {@code bucketUris} are equivalent, and end with the slash that precedes a key. */
    DirectBucket(List<URI> bucketUris, String region, Supplier<AccessKeys> credentials) {
        gateways = bucketUris.stream()
                .map(uri -> new Gateway(new HttpEndpoint(uri), uri.getRawPath()))
                .toList();
        signer = new RequestSigner(region);
        this.credentials = credentials;
    }

    /** Resolves credentials, loads the cryptographic providers and opens a connection. */
    void warmUp() throws IOException {
        signer.signRequest("PUT", "/", new TreeMap<>(), credentials.get(), Instant.now());
        gateways.get(0).endpoint().connectAhead();
    }

    /** The signed CRC-32, which the store verifies, protects the body at a fraction of the cost of SHA-256. */
    Response putObject(String key, byte[] content, Map<String, String> putHeaders) throws IOException {
        Map<String, String> headers = new TreeMap<>(putHeaders);
        byte[] checksum = ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) computeChecksum(content))
                .array();
        headers.put("x-amz-checksum-crc32", Base64.getEncoder().encodeToString(checksum));
        return sendWithRetries("PUT", key, headers, content);
    }

    Response getObject(String key) throws IOException {
        return sendWithRetries("GET", key, Map.of(), null);
    }

    Response headObject(String key) throws IOException {
        return sendWithRetries("HEAD", key, Map.of(), null);
    }

    @Override
    public void close() {
        gateways.forEach(gateway -> gateway.endpoint().close());
    }

    /** Returns the first response that is not a transient error. Each retry goes to the next gateway. */
    private Response sendWithRetries(String method, String key, Map<String, String> headers, byte @Nullable [] body)
            throws IOException {
        long keyHash = gateways.size() == 1 ? 0 : computeChecksum(key.getBytes(StandardCharsets.UTF_8));
        for (int attempt = 0; ; attempt++) {
            Gateway gateway = gateways.get((int) ((keyHash + attempt) % gateways.size()));
            String path = gateway.pathPrefix().concat(RequestSigner.encodePath(key));
            SortedMap<String, String> signedHeaders = new TreeMap<>(headers);
            signedHeaders.put("host", gateway.endpoint().getHostHeader());
            signer.signRequest(method, path, signedHeaders, credentials.get(), Instant.now());
            try {
                Response response = gateway.endpoint().sendRequest(method, path, signedHeaders, body);
                if (isTransientError(response)) {
                    throw new IOException("HTTP status " + response.status());
                }
                return response;
            } catch (IOException e) {
                if (attempt + 1 == S3Timeouts.MAX_ATTEMPTS) {
                    throw new IOException(
                            e + " from " + gateway.endpoint().getHostHeader() + " after " + (attempt + 1) + " attempts",
                            e);
                }
            }
            sleepNanos(S3Timeouts.drawBackoffNanos(attempt));
        }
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

    private static void sleepNanos(long nanos) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep(nanos);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted before a retry");
        }
    }
}
