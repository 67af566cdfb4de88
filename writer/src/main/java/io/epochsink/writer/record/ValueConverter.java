package io.epochsink.writer.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.storage.LittleEndian;
import io.epochsink.writer.record.JsonReader.Token;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;

/**
 * The table of conversions for JSON, Avro, Protobuf, keys and headers. Each method takes one kind of source value, writes it
 * to any column that holds it exactly, and refuses it otherwise.
 */
public final class ValueConverter {
    private static final int NANOS_PER_SECOND = 1_000_000_000;
    /** In the year 2112. A smaller count of milliseconds cannot overflow in microseconds. */
    private static final long MAX_UNCHECKED_MICROS = 1L << 52;

    private final RowBuilder row;
    private final JobSpec spec;
    private final IsoTimeParser timeParser;
    private final ScalarText text = new ScalarText();

    public ValueConverter(RowBuilder row, JobSpec spec) {
        this.row = row;
        this.spec = spec;
        timeParser = new IsoTimeParser(spec.getTruncateTimestamps());
    }

    public static InvalidValueException createMismatch(Field column, String valueDescription) {
        return new InvalidValueException(column, "the column cannot hold " + valueDescription);
    }

    public void writeBoolean(Field column, boolean value) throws InvalidValueException {
        if (column.kind == FieldKind.BOOLEAN) {
            row.writeBoolean(column, value);
        } else {
            writeAsString(column, Boolean.toString(value), "a boolean");
        }
    }

    public void writeInteger(Field column, long value) throws InvalidValueException {
        switch (column.kind) {
            case LONG -> row.writeLong(column, value);
            case INT -> row.writeInt(column, ExactValues.convertToInt(column, value));
            case TIMESTAMP, TIMESTAMPTZ -> row.writeLong(column, ExactValues.convertEpochNumber(column, value, spec));
            default -> writeDecimal(column, BigDecimal.valueOf(value));
        }
    }

    public void writeUnsigned(Field column, long bits) throws InvalidValueException {
        if (bits >= 0) {
            writeInteger(column, bits);
        } else {
            writeDecimal(column, new BigDecimal(Long.toUnsignedString(bits)));
        }
    }

    public void writeFloatingPoint(Field column, double value) throws InvalidValueException {
        if (column.kind == FieldKind.DOUBLE) {
            row.writeDouble(column, value);
        } else if (column.kind == FieldKind.FLOAT && ((float) value == value || Double.isNaN(value))) {
            row.writeFloat(column, (float) value);
        } else if ((column.kind == FieldKind.INT || column.kind == FieldKind.LONG)
                && value == Math.rint(value)
                && Math.abs(value) < 0x1p63) {
            writeInteger(column, (long) value);
        } else {
            throw createNumberMismatch(column, "the floating-point number " + value);
        }
    }

    /** Writes the big-endian two's complement number in the range, divided by ten to the power of {@code scale}. */
    public void writeUnscaled(Field column, byte[] bytes, int start, int length, long scale)
            throws InvalidValueException {
        checkKind(length > 0 && length <= JsonReader.MAX_NUMBER_LENGTH, column, "a decimal of this length");
        checkKind(
                scale >= -JsonReader.MAX_NUMBER_LENGTH && scale <= JsonReader.MAX_NUMBER_LENGTH,
                column,
                "a decimal of this scale");
        writeDecimal(column, new BigDecimal(new BigInteger(bytes, start, length), (int) scale));
    }

    /** An integer column takes the count itself. */
    public void writeTimeCount(Field column, long count, TimeCount meaning) throws InvalidValueException {
        int unitsPerSecond = meaning.unitsPerSecond();
        int microsPerUnit = unitsPerSecond == 1_000 ? 1_000 : unitsPerSecond == 1_000_000 ? 1 : 0;
        // The usual case needs no division.
        if (column.kind == FieldKind.TIMESTAMPTZ
                && meaning.kind() == TimeCount.Kind.INSTANT
                && microsPerUnit != 0
                && count >= 0
                && count < MAX_UNCHECKED_MICROS
                && count * microsPerUnit < MAX_UNCHECKED_MICROS) {
            row.writeLong(column, count * microsPerUnit);
            return;
        }
        long seconds = Math.floorDiv(count, unitsPerSecond);
        long nanos = (count - seconds * unitsPerSecond) * (NANOS_PER_SECOND / unitsPerSecond);
        if (column.kind == FieldKind.LONG || column.kind == FieldKind.INT) {
            writeInteger(column, count);
        } else if (meaning.kind() == TimeCount.Kind.AMBIGUOUS
                || meaning.kind() == TimeCount.Kind.INSTANT_OR_UNDECLARED) {
            throw new InvalidValueException(
                    DeadLetterReason.AMBIGUOUS_FIELD,
                    column,
                    "its JSON Schema does not give the number " + count
                            + " one unit; it has alternatives, or a pattern or $ref that cannot be evaluated");
        } else if (meaning.kind() == TimeCount.Kind.DATE) {
            writeDate(column, count);
        } else if (meaning.kind() == TimeCount.Kind.TIME_OF_DAY) {
            writeTimeOfDay(column, seconds, nanos);
        } else {
            writeTimestamp(column, seconds, nanos, meaning.kind() == TimeCount.Kind.INSTANT);
        }
    }

    public void writeDate(Field column, long epochDay) throws InvalidValueException {
        checkKind(column.kind == FieldKind.DATE, column, "a date");
        row.writeInt(column, ExactValues.convertToDate(column, epochDay));
    }

    public void writeTimeOfDay(Field column, long seconds, long nanos) throws InvalidValueException {
        checkKind(
                seconds >= 0 && seconds < ExactValues.SECONDS_PER_DAY && nanos >= 0 && nanos < NANOS_PER_SECOND,
                column,
                "a time outside one day");
        if (column.kind == FieldKind.TIME) {
            row.writeLong(
                    column, ExactValues.convertToMicros(column, seconds, (int) nanos, spec.getTruncateTimestamps()));
        } else {
            LocalTime time = LocalTime.ofSecondOfDay(seconds).plusNanos(nanos);
            writeAsString(column, DateTimeFormatter.ISO_LOCAL_TIME.format(time), "a time");
        }
    }

    /** An instant is written to a column without a zone in UTC. */
    public void writeTimestamp(Field column, long seconds, long nanos, boolean hasZone) throws InvalidValueException {
        checkKind(
                column.kind == FieldKind.TIMESTAMP || (hasZone && column.kind == FieldKind.TIMESTAMPTZ),
                column,
                hasZone ? "a timestamp" : "a timestamp without a zone");
        checkKind(nanos >= 0 && nanos < NANOS_PER_SECOND, column, "a timestamp with invalid nanos");
        row.writeLong(column, ExactValues.convertToMicros(column, seconds, (int) nanos, spec.getTruncateTimestamps()));
    }

    public void writeBinary(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        switch (column.kind) {
            case BINARY, FIXED, UUID -> row.writeBytes(column, bytes, start, length);
            case STRING -> writeText(column, bytes, start, length);
            default -> throw createMismatch(column, "bytes");
        }
    }

    /** Writes a string, which need not be valid UTF-8 for a binary or fixed column. */
    public void writeText(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        if (column.kind == FieldKind.STRING
                && !isAscii(bytes, start, length)
                && !Utf8.isWellFormed(bytes, start, length)) {
            throw new InvalidValueException(column, "the text is not valid UTF-8");
        }
        if (column.kind == FieldKind.STRING || column.kind == FieldKind.BINARY || column.kind == FieldKind.FIXED) {
            row.writeBytes(column, bytes, start, length);
        } else {
            parseText(column, Token.STRING, bytes, start, length);
        }
    }

    /** Writes the value that a string or a JSON literal spells. */
    void parseText(Field column, Token token, byte[] bytes, int start, int length) throws InvalidValueException {
        // The usual case: a hyphen after the year rules out a count.
        if (column.kind == FieldKind.TIMESTAMPTZ && token == Token.STRING && length > 4 && bytes[start + 4] == '-') {
            row.writeLong(column, timeParser.parseValue(column, bytes, start, length));
            return;
        }
        text.setText(token, bytes, start, length);
        switch (column.kind) {
            case BOOLEAN -> row.writeBoolean(column, text.parseBoolean(column));
            case INT, LONG -> writeInteger(column, text.parseInteger(column));
            case FLOAT, DOUBLE -> writeFloatingPoint(column, text.parseFloatingPoint(column));
            case DECIMAL -> row.writeDecimal(column, text.parseNumber(column, "a finite number"));
            case UUID -> row.writeBytes(column, text.parseUuid(column));
            case DATE -> row.writeInt(column, (int) text.parseIsoTime(column, timeParser));
            case TIME -> row.writeLong(column, text.parseIsoTime(column, timeParser));
            case TIMESTAMP, TIMESTAMPTZ -> row.writeLong(column, text.parseTimestamp(column, timeParser, spec));
            default -> throw createMismatch(column, text.describeText());
        }
    }

    /** Tests eight bytes at a time, of which the last eight can overlap. It returns false for a shorter range. */
    private static boolean isAscii(byte[] bytes, int start, int length) {
        if (length < Long.BYTES) {
            return false;
        }
        int lastWordIndex = start + length - Long.BYTES;
        long bits = LittleEndian.getLong(bytes, lastWordIndex);
        for (int index = start; index < lastWordIndex; index += Long.BYTES) {
            bits |= LittleEndian.getLong(bytes, index);
        }
        return (bits & JsonReader.HIGH_BITS) == 0;
    }

    private void writeDecimal(Field column, BigDecimal value) throws InvalidValueException {
        if (column.kind == FieldKind.DECIMAL) {
            row.writeDecimal(column, value);
        } else if (column.kind == FieldKind.STRING) {
            row.writeBytes(column, value.toPlainString().getBytes(UTF_8));
        } else if ((column.kind == FieldKind.DOUBLE || column.kind == FieldKind.FLOAT)
                && Double.isFinite(value.doubleValue())
                && new BigDecimal(value.doubleValue()).compareTo(value) == 0) {
            writeFloatingPoint(column, value.doubleValue());
        } else {
            throw createNumberMismatch(column, "the number " + value);
        }
    }

    /** Of the columns that refuse a number for its kind, only a {@code float} has a wider type that can take it. */
    private static InvalidValueException createNumberMismatch(Field column, String valueDescription) {
        return column.kind == FieldKind.FLOAT
                ? InvalidValueException.ofNarrowColumn(column, "the column cannot hold " + valueDescription)
                : createMismatch(column, valueDescription);
    }

    private void writeAsString(Field column, String value, String valueDescription) throws InvalidValueException {
        checkKind(column.kind == FieldKind.STRING, column, valueDescription);
        row.writeBytes(column, value.getBytes(UTF_8));
    }

    private static void checkKind(boolean isValid, Field column, String valueDescription) throws InvalidValueException {
        if (!isValid) {
            throw createMismatch(column, valueDescription);
        }
    }
}
