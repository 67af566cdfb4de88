package io.epochsink.protocol.security;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** A process's certificate and private key, and the CA certificates of its cluster. */
public final class TlsCredentials {
    // The layout of a Kubernetes TLS secret.
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";
    public static final String CA_FILE = "ca.crt";

    private final X509Certificate certificate;
    private final Permissions permissions;
    private final KeyManager keyManager;
    private final X509TrustManager chainVerifier;

    private TlsCredentials(X509Certificate[] chain, PrivateKey key, X509Certificate[] authorities)
            throws GeneralSecurityException, IOException {
        certificate = chain[0];
        permissions = Permissions.fromCertificate(certificate);

        // The stores exist only in memory. JKS, unlike PKCS12, does not spend start-up time on key derivation.
        KeyStore keys = createEmptyStore();
        keys.setKeyEntry("key", key, new char[0], chain);
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keys, new char[0]);
        keyManager = keyManagers.getKeyManagers()[0];

        KeyStore anchors = createEmptyStore();
        for (int index = 0; index < authorities.length; index++) {
            anchors.setCertificateEntry("ca-" + index, authorities[index]);
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(anchors);
        chainVerifier = (X509TrustManager) trustManagers.getTrustManagers()[0];
    }

    /**
     * Reads the PEM files {@value #CERTIFICATE_FILE}, {@value #KEY_FILE} (PKCS #8) and {@value #CA_FILE}.
     *
     * @throws IllegalArgumentException if a file is missing or invalid, or the certificate has expired
     */
    public static TlsCredentials load(Path directory) {
        X509Certificate[] chain = readCertificates(directory.resolve(CERTIFICATE_FILE));
        Instant expiry = chain[0].getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            throw new IllegalArgumentException(
                    "certificate " + directory.resolve(CERTIFICATE_FILE) + " expired at " + expiry);
        }
        try {
            return new TlsCredentials(
                    chain, readPrivateKey(directory.resolve(KEY_FILE)), readCertificates(directory.resolve(CA_FILE)));
        } catch (GeneralSecurityException | IOException error) {
            throw new IllegalArgumentException(
                    "cannot use the TLS credentials in " + directory + ": " + error.getMessage(), error);
        }
    }

    /** Reads one or more PEM certificates. */
    public static X509Certificate[] readCertificates(Path file) {
        X509Certificate[] certificates = readPem(file, "a PEM certificate", CertificateUtils::getX509Certificates);
        if (certificates.length == 0) {
            throw new IllegalArgumentException(file + " holds no certificate");
        }
        return certificates;
    }

    /** Reads an unencrypted PKCS #8 key. */
    public static PrivateKey readPrivateKey(Path file) {
        return readPem(file, "an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)", CertificateUtils::getPrivateKey);
    }

    public Permissions getPermissions() {
        return permissions;
    }

    public Instant getExpiry() {
        return certificate.getNotAfter().toInstant();
    }

    public KeyManager getKeyManager() {
        return keyManager;
    }

    /** Returns a trust manager that accepts coordinators as servers, and as clients the holders of {@code clientRoles}. */
    public X509ExtendedTrustManager createTrustManager(Set<Role> clientRoles) {
        return new RoleTrustManager(chainVerifier, clientRoles);
    }

    private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static <T> T readPem(Path file, String expectedContent, PemParser<T> parser) {
        try (InputStream input = Files.newInputStream(file)) {
            return parser.parse(input);
        } catch (NoSuchFileException error) {
            throw new IllegalArgumentException("TLS file " + file + " does not exist", error);
        } catch (IOException error) {
            throw new IllegalArgumentException("cannot read TLS file " + file + ": " + error, error);
        } catch (GeneralSecurityException | IllegalArgumentException error) {
            // The parser's message is omitted, because it can quote key material.
            throw new IllegalArgumentException("TLS file " + file + " is not " + expectedContent, error);
        }
    }

    private interface PemParser<T> {
        T parse(InputStream input) throws IOException, GeneralSecurityException;
    }
}
