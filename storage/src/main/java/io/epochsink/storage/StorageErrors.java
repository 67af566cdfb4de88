package io.epochsink.storage;

import com.google.common.base.Throwables;
import java.nio.file.AccessDeniedException;
import java.util.Set;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.sts.model.StsException;

/** Classifies the exceptions of {@link ObjectStorage}. */
public final class StorageErrors {
    /** S3 sends these with status 400. */
    private static final Set<String> RETRIABLE_ERROR_CODES =
            Set.of("RequestTimeout", "ExpiredToken", "TokenRefreshRequired");

    private StorageErrors() {}

    public static boolean isForbidden(Throwable error) {
        return Throwables.getRootCause(error) instanceof S3Exception refusal
                && refusal.statusCode() == HttpStatusCode.FORBIDDEN;
    }

    /** Returns whether the store has answered that this process may not use the location, which an outage does not cause. */
    public static boolean isAccessDenied(Throwable error) {
        Throwable cause = Throwables.getRootCause(error);
        return isForbidden(error) || cause instanceof NoSuchBucketException || cause instanceof AccessDeniedException;
    }

    /** Returns whether STS has refused the role that a request needed. */
    public static boolean isRoleDenied(Throwable error) {
        return Throwables.getRootCause(error) instanceof StsException refusal
                && refusal.statusCode() == HttpStatusCode.FORBIDDEN;
    }

    /** As {@link #isAccessDenied}, but also for any other answer that a retry does not change, as for a disabled KMS key or another region. */
    public static boolean isRefused(Throwable error) {
        return isAccessDenied(error)
                || (Throwables.getRootCause(error) instanceof S3Exception response
                        && response.statusCode() >= HttpStatusCode.MOVED_PERMANENTLY
                        && !isTransient(response)
                        && !(response.awsErrorDetails() != null
                                && RETRIABLE_ERROR_CODES.contains(String.valueOf(
                                        response.awsErrorDetails().errorCode()))));
    }

    /** Returns whether an S3 request got no response, a server error, a timeout or throttling. */
    public static boolean isOutage(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> cause instanceof SdkException failure && isTransient(failure));
    }

    static boolean isTransient(SdkException error) {
        return !(error instanceof S3Exception response)
                || response.statusCode() >= HttpStatusCode.INTERNAL_SERVER_ERROR
                || response.statusCode() == HttpStatusCode.REQUEST_TIMEOUT
                || response.isThrottlingException();
    }
}
