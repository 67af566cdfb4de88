package io.epochsink.protocol.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Verifies a peer's chain against the cluster's CA, and then its role.
 *
 * <p>A server is identified by the role {@link Role#COORDINATOR}, not by its host name: clients learn addresses from
 * the cluster, and trust all its nodes equally. The overloads with a socket or an engine therefore delegate to the ones
 * without, which perform no endpoint identification.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
    private final X509TrustManager chainVerifier;
    private final Set<Role> clientRoles;

    RoleTrustManager(X509TrustManager chainVerifier, Set<Role> clientRoles) {
        this.chainVerifier = chainVerifier;
        this.clientRoles = EnumSet.copyOf(clientRoles);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainVerifier.checkClientTrusted(chain, authType);
        checkRole(chain[0], clientRoles);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainVerifier.checkServerTrusted(chain, authType);
        checkRole(chain[0], Set.of(Role.COORDINATOR));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainVerifier.getAcceptedIssuers();
    }

    private static void checkRole(X509Certificate certificate, Set<Role> expectedRoles) throws CertificateException {
        if (!Permissions.fromCertificate(certificate).hasAnyRole(expectedRoles)) {
            throw new CertificateException("certificate %s has none of the roles %s"
                    .formatted(certificate.getSubjectX500Principal(), expectedRoles));
        }
    }
}
