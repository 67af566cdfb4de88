package io.epochsink.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * The SDK's Signature Version 4, without the SHA-256 of a body whose CRC-32 or MD5 is in a signed header. The SDK omits that
 * hash only over HTTPS. HotSpot has an intrinsic for SHA-256 only in C2, which coordinators do not use.
 */
final class SignedChecksumAuthScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
    private static final List<String> CHECKSUM_HEADERS = List.of("x-amz-checksum-crc32", "Content-MD5");

    private final AwsV4AuthScheme delegate = AwsV4AuthScheme.create();

    @Override
    public String schemeId() {
        return delegate.schemeId();
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return delegate.identityProvider(providers);
    }

    @Override
    public AwsV4HttpSigner signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        if (request.request().firstMatchingHeader(CHECKSUM_HEADERS).isEmpty()) {
            return delegate.signer().sign(request);
        }
        SignedRequest signed = delegate.signer()
                .sign(request.toBuilder()
                        .payload(null)
                        .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                        .build());
        return signed.toBuilder().payload(request.payload().orElse(null)).build();
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return delegate.signer().signAsync(request);
    }
}
