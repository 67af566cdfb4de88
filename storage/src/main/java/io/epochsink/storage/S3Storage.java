package io.epochsink.storage;

import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.io.ByteStreams;
import io.epochsink.storage.S3Gateways.Gateway;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** S3 through the AWS SDK. */
final class S3Storage implements ObjectStorage {
    private static final int MAX_KEYS_PER_DELETE = 1_000;

    private static final List<String> TRANSIENT_KEY_CODES = List.of("SlowDown", "InternalError", "ServiceUnavailable");

    private final S3Settings settings;
    private final SdkClients clients;
    private final S3Client client;
    private final S3Gateways gateways;
    private final AtomicBoolean isWarm = new AtomicBoolean();
    /** Set once the store has refused a CRC-32 header, and accepted the same request with Content-MD5. */
    private volatile boolean requiresMd5;

    S3Storage(S3Settings settings) {
        this.settings = settings;
        clients = new SdkClients(settings);
        try {
            client = callService("create a client for", "S3", clients::getRetryingClient);
            gateways = new S3Gateways(settings, clients);
        } catch (RuntimeException e) {
            clients.close();
            throw e;
        }
    }

    /** A HEAD loads the SDK's request pipeline, resolves credentials and opens a connection, whatever its status. */
    @Override
    public void warmUp(String location) {
        if (!isWarm.getAndSet(true)) {
            sendHead(location + "warm-up");
        }
    }

    @Override
    public void putObject(String location, byte[] content) {
        S3Location target = S3Location.parseLocation(location);
        PutObjectResponse response = callService(
                "write",
                location,
                () -> gateways.sendRequest(target.key(), gateway -> sendPut(gateway, target, content)));
        requireField(response.eTag(), "ETag", "write", location);
    }

    private PutObjectResponse sendPut(Gateway gateway, S3Location target, byte[] content) {
        PutObjectRequest.Builder request = PutObjectRequest.builder()
                .bucket(target.bucket())
                .key(target.key())
                .overrideConfiguration(override -> {
                    settings.putHeaders().forEach(override::putHeader);
                    override.apiCallAttemptTimeout(S3Timeouts.getUploadTimeout(content.length))
                            .endpointProvider(gateway.endpointProvider());
                });
        long startNanos = System.nanoTime();
        try {
            if (!requiresMd5) {
                try {
                    return gateway.client()
                            .putObject(
                                    request.checksumCRC32(S3Checksums.computeCrc32(content))
                                            .build(),
                                    createBody(content));
                } catch (S3Exception e) {
                    if (!S3Checksums.mayRefuseChecksumHeader(e)) {
                        throw e;
                    }
                }
            }
            request.checksumCRC32(null).contentMD5(Md5Utils.md5AsBase64(content));
            PutObjectResponse response = gateway.client().putObject(request.build(), createBody(content));
            requiresMd5 = true;
            return response;
        } finally {
            UploadLatencies.recordRequest(
                    Objects.requireNonNullElse(gateway.name(), target.bucket()), content.length, startNanos);
        }
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return new SdkUpload(client, settings, location);
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        byte[] content = sendGet(location, range);
        if (content.length != length) {
            throw createFailure("Cannot read " + location + ": " + range + " returned " + content.length + " bytes");
        }
        return content;
    }

    @Override
    public byte[] getObject(String location) {
        return sendGet(location, null);
    }

    private byte[] sendGet(String location, @Nullable String range) {
        S3Location source = S3Location.parseLocation(location);
        return callService(
                "read",
                location,
                () -> gateways.sendRequest(source.key(), gateway -> {
                    GetObjectRequest request = GetObjectRequest.builder()
                            .bucket(source.bucket())
                            .key(source.key())
                            .range(range)
                            .overrideConfiguration(override -> override.endpointProvider(gateway.endpointProvider()))
                            .build();
                    return gateway.client().getObject(request, S3Storage::readBody);
                }));
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        OptionalLong sizeBytes = sendHead(location);
        if (sizeBytes.isPresent()) {
            return sizeBytes;
        }
        // A response to HEAD has no error code, so only a GET tells NoSuchKey from a gateway's 404 or a missing bucket.
        try {
            sendGet(location, "bytes=0-0");
        } catch (NotFoundException e) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(sendHead(location)
                .orElseThrow(() -> createFailure(
                        "Cannot get the size of " + location + ": HEAD returns status 404, but GET finds the object")));
    }

    /** Returns the object's size in bytes, or nothing after status 404. */
    private OptionalLong sendHead(String location) {
        S3Location source = S3Location.parseLocation(location);
        String action = "get the size of";
        try {
            HeadObjectResponse response = callService(
                    action,
                    location,
                    () -> gateways.sendRequest(
                            source.key(),
                            gateway -> gateway.client()
                                    .headObject(request -> request.bucket(source.bucket())
                                            .key(source.key())
                                            .overrideConfiguration(override ->
                                                    override.endpointProvider(gateway.endpointProvider())))));
            requireField(response.eTag(), "ETag", action, location);
            return OptionalLong.of(requireField(response.contentLength(), "Content-Length", action, location));
        } catch (NotFoundException e) {
            return OptionalLong.empty();
        } catch (UncheckedIOException e) {
            if (StorageErrors.isForbidden(e)) {
                throw new UncheckedIOException(
                        e.getMessage() + ". Without s3:ListBucket, a missing object also has this status",
                        e.getCause());
            }
            throw e;
        }
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        S3Location root = S3Location.parseLocation(prefix);
        var pages = callService(
                "list",
                prefix,
                () -> client.listObjectsV2Paginator(request -> request.bucket(root.bucket())
                                .prefix(root.key())
                                .startAfter(
                                        startAfter.isEmpty()
                                                ? null
                                                : S3Location.parseLocation(startAfter)
                                                        .key()))
                        .iterator());
        Iterator<S3Object> objects = Iterators.concat(Iterators.transform(pages, page -> {
            if (requireField(page.isTruncated(), "IsTruncated", "list", prefix)) {
                // The SDK takes a page without a token for the last one.
                requireField(
                        Strings.emptyToNull(page.nextContinuationToken()), "NextContinuationToken", "list", prefix);
            }
            // Hadoop's tools and S3 consoles represent a directory by an empty object.
            return Iterators.filter(
                    page.contents().iterator(), object -> !object.key().endsWith("/"));
        }));
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return callService("list", prefix, objects::hasNext);
            }

            @Override
            public StoredObject next() {
                var object = callService("list", prefix, objects::next);
                return new StoredObject(root.formatLocation(object.key()), object.size(), object.lastModified());
            }
        };
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        locations.stream()
                .map(S3Location::parseLocation)
                .collect(Collectors.groupingBy(S3Location::bucket))
                .forEach((bucket, objects) -> {
                    for (int start = 0; start < objects.size(); start += MAX_KEYS_PER_DELETE) {
                        deleteBatch(
                                bucket, objects.subList(start, Math.min(objects.size(), start + MAX_KEYS_PER_DELETE)));
                    }
                });
    }

    /** S3 counts each key as a write, and throttles single keys in a response with status 200, which the SDK does not retry. */
    private void deleteBatch(String bucket, List<S3Location> objects) {
        List<S3Error> errors =
                sendDelete(bucket, objects.stream().map(S3Location::key).toList());
        for (int attemptIndex = 0; !errors.isEmpty(); attemptIndex++) {
            if (attemptIndex + 1 == S3Timeouts.MAX_ATTEMPTS
                    || !errors.stream().allMatch(error -> TRANSIENT_KEY_CODES.contains(String.valueOf(error.code())))) {
                throw createFailure(
                        "Cannot delete " + errors.size() + " objects of " + bucket + ", first " + errors.get(0));
            }
            LockSupport.parkNanos(S3Timeouts.drawBackoffNanos(attemptIndex));
            errors = sendDelete(bucket, errors.stream().map(S3Error::key).toList());
        }
    }

    private List<S3Error> sendDelete(String bucket, List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        return callService(
                "delete objects of",
                bucket,
                () -> client.deleteObjects(request -> request.bucket(bucket)
                                .delete(delete -> delete.objects(objects).quiet(true)))
                        .errors());
    }

    @Override
    public void close() {
        clients.close();
    }

    /** {@link RequestBody#fromBytes} would copy the content. */
    static RequestBody createBody(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    private static UncheckedIOException createFailure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }

    /** The SDK takes any status 200 for a success, also a gateway's empty response or page. Those lack the fields of S3. */
    static <T> T requireField(@Nullable T value, String fieldName, String action, String location) {
        if (value == null) {
            throw createFailure("Cannot %s %s: the response has no %s, so it is not from S3"
                    .formatted(action, location, fieldName));
        }
        return value;
    }

    static <T> T callService(String action, String location, Supplier<T> call) {
        try {
            return call.get();
        } catch (NoSuchKeyException e) {
            throw new NotFoundException(e, "Cannot %s %s: no such object", action, location);
        } catch (SdkException e) {
            throw new UncheckedIOException(
                    "Cannot " + action + " " + location + ": " + e.getMessage(), new IOException(e));
        }
    }

    /** Allocates the body once. The SDK's {@code getObjectAsBytes} doubles a buffer and then copies it. */
    private static byte[] readBody(GetObjectResponse response, InputStream stream) {
        try {
            if (response.eTag() == null) {
                throw new IOException("it has no ETag, so it is not from S3");
            }
            if (response.contentLength() == null) {
                // The end of the connection, even inside the headers, would otherwise pass for the end of the object.
                if (response.sdkHttpResponse().matchingHeaders("Transfer-Encoding").stream()
                        .noneMatch("chunked"::equalsIgnoreCase)) {
                    throw new IOException("it has neither Content-Length nor chunked encoding");
                }
                return stream.readAllBytes();
            }
            byte[] body = new byte[Math.toIntExact(response.contentLength())];
            ByteStreams.readFully(stream, body);
            return body;
        } catch (IOException e) {
            throw RetryableException.create("Cannot read the response body: " + e.getMessage(), e);
        }
    }
}
