package io.epochsink.protocol;

import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Reads ISO 8601 calendar dates and times, in basic or extended format, from UTF-8 bytes of records and job files. {@code
 * DateTimeFormatter} costs more than the rest of a record, and takes at most nine fraction digits.
 */
public final class IsoTimeReader {
    public enum Kind {
        DATE,
        TIME,
        TIMESTAMP,
        TIMESTAMPTZ
    }

    private static final int NANO_DIGITS = 9;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final List<String> UTC_NAMES = List.of("UTC", "GMT");

    private Kind kind = Kind.TIMESTAMPTZ;
    private byte[] text = {};
    private int end;
    private int position;
    private int nanos;
    // Consecutive records usually have the same date.
    private int lastDateDigits = -1;
    private long lastEpochDay;

    /** What is wrong with the text. It has no stack trace, like the exception that it becomes. */
    public static final class SyntaxException extends Exception {
        private static final long serialVersionUID = 1L;

        SyntaxException(String problem) {
            super(problem, null, false, false);
        }
    }

    /** Returns days since the epoch for a date, and otherwise seconds since the epoch or since midnight. */
    public long readValue(Kind expectedKind, byte[] bytes, int start, int length) throws SyntaxException {
        kind = expectedKind;
        text = bytes;
        position = start;
        end = start + length;
        nanos = 0;
        try {
            long value = switch (kind) {
                case DATE -> parseDate();
                case TIME -> parseTime();
                case TIMESTAMP, TIMESTAMPTZ -> parseTimestamp();
            };
            expectEnd();
            return value;
        } catch (DateTimeException e) {
            throw new SyntaxException("is not valid: " + e.getMessage());
        }
    }

    /** Returns the fraction of a second of the latest value. */
    public int getNanos() {
        return nanos;
    }

    private long parseTimestamp() throws SyntaxException {
        long epochDay = parseDate();
        if (!skipCharacter('T') && !skipCharacter(' ') && !skipCharacter('t')) {
            throw createSyntaxError();
        }
        long seconds = epochDay * SECONDS_PER_DAY + parseTime();
        if (position == end) {
            if (kind == Kind.TIMESTAMPTZ) {
                throw new SyntaxException("has no UTC offset, such as Z or +01:00");
            }
            return seconds;
        }
        int offsetSeconds = parseOffset();
        skipZoneName();
        if (kind == Kind.TIMESTAMP) {
            throw new SyntaxException("has a UTC offset, which only a timestamptz column can apply");
        }
        return seconds - offsetSeconds;
    }

    private long parseDate() throws SyntaxException {
        int year = parseTwoDigits() * 100 + parseTwoDigits();
        boolean isExtended = skipCharacter('-');
        int month = parseTwoDigits();
        if (isExtended != skipCharacter('-')) {
            throw createSyntaxError();
        }
        int day = parseTwoDigits();
        int dateDigits = (year * 100 + month) * 100 + day;
        if (dateDigits != lastDateDigits) {
            lastEpochDay = LocalDate.of(year, month, day).toEpochDay();
            lastDateDigits = dateDigits;
        }
        return lastEpochDay;
    }

    private int parseTime() throws SyntaxException {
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

    private void parseFraction() throws SyntaxException {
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

    private int parseOffset() throws SyntaxException {
        skipCharacter(' ');
        if (skipCharacter('Z') || skipCharacter('z')) {
            return 0;
        }
        if (skipUtcName() && (position == end || text[position] == '[')) {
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

    private boolean skipUtcName() {
        int nameLength = 3;
        boolean matches = end - position >= nameLength
                && text[position] >= 'A'
                && UTC_NAMES.contains(new String(text, position, nameLength, StandardCharsets.UTF_8));
        position += matches ? nameLength : 0;
        return matches;
    }

    /** Skips a suffix such as {@code [Europe/Zurich]}. The offset before it has already determined the instant. */
    private void skipZoneName() throws SyntaxException {
        if (skipCharacter('[')) {
            while (position < end && text[position] != ']') {
                position++;
            }
            if (!skipCharacter(']')) {
                throw createSyntaxError();
            }
        }
    }

    private int parseTwoDigits() throws SyntaxException {
        if (position + 2 > end || !isDigit(text[position]) || !isDigit(text[position + 1])) {
            throw createSyntaxError();
        }
        position += 2;
        return (text[position - 2] - '0') * 10 + (text[position - 1] - '0');
    }

    private boolean isAtDigit() {
        return position < end && isDigit(text[position]);
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private boolean skipCharacter(char expected) {
        boolean matches = position < end && text[position] == expected;
        if (matches) {
            position++;
        }
        return matches;
    }

    private void expectEnd() throws SyntaxException {
        if (position != end) {
            throw createSyntaxError();
        }
    }

    private SyntaxException createSyntaxError() {
        String example = switch (kind) {
            case DATE -> "2027-01-31";
            case TIME -> "23:59:00.123";
            case TIMESTAMP -> "2027-01-31T23:59:00.123";
            default -> "2027-01-31T23:59:00.123+01:00";
        };
        return new SyntaxException("is not an ISO 8601 value such as " + example);
    }
}
