package io.epochsink.table.api;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The maintenance settings in a table's properties. docs/maintenance.md describes each. */
public record MaintenanceSettings(Expiry expiry, Rewrites rewrites, Cleanup cleanup, Duration maxPause) {
    private static final Pattern FLAG_VALUE = Pattern.compile("(?i)true|false");
    private static final Set<String> KEYS = listKeys();

    public static final MaintenanceSettings DISABLED =
            parseProperties(Map.of("epochsink.maintenance.enabled", "false"));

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

    /**
     * Orphan removal and ledger trimming.
     *
     * @param removesStagedDeadLetters as {@code removesOrphans}, but whatever the value of {@code gc.enabled}, which Nessie sets to false
     */
    public record Cleanup(
            boolean removesOrphans,
            boolean removesStagedDeadLetters,
            Duration gracePeriod,
            boolean trimsLedger,
            Duration ledgerRetention) {
        private static final int PASSES_PER_GRACE_PERIOD = 4;
        private static final Duration MIN_PASS_INTERVAL = Duration.ofMillis(250);
        private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(10);

        /** Returns the time between two passes of orphan removal. */
        public Duration getPassInterval() {
            return Comparators.max(gracePeriod.dividedBy(PASSES_PER_GRACE_PERIOD), MIN_PASS_INTERVAL);
        }

        /** Returns how often the ledger is trimmed, and the markers are listed to see whether a pass is due. */
        public Duration getCheckInterval() {
            return Comparators.min(getPassInterval(), MAX_CHECK_INTERVAL);
        }
    }

    /** A task that the property {@code epochsink.NAME.enabled} turns off. */
    public enum Task {
        EXPIRY,
        MANIFEST_MERGE,
        COMPACTION,
        ORPHAN_REMOVAL,
        LEDGER_TRIMMING;

        private final Pattern keyPrefix = Pattern.compile("epochsink\\.(maintenance|%s%s)\\b"
                .formatted(getName(), name().equals("COMPACTION") ? "|rewrite|manifest-merge" : ""));

        public String getName() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }

        /** Returns a property that turns this task off. */
        public Optional<String> findDisablingFlag(Map<String, String> properties) {
            return listFlags().stream()
                    .filter(flag -> properties.getOrDefault(flag, "").strip().equalsIgnoreCase("false"))
                    .findFirst();
        }

        /** Describes a property that has no effect, although its name starts like that of a setting of this task. */
        public Optional<String> findUnknownProperty(Map<String, String> properties) {
            Set<String> known = KEYS;
            return properties.keySet().stream()
                    .filter(key -> keyPrefix.matcher(key).lookingAt() && !known.contains(key))
                    .sorted()
                    .findFirst()
                    .map(key -> "The table property %s is unknown and has no effect; did you mean %s?"
                            .formatted(
                                    key,
                                    Collections.max(
                                            known,
                                            Comparator.comparingInt(other -> Strings.commonPrefix(key, other)
                                                            .length()
                                                    + Strings.commonSuffix(key, other)
                                                            .length()))));
        }

        private List<String> listOwnFlags() {
            return List.of("epochsink.maintenance.enabled", "epochsink." + getName() + ".enabled");
        }

        private List<String> listFlags() {
            List<String> flags = Lists.newArrayList(listOwnFlags());
            if (this == EXPIRY || this == ORPHAN_REMOVAL || this == LEDGER_TRIMMING) {
                flags.add("gc.enabled");
            }
            return flags;
        }
    }

    /** Returns whether {@code key} is a property that {@link #parseProperties} reads. */
    public static boolean isSetting(String key) {
        return KEYS.contains(key);
    }

    private static Set<String> listKeys() {
        PropertyReader reader = new PropertyReader(Map.of(), new TreeSet<>());
        readSettings(reader);
        return reader.readKeys();
    }

    /** Throws {@link InvalidJobException} if a value is invalid. */
    public static MaintenanceSettings parseProperties(Map<String, String> properties) {
        return readSettings(new PropertyReader(properties, new HashSet<>()));
    }

    private static MaintenanceSettings readSettings(PropertyReader reader) {

        return new MaintenanceSettings(
                new Expiry(
                        reader.isEnabled(Task.EXPIRY),
                        reader.readNumber("epochsink.expiry.max-snapshots", 150, 1),
                        reader.readDuration("epochsink.expiry.history-interval-ms", Duration.ofHours(1), 1),
                        reader.readDuration("epochsink.expiry.history-retention-ms", Duration.ofHours(24), 0),
                        reader.readNumber("history.expire.min-snapshots-to-keep", 0, 0),
                        reader.readDuration("history.expire.max-snapshot-age-ms", Duration.ZERO, 0)),
                new Rewrites(
                        reader.isEnabled(Task.MANIFEST_MERGE),
                        reader.isEnabled(Task.COMPACTION),
                        reader.readFlag("epochsink.rewrite.chain-snapshots"),
                        reader.readDuration("epochsink.rewrite.interval-ms", Duration.ofSeconds(10), 0),
                        reader.readNumber("epochsink.rewrite.lease-commits", 10_000, 1),
                        reader.readNumber("write.target-file-size-bytes", 512L << 20, 1)),
                new Cleanup(
                        reader.isEnabled(Task.ORPHAN_REMOVAL),
                        Task.ORPHAN_REMOVAL.listOwnFlags().stream().allMatch(reader::readFlag),
                        reader.readDuration("epochsink.orphan-removal.grace-period-ms", Duration.ofHours(24), 0),
                        reader.isEnabled(Task.LEDGER_TRIMMING),
                        reader.readDuration("epochsink.ledger-trimming.retention-ms", Duration.ofDays(7), 0)),
                reader.readDuration("epochsink.external-commits.max-pause-ms", Duration.ofSeconds(30), 0));
    }

    private record PropertyReader(Map<String, String> properties, Set<String> readKeys) {
        /** Far above any useful value, and low enough that no sum or difference overflows. */
        private static final long MAX_NUMBER = Long.MAX_VALUE / 16;

        /** Validates every flag of the task. */
        boolean isEnabled(Task task) {
            return task.listFlags().stream().map(this::readFlag).reduce(true, Boolean::logicalAnd);
        }

        /** Every flag is true by default. */
        boolean readFlag(String key) {
            String value = readText(key, "true");
            if (!FLAG_VALUE.matcher(value).matches()) {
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
