package io.epochsink.writer.record;

import com.google.common.base.Utf8;
import io.epochsink.storage.ByteSink;
import io.epochsink.storage.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Splits UTF-8 bytes into the tokens of RFC 8259, plus {@code NaN}, {@code Infinity} and {@code -Infinity}, which
 * Python writes. It allocates nothing per token: a string without escapes stays a range of the input, which is also its
 * form in Parquet. journal/writer-throughput.md compares it with Jackson.
 */
final class JsonReader {
    enum Token {
        OBJECT,
        ARRAY,
        STRING,
        /** The name of a member. */
        KEY,
        NUMBER,
        BOOLEAN,
        NULL
    }

    static final int MAX_NUMBER_LENGTH = 1_000;
    /** The {@link #scale} of a number that has an exponent or too many digits for {@link #unscaledValue}. */
    static final int NO_SCALE = -1;

    static final long LOW_BITS = 0x0101_0101_0101_0101L;
    static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private static final int END_OF_INPUT = -1;
    private static final int MAX_UNSCALED_DIGITS = 18;
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    // The text of the last scalar token; for a string, valid UTF-8 without quotes and escapes.
    byte[] text = {};
    int textStart;
    int textLength;
    // The last number is unscaledValue / 10^scale.
    long unscaledValue;
    int scale;

    private ByteSink unescaped = new ByteSink(0);
    private byte[] bytes = {};
    private int recordStart;
    private int position;
    private int end;
    private int depth;

    /** Starts a record, whose JSON follows {@code prefixLength} other bytes. */
    void startRecord(byte[] recordBytes, int offset, int length, int prefixLength) {
        bytes = recordBytes;
        recordStart = offset;
        position = offset + prefixLength;
        end = offset + length;
        depth = 0;
        if (unescaped.getArray().length > MAX_RETAINED_BYTES) {
            unescaped = new ByteSink(0);
        }
    }

    /** Skips white space, and returns the number of bytes after it. */
    int countRemainingBytes() {
        peekByte();
        return end - position;
    }

    String getText() {
        return new String(text, textStart, textLength, StandardCharsets.UTF_8);
    }

    /** Reads a scalar value, or the opening bracket of another. */
    Token readToken() throws InvalidValueException {
        int first = peekByte();
        if (first == '"') {
            readString();
            return Token.STRING;
        }
        return switch (first) {
            case '{' -> enterContainer(Token.OBJECT);
            case '[' -> enterContainer(Token.ARRAY);
            case 't' -> readLiteral("true", Token.BOOLEAN);
            case 'f' -> readLiteral("false", Token.BOOLEAN);
            case 'n' -> readLiteral("null", Token.NULL);
            case 'N' -> readLiteral("NaN", Token.NUMBER);
            case 'I' -> readLiteral("Infinity", Token.NUMBER);
            default -> readNumber();
        };
    }

    /** Moves past the comma before a member or element and returns true, or past {@code closingBracket}. */
    boolean moveToNextItem(char closingBracket, boolean isFirst) throws InvalidValueException {
        int next = peekByte();
        if (next == closingBracket) {
            position++;
            depth--;
            return false;
        }
        if (!isFirst) {
            if (next != ',') {
                throw createSyntaxError("expected ',' or '" + closingBracket + "'");
            }
            position++;
        }
        return true;
    }

    /** Moves past {@code expected} if those are the next bytes after white space. */
    boolean trySkipBytes(byte[] expected) {
        peekByte();
        int expectedEnd = position + expected.length;
        if (expectedEnd > end || !startsWith(expected)) {
            return false;
        }
        position = expectedEnd;
        return true;
    }

    /** Reads a member's name and its colon, and returns where they start, for {@link #copyBytesFrom}. */
    int readKey() throws InvalidValueException {
        if (peekByte() != '"') {
            throw createSyntaxError("expected a key in double quotes");
        }
        int start = position;
        readString();
        if (peekByte() != ':') {
            throw createSyntaxError("expected ':'");
        }
        position++;
        return start;
    }

    byte[] copyBytesFrom(int start) {
        return Arrays.copyOfRange(bytes, start, position);
    }

    int getPosition() {
        return position;
    }

    /** Returns to the start of the value that was just read. */
    void rewindTo(int valueStart) {
        position = valueStart;
    }

    /**
     * Validates the rest of the value that {@code token} starts, and returns whether it is or contains a scalar other than
     * null. An object or array becomes the current text.
     */
    boolean skipValue(Token token) throws InvalidValueException {
        return (token == Token.OBJECT || token == Token.ARRAY) ? skipContainer(token) : token != Token.NULL;
    }

    private boolean skipContainer(Token token) throws InvalidValueException {
        int start = position - 1;
        boolean hasScalar = false;
        for (boolean isFirst = true; moveToNextItem(token == Token.OBJECT ? '}' : ']', isFirst); isFirst = false) {
            if (token == Token.OBJECT) {
                readKey();
            }
            hasScalar |= skipValue(readToken());
        }
        setText(bytes, start, position);
        return hasScalar;
    }

    /** For the length of a key, two overlapping words cost less than a call of {@link Arrays#equals}. */
    private boolean startsWith(byte[] expected) {
        int lastWord = expected.length - Long.BYTES;
        if (lastWord < 0 || lastWord > Long.BYTES) {
            return Arrays.equals(bytes, position, position + expected.length, expected, 0, expected.length);
        }
        return LittleEndian.getLong(bytes, position) == LittleEndian.getLong(expected, 0)
                && LittleEndian.getLong(bytes, position + lastWord) == LittleEndian.getLong(expected, lastWord);
    }

    private int peekByte() {
        return position < end && bytes[position] > ' ' ? bytes[position] : skipWhitespace();
    }

    private int skipWhitespace() {
        for (; position < end; position++) {
            byte next = bytes[position];
            if (next != ' ' && next != '\t' && next != '\r' && next != '\n') {
                return next & 0xFF;
            }
        }
        return END_OF_INPUT;
    }

    private Token enterContainer(Token token) throws InvalidValueException {
        if (++depth > RecordLimits.MAX_NESTING_DEPTH) {
            throw createSyntaxError("the nesting depth exceeds the maximum of " + RecordLimits.MAX_NESTING_DEPTH);
        }
        position++;
        return token;
    }

    private Token readLiteral(String literal, Token token) throws InvalidValueException {
        int start = position;
        for (int index = 0; index < literal.length(); index++) {
            if (start + index == end || bytes[start + index] != literal.charAt(index)) {
                throw createSyntaxError("expected a value");
            }
        }
        position += literal.length();
        setText(bytes, start, position);
        scale = NO_SCALE;
        return token;
    }

    private Token readNumber() throws InvalidValueException {
        int start = position;
        boolean isNegative = trySkipByte('-');
        unscaledValue = 0;
        int integerDigitCount = readDigits();
        if (integerDigitCount == 0) {
            position = start;
            return readLiteral("-Infinity", Token.NUMBER);
        }
        if (integerDigitCount > 1 && bytes[position - integerDigitCount] == '0') {
            throw createSyntaxError("a number has a leading zero");
        }
        int fractionDigitCount = trySkipByte('.') ? readRequiredDigits() : 0;
        scale = integerDigitCount + fractionDigitCount <= MAX_UNSCALED_DIGITS ? fractionDigitCount : NO_SCALE;
        if (trySkipByte('e') || trySkipByte('E')) {
            if (!trySkipByte('+')) {
                trySkipByte('-');
            }
            readRequiredDigits();
            scale = NO_SCALE;
        }
        if (position - start > MAX_NUMBER_LENGTH) {
            throw createSyntaxError("the length of a number exceeds the maximum of " + MAX_NUMBER_LENGTH);
        }
        unscaledValue = isNegative ? -unscaledValue : unscaledValue;
        setText(bytes, start, position);
        return Token.NUMBER;
    }

    private int readRequiredDigits() throws InvalidValueException {
        int digitCount = readDigits();
        if (digitCount == 0) {
            throw createSyntaxError("expected a digit");
        }
        return digitCount;
    }

    /** Appends digits to {@link #unscaledValue}, which may overflow, and returns their count. */
    private int readDigits() {
        byte[] input = bytes;
        int start = position;
        int index = start;
        long value = unscaledValue;
        for (int limit = end; index < limit; index++) {
            int digit = input[index] - '0';
            if (digit < 0 || digit > 9) {
                break;
            }
            value = value * 10 + digit;
        }
        unscaledValue = value;
        position = index;
        return index - start;
    }

    private boolean trySkipByte(char expected) {
        if (position == end || bytes[position] != expected) {
            return false;
        }
        position++;
        return true;
    }

    /** Reads from the opening quote. */
    private void readString() throws InvalidValueException {
        int start = ++position;
        skipUnescapedBytes();
        if (bytes[position] == '"') {
            setText(bytes, start, position++);
            return;
        }
        unescaped.truncate(0);
        unescaped.write(bytes, start, position - start);
        while (bytes[position++] == '\\') {
            readEscape();
            start = position;
            skipUnescapedBytes();
            unescaped.write(bytes, start, position - start);
        }
        setText(unescaped.getArray(), 0, unescaped.getSize());
    }

    /** Validates the bytes up to the next quote or backslash, and stops there. */
    private void skipUnescapedBytes() throws InvalidValueException {
        int index = findSpecialByte(position, HIGH_BITS);
        if (index < end && bytes[index] < 0) {
            int nonAsciiStart = index;
            index = findSpecialByte(index, 0);
            if (!Utf8.isWellFormed(bytes, nonAsciiStart, index - nonAsciiStart)) {
                throw createSyntaxError("a string is not valid UTF-8");
            }
        }
        position = index;
        if (index == end || bytes[index] < ' ') {
            throw createSyntaxError(
                    index == end ? "a string has no closing quote" : "a string has a control character");
        }
    }

    /** Returns the index of the next quote, backslash, control character or byte with a bit of {@code stopBits}. */
    private int findSpecialByte(int start, long stopBits) {
        byte[] input = bytes;
        int index = start;
        for (int limit = end - Long.BYTES; index <= limit; index += Long.BYTES) {
            long word = LittleEndian.getLong(input, index);
            // Subtracting n sets the high bit of a byte below n. A borrow affects only bytes after the first match.
            long matches = ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                    | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                    | (word - LOW_BITS * ' ');
            matches = (matches & ~word & HIGH_BITS) | (word & stopBits);
            if (matches != 0) {
                // Sums the low bits of the bytes up to the first match. C1 has no intrinsic for trailing zeros.
                return index + (int) ((((matches - 1) & LOW_BITS) * LOW_BITS) >>> 56) - 1;
            }
        }
        while (index < end
                && input[index] != '"'
                && input[index] != '\\'
                && (input[index] & 0xFF) >= ' '
                && (input[index] & 0xFF & stopBits) == 0) {
            index++;
        }
        return index;
    }

    /** Reads from after the backslash. */
    private void readEscape() throws InvalidValueException {
        if (!trySkipByte('u')) {
            int kind = position < end ? "\"\\/bfnrt".indexOf(bytes[position]) : -1;
            if (kind < 0) {
                throw createSyntaxError("a string has an invalid escape");
            }
            position++;
            unescaped.write("\"\\/\b\f\n\r\t".charAt(kind));
            return;
        }
        char unit = readCodeUnit();
        int codePoint = unit;
        if (Character.isSurrogate(unit)) {
            char lowUnit = trySkipByte('\\') && trySkipByte('u') ? readCodeUnit() : 0;
            if (!Character.isSurrogatePair(unit, lowUnit)) {
                throw createSyntaxError("a string has an unpaired UTF-16 surrogate");
            }
            codePoint = Character.toCodePoint(unit, lowUnit);
        }
        unescaped.write(Character.toString(codePoint).getBytes(StandardCharsets.UTF_8));
    }

    private char readCodeUnit() throws InvalidValueException {
        int unit = 0;
        for (int count = 0; count < 4; count++, position++) {
            int digit = position < end ? Character.digit(bytes[position], 16) : -1;
            if (digit < 0) {
                throw createSyntaxError("expected a hexadecimal digit");
            }
            unit = unit << 4 | digit;
        }
        return (char) unit;
    }

    private void setText(byte[] array, int start, int endIndex) {
        text = array;
        textStart = start;
        textLength = endIndex - start;
    }

    private InvalidValueException createSyntaxError(String problem) {
        return InvalidValueException.ofMalformedRecord(
                "invalid JSON at byte " + (position - recordStart) + ": " + problem);
    }
}
