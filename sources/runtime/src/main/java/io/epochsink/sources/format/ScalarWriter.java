package io.epochsink.sources.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.writer.record.ExactValues;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.IsoTimeParser;
import io.epochsink.writer.record.RowBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** Writes a typed value to any column that holds it exactly, and refuses it otherwise. */
final class ScalarWriter {
    private static final int NANOS_PER_SECOND = 1_000_000_000;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final int MAX_NUMBER_LENGTH = 1_000;
    private static final Pattern UUID_SYNTAX = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private final RowBuilder row;
    private final JobSpec spec;

    ScalarWriter(RowBuilder row, JobSpec spec) {
        this.row = row;
        this.spec = spec;
    }

    static InvalidValueException createMismatch(Field column, String valueDescription) {
        return new InvalidValueException(column, "the column cannot hold " + valueDescription);
    }

    void writeBoolean(Field column, boolean value) throws InvalidValueException {
        checkKind(column.kind == FieldKind.BOOLEAN, column, "a boolean");
        row.writeBoolean(column, value);
    }

    void writeInteger(Field column, long value) throws InvalidValueException {
        switch (column.kind) {
            case LONG -> row.writeLong(column, value);
            case INT -> row.writeInt(column, ExactValues.convertToInt(column, value));
            case TIMESTAMP, TIMESTAMPTZ -> row.writeLong(column, ExactValues.convertEpochNumber(column, value, spec));
            default -> writeDecimal(column, BigDecimal.valueOf(value));
        }
    }

    void writeUnsigned(Field column, long bits) throws InvalidValueException {
        if (bits >= 0) {
            writeInteger(column, bits);
        } else {
            writeDecimal(column, new BigDecimal(Long.toUnsignedString(bits)));
        }
    }

    void writeFloatingPoint(Field column, double value) throws InvalidValueException {
        if (column.kind == FieldKind.DOUBLE) {
            row.writeDouble(column, value);
        } else if (column.kind == FieldKind.FLOAT && ((float) value == value || Double.isNaN(value))) {
            row.writeFloat(column, (float) value);
        } else {
            throw createMismatch(column, "the floating-point number " + value);
        }
    }

    void writeDecimal(Field column, BigDecimal value) throws InvalidValueException {
        if (column.kind == FieldKind.DECIMAL) {
            row.writeDecimal(column, value);
        } else if (column.kind == FieldKind.STRING) {
            row.writeBytes(column, value.toString().getBytes(UTF_8));
        } else if ((column.kind == FieldKind.DOUBLE || column.kind == FieldKind.FLOAT)
                && Double.isFinite(value.doubleValue())
                && new BigDecimal(value.doubleValue()).compareTo(value) == 0) {
            writeFloatingPoint(column, value.doubleValue());
        } else {
            throw createMismatch(column, "the number " + value);
        }
    }

    /** Writes the big-endian two's complement number in the range, divided by ten to the power of {@code scale}. */
    void writeUnscaled(Field column, byte[] bytes, int start, int length, int scale) throws InvalidValueException {
        checkKind(length > 0 && length <= MAX_NUMBER_LENGTH, column, "a decimal of this length");
        writeDecimal(column, new BigDecimal(new BigInteger(bytes, start, length), scale));
    }

    void writeDate(Field column, long epochDay) throws InvalidValueException {
        checkKind(column.kind == FieldKind.DATE, column, "a date");
        row.writeInt(column, ExactValues.convertToDate(column, epochDay));
    }

    void writeTime(Field column, long count, int unitsPerSecond) throws InvalidValueException {
        checkKind(column.kind == FieldKind.TIME, column, "a time");
        checkKind(count >= 0 && count / unitsPerSecond < SECONDS_PER_DAY, column, "a time outside one day");
        row.writeLong(column, count * (1_000_000 / unitsPerSecond));
    }

    void writeEpochCount(Field column, long count, int unitsPerSecond, boolean hasZone) throws InvalidValueException {
        if (column.kind == FieldKind.LONG) {
            row.writeLong(column, count);
        } else {
            long seconds = Math.floorDiv(count, unitsPerSecond);
            writeTimestamp(
                    column, seconds, (count - seconds * unitsPerSecond) * (NANOS_PER_SECOND / unitsPerSecond), hasZone);
        }
    }

    /** An instant is written to a column without a zone in UTC. */
    void writeTimestamp(Field column, long seconds, long nanos, boolean hasZone) throws InvalidValueException {
        checkKind(
                column.kind == FieldKind.TIMESTAMP || (hasZone && column.kind == FieldKind.TIMESTAMPTZ),
                column,
                hasZone ? "a timestamp" : "a timestamp without a zone");
        checkKind(nanos >= 0 && nanos < NANOS_PER_SECOND, column, "a timestamp with invalid nanos");
        row.writeLong(column, ExactValues.convertToMicros(column, seconds, (int) nanos, spec.getTruncateTimestamps()));
    }

    void writeBinary(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        switch (column.kind) {
            case BINARY, FIXED, UUID -> row.writeBytes(column, bytes, start, length);
            case STRING -> writeText(column, bytes, start, length);
            default -> throw createMismatch(column, "bytes");
        }
    }

    void writeText(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        if (column.kind == FieldKind.STRING && !Utf8.isWellFormed(bytes, start, length)) {
            throw new InvalidValueException(column, "the text is not valid UTF-8");
        }
        if (column.kind == FieldKind.STRING || column.kind == FieldKind.BINARY || column.kind == FieldKind.FIXED) {
            row.writeBytes(column, bytes, start, length);
        } else {
            parseText(column, bytes, start, length);
        }
    }

    private void parseText(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        String text = new String(bytes, start, Math.min(length, MAX_NUMBER_LENGTH), UTF_8);
        try {
            checkArgument(length <= MAX_NUMBER_LENGTH);
            switch (column.kind) {
                case INT, LONG -> writeInteger(column, Long.parseLong(text));
                case DECIMAL -> row.writeDecimal(column, new BigDecimal(text));
                case DATE -> row.writeInt(column, (int) parseTime(column, bytes, start, length));
                case TIME, TIMESTAMP, TIMESTAMPTZ -> row.writeLong(column, parseTime(column, bytes, start, length));
                default -> {
                    checkArgument(column.kind == FieldKind.UUID
                            && UUID_SYNTAX.matcher(text).matches());
                    row.writeBytes(column, HexFormat.of().parseHex(text.replace("-", "")));
                }
            }
        } catch (IllegalArgumentException e) {
            throw createMismatch(column, "the string " + InvalidValueException.quoteText(text));
        }
    }

    private long parseTime(Field column, byte[] bytes, int start, int length) throws InvalidValueException {
        return new IsoTimeParser(spec.getTruncateTimestamps()).parseValue(column, bytes, start, length);
    }

    private static void checkKind(boolean isValid, Field column, String valueDescription) throws InvalidValueException {
        if (!isValid) {
            throw createMismatch(column, valueDescription);
        }
    }
}
