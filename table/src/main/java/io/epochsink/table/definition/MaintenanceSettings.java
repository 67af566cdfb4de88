package io.epochsink.table.definition;

import com.google.common.primitives.Longs;
import io.epochsink.table.api.InvalidJobException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.TableProperties;

/** The maintenance settings in a table's properties. docs/maintenance.md describes each. */
public record MaintenanceSettings(Expiry expiry, Rewrites rewrites, Cleanup cleanup, Duration maxPause) {

    /**
     * Snapshot expiry.
     *
     * @param minSnapshotCount Iceberg's own property, or 0 if the table does not set it
     * @param maxSnapshotAge Iceberg's own property, or zero if the table does not set it
     */
    public record Expiry(
            boolean enabled,
            long maxSnapshotCount,
            Duration historyInterval,
            Duration historyRetention,
            long minSnapshotCount,
            Duration maxSnapshotAge) {}

    /**
     * Manifest merging and compaction.
     *
     * @param interval the longest time for which new files wait for a rewrite
     * @param leaseCommitCount the number of commits within which a rewrite must finish
     */
    public record Rewrites(
            boolean mergesManifests,
            boolean compactsFiles,
            boolean chainsSnapshots,
            Duration interval,
            long leaseCommitCount,
            long targetFileBytes) {}

    public record Cleanup(
            boolean removesOrphans, Duration gracePeriod, boolean trimsLedger, Duration ledgerRetention) {}

    /** Returns whether {@code key} is a property that {@link #parseProperties} reads. */
    public static boolean isSetting(String key) {
        PropertyReader reader = new PropertyReader(Map.of(), new HashSet<>());
        readSettings(reader);
        return reader.readKeys().contains(key);
    }

    /** Throws {@link InvalidJobException} if a value is invalid. */
    public static MaintenanceSettings parseProperties(Map<String, String> properties) {
        return readSettings(new PropertyReader(properties, new HashSet<>()));
    }

    private static MaintenanceSettings readSettings(PropertyReader reader) {
        boolean enabled = reader.readFlag("epochsink.maintenance.enabled");
        boolean mayDelete = reader.readFlag(TableProperties.GC_ENABLED) && enabled;
        return new MaintenanceSettings(
                new Expiry(
                        reader.readFlag("epochsink.expiry.enabled") && mayDelete,
                        reader.readNumber("epochsink.expiry.max-snapshots", 150, 1),
                        reader.readDuration("epochsink.expiry.history-interval-ms", Duration.ofHours(1), 1),
                        reader.readDuration("epochsink.expiry.history-retention-ms", Duration.ofHours(24), 0),
                        reader.readNumber(TableProperties.MIN_SNAPSHOTS_TO_KEEP, 0, 0),
                        reader.readDuration(TableProperties.MAX_SNAPSHOT_AGE_MS, Duration.ZERO, 0)),
                new Rewrites(
                        reader.readFlag("epochsink.manifest-merge.enabled") && enabled,
                        reader.readFlag("epochsink.compaction.enabled") && enabled,
                        reader.readFlag("epochsink.rewrite.chain-snapshots"),
                        reader.readDuration("epochsink.rewrite.interval-ms", Duration.ofSeconds(10), 0),
                        reader.readNumber("epochsink.rewrite.lease-commits", 10_000, 1),
                        reader.readNumber(
                                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                                TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT,
                                1)),
                new Cleanup(
                        reader.readFlag("epochsink.orphan-removal.enabled") && mayDelete,
                        reader.readDuration("epochsink.orphan-removal.grace-period-ms", Duration.ofHours(24), 0),
                        reader.readFlag("epochsink.ledger-trimming.enabled") && enabled,
                        reader.readDuration("epochsink.ledger-trimming.retention-ms", Duration.ofDays(7), 0)),
                reader.readDuration("epochsink.external-commits.max-pause-ms", Duration.ofSeconds(30), 0));
    }

    private record PropertyReader(Map<String, String> properties, Set<String> readKeys) {
        /** Far above any useful value, and low enough that no sum or difference overflows. */
        private static final long MAX_NUMBER = Long.MAX_VALUE / 16;

        /** Every flag is true by default. */
        boolean readFlag(String key) {
            String value = readText(key, "true");
            if (!value.matches("(?i)true|false")) {
                throw refuseValue(key, "true or false");
            }
            return Boolean.parseBoolean(value);
        }

        long readNumber(String key, long defaultValue, long minimum) {
            Long value = Longs.tryParse(readText(key, Long.toString(defaultValue)));
            if (value == null || value < minimum) {
                throw refuseValue(key, "an integer of at least " + minimum);
            }
            return Math.min(value, MAX_NUMBER);
        }

        Duration readDuration(String key, Duration defaultValue, long minimumMillis) {
            return Duration.ofMillis(readNumber(key, defaultValue.toMillis(), minimumMillis));
        }

        private String readText(String key, String defaultValue) {
            readKeys.add(key);
            return properties.getOrDefault(key, defaultValue).strip();
        }

        private InvalidJobException refuseValue(String key, String expected) {
            return new InvalidJobException(
                    "The table property %s is '%s', expected %s".formatted(key, properties.get(key), expected));
        }
    }
}
