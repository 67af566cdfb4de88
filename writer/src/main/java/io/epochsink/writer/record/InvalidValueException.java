package io.epochsink.writer.record;

/** The reason why a record is invalid. It has no stack trace, because a stream may hold only such records. */
public final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1L;
    private static final int MAX_EXCERPT_CODE_POINTS = 100;

    public InvalidValueException(String reason) {
        super(reason, null, false, false);
    }

    public InvalidValueException(Field field, String problem) {
        this(field.describeField() + ": " + problem);
    }

    /** Shortens text from a record for use in a reason. */
    public static String quoteText(String text) {
        return text.codePointCount(0, text.length()) <= MAX_EXCERPT_CODE_POINTS
                ? '"' + text + '"'
                : '"' + text.substring(0, text.offsetByCodePoints(0, MAX_EXCERPT_CODE_POINTS)) + "...\"";
    }

    public String getReason() {
        return String.valueOf(getMessage());
    }
}
