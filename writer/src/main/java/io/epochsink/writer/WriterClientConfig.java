package io.epochsink.writer;

import io.epochsink.protocol.security.TransportSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The settings of a {@link WriterClient}. Start with {@link #of}.
 *
 * @param coordinators the {@code HOST:PORT} addresses of one or more coordinator nodes; the others are discovered
 * @param dataDirectory holds the writers' logs; it is created if missing, and locked while the client is open
 * @param storageProperties Iceberg's standard {@code s3.*} properties; other catalog properties are ignored
 * @param maxLogBytes the size limit of each writer's log
 * @param security protects the connections to the coordinators
 */
public record WriterClientConfig(
        List<String> coordinators,
        Path dataDirectory,
        Map<String, String> storageProperties,
        long maxLogBytes,
        TransportSecurity security) {
    /** The default of {@link #maxLogBytes}. */
    public static final long DEFAULT_MAX_LOG_BYTES = 256L << 20;
    /** The lowest accepted {@link #maxLogBytes}. */
    public static final long MIN_LOG_BYTES = 4 << 10;

    /** Validates the settings. */
    public WriterClientConfig {
        coordinators = List.copyOf(coordinators);
        storageProperties = Map.copyOf(storageProperties);
        if (coordinators.isEmpty()) {
            throw new IllegalArgumentException("Cannot configure a writer client: coordinators is empty");
        }
        if (maxLogBytes < MIN_LOG_BYTES) {
            throw new IllegalArgumentException("Cannot configure a writer client: maxLogBytes is " + maxLogBytes
                    + "; the minimum is " + MIN_LOG_BYTES);
        }
    }

    /** Returns settings with the default log limit and plaintext on loopback addresses only. */
    public static WriterClientConfig of(
            List<String> coordinators, Path dataDirectory, Map<String, String> storageProperties) {
        return new WriterClientConfig(
                coordinators,
                dataDirectory,
                storageProperties,
                DEFAULT_MAX_LOG_BYTES,
                TransportSecurity.LOOPBACK_PLAINTEXT);
    }

    /** Returns a copy with another log limit. */
    public WriterClientConfig withMaxLogBytes(long bytes) {
        return new WriterClientConfig(coordinators, dataDirectory, storageProperties, bytes, security);
    }

    /** Returns a copy with other transport security. */
    public WriterClientConfig withSecurity(TransportSecurity transportSecurity) {
        return new WriterClientConfig(coordinators, dataDirectory, storageProperties, maxLogBytes, transportSecurity);
    }

    /** Omits the storage properties, which hold secrets. */
    @Override
    public String toString() {
        return "WriterClientConfig[coordinators=" + coordinators + ", dataDirectory=" + dataDirectory + ", maxLogBytes="
                + maxLogBytes + "]";
    }
}
