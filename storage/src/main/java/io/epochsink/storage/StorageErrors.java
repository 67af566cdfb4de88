package io.epochsink.storage;

import com.google.common.base.Throwables;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies the exceptions of {@link ObjectStorage}. */
public final class StorageErrors {
    private StorageErrors() {}

    public static boolean isForbidden(Throwable error) {
        return Throwables.getRootCause(error) instanceof S3Exception refusal
                && refusal.statusCode() == HttpStatusCode.FORBIDDEN;
    }
}
