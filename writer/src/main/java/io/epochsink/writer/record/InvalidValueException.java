package io.epochsink.writer.record;

import io.epochsink.storage.DeadLetterReason;
import org.jspecify.annotations.Nullable;

/** The reason why a record is invalid. It has no stack trace, because a stream may hold only such records. */
public final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1L;
    private static final int MAX_EXCERPT_CODE_POINTS = 100;

    private final DeadLetterReason type;
    private final transient @Nullable Field field;
    private final Remedy remedy;
    private final transient @Nullable Target unknownKey;

    /** What could make the record valid, besides a new column or a mapping. */
    private enum Remedy {
        NONE,
        WIDER_TYPE,
        SCHEMA_HISTORY
    }

    public InvalidValueException(DeadLetterReason type, String message) {
        this(type, message, null, Remedy.NONE);
    }

    public InvalidValueException(Field field, String problem) {
        this(DeadLetterReason.INVALID_VALUE, field, problem);
    }

    public InvalidValueException(DeadLetterReason type, Field field, String problem) {
        this(type, field.describeField() + ": " + problem, field, Remedy.NONE);
    }

    private InvalidValueException(DeadLetterReason type, String message, @Nullable Field field, Remedy remedy) {
        this(type, message, field, remedy, null);
    }

    private InvalidValueException(
            DeadLetterReason type, String message, @Nullable Field field, Remedy remedy, @Nullable Target unknownKey) {
        super(message, null, false, false);
        this.type = type;
        this.field = field;
        this.remedy = remedy;
        this.unknownKey = unknownKey;
    }

    /** Returns the failure for a number that exceeds the range or the precision of {@code field}. */
    static InvalidValueException ofNarrowColumn(Field field, String problem) {
        return new InvalidValueException(
                DeadLetterReason.INVALID_VALUE,
                field.describeField() + ": " + problem,
                field,
                field.kind == FieldKind.INT || field.kind == FieldKind.FLOAT || field.kind == FieldKind.DECIMAL
                        ? Remedy.WIDER_TYPE
                        : Remedy.NONE);
    }

    /** Returns this failure as one that the versions of the record's registry subject could remove. */
    public InvalidValueException withMissingHistory() {
        return new InvalidValueException(type, String.valueOf(getMessage()), field, Remedy.SCHEMA_HISTORY);
    }

    /** Returns this failure as that of the JSON key {@code key}, which has no column. */
    InvalidValueException withUnknownKey(Target key) {
        return new InvalidValueException(type, String.valueOf(getMessage()), field, remedy, key);
    }

    /** Returns the argument of {@link #withUnknownKey}, or null. */
    public @Nullable Target getUnknownKey() {
        return unknownKey;
    }

    public static InvalidValueException ofMalformedRecord(String message) {
        return new InvalidValueException(DeadLetterReason.MALFORMED_RECORD, message);
    }

    /** Shortens text from a record for use in a reason. */
    public static String quoteText(String text) {
        return text.codePointCount(0, text.length()) <= MAX_EXCERPT_CODE_POINTS
                ? '"' + text + '"'
                : '"' + text.substring(0, text.offsetByCodePoints(0, MAX_EXCERPT_CODE_POINTS)) + "...\"";
    }

    /** Returns the value of the dead letter's {@code reason} column. */
    public String getReason() {
        return type.formatReason(String.valueOf(getMessage()));
    }

    public DeadLetterReason getType() {
        return type;
    }

    /** Returns the column that refused a value, or null if the reason concerns no column. */
    public @Nullable Field getField() {
        return field;
    }

    /** Returns whether a promotion of the column's type could let it hold the value. */
    public boolean mayFitWiderType() {
        return remedy == Remedy.WIDER_TYPE;
    }

    /** Returns whether this is a result of {@link #withMissingHistory}. */
    public boolean needsSchemaHistory() {
        return remedy == Remedy.SCHEMA_HISTORY;
    }
}
