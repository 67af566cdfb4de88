package io.epochsink.storage.credentials;

import io.epochsink.protocol.v1.GetCredentialsResponse;
import io.epochsink.protocol.v1.S3Credential;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The credentials that the catalog has vended for one table.
 *
 * @param lifetime how much longer all of them can be used. It is relative, so that no two clocks need to agree.
 */
public record TableCredentials(List<VendedCredential> credentials, Duration lifetime) {
    public TableCredentials {
        credentials = List.copyOf(credentials);
    }

    /** Returns the first of the credentials with the longest prefix of {@code location}. */
    public Optional<VendedCredential> findCredential(String location) {
        return credentials.stream()
                .filter(credential -> credential.coversLocation(location))
                .max(Comparator.comparingInt(credential -> credential.prefix().length()));
    }

    public GetCredentialsResponse toResponse() {
        GetCredentialsResponse.Builder response =
                GetCredentialsResponse.newBuilder().setLifetimeMs(Math.max(0, lifetime.toMillis()));
        credentials.forEach(credential -> response.addCredentials(S3Credential.newBuilder()
                .setPrefix(credential.prefix())
                .setAccessKeyId(credential.accessKeyId())
                .setSecretAccessKey(credential.secretAccessKey())
                .setSessionToken(credential.sessionToken())));
        return response.build();
    }

    static TableCredentials parseResponse(GetCredentialsResponse response) {
        return new TableCredentials(
                response.getCredentialsList().stream()
                        .map(credential -> new VendedCredential(
                                credential.getPrefix(),
                                credential.getAccessKeyId(),
                                credential.getSecretAccessKey(),
                                credential.getSessionToken()))
                        .toList(),
                Duration.ofMillis(response.getLifetimeMs()));
    }

    boolean containsKey(String accessKeyId) {
        return credentials.stream()
                .anyMatch(credential -> credential.accessKeyId().equals(accessKeyId));
    }
}
