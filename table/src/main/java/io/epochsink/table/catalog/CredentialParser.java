package io.epochsink.table.catalog;

import com.google.common.primitives.Longs;
import io.epochsink.storage.credentials.TableCredentials;
import io.epochsink.storage.credentials.VendedCredential;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.rest.credentials.Credential;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.LocationUtil;

/** Reads the S3 credentials in a REST catalog's response to the load of a table. */
final class CredentialParser {
    /** Also for a response without credentials. A refusal by the store renews them earlier. */
    private static final Duration DEFAULT_LIFETIME = Duration.ofMinutes(10);
    /** The last tenth of the remaining time is left for requests in flight, and for the error of the catalog's clock. */
    private static final int LIFETIME_MARGIN_DIVISOR = 10;

    private static final List<String> EXPIRY_PROPERTIES = List.of("s3.session-token-expires-at-ms", "expiration-time");

    private CredentialParser() {}

    /**
     * A credential that names no bucket, or is in the table's configuration, is applied only to the table's directories. The
     * ledger lies outside them, where the process's own credentials may work.
     *
     * @param nowMillis the time on the catalog's clock
     */
    static TableCredentials parseCredentials(LoadTableResponse response, long nowMillis) {
        List<Credential> offered = response.credentials().stream()
                .filter(credential -> credential.prefix().startsWith("s3"))
                .toList();
        List<VendedCredential> credentials = new ArrayList<>();
        offered.stream()
                .filter(CredentialParser::hasBucket)
                .forEach(credential -> parseKey(
                                // Otherwise the prefix of "events" would also cover "events_dead_letters".
                                credential
                                                .prefix()
                                                .equals(response.tableMetadata().location())
                                        ? LocationUtil.stripTrailingSlash(credential.prefix()) + "/"
                                        : credential.prefix(),
                                credential.config())
                        .ifPresent(credentials::add));
        Optional<VendedCredential> fallback = Stream.concat(
                        offered.stream()
                                .filter(credential -> !hasBucket(credential))
                                .map(Credential::config),
                        Stream.of(response.config()))
                .flatMap(config -> parseKey("", config).stream())
                .findFirst();
        for (String directory : listDirectories(response.tableMetadata())) {
            if (credentials.stream().noneMatch(credential -> credential.coversLocation(directory))) {
                fallback.ifPresent(credential -> credentials.add(credential.withPrefix(directory)));
            }
        }
        Duration lifetime = Stream.concat(offered.stream().map(Credential::config), Stream.of(response.config()))
                .flatMap(config -> EXPIRY_PROPERTIES.stream().map(config::get))
                .filter(Objects::nonNull)
                .map(Longs::tryParse)
                .filter(Objects::nonNull)
                .min(Long::compare)
                .map(expiryMillis -> Duration.ofMillis(Math.max(expiryMillis, nowMillis) - nowMillis))
                .map(remaining -> remaining.minus(remaining.dividedBy(LIFETIME_MARGIN_DIVISOR)))
                .orElse(DEFAULT_LIFETIME);
        return new TableCredentials(credentials, lifetime);
    }

    private static boolean hasBucket(Credential credential) {
        return credential.prefix().matches("s3[an]?://.+");
    }

    private static Optional<VendedCredential> parseKey(String prefix, Map<String, String> config) {
        String accessKeyId = config.getOrDefault("s3.access-key-id", "");
        String secretAccessKey = config.getOrDefault("s3.secret-access-key", "");
        return accessKeyId.isBlank() || secretAccessKey.isBlank()
                ? Optional.empty()
                : Optional.of(new VendedCredential(
                        prefix, accessKeyId, secretAccessKey, config.getOrDefault("s3.session-token", "")));
    }

    private static List<String> listDirectories(TableMetadata table) {
        return Stream.of(
                        table.location(),
                        table.property(TableProperties.WRITE_DATA_LOCATION, ""),
                        table.property(TableProperties.WRITE_METADATA_LOCATION, ""))
                .filter(directory -> directory.startsWith("s3"))
                .map(directory -> LocationUtil.stripTrailingSlash(directory) + "/")
                .toList();
    }
}
