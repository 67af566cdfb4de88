package io.epochsink.storage;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import io.epochsink.storage.credentials.CredentialCache;
import io.epochsink.storage.credentials.VendedCredential;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Signs the requests of a client that all tables share with the current credential for one prefix of one table. */
final class VendedS3Client extends DelegatingS3Client {
    private final CredentialCache cache;
    private final String table;
    private final String prefix;

    VendedS3Client(S3Client sharedClient, CredentialCache cache, String table, String prefix) {
        super(sharedClient);
        this.cache = cache;
        this.table = table;
        this.prefix = prefix;
    }

    /** Blocks while {@code cache} has no valid credentials. A failure is an {@link SdkClientException}, and so counts as an outage. */
    static Optional<VendedCredential> findCredential(
            CredentialCache cache, String table, String location, String refusedAccessKeyId) {
        try {
            return cache.getCredentials(table, refusedAccessKeyId).get().findCredential(location);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AbortedException.create("Interrupted while waiting for the credentials of table " + table, e);
        } catch (ExecutionException e) {
            throw SdkClientException.create("The storage credentials of table %s are unavailable: %s"
                    .formatted(table, Throwables.getRootCause(e).getMessage()));
        }
    }

    /** Stores report an expired or revoked credential with either status, and a response to HEAD has no error code. */
    @Override
    protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
        VendedCredential credential = findCredential(cache, table, prefix, "")
                .orElseThrow(() -> SdkClientException.create(
                        "The catalog no longer vends a credential of table " + table + " for " + prefix));
        try {
            return operation.apply(addCredential(request, credential));
        } catch (S3Exception e) {
            if (e.statusCode() != HttpStatusCode.BAD_REQUEST && e.statusCode() != HttpStatusCode.FORBIDDEN) {
                throw e;
            }
            VendedCredential renewed = findCredential(cache, table, prefix, credential.accessKeyId())
                    .filter(candidate -> !candidate.equals(credential))
                    .orElseThrow(() -> e);
            return operation.apply(addCredential(request, renewed));
        }
    }

    @SuppressWarnings("unchecked") // The builder of a request builds the same class.
    private static <T extends S3Request> T addCredential(T request, VendedCredential credential) {
        return (T) request.toBuilder()
                .overrideConfiguration(request.overrideConfiguration()
                        .map(AwsRequestOverrideConfiguration::toBuilder)
                        .orElseGet(AwsRequestOverrideConfiguration::builder)
                        .credentialsProvider(SdkCredentials.createStaticProvider(new S3Settings.AccessKeys(
                                credential.accessKeyId(),
                                credential.secretAccessKey(),
                                Strings.emptyToNull(credential.sessionToken()))))
                        .build())
                .build();
    }
}
