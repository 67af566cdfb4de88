package io.epochsink.protocol.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The client at the other end of a connection.
 *
 * @param expiry when its certificate expires; a handshake checks that only once, so servers check it again
 */
public record Peer(String name, Permissions permissions, Instant expiry) {
    public static final Peer PLAINTEXT = new Peer("a plaintext client", Permissions.UNRESTRICTED, Instant.MAX);
    public static final Peer ANONYMOUS =
            new Peer("a client without a certificate", new Permissions(Set.of(), Set.of()), Instant.MAX);

    public static Peer fromSession(SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            return new Peer(
                    certificate.getSubjectX500Principal().getName(),
                    Permissions.fromCertificate(certificate),
                    certificate.getNotAfter().toInstant());
        } catch (SSLPeerUnverifiedException | CertificateParsingException error) {
            return ANONYMOUS;
        }
    }

    public boolean isExpired(Instant now) {
        return now.isAfter(expiry);
    }
}
