package io.epochsink.storage;

import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.AcquireInitialTokenResponse;
import software.amazon.awssdk.retries.api.RecordSuccessRequest;
import software.amazon.awssdk.retries.api.RecordSuccessResponse;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * The SDK's retry strategy, except that it leaves the retry of a throttled request to a {@link BucketScheduler} that has
 * started it. The synchronous client calls the strategy on the request's thread.
 */
record ThrottlingRetries(RetryStrategy delegate) implements RetryStrategy {
    private static final ThreadLocal<Boolean> IS_SCHEDULED = ThreadLocal.withInitial(() -> false);

    /** Runs {@code request}, which fails at the first response that throttles it. */
    static void runWithoutRetries(Runnable request) {
        IS_SCHEDULED.set(true);
        try {
            request.run();
        } finally {
            IS_SCHEDULED.set(false);
        }
    }

    static boolean isThrottling(Throwable error) {
        return error instanceof SdkServiceException response && response.isThrottlingException();
    }

    @Override
    public AcquireInitialTokenResponse acquireInitialToken(AcquireInitialTokenRequest request) {
        return delegate.acquireInitialToken(request);
    }

    @Override
    public RefreshRetryTokenResponse refreshRetryToken(RefreshRetryTokenRequest request) {
        if (IS_SCHEDULED.get() && isThrottling(request.failure())) {
            throw new TokenAcquisitionFailedException("The bucket's scheduler retries the request", request.failure());
        }
        return delegate.refreshRetryToken(request);
    }

    @Override
    public RecordSuccessResponse recordSuccess(RecordSuccessRequest request) {
        return delegate.recordSuccess(request);
    }

    @Override
    public int maxAttempts() {
        return delegate.maxAttempts();
    }

    /** The SDK rebuilds a strategy that uses its defaults, which would remove this wrapper. */
    @Override
    public boolean useClientDefaults() {
        return false;
    }

    @Override
    public Builder<?, ?> toBuilder() {
        return delegate.toBuilder();
    }
}
