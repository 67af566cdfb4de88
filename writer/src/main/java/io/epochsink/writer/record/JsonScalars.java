package io.epochsink.writer.record;

import com.fasterxml.jackson.core.io.NumberInput;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TimestampUnit;
import io.epochsink.writer.record.JsonReader.Token;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Converts a reader's current token to the value of a primitive column. */
final class JsonScalars {
    private static final Pattern UUID_SYNTAX = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final int MAX_LONG_DIGITS = 19;
    private static final long MAX_EXACT_DOUBLE = 1L << 53;
    private static final long MAX_EXACT_FLOAT = 1L << 24;
    private static final int MAX_EXACT_FLOAT_POWER = 10;
    private static final double[] POWERS_OF_TEN = {
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18
    };

    private final JsonReader reader;
    private final JobSpec spec;
    private final IsoTimeParser timeParser;

    JsonScalars(JsonReader reader, JobSpec spec) {
        this.reader = reader;
        this.spec = spec;
        timeParser = new IsoTimeParser(spec.getTruncateTimestamps());
    }

    void writeToken(Field field, Token token, RowBuilder row) throws InvalidValueException {
        switch (field.kind) {
            case STRING -> {
                reader.skipValue(token);
                row.writeBytes(field, reader.text, reader.textStart, reader.textLength);
            }
            case BOOLEAN -> row.writeBoolean(field, convertBoolean(field, token));
            case INT -> row.writeInt(field, ExactValues.convertToInt(field, convertInteger(field, token)));
            case LONG -> row.writeLong(field, convertInteger(field, token));
            case FLOAT -> row.writeFloat(field, convertFloat(field, token));
            case DOUBLE -> row.writeDouble(field, convertDouble(field, token));
            case DECIMAL -> row.writeDecimal(field, parseNumber(field, token, "a finite number"));
            case DATE -> row.writeInt(field, (int) parseIsoTime(field, token));
            case TIME -> row.writeLong(field, parseIsoTime(field, token));
            case TIMESTAMP, TIMESTAMPTZ -> row.writeLong(field, convertTimestamp(field, token));
            case UUID -> row.writeBytes(field, convertUuid(field, token));
            case FIXED, BINARY -> row.writeBytes(field, convertBase64(field, token));
            case STRUCT, LIST, MAP -> throw createMismatch(field, "an array of {\"key\", \"value\"} objects", token);
        }
    }

    InvalidValueException createMismatch(Field field, String expected, Token token) {
        String found = switch (token) {
            case OBJECT -> "an object";
            case ARRAY -> "an array";
            case STRING -> "the string " + InvalidValueException.quoteText(reader.getText());
            case KEY -> "the key " + InvalidValueException.quoteText(reader.getText());
            case NUMBER, BOOLEAN, NULL -> reader.getText();
        };
        return new InvalidValueException(field, "expected " + expected + ", but found " + found);
    }

    private void checkToken(boolean isValid, Field field, String expected, Token token) throws InvalidValueException {
        if (!isValid) {
            throw createMismatch(field, expected, token);
        }
    }

    private static boolean isText(Token token) {
        return token == Token.STRING || token == Token.KEY;
    }

    private boolean convertBoolean(Field field, Token token) throws InvalidValueException {
        if (token != Token.BOOLEAN) {
            String text = isText(token) ? reader.getText() : "";
            checkToken(text.equals("true") || text.equals("false"), field, "true or false", token);
        }
        return reader.text[reader.textStart] == 't';
    }

    private long convertInteger(Field field, Token token) throws InvalidValueException {
        if (token == Token.NUMBER && reader.scale == 0) {
            return reader.unscaledValue;
        }
        BigDecimal number = parseNumber(field, token, "an integer");
        if (number.signum() == 0) {
            return 0;
        }
        if ((long) number.precision() - number.scale() <= MAX_LONG_DIGITS) {
            checkToken(number.stripTrailingZeros().scale() <= 0, field, "an integer", token);
            if (number.toBigInteger().bitLength() < Long.SIZE) {
                return number.longValue();
            }
        }
        throw new InvalidValueException(field, reader.getText() + " is out of range");
    }

    /** The quotient of two exact operands is correctly rounded. */
    private double convertDouble(Field field, Token token) throws InvalidValueException {
        return hasUnscaledValueUpTo(MAX_EXACT_DOUBLE, token)
                ? applySign(Math.abs(reader.unscaledValue) / POWERS_OF_TEN[reader.scale])
                : parseFloatingPoint(field, token);
    }

    private float convertFloat(Field field, Token token) throws InvalidValueException {
        return (float)
                (hasUnscaledValueUpTo(MAX_EXACT_FLOAT, token) && reader.scale <= MAX_EXACT_FLOAT_POWER
                        ? applySign(Math.abs(reader.unscaledValue) / (float) POWERS_OF_TEN[reader.scale])
                        : parseFloatingPoint(field, token));
    }

    private boolean hasUnscaledValueUpTo(long maxMagnitude, Token token) {
        return token == Token.NUMBER
                && reader.scale != JsonReader.NO_SCALE
                && Math.abs(reader.unscaledValue) <= maxMagnitude;
    }

    /** Takes the sign from the text, because an unscaled value has no negative zero. */
    private double applySign(double magnitude) {
        return reader.text[reader.textStart] == '-' ? -magnitude : magnitude;
    }

    /** A fraction becomes the nearest value of the type. An integer must keep all its significant digits. */
    private double parseFloatingPoint(Field field, Token token) throws InvalidValueException {
        checkToken(token == Token.NUMBER || isText(token), field, "a number", token);
        String text = reader.getText();
        if (text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity")) {
            return Double.parseDouble(text);
        }
        if (token != Token.NUMBER) {
            // Refuses the suffixes and hexadecimal digits of Java's syntax.
            parseNumber(field, token, "a number");
        }
        double value = field.kind == FieldKind.FLOAT
                ? NumberInput.parseFloat(text, true)
                : NumberInput.parseDouble(text, true);
        boolean isInteger = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        if (!isInteger && Double.isFinite(value) && value != 0) {
            return value;
        }
        BigDecimal number = parseNumber(field, token, "a number");
        if (Double.isInfinite(value) || (value == 0 && number.signum() != 0)) {
            throw new InvalidValueException(field, text + " is out of range");
        }
        MathContext significantDigits =
                new MathContext(number.stripTrailingZeros().precision());
        if (new BigDecimal(value).round(significantDigits).compareTo(number) != 0) {
            throw new InvalidValueException(field, "the integer " + text + " would lose digits");
        }
        return value;
    }

    private BigDecimal parseNumber(Field field, Token token, String expected) throws InvalidValueException {
        if (hasUnscaledValueUpTo(Long.MAX_VALUE, token)) {
            return BigDecimal.valueOf(reader.unscaledValue, reader.scale);
        }
        checkToken(token == Token.NUMBER || isText(token), field, expected, token);
        checkToken(reader.textLength <= JsonReader.MAX_NUMBER_LENGTH, field, "a shorter number", token);
        String text = reader.getText();
        // BigDecimal would also take the digits of other scripts.
        checkToken(text.length() == reader.textLength, field, expected, token);
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw createMismatch(field, expected, token);
        }
    }

    private long convertTimestamp(Field field, Token token) throws InvalidValueException {
        if (token == Token.NUMBER && reader.scale == 0) {
            return ExactValues.convertEpochNumber(field, reader.unscaledValue, spec);
        }
        if (token == Token.NUMBER
                || (isText(token) && hasOnlyDigits() && spec.getTimestampUnit() != TimestampUnit.TIMESTAMP_UNIT_NONE)) {
            return ExactValues.convertEpochNumber(field, parseNumber(field, token, "a finite number"), spec);
        }
        return parseIsoTime(field, token);
    }

    private boolean hasOnlyDigits() {
        for (int index = reader.textStart; index < reader.textStart + reader.textLength; index++) {
            if (reader.text[index] < '0' || reader.text[index] > '9') {
                return false;
            }
        }
        return true;
    }

    private long parseIsoTime(Field field, Token token) throws InvalidValueException {
        checkToken(isText(token), field, "an ISO 8601 string", token);
        return timeParser.parseValue(field, reader.text, reader.textStart, reader.textLength);
    }

    private byte[] convertUuid(Field field, Token token) throws InvalidValueException {
        String text = isText(token) ? reader.getText() : "";
        checkToken(UUID_SYNTAX.matcher(text).matches(), field, "a UUID", token);
        return HexFormat.of().parseHex(text.replace("-", ""));
    }

    private byte[] convertBase64(Field field, Token token) throws InvalidValueException {
        checkToken(isText(token), field, "a Base64 string", token);
        try {
            return Base64.getDecoder()
                    .decode(Arrays.copyOfRange(reader.text, reader.textStart, reader.textStart + reader.textLength));
        } catch (IllegalArgumentException e) {
            throw createMismatch(field, "a Base64 string", token);
        }
    }
}
