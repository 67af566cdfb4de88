package io.epochsink.table.metadata;

import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.api.InvalidJobException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.LocationUtil;

/**
 * The directories of one table, without trailing slashes, and the names of epochsink's files in them.
 *
 * <p>Each name holds the epoch or the sequence number after which no request can add the file to the table. Orphan
 * removal relies on that.
 *
 * @param ledger outside the table's location, so that other clients' orphan removal leaves it alone
 */
public record TableLocations(String tableUuid, String data, String metadata, String ledger) {
    /** A table property that overrides the parent directory of the ledger. */
    public static final String LEDGER_PATH_PROPERTY = "epochsink.ledger.path";
    /** The key, in {@link TableLayout#getWritePropertiesMap}, of the table's own locations. */
    public static final String LAYOUT_KEY = "epochsink.locations";
    /** The table property, and the key in a layout, that holds the locations of the dead-letter table. */
    public static final String DEAD_LETTER_PROPERTY = "epochsink.dead-letter-locations";

    private static final String OWN_DIRECTORY = "/epochsink/";
    private static final String LIST_DIRECTORY = "lists-";
    private static final String REWRITE_DIRECTORY = "rewrites-";
    private static final Pattern OWN_NAME =
            Pattern.compile("([^/]+)/[0-9a-f]{2}/([0-9]{1,18})-[0-9a-f-]+\\.(parquet|avro)");

    /** What the name of one of epochsink's files says. */
    public sealed interface FileName {}

    /** A staged file or the manifest of an epoch. */
    public record EpochFile(String jobUuid, long epoch) implements FileName {}

    /** A manifest list or the output of a rewrite, which only a request on a base up to this number can add. */
    public record RequestFile(long maxBaseSequenceNumber) implements FileName {}

    public static TableLocations readFrom(TableMetadata table) {
        String location = table.location();
        String ledgerRoot = table.properties().get(LEDGER_PATH_PROPERTY);
        if (ledgerRoot == null) {
            int nameStart = location.lastIndexOf('/');
            if (nameStart <= location.indexOf("//") + 1) {
                throw new InvalidJobException(
                        "The table location %s has no parent directory for the ledger; set the table property %s"
                                .formatted(location, LEDGER_PATH_PROPERTY));
            }
            ledgerRoot = location.substring(0, nameStart) + "/_epochsink";
        }
        return new TableLocations(
                table.uuid(),
                LocationUtil.stripTrailingSlash(
                        table.property(TableProperties.WRITE_DATA_LOCATION, location + "/data")),
                LocationUtil.stripTrailingSlash(
                        table.property(TableProperties.WRITE_METADATA_LOCATION, location + "/metadata")),
                LocationUtil.stripTrailingSlash(ledgerRoot) + "/" + table.uuid());
    }

    public static TableLocations parseJson(String key, String json) {
        return JsonProperties.parseValue(key, json, TableLocations.class);
    }

    public String toJson() {
        return JsonProperties.formatValue(this);
    }

    public String getOwnDataDirectory() {
        return data + OWN_DIRECTORY;
    }

    public String getOwnMetadataDirectory() {
        return metadata + OWN_DIRECTORY;
    }

    public String getLedgerDirectory(String jobUuid) {
        return ledger + "/" + jobUuid + "/";
    }

    public String createEpochManifestLocation(String jobUuid, long epoch) {
        return getOwnMetadataDirectory() + jobUuid + createName(epoch + "-") + ".avro";
    }

    public String createManifestListLocation(long baseSequenceNumber) {
        return getOwnMetadataDirectory() + LIST_DIRECTORY + tableUuid + createName(baseSequenceNumber + "-") + ".avro";
    }

    public String createRewrittenManifestLocation(long maxBaseSequenceNumber, int level) {
        return getOwnMetadataDirectory() + REWRITE_DIRECTORY + tableUuid
                + createName(maxBaseSequenceNumber + "-" + level + "-") + ".avro";
    }

    public String createCompactedFileLocation(long maxBaseSequenceNumber) {
        return getOwnDataDirectory() + REWRITE_DIRECTORY + tableUuid + createName(maxBaseSequenceNumber + "-")
                + ".parquet";
    }

    /** Returns how many rewrites produced a manifest: 0 for an epoch's manifest and for another client's. */
    public int getManifestLevel(String location) {
        if (!location.startsWith(getOwnMetadataDirectory() + REWRITE_DIRECTORY)) {
            return 0;
        }
        return Integer.parseInt(
                location, location.indexOf('-', location.lastIndexOf('/')) + 1, location.lastIndexOf('-'), 10);
    }

    /** Returns nothing for a file that epochsink did not name, or named for another table at this location. */
    public Optional<FileName> parseFileName(String location) {
        String directory = location.endsWith(".avro") ? getOwnMetadataDirectory() : getOwnDataDirectory();
        Matcher name = OWN_NAME.matcher(location);
        if (!location.startsWith(directory)
                || !name.region(directory.length(), location.length()).matches()) {
            return Optional.empty();
        }
        String owner = name.group(1);
        long number = Long.parseLong(name.group(2));
        if (owner.startsWith(LIST_DIRECTORY) || owner.startsWith(REWRITE_DIRECTORY)) {
            return owner.endsWith(tableUuid) ? Optional.of(new RequestFile(number)) : Optional.empty();
        }
        return Optional.of(new EpochFile(owner, number));
    }

    /** The two-digit directory spreads load over S3 partitions. */
    private static String createName(String stem) {
        String suffix = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
        return "/" + suffix.substring(suffix.length() - 2) + "/" + stem + suffix;
    }
}
