package io.epochsink.kafkabroker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** A self-signed certificate of 127.0.0.1, in a key store that clients also use as their trust store. */
public record BrokerCertificate(Path keyStore) {
    private static final String PASSWORD = "key-store-password";

    public static BrokerCertificate createCertificate(Path directory) throws IOException, InterruptedException {
        Path keyStore = directory.resolve("broker.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=broker",
                        "-ext",
                        "SAN=IP:127.0.0.1",
                        "-keystore",
                        keyStore.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        if (keytool.waitFor() != 0) {
            throw new IOException("Cannot create " + keyStore + ": keytool exited with " + keytool.exitValue());
        }
        return new BrokerCertificate(keyStore);
    }

    /** Returns the settings that give a broker's {@code SECURE} listener this certificate and {@code securityProtocol}. */
    public Map<String, String> getBrokerSettings(String securityProtocol) {
        return Map.of(
                "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURE:" + securityProtocol,
                "ssl.keystore.location",
                keyStore.toString(),
                "ssl.keystore.password",
                PASSWORD);
    }

    public Map<String, String> getClientSettings(String securityProtocol) {
        return Map.of(
                "security.protocol", securityProtocol,
                "ssl.truststore.location", keyStore.toString(),
                "ssl.truststore.password", PASSWORD);
    }
}
