package io.epochsink.storage;

import com.google.common.base.Suppliers;
import io.epochsink.storage.HttpEndpoint.Response;
import io.epochsink.storage.S3Settings.AccessKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S3 with a fast path. PUT and GET go through a {@link DirectBucket}. Everything else goes through the AWS SDK, and so
 * does a request that the store refuses: the SDK either handles the cause, such as clock skew or a special kind of
 * bucket, or reports it. The SDK is loaded only when it is needed. See journal/s3-client.md.
 */
final class S3Storage implements ObjectStorage {
    private static final Logger LOG = LoggerFactory.getLogger(S3Storage.class);
    /** A single refusal may have had a passing cause, such as an expired token. */
    private static final int MAX_CONSECUTIVE_FALLBACKS = 3;
    /** The SDK refreshes credentials minutes before they expire. */
    private static final Duration CREDENTIALS_REUSE_TIME = Duration.ofSeconds(1);

    private static final int MAX_LOOKUP_THREAD_COUNT = 8;

    private final S3Settings settings;
    private final Map<String, DirectBucket> directBuckets = new ConcurrentHashMap<>();
    private final Map<String, Integer> fallbackCounts = new ConcurrentHashMap<>();
    private final Set<String> sdkOnlyBuckets = ConcurrentHashMap.newKeySet();
    /** Resolves host names and credentials, either of which can block. */
    private final ExecutorService lookupThreads = ThreadPools.createElasticPool("s3-lookup", MAX_LOOKUP_THREAD_COUNT);

    private @Nullable HttpConnector connector;
    private @Nullable SdkCredentials sdkCredentials;
    private @Nullable SdkS3Storage sdkStorage;

    S3Storage(S3Settings settings) {
        this.settings = settings;
    }

    @Override
    public void warmUp(String location) {
        DirectBucket bucket = findDirectBucket(S3Location.parseLocation(location));
        if (bucket == null) {
            getSdkStorage();
            return;
        }
        try {
            IoFutures.awaitResult(bucket.warmUp());
        } catch (IOException e) {
            throw convertFailure("connect to", location, e);
        }
    }

    @Override
    public void putObject(String location, byte[] content) {
        S3Location target = S3Location.parseLocation(location);
        DirectBucket bucket = findDirectBucket(target);
        if (bucket == null) {
            getSdkStorage().putObject(location, content);
            return;
        }
        try {
            finishPut(
                    location,
                    content,
                    IoFutures.awaitResult(bucket.putObject(target.key(), content, settings.putHeaders())));
        } catch (IOException e) {
            throw convertFailure("write", location, e);
        }
    }

    @Override
    public CompletableFuture<Void> putObjectAsync(String location, byte[] content, Executor blockingExecutor) {
        S3Location target = S3Location.parseLocation(location);
        // Creating the direct bucket can block, so the first request for a bucket is a blocking one.
        DirectBucket bucket = sdkOnlyBuckets.contains(target.bucket()) ? null : directBuckets.get(target.bucket());
        if (bucket == null) {
            return ObjectStorage.super.putObjectAsync(location, content, blockingExecutor);
        }
        return bucket.putObject(target.key(), content, settings.putHeaders())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof IOException e ? convertFailure("write", location, e) : failure))
                .thenCompose(response -> CompletableFuture.runAsync(
                        () -> finishPut(location, content, response),
                        isStored(response) ? Runnable::run : blockingExecutor));
    }

    /** Blocks only if the direct request did not store the object. */
    private void finishPut(String location, byte[] content, Response response) {
        if (!isStored(response)) {
            getSdkStorage().putObject(location, content);
        }
        recordSuccess(S3Location.parseLocation(location), response);
    }

    /** S3 answers a PUT without a body. A page with status 200 comes from something else, such as a proxy. */
    private static boolean isStored(Response response) {
        return response.status() == HttpStatus.SC_OK && response.body().length == 0;
    }

    @Override
    public byte[] getObject(String location) {
        S3Location source = S3Location.parseLocation(location);
        DirectBucket bucket = findDirectBucket(source);
        if (bucket == null) {
            return getSdkStorage().getObject(location);
        }
        try {
            Response response = IoFutures.awaitResult(bucket.getObject(source.key()));
            if (response.status() == HttpStatus.SC_NOT_FOUND && DirectBucket.hasErrorCode(response, "NoSuchKey")) {
                throw new NotFoundException("Cannot read %s: no such object", location);
            }
            byte[] content = response.status() == HttpStatus.SC_OK
                    ? response.body()
                    : getSdkStorage().getObject(location);
            recordSuccess(source, response);
            return content;
        } catch (IOException e) {
            throw convertFailure("read", location, e);
        }
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        return getSdkStorage().getRange(location, offset, length);
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return getSdkStorage().startUpload(location);
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        S3Location source = S3Location.parseLocation(location);
        DirectBucket bucket = findDirectBucket(source);
        if (bucket == null) {
            return getSdkStorage().getObjectSize(location);
        }
        try {
            Response response = IoFutures.awaitResult(bucket.headObject(source.key()));
            // An error response to HEAD has no body that names its cause, so the SDK interprets it.
            return response.status() == HttpStatus.SC_OK
                            && response.contentLength().isPresent()
                    ? response.contentLength()
                    : getSdkStorage().getObjectSize(location);
        } catch (IOException e) {
            throw convertFailure("get the size of", location, e);
        }
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        return getSdkStorage().listObjects(prefix, startAfter);
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        getSdkStorage().deleteObjects(locations);
    }

    @Override
    public synchronized void close() {
        lookupThreads.shutdown();
        if (connector != null) {
            connector.close();
        }
        if (sdkStorage != null) {
            sdkStorage.close();
        }
        if (sdkCredentials != null) {
            sdkCredentials.close();
        }
    }

    /** Gives up the fast path for a bucket that keeps refusing requests that then succeed through the SDK. */
    private void recordSuccess(S3Location location, Response directResponse) {
        String bucket = location.bucket();
        if (directResponse.status() == HttpStatus.SC_OK) {
            fallbackCounts.remove(bucket);
        } else if (fallbackCounts.merge(bucket, 1, Integer::sum) >= MAX_CONSECUTIVE_FALLBACKS
                && sdkOnlyBuckets.add(bucket)) {
            LOG.info(
                    "Using the AWS SDK for bucket {}, as direct requests get status {}",
                    bucket,
                    directResponse.status());
        }
    }

    private @Nullable DirectBucket findDirectBucket(S3Location location) {
        return settings.usesDirectRequests() && !sdkOnlyBuckets.contains(location.bucket())
                ? directBuckets.computeIfAbsent(location.bucket(), this::createDirectBucket)
                : null;
    }

    /** What the properties leave open, the SDK resolves from its environment, profiles and endpoint rules. */
    private DirectBucket createDirectBucket(String bucket) {
        List<URI> bucketUris =
                settings.pathStyleAccess() && !settings.objectEndpoints().isEmpty()
                        ? settings.objectEndpoints().stream()
                                .map(endpoint -> URI.create(endpoint + "/" + RequestSigner.encodePath(bucket) + "/"))
                                .toList()
                        : List.of(getSdkStorage().resolveBucketUri(bucket));
        String region =
                settings.region() != null ? settings.region() : getSdkStorage().getRegion();
        return new DirectBucket(bucketUris, region, createKeySupplier(), getConnector(), lookupThreads);
    }

    private Supplier<CompletableFuture<AccessKeys>> createKeySupplier() {
        AccessKeys staticKeys = settings.staticKeys();
        if (staticKeys != null) {
            return () -> CompletableFuture.completedFuture(staticKeys);
        }
        SdkCredentials credentials = getSdkCredentials();
        return Suppliers.memoizeWithExpiration(
                () -> IoFutures.callAsync(credentials::resolveKeys, lookupThreads), CREDENTIALS_REUSE_TIME)::get;
    }

    private synchronized HttpConnector getConnector() {
        if (connector == null) {
            connector = new HttpConnector(S3Timeouts.READ_TIMEOUT);
        }
        return connector;
    }

    private synchronized SdkCredentials getSdkCredentials() {
        if (sdkCredentials == null) {
            sdkCredentials = new SdkCredentials(settings);
        }
        return sdkCredentials;
    }

    private synchronized SdkS3Storage getSdkStorage() {
        if (sdkStorage == null) {
            sdkStorage = new SdkS3Storage(settings, getSdkCredentials());
        }
        return sdkStorage;
    }

    private static UncheckedIOException convertFailure(String action, String location, IOException failure) {
        return new UncheckedIOException("Cannot " + action + " " + location + ": " + failure.getMessage(), failure);
    }
}
