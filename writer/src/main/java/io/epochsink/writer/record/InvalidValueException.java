package io.epochsink.writer.record;

import io.epochsink.storage.DeadLetterReason;
import org.jspecify.annotations.Nullable;

/** The reason why a record is invalid. It has no stack trace, because a stream may hold only such records. */
public final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1L;
    private static final int MAX_EXCERPT_CODE_POINTS = 100;

    private final DeadLetterReason type;
    private final transient @Nullable Field field;

    public InvalidValueException(DeadLetterReason type, String message) {
        this(type, message, null);
    }

    public InvalidValueException(Field field, String problem) {
        this(DeadLetterReason.INVALID_VALUE, field, problem);
    }

    public InvalidValueException(DeadLetterReason type, Field field, String problem) {
        this(type, field.describeField() + ": " + problem, field);
    }

    private InvalidValueException(DeadLetterReason type, String message, @Nullable Field field) {
        super(message, null, false, false);
        this.type = type;
        this.field = field;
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
}
