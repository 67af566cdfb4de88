package io.epochsink.writer.record;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.writer.record.JsonReader.Token;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * Passes a reader's current token to the {@link ValueConverter}. It uses the digits that the reader has already parsed, and
 * adds what only JSON has: Base64 for bytes, and the text of any value for a string.
 */
final class JsonScalars {
    private static final Pattern BASE64_TEXT = Pattern.compile("[A-Za-z0-9+/]+={0,2}");
    private static final long MAX_EXACT_DOUBLE = 1L << 53;
    private static final long MAX_EXACT_FLOAT = 1L << 24;
    private static final int MAX_EXACT_FLOAT_POWER = 10;
    private static final double[] POWERS_OF_TEN = {
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18
    };

    private final JsonReader reader;
    private final RowBuilder row;
    private final ValueConverter converter;
    private final JobSpec spec;

    JsonScalars(JsonReader reader, RowBuilder row, JobSpec spec) {
        this.reader = reader;
        this.row = row;
        this.spec = spec;
        converter = new ValueConverter(row, spec);
    }

    void writeToken(Field field, Token token) throws InvalidValueException {
        FieldKind kind = field.kind;
        if (kind == FieldKind.STRING) {
            if (token != Token.STRING) {
                reader.skipValue(token);
            }
            row.writeBytes(field, reader.text, reader.textStart, reader.textLength);
        } else if (kind == FieldKind.LONG && token == Token.NUMBER && reader.scale == 0) {
            row.writeLong(field, reader.unscaledValue);
        } else if (kind == FieldKind.BINARY || kind == FieldKind.FIXED) {
            row.writeBytes(field, decodeBase64(field, token));
        } else if (token != Token.NUMBER || reader.scale == JsonReader.NO_SCALE || !tryWriteParsedNumber(field)) {
            converter.parseText(field, token, reader.text, reader.textStart, reader.textLength);
        }
    }

    /** Returns whether the current token is a number, or digits in quotes that a timestamp column takes as one. */
    boolean isCount(Field field, Token token) {
        return token == Token.NUMBER
                || ((field.kind == FieldKind.TIMESTAMP || field.kind == FieldKind.TIMESTAMPTZ)
                        && getText(token).isQuotedCount());
    }

    /** Writes the current count, whose schema declares it a date or time. */
    void writeTimeCount(Field field, Token token, TimeCount meaning) throws InvalidValueException {
        if (meaning.kind() == TimeCount.Kind.INSTANT_OR_UNDECLARED
                && (field.kind == FieldKind.TIMESTAMP || field.kind == FieldKind.TIMESTAMPTZ)
                && meaning.unitsPerSecond() == ExactValues.getUnitsPerSecond(field, spec)) {
            writeToken(field, token);
            return;
        }
        if (token != Token.NUMBER) {
            getText(token).checkNotCompactDate(field);
        }
        long count = token == Token.NUMBER && reader.scale == 0
                ? reader.unscaledValue
                : getText(token).parseInteger(field);
        converter.writeTimeCount(field, count, meaning);
    }

    void checkNotBase64(Field field, Token token) throws InvalidValueException {
        if (token == Token.STRING
                && reader.textLength % 4 == 0
                && BASE64_TEXT.matcher(reader.getText()).matches()) {
            throw new InvalidValueException(
                    field,
                    getText(token).describeText()
                            + " may be the Base64 form of a Kafka Connect decimal; set the converter's decimal.format to NUMERIC");
        }
    }

    InvalidValueException createMismatch(Field field, String expected, Token token) {
        return getText(token).createMismatch(field, expected);
    }

    /** The quotient of two exact operands is correctly rounded. */
    private boolean tryWriteParsedNumber(Field field) throws InvalidValueException {
        FieldKind kind = field.kind;
        long magnitude = Math.abs(reader.unscaledValue);
        if (reader.scale == 0
                && (kind == FieldKind.INT || kind == FieldKind.TIMESTAMPTZ || kind == FieldKind.TIMESTAMP)) {
            converter.writeInteger(field, reader.unscaledValue);
        } else if (kind == FieldKind.DOUBLE && magnitude <= MAX_EXACT_DOUBLE) {
            row.writeDouble(field, applySign(magnitude / POWERS_OF_TEN[reader.scale]));
        } else if (kind == FieldKind.FLOAT && magnitude <= MAX_EXACT_FLOAT && reader.scale <= MAX_EXACT_FLOAT_POWER) {
            row.writeFloat(field, (float) applySign(magnitude / (float) POWERS_OF_TEN[reader.scale]));
        } else if (kind == FieldKind.DECIMAL) {
            row.writeDecimal(field, BigDecimal.valueOf(reader.unscaledValue, reader.scale));
        } else {
            return false;
        }
        return true;
    }

    /** Takes the sign from the text, because an unscaled value has no negative zero. */
    private double applySign(double magnitude) {
        return reader.text[reader.textStart] == '-' ? -magnitude : magnitude;
    }

    private byte[] decodeBase64(Field field, Token token) throws InvalidValueException {
        if (token != Token.STRING && token != Token.KEY) {
            throw createMismatch(field, "a Base64 string", token);
        }
        try {
            return Base64.getDecoder()
                    .decode(Arrays.copyOfRange(reader.text, reader.textStart, reader.textStart + reader.textLength));
        } catch (IllegalArgumentException e) {
            throw createMismatch(field, "a Base64 string", token);
        }
    }

    private ScalarText getText(Token token) {
        ScalarText text = new ScalarText();
        text.setText(token, reader.text, reader.textStart, reader.textLength);
        return text;
    }
}
