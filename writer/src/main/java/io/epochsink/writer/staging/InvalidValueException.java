package io.epochsink.writer.staging;

/** The reason why a record is invalid. It has no stack trace, because a stream may hold only such records. */
final class InvalidValueException extends Exception {
    private static final long serialVersionUID = 1L;
    private static final int MAX_EXCERPT_CODE_POINTS = 100;

    InvalidValueException(String reason) {
        super(reason, null, false, false);
    }

    InvalidValueException(Field field, String problem) {
        this(field.describeField() + ": " + problem);
    }

    /** Shortens text from a record for use in a reason. */
    static String quoteText(String text) {
        return text.codePointCount(0, text.length()) <= MAX_EXCERPT_CODE_POINTS
                ? '"' + text + '"'
                : '"' + text.substring(0, text.offsetByCodePoints(0, MAX_EXCERPT_CODE_POINTS)) + "...\"";
    }

    String getReason() {
        return String.valueOf(getMessage());
    }
}
