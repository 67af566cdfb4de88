package io.epochsink.admin.credentials;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's CA, kept in a directory. It issues ECDSA P-256 certificates, and never overwrites a file. */
public final class CertificateAuthority {
    /** Every certificate has this DNS name, so that one Prometheus {@code server_name} verifies every process. */
    public static final String COMMON_HOST_NAME = "epochsink";

    private static final String CA_KEY_FILE = "ca.key";
    private static final Duration CA_VALIDITY = Duration.ofDays(3650);
    /** A certificate is valid from this long before it is issued, because clocks differ. */
    private static final Duration CLOCK_SKEW = Duration.ofHours(1);

    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509Certificate certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509Certificate certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Creates a CA and stores it in {@code directory}. */
    public static CertificateAuthority create(Path directory) throws IOException, GeneralSecurityException {
        prepareDirectory(directory, List.of(CA_KEY_FILE, TlsCredentials.CA_FILE));
        KeyPair keys = generateKeyPair();
        X500Name name = createName("epochsink CA " + UUID.randomUUID());
        X509v3CertificateBuilder builder = createBuilder(
                        name, name, keys.getPublic(), Instant.now().plus(CA_VALIDITY))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writeKey(directory.resolve(CA_KEY_FILE), keys.getPrivate());
        writeCertificate(directory.resolve(TlsCredentials.CA_FILE), signCertificate(builder, keys.getPrivate()));
        return load(directory);
    }

    public static CertificateAuthority load(Path directory) {
        return new CertificateAuthority(
                TlsCredentials.readCertificates(directory.resolve(TlsCredentials.CA_FILE))[0],
                TlsCredentials.readPrivateKey(directory.resolve(CA_KEY_FILE)));
    }

    /**
     * Writes new credentials to {@code directory}, in the layout that {@link TlsCredentials#load} reads. The directory's
     * name becomes the certificate's common name, which logs show.
     *
     * @param hosts the names and IP addresses at which browsers reach the holder; epochsink's own clients need none
     */
    public void issueCredentials(Path directory, Permissions permissions, List<String> hosts, Instant expiry)
            throws IOException, GeneralSecurityException {
        Instant caExpiry = certificate.getNotAfter().toInstant();
        checkArgument(!expiry.isAfter(caExpiry), "the certificate would outlive its CA, which expires at %s", caExpiry);
        prepareDirectory(
                directory, List.of(TlsCredentials.KEY_FILE, TlsCredentials.CERTIFICATE_FILE, TlsCredentials.CA_FILE));
        KeyPair keys = generateKeyPair();
        X500Name issuer =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        X500Name subject =
                createName(String.valueOf(directory.toAbsolutePath().normalize().getFileName()));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder builder = createBuilder(issuer, subject, keys.getPublic(), expiry)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, createAlternativeNames(permissions, hosts));
        writeKey(directory.resolve(TlsCredentials.KEY_FILE), keys.getPrivate());
        writeCertificate(directory.resolve(TlsCredentials.CERTIFICATE_FILE), signCertificate(builder, key));
        writeCertificate(directory.resolve(TlsCredentials.CA_FILE), certificate.getEncoded());
    }

    private static GeneralNames createAlternativeNames(Permissions permissions, List<String> hosts) {
        List<GeneralName> names = new ArrayList<>();
        permissions.toUris().forEach(uri -> names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri)));
        names.add(new GeneralName(GeneralName.dNSName, COMMON_HOST_NAME));
        for (String host : hosts) {
            names.add(new GeneralName(
                    InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        return new GeneralNames(names.toArray(GeneralName[]::new));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey key, Instant expiry)
            throws IOException, GeneralSecurityException {
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, RANDOM);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(Instant.now().minus(CLOCK_SKEW)),
                        Date.from(expiry),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws IOException, GeneralSecurityException {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                    .getEncoded();
        } catch (OperatorCreationException error) {
            throw new GeneralSecurityException("cannot sign with the CA's key, which must be an EC key", error);
        }
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static void prepareDirectory(Path directory, List<String> fileNames) throws IOException {
        for (String name : fileNames) {
            checkArgument(!Files.exists(directory.resolve(name)), "%s already exists", directory.resolve(name));
        }
        Files.createDirectories(directory);
    }

    private static void writeKey(Path file, PrivateKey key) throws IOException {
        // The file is never readable by others, not even between its creation and the write.
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, encodePem("PRIVATE KEY", key.getEncoded()));
    }

    private static void writeCertificate(Path file, byte[] encoded) throws IOException {
        Files.writeString(file, encodePem("CERTIFICATE", encoded));
    }

    private static String encodePem(String label, byte[] content) {
        String body = Base64.getMimeEncoder(64, "\n".getBytes(StandardCharsets.US_ASCII))
                .encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
