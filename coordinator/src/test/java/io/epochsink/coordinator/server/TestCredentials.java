package io.epochsink.coordinator.server;

import io.epochsink.admin.credentials.CertificateAuthority;
import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TlsCredentials;
import io.epochsink.protocol.security.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** A CA in a temporary directory, which issues credentials on demand. */
final class TestCredentials {
    private final Path directory;
    private final CertificateAuthority authority;
    private int issuedCount;

    TestCredentials(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        authority = CertificateAuthority.create(directory.resolve("ca"));
    }

    Path getCaFile() {
        return directory.resolve("ca").resolve(TlsCredentials.CA_FILE);
    }

    TransportSecurity createSecurity(Role role, String... jobs) throws IOException, GeneralSecurityException {
        return TransportSecurity.loadMutualTls(issueCredentials(Duration.ofHours(1), role, jobs));
    }

    /** A negative {@code validity} gives an expired certificate. */
    Path issueCredentials(Duration validity, Role role, String... jobs) throws IOException, GeneralSecurityException {
        Path output = directory.resolve(role + "-" + issuedCount++);
        authority.issueCredentials(
                output,
                new Permissions(Set.of(role), Set.of(jobs)),
                List.of("127.0.0.1"),
                Instant.now().plus(validity));
        return output;
    }
}
