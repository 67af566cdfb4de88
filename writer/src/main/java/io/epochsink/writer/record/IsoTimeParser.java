package io.epochsink.writer.record;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;

/**
 * Parses ISO 8601 calendar dates and times, in basic or extended format, from the JSON parser's buffer. {@code
 * DateTimeFormatter} costs more than the rest of a record, and takes at most nine fraction digits.
 */
final class IsoTimeParser {
    private static final int NANO_DIGITS = 9;

    private final Field field;
    private final char[] text;
    private final int start;
    private final int end;
    private int position;
    private int nanos;

    IsoTimeParser(Field field, char[] text, int start, int length) {
        this.field = field;
        this.text = text;
        this.start = start;
        end = start + length;
        position = start;
    }

    /** Returns days since the epoch for a date, and otherwise microseconds since the epoch or since midnight. */
    long parseValue(boolean truncatesTimestamps) throws InvalidValueException {
        try {
            if (field.kind == FieldKind.DATE) {
                long epochDay = parseDate();
                expectEnd();
                return epochDay;
            }
            long seconds = field.kind == FieldKind.TIME ? parseTime() : parseTimestamp();
            expectEnd();
            return ExactValues.convertToMicros(field, seconds, nanos, truncatesTimestamps);
        } catch (DateTimeException e) {
            throw createError("is not valid: " + e.getMessage());
        }
    }

    private long parseTimestamp() throws InvalidValueException {
        long epochDay = parseDate();
        if (!skipCharacter('T') && !skipCharacter(' ') && !skipCharacter('t')) {
            throw createSyntaxError();
        }
        long seconds = epochDay * ExactValues.SECONDS_PER_DAY + parseTime();
        if (position == end) {
            if (field.kind == FieldKind.TIMESTAMPTZ) {
                throw createError("has no UTC offset, such as Z or +01:00");
            }
            return seconds;
        }
        int offsetSeconds = parseOffset();
        if (field.kind == FieldKind.TIMESTAMP) {
            throw createError("has a UTC offset, which only a timestamptz column can apply");
        }
        return seconds - offsetSeconds;
    }

    private long parseDate() throws InvalidValueException {
        int year = parseTwoDigits() * 100 + parseTwoDigits();
        boolean isExtended = skipCharacter('-');
        int month = parseTwoDigits();
        if (isExtended != skipCharacter('-')) {
            throw createSyntaxError();
        }
        return LocalDate.of(year, month, parseTwoDigits()).toEpochDay();
    }

    private int parseTime() throws InvalidValueException {
        int hour = parseTwoDigits();
        boolean isExtended = skipCharacter(':');
        int minute = parseTwoDigits();
        int second = 0;
        if (isExtended ? skipCharacter(':') : isAtDigit()) {
            second = parseTwoDigits();
            if (skipCharacter('.') || skipCharacter(',')) {
                parseFraction();
            }
        }
        return LocalTime.of(hour, minute, second).toSecondOfDay();
    }

    private void parseFraction() throws InvalidValueException {
        if (!isAtDigit()) {
            throw createSyntaxError();
        }
        for (int digitCount = 0; digitCount < NANO_DIGITS; digitCount++) {
            nanos = nanos * 10 + (isAtDigit() ? text[position++] - '0' : 0);
        }
        while (isAtDigit()) {
            // A finer digit only has to make the value inexact in microseconds.
            nanos |= text[position++] == '0' ? 0 : 1;
        }
    }

    private int parseOffset() throws InvalidValueException {
        skipCharacter(' ');
        if (skipCharacter('Z') || skipCharacter('z')) {
            return 0;
        }
        int sign = skipCharacter('+') ? 1 : -1;
        if (sign < 0 && !skipCharacter('-')) {
            throw createSyntaxError();
        }
        int hours = parseTwoDigits();
        int minutes = skipCharacter(':') || isAtDigit() ? parseTwoDigits() : 0;
        int seconds = skipCharacter(':') || isAtDigit() ? parseTwoDigits() : 0;
        return sign * ZoneOffset.ofHoursMinutesSeconds(hours, minutes, seconds).getTotalSeconds();
    }

    private int parseTwoDigits() throws InvalidValueException {
        if (position + 2 > end || !isDigit(text[position]) || !isDigit(text[position + 1])) {
            throw createSyntaxError();
        }
        position += 2;
        return (text[position - 2] - '0') * 10 + (text[position - 1] - '0');
    }

    private boolean isAtDigit() {
        return position < end && isDigit(text[position]);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private boolean skipCharacter(char expected) {
        boolean matches = position < end && text[position] == expected;
        if (matches) {
            position++;
        }
        return matches;
    }

    private void expectEnd() throws InvalidValueException {
        if (position != end) {
            throw createSyntaxError();
        }
    }

    private InvalidValueException createSyntaxError() {
        String example = switch (field.kind) {
            case DATE -> "2027-01-31";
            case TIME -> "23:59:00.123";
            case TIMESTAMP -> "2027-01-31T23:59:00.123";
            default -> "2027-01-31T23:59:00.123+01:00";
        };
        return createError("is not an ISO 8601 value such as " + example);
    }

    private InvalidValueException createError(String problem) {
        return new InvalidValueException(
                field, InvalidValueException.quoteText(new String(text, start, end - start)) + " " + problem);
    }
}
