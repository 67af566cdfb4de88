package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.sources.schema.WellKnownMessage;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.ValueConverter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;

/** Compiles the writers of the Protobuf values that one primitive column takes. */
@SuppressWarnings("UnnecessaryLongToIntConversion") // Protobuf truncates the varint of a 32-bit field.
record ProtobufScalars(ByteReader input, ValueConverter converter) {
    /** Takes a result of {@link MessageIndex#readBits}. A delimited value ends at the input's position. */
    interface BitsWriter {
        void writeBits(long bits) throws InvalidValueException;
    }

    BitsWriter compileScalar(FieldDescriptor field, Field column) {
        return switch (field.getType()) {
            case BOOL -> bits -> converter.writeBoolean(column, bits != 0);
            case INT32, SFIXED32 -> bits -> converter.writeInteger(column, (int) bits);
            case INT64, SFIXED64 -> bits -> converter.writeInteger(column, bits);
            case UINT32, FIXED32 -> bits -> converter.writeInteger(column, Integer.toUnsignedLong((int) bits));
            case UINT64, FIXED64 -> bits -> converter.writeUnsigned(column, bits);
            case SINT32 -> bits -> converter.writeInteger(column, CodedInputStream.decodeZigZag32((int) bits));
            case SINT64 -> bits -> converter.writeInteger(column, CodedInputStream.decodeZigZag64(bits));
            case FLOAT -> bits -> converter.writeFloatingPoint(column, Float.intBitsToFloat((int) bits));
            case DOUBLE -> bits -> converter.writeFloatingPoint(column, Double.longBitsToDouble(bits));
            case STRING ->
                length -> converter.writeText(column, input.bytes, input.position - (int) length, (int) length);
            case BYTES, MESSAGE, GROUP ->
                length -> converter.writeBinary(column, input.bytes, input.position - (int) length, (int) length);
            case ENUM ->
                bits -> {
                    EnumValueDescriptor symbol = field.getEnumType().findValueByNumber((int) bits);
                    if (symbol != null && column.kind == FieldKind.STRING) {
                        byte[] name = symbol.getName().getBytes(UTF_8);
                        converter.writeText(column, name, 0, name.length);
                    } else {
                        converter.writeInteger(column, (int) bits);
                    }
                };
        };
    }

    /** Returns a writer of the message whose fields are in {@code index}. A boolean column shows that it is present. */
    ValueReader compileMessage(Descriptor type, MessageIndex index, Field column) {
        WellKnownMessage kind = WellKnownMessage.classifyMessage(type);
        if (kind != WellKnownMessage.NONE) {
            type.getFields().forEach(field -> index.markSaved(field.getIndex()));
        }
        return switch (kind) {
            case WRAPPER -> {
                BitsWriter value = compileScalar(type.getFields().get(0), column);
                yield () -> value.writeBits(index.readLastBits(0));
            }
            case TIMESTAMP -> () -> converter.writeTimestamp(column, index.readLastBits(0), readInt(index, 1), true);
            case DATE -> () -> writeDate(index, column);
            case TIME_OF_DAY -> () -> writeTimeOfDay(index, column);
            case BINARY_DECIMAL ->
                () -> {
                    int length = readInt(index, 0);
                    converter.writeUnscaled(column, input.bytes, input.position - length, length, readInt(index, 2));
                };
            case NONE ->
                column.kind == FieldKind.BOOLEAN
                        ? () -> converter.writeBoolean(column, true)
                        : ValueReader.ofFailure(
                                ValueConverter.createMismatch(column, "the message " + type.getFullName()));
        };
    }

    private void writeDate(MessageIndex index, Field column) throws InvalidValueException {
        int year = readInt(index, 0);
        if (year == 0) {
            throw new InvalidValueException(column, "the date is partial: it has no year");
        }
        try {
            converter.writeDate(
                    column,
                    LocalDate.of(year, readInt(index, 1), readInt(index, 2)).toEpochDay());
        } catch (DateTimeException e) {
            throw new InvalidValueException(column, "the date is partial or invalid: " + e.getMessage());
        }
    }

    private void writeTimeOfDay(MessageIndex index, Field column) throws InvalidValueException {
        try {
            LocalTime time = LocalTime.of(readInt(index, 0), readInt(index, 1), readInt(index, 2));
            converter.writeTimeOfDay(column, time.toSecondOfDay(), readInt(index, 3));
        } catch (DateTimeException e) {
            throw new InvalidValueException(column, "the time is a leap second or invalid: " + e.getMessage());
        }
    }

    private static int readInt(MessageIndex index, int fieldIndex) throws InvalidValueException {
        return (int) index.readLastBits(fieldIndex);
    }
}
