package io.epochsink.table.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.ReplayFiles;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import java.util.HexFormat;
import java.util.List;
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
 * <p>Each name holds the table's UUID, and the epoch or the sequence number after which no request can add the file to the table. Orphan
 * removal relies on that. The directories can change at any time, so a name is parsed without them.
 *
 * @param ledger outside the table's location, so that other clients' orphan removal leaves it alone
 */
public record TableLocations(String tableUuid, String data, String metadata, String ledger) {
    /** A table property that overrides the parent directory of the ledger. */
    public static final String LEDGER_PATH_PROPERTY = "epochsink.ledger.path";
    /** The key, in {@link TableLayout#getWritePropertiesMap}, of the table's own locations. */
    public static final String LAYOUT_KEY = "epochsink.locations";
    /** The table property with the locations of the dead-letter table, and the key of {@link #getDeadLetterStagingLocations} in a layout. */
    public static final String DEAD_LETTER_PROPERTY = TableVersion.DEAD_LETTER_PROPERTY;

    private static final String DEFAULT_DATA_DIRECTORY = "/data";
    private static final String DEFAULT_METADATA_DIRECTORY = "/metadata";
    private static final String OWN_DIRECTORY = "/epochsink/";
    private static final String DEAD_LETTER_DIRECTORY = "/dead-letters";
    private static final String FINAL_FILE_SUFFIX = "-f.parquet";
    private static final String LIST_DIRECTORY = "lists-";
    private static final String COPY_DIRECTORY = "copies-";

    /** Follows the number in a copy's name if that is a lease, and not the sequence number of its only base as before release 0.6.0. */
    private static final String LEASE_MARKER = "-0-";

    private static final String REWRITE_DIRECTORY = "rewrites-";
    private static final Pattern OWN_NAME = Pattern.compile(
            "/epochsink/(?:([0-9a-fA-F-]{36})/epochsink/)?([^/]+)/[0-9a-f]{2}/([0-9]{1,18})-[0-9a-f-]+\\.(?:parquet|avro)$");
    private static final Pattern DEAD_LETTER_PARENT =
            Pattern.compile("/([0-9a-fA-F-]{36})" + DEAD_LETTER_DIRECTORY + "$");
    private static final Pattern REWRITTEN_MANIFEST_NAME =
            Pattern.compile("/epochsink/rewrites-[^/]+/[0-9a-f]{2}/[0-9]+-([0-9]{1,9})-[0-9a-f]+\\.avro$");

    /** What the name of one of epochsink's files says. Files that version 0.1 staged have an empty {@code tableUuid}. */
    public record FileName(String tableUuid, StoredFile.Kind kind) {}

    /** Throws {@link IllegalArgumentException} if a property that names a directory is empty. */
    public static TableLocations readFrom(TableMetadata table) {
        String location = table.location();
        String ledgerRoot = table.properties().get(LEDGER_PATH_PROPERTY);
        if (ledgerRoot == null) {
            ledgerRoot = findDefaultLedgerRoot(location)
                    .orElseThrow(() -> new InvalidJobException(
                            "The table location %s has no parent directory for the ledger; set the table property %s"
                                    .formatted(location, LEDGER_PATH_PROPERTY)));
        }
        return new TableLocations(
                table.uuid(),
                readDirectory(table, TableProperties.WRITE_DATA_LOCATION, location + DEFAULT_DATA_DIRECTORY),
                readDirectory(table, TableProperties.WRITE_METADATA_LOCATION, location + DEFAULT_METADATA_DIRECTORY),
                readDirectory(table, LEDGER_PATH_PROPERTY, ledgerRoot) + "/" + table.uuid());
    }

    /** Returns the default of {@link #LEDGER_PATH_PROPERTY}; empty if {@code tableLocation} has no parent directory. */
    public static Optional<String> findDefaultLedgerRoot(String tableLocation) {
        int nameStart = tableLocation.lastIndexOf('/');
        return nameStart <= tableLocation.indexOf("//") + 1
                ? Optional.empty()
                : Optional.of(tableLocation.substring(0, nameStart) + "/_epochsink");
    }

    /** Returns the directory that this table's ledger shares with other tables. */
    public static String getLedgerRoot(TableLocations locations) {
        return locations.ledger.substring(0, locations.ledger.lastIndexOf('/'));
    }

    /** Returns the UUID of the table for which {@link #getLedgerDirectory} returned {@code directory}. */
    public static String parseLedgerOwner(String directory) {
        List<String> names = Splitter.on('/').splitToList(directory);
        return names.get(Math.max(0, names.size() - 3));
    }

    public static TableLocations parseJson(String key, String json) {
        return JsonProperties.parseValue(key, json, TableLocations.class);
    }

    public String toJson() {
        return JsonProperties.formatValue(this);
    }

    public TableLocations withDefaultDirectories(String tableLocation) {
        return new TableLocations(
                tableUuid, tableLocation + DEFAULT_DATA_DIRECTORY, tableLocation + DEFAULT_METADATA_DIRECTORY, ledger);
    }

    public String getOwnDataDirectory() {
        return data + OWN_DIRECTORY;
    }

    public String getOwnMetadataDirectory() {
        return metadata + OWN_DIRECTORY;
    }

    /**
     * Returns the locations for the files of epochs. They hold the table's UUID, because tables can share a directory, and a table shares its jobs' UUIDs with its dead-letter table and with its copies.
     */
    public TableLocations getStagingLocations() {
        return new TableLocations(
                tableUuid, getOwnDataDirectory() + tableUuid, getOwnMetadataDirectory() + tableUuid, ledger);
    }

    /** Returns the locations in which this table's jobs stage dead letters. No table references those files. */
    public TableLocations getDeadLetterStagingLocations() {
        return new TableLocations(tableUuid, ledger + DEAD_LETTER_DIRECTORY, ledger + DEAD_LETTER_DIRECTORY, ledger);
    }

    public String getMarkerDirectory() {
        return ledger + "/markers/";
    }

    public String getPrefixRecordDirectory() {
        return ledger + "/prefixes/";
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

    public String createCopiedManifestLocation(long lease) {
        return getOwnMetadataDirectory() + COPY_DIRECTORY + tableUuid + createName(lease + LEASE_MARKER) + ".avro";
    }

    public String createCopiedFileLocation(long lease) {
        return getOwnDataDirectory() + COPY_DIRECTORY + tableUuid + createName(lease + LEASE_MARKER) + ".parquet";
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
    public static int getManifestLevel(String location) {
        Matcher name = REWRITTEN_MANIFEST_NAME.matcher(location);
        return name.find() ? Integer.parseInt(name.group(1)) : 0;
    }

    /** Returns whether epochsink wrote the file, and its name is not that of another table's. */
    public boolean isOwnFile(String location) {
        return parseFileName(location)
                .filter(name -> name.tableUuid().isEmpty() || name.tableUuid().equals(tableUuid))
                .isPresent();
    }

    /** Returns nothing for a file that epochsink did not name. */
    public static Optional<FileName> parseFileName(String location) {
        Matcher name = OWN_NAME.matcher(location);
        if (!name.find()) {
            return Optional.empty();
        }
        String group = name.group(2);
        long number = Long.parseLong(name.group(3));
        Matcher stagingParent = DEAD_LETTER_PARENT.matcher(location).region(0, name.start());
        if (location.startsWith(DEAD_LETTER_DIRECTORY, name.start() - DEAD_LETTER_DIRECTORY.length())
                && stagingParent.find()) {
            return Optional.of(
                    new FileName(stagingParent.group(1), new StoredFile.StagedDeadLetterFile(group, number)));
        }
        String groupUuid = group.substring(group.indexOf('-') + 1);
        if (group.startsWith(LIST_DIRECTORY)) {
            return Optional.of(new FileName(groupUuid, new StoredFile.RequestFile(number)));
        }
        if (group.startsWith(ReplayFiles.STAGING_ID_PREFIX)) {
            return Optional.of(new FileName(Strings.nullToEmpty(name.group(1)), new StoredFile.RewriteFile(number)));
        }
        if (group.startsWith(COPY_DIRECTORY)) {
            return Optional.of(new FileName(
                    groupUuid,
                    location.startsWith(LEASE_MARKER, name.end(3))
                            ? new StoredFile.RewriteFile(number)
                            : new StoredFile.CopiedFile(number)));
        }
        return Optional.of(
                group.startsWith(REWRITE_DIRECTORY)
                        ? new FileName(groupUuid, new StoredFile.RewriteFile(number))
                        : new FileName(Strings.nullToEmpty(name.group(1)), new StoredFile.EpochFile(group, number)));
    }

    /** Returns what was {@link #getOwnDataDirectory} or {@link #getOwnMetadataDirectory} when this table wrote the file. */
    public Optional<String> findOwnDirectory(String location) {
        Matcher name = OWN_NAME.matcher(location);
        return isOwnFile(location) && name.find()
                ? Optional.of(location.substring(0, name.start()) + OWN_DIRECTORY)
                : Optional.empty();
    }

    private static String readDirectory(TableMetadata table, String property, String defaultValue) {
        String value = table.property(property, defaultValue);
        checkArgument(
                value.contains("/") && !value.matches("/+"),
                "The table property %s is '%s', expected the location of a directory",
                property,
                value);
        return LocationUtil.stripTrailingSlash(value);
    }

    public String createFinalFileLocation(long maxBaseSequenceNumber) {
        return getOwnDataDirectory()
                + REWRITE_DIRECTORY
                + tableUuid
                + createName(maxBaseSequenceNumber + "-")
                + FINAL_FILE_SUFFIX;
    }

    /** Returns whether one of epochsink's data files was named by {@link #createFinalFileLocation}. */
    public static boolean isFinalFileLocation(String location) {
        return location.endsWith(FINAL_FILE_SUFFIX);
    }

    /** The two-digit directory spreads load over S3 partitions. */
    private static String createName(String stem) {
        String suffix = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
        return "/" + suffix.substring(suffix.length() - 2) + "/" + stem + suffix;
    }
}
