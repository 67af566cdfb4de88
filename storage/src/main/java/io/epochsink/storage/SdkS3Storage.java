package io.epochsink.storage;

import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** S3 through the AWS SDK, with the SDK's standard retry strategy: exponential backoff, jitter and a retry quota. */
final class SdkS3Storage implements ObjectStorage {
    private static final int MAX_CONNECTIONS = 512;
    private static final int MAX_KEYS_PER_DELETE = 1_000;

    private final S3Settings settings;
    private final S3Client client;

    SdkS3Storage(S3Settings settings, SdkCredentials credentials) {
        this.settings = settings;
        client = callService("create a client for", "S3", () -> createClient(settings, credentials));
    }

    private static S3Client createClient(S3Settings settings, SdkCredentials credentials) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(SdkHttpClients.createBuilder(HttpProxies.readEnvironment())
                        .maxConnections(MAX_CONNECTIONS)
                        .connectionTimeout(S3Timeouts.CONNECT_TIMEOUT)
                        .socketTimeout(S3Timeouts.READ_TIMEOUT)
                        .expectContinueEnabled(false))
                .credentialsProvider(credentials.getProvider())
                .forcePathStyle(settings.pathStyleAccess())
                .crossRegionAccessEnabled(settings.followsRegionRedirects())
                // Many S3-compatible stores lack trailing checksums, so uploads carry Content-MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(
                        override -> override.retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(S3Timeouts.MAX_ATTEMPTS)
                                .build()));
        if (settings.endpoint() != null) {
            builder.endpointOverride(settings.endpoint());
        }
        if (settings.region() != null) {
            builder.region(Region.of(settings.region()));
        }
        return builder.build();
    }

    String getRegion() {
        return client.serviceClientConfiguration().region().id();
    }

    /** Returns the URL to which the SDK would append a key. */
    URI resolveBucketUri(String bucket) {
        String url = callService(
                "resolve the endpoint of",
                bucket,
                () -> client.utilities()
                        .getUrl(request -> request.bucket(bucket).key("key"))
                        .toString());
        return URI.create(url.substring(0, url.lastIndexOf('/') + 1));
    }

    @Override
    public void putObject(String location, byte[] content) {
        S3Location target = S3Location.parseLocation(location);
        PutObjectRequest request = PutObjectRequest.builder()
                .bucket(target.bucket())
                .key(target.key())
                .contentMD5(Md5Utils.md5AsBase64(content))
                .overrideConfiguration(override -> {
                    settings.putHeaders().forEach(override::putHeader);
                    override.apiCallAttemptTimeout(S3Timeouts.getUploadTimeout(content.length));
                })
                .build();
        long startNanos = System.nanoTime();
        PutObjectResponse response;
        try {
            response = callService("write", location, () -> client.putObject(request, createBody(content)));
        } finally {
            UploadLatencies.recordRequest(
                    settings.endpoint() == null
                            ? target.bucket()
                            : settings.endpoint().getHost(),
                    content.length,
                    startNanos);
        }
        // S3 acknowledges a PUT without a body, but the SDK also accepts a page from a proxy or a web console.
        if (response.eTag() == null
                && !response.sdkHttpResponse().matchingHeaders("Content-Length").contains("0")) {
            throw createFailure(
                    "Cannot write " + location + ": the response has a body and no ETag, so it is not from S3");
        }
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return new SdkUpload(client, settings, location);
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        S3Location source = S3Location.parseLocation(location);
        GetObjectRequest request = GetObjectRequest.builder()
                .bucket(source.bucket())
                .key(source.key())
                .range("bytes=" + offset + "-" + (offset + length - 1))
                .build();
        byte[] content = callService("read", location, () -> client.getObject(request, SdkS3Storage::readBody));
        if (content.length != length) {
            throw createFailure(
                    "Cannot read " + location + ": " + request.range() + " returned " + content.length + " bytes");
        }
        return content;
    }

    @Override
    public byte[] getObject(String location) {
        S3Location source = S3Location.parseLocation(location);
        return callService(
                "read",
                location,
                () -> client.getObjectAsBytes(
                                request -> request.bucket(source.bucket()).key(source.key()))
                        .asByteArrayUnsafe());
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        S3Location source = S3Location.parseLocation(location);
        try {
            return OptionalLong.of(callService(
                    "get the size of",
                    location,
                    () -> client.headObject(
                                    request -> request.bucket(source.bucket()).key(source.key()))
                            .contentLength()));
        } catch (NotFoundException e) {
            return OptionalLong.empty();
        } catch (UncheckedIOException e) {
            if (Throwables.getRootCause(e) instanceof S3Exception refusal
                    && refusal.statusCode() == HttpStatusCode.FORBIDDEN) {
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
        var objects = callService(
                "list",
                prefix,
                () -> client.listObjectsV2Paginator(request -> request.bucket(root.bucket())
                                .prefix(root.key())
                                .startAfter(
                                        startAfter.isEmpty()
                                                ? null
                                                : S3Location.parseLocation(startAfter)
                                                        .key()))
                        .contents()
                        .iterator());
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

    private void deleteBatch(String bucket, List<S3Location> objects) {
        List<ObjectIdentifier> keys = objects.stream()
                .map(object -> ObjectIdentifier.builder().key(object.key()).build())
                .toList();
        List<S3Error> errors = callService(
                "delete objects of",
                bucket,
                () -> client.deleteObjects(request -> request.bucket(bucket)
                                .delete(delete -> delete.objects(keys).quiet(true)))
                        .errors());
        if (!errors.isEmpty()) {
            throw createFailure(
                    "Cannot delete " + errors.size() + " objects of " + bucket + ", first " + errors.get(0));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** {@link RequestBody#fromBytes} would copy the content. */
    static RequestBody createBody(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    private static UncheckedIOException createFailure(String message) {
        return new UncheckedIOException(message, new IOException(message));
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
            if (response.contentLength() == null) {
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
