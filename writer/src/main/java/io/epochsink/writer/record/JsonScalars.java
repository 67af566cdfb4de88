package io.epochsink.writer.record;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Converts the JSON parser's current token to the value of a primitive column. */
final class JsonScalars {
    static final int MAX_NUMBER_LENGTH = 1_000;

    private static final Pattern UUID_SYNTAX = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final int MAX_LONG_DIGITS = 19;
    /** Every integer of at most this many characters is exact as a float. */
    private static final int MAX_EXACT_FLOAT_DIGITS = 7;

    private final boolean truncatesTimestamps;

    JsonScalars(boolean truncatesTimestamps) {
        this.truncatesTimestamps = truncatesTimestamps;
    }

    /** The token may also be the name of a member, which is a key of a map. */
    void writeToken(Field field, JsonToken token, JsonParser parser, RowBuilder row)
            throws IOException, InvalidValueException {
        switch (field.kind) {
            case BOOLEAN -> row.writeBoolean(field, convertBoolean(field, token, parser));
            case INT -> row.writeInt(field, ExactValues.convertToInt(field, convertInteger(field, token, parser)));
            case LONG -> row.writeLong(field, convertInteger(field, token, parser));
            case FLOAT -> row.writeFloat(field, (float) convertFloatingPoint(field, token, parser));
            case DOUBLE -> row.writeDouble(field, convertFloatingPoint(field, token, parser));
            case DECIMAL -> {
                expectToken(token.isNumeric() || isText(token), field, "a number", parser);
                row.writeDecimal(field, parseNumber(field, parser));
            }
            case DATE -> row.writeInt(field, (int) convertTemporal(field, token, parser));
            case TIME, TIMESTAMP, TIMESTAMPTZ -> row.writeLong(field, convertTemporal(field, token, parser));
            case STRING -> row.writeBytes(field, convertString(field, token, parser));
            case UUID -> {
                expectToken(
                        isText(token) && UUID_SYNTAX.matcher(parser.getText()).matches(), field, "a UUID", parser);
                row.writeBytes(field, HexFormat.of().parseHex(parser.getText().replace("-", "")));
            }
            case FIXED, BINARY -> row.writeBytes(field, convertBase64(field, token, parser));
            case STRUCT, LIST, MAP -> throw createMismatch(field, "an array of {\"key\", \"value\"} objects", parser);
        }
    }

    static InvalidValueException createMismatch(Field field, String expected, JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        String found = switch (token) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string " + InvalidValueException.quoteText(parser.getText());
            case FIELD_NAME -> "the key " + InvalidValueException.quoteText(parser.getText());
            default -> parser.getText();
        };
        return new InvalidValueException(field, "expected " + expected + ", but found " + found);
    }

    private static void expectToken(boolean isValid, Field field, String expected, JsonParser parser)
            throws IOException, InvalidValueException {
        if (!isValid) {
            throw createMismatch(field, expected, parser);
        }
    }

    private static boolean isText(JsonToken token) {
        return token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME;
    }

    private static boolean convertBoolean(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        String text = token.isBoolean() || token == JsonToken.FIELD_NAME ? parser.getText() : "";
        expectToken(text.equals("true") || text.equals("false"), field, "true or false", parser);
        return text.equals("true");
    }

    private static long convertInteger(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        if (token == JsonToken.VALUE_NUMBER_INT && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return parser.getLongValue();
        }
        expectToken(token.isNumeric() || token == JsonToken.FIELD_NAME, field, "an integer", parser);
        BigDecimal number = parseNumber(field, parser);
        if (number.signum() == 0) {
            return 0;
        }
        if ((long) number.precision() - number.scale() <= MAX_LONG_DIGITS) {
            expectToken(number.stripTrailingZeros().scale() <= 0, field, "an integer", parser);
            if (number.toBigInteger().bitLength() < Long.SIZE) {
                return number.longValue();
            }
        }
        throw new InvalidValueException(field, parser.getText() + " is out of range");
    }

    /** A fraction becomes the nearest value of the type. An integer must keep all its significant digits. */
    private static double convertFloatingPoint(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        boolean isFloat = field.kind == FieldKind.FLOAT;
        double value;
        if (token == JsonToken.VALUE_NUMBER_FLOAT) {
            value = isFloat ? parser.getFloatValue() : parser.getDoubleValue();
            if (Double.isFinite(value) && value != 0) {
                return value;
            }
        }
        expectToken(token.isNumeric() || isText(token), field, "a number", parser);
        String text = parser.getText();
        if (text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity")) {
            return Double.parseDouble(text);
        }
        expectToken(token != JsonToken.VALUE_STRING, field, "a number", parser);
        BigDecimal number = parseNumber(field, parser);
        value = isFloat ? Float.parseFloat(text) : Double.parseDouble(text);
        if (Double.isInfinite(value) || (value == 0 && number.signum() != 0)) {
            throw new InvalidValueException(field, text + " is out of range");
        }
        if (token == JsonToken.VALUE_NUMBER_INT && text.length() > MAX_EXACT_FLOAT_DIGITS && value != 0) {
            MathContext significantDigits =
                    new MathContext(number.stripTrailingZeros().precision());
            if (new BigDecimal(value).round(significantDigits).compareTo(number) != 0) {
                throw new InvalidValueException(field, "the integer " + text + " would lose digits");
            }
        }
        return value;
    }

    private static BigDecimal parseNumber(Field field, JsonParser parser) throws IOException, InvalidValueException {
        expectToken(parser.getTextLength() <= MAX_NUMBER_LENGTH, field, "a shorter number", parser);
        try {
            return new BigDecimal(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        } catch (NumberFormatException e) {
            throw createMismatch(field, "a finite number", parser);
        }
    }

    private long convertTemporal(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        expectToken(isText(token), field, "an ISO 8601 string", parser);
        return new IsoTimeParser(field, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength())
                .parseValue(truncatesTimestamps);
    }

    private static byte[] convertString(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        expectToken(isText(token), field, "a string", parser);
        char[] characters = parser.getTextCharacters();
        int offset = parser.getTextOffset();
        byte[] ascii = new byte[parser.getTextLength()];
        int unionOfBits = 0;
        for (int index = 0; index < ascii.length; index++) {
            char character = characters[offset + index];
            unionOfBits |= character;
            ascii[index] = (byte) character;
        }
        return unionOfBits <= Byte.MAX_VALUE ? ascii : ExactValues.convertToUtf8(field, parser.getText());
    }

    private static byte[] convertBase64(Field field, JsonToken token, JsonParser parser)
            throws IOException, InvalidValueException {
        expectToken(isText(token), field, "a Base64 string", parser);
        try {
            return Base64.getDecoder().decode(parser.getText());
        } catch (IllegalArgumentException e) {
            throw createMismatch(field, "a Base64 string", parser);
        }
    }
}
