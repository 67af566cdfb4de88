package io.epochsink.storage;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The type of a dead letter. Its {@code reason} column ends with the type's code in brackets, so a code never changes. */
public enum DeadLetterReason {
    /** The bytes are not a record of the job's format, or do not match their schema. */
    MALFORMED_RECORD(
            "invalid JSON|the record (is empty|is not|does not|has (\\d+ )?bytes after)|the record's message indexes"),
    /** A value has no column. */
    UNKNOWN_FIELD("(record|field [^:]+): the table has no field"),
    /** A field could belong to two columns, or two fields to one column. A mapping decides. */
    AMBIGUOUS_FIELD(null),
    /** The record needs a change of the table that the catalog or Iceberg's validation refuses. */
    SCHEMA_CHANGE_REFUSED(null),
    /** The registry lacks the record's schema, or that schema is invalid. */
    UNUSABLE_SCHEMA("schema -?\\d+|the record's schema"),
    /** A change data capture event has no row after the change. */
    DELETE_EVENT(null),
    OVERSIZED_RECORD("the (record|line) has \\d+ bytes; the limit"),
    TOMBSTONE("the record is a tombstone"),
    LOST_OFFSETS("Kafka partition \\S+ lost offsets"),
    /** A value does not fit its column, or a required value is missing. Also any reason that has no other type. */
    INVALID_VALUE(null);

    /** How much of an oversized record reaches the dead-letter table. Releases up to 0.3.0 also truncated an unusable schema's. */
    public static final int MAX_REJECTED_PREFIX_BYTES = 64 << 10;

    /** Starts the reason of a whole record that has the length of such a prefix. */
    public static final String WHOLE_RECORD_MARKER = "(whole record) ";

    /** Matches the start of the reasons of this type that releases 0.1.0 and 0.2.0 stored without a code. */
    @SuppressWarnings("ImmutableEnumChecker") // A Pattern is immutable.
    private final @Nullable Pattern uncodedPrefix;

    DeadLetterReason(@Nullable String uncodedPrefix) {
        this.uncodedPrefix = uncodedPrefix == null ? null : Pattern.compile(uncodedPrefix, Pattern.CASE_INSENSITIVE);
    }

    /** Returns the type of a value of the {@code reason} column. */
    public static DeadLetterReason parseReason(String reason) {
        return Stream.of(values())
                .filter(type -> reason.endsWith(type.formatReason("")))
                .findAny()
                .or(() -> Stream.of(values())
                        .filter(type -> type.uncodedPrefix != null
                                && type.uncodedPrefix.matcher(reason).lookingAt())
                        .findFirst())
                .orElse(INVALID_VALUE);
    }

    /** Returns the type with this {@code code}, in any letter case. */
    public static Optional<DeadLetterReason> findByCode(String code) {
        return Stream.of(values())
                .filter(type -> type.name().equalsIgnoreCase(code))
                .findAny();
    }

    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the value of the {@code reason} column. */
    public String formatReason(String message) {
        return message + " [" + getCode() + "]";
    }

    /** Returns whether a dead letter with this {@code reason} and {@code rawByteCount} holds its whole record. */
    public static boolean isWholeRecord(String reason, int rawByteCount) {
        return reason.startsWith(WHOLE_RECORD_MARKER) || parseReason(reason).hasWholeRecord(rawByteCount);
    }

    /** Returns false if {@code raw_bytes}, of length {@code rawByteCount}, may be a prefix, a key or nothing. */
    public boolean hasWholeRecord(int rawByteCount) {
        return switch (this) {
            case OVERSIZED_RECORD, TOMBSTONE, LOST_OFFSETS -> false;
            case UNUSABLE_SCHEMA -> rawByteCount != MAX_REJECTED_PREFIX_BYTES;
            default -> true;
        };
    }
}
