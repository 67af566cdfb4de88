package io.epochsink.sources.format;

import static io.epochsink.sources.format.MessageIndex.NO_OCCURRENCE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Compiles a Protobuf message type and a table's columns into a tree of writers, as {@link AvroCompiler} does. */
@SuppressWarnings("UnnecessaryLongToIntConversion") // Protobuf truncates the varint of a 32-bit field.
final class ProtobufCompiler {
    /** Takes a result of {@link MessageIndex#readBits}. A delimited value ends at the input's position. */
    private interface BitsWriter {
        void writeBits(long bits) throws InvalidValueException;
    }

    /** {@code content} writes the fields that were added to {@code index}. */
    private record MessageWriter(MessageIndex index, ValueReader content) {}

    private final ByteReader input;
    private final RowBuilder row;
    private final ScalarWriter scalars;

    ProtobufCompiler(ByteReader input, RowBuilder row, ScalarWriter scalars) {
        this.input = input;
        this.row = row;
        this.scalars = scalars;
    }

    ValueReader compileRoot(Descriptor type, Target root) throws InvalidValueException {
        BitsWriter writer = createDelimitedWriter(compileMessage(type, root));
        return () -> {
            int length = input.end - input.position;
            input.skipBytes(length);
            writer.writeBits(length);
        };
    }

    private BitsWriter createDelimitedWriter(MessageWriter message) {
        return length -> {
            try {
                message.index.startMessage();
                addDelimitedFields(message.index, length);
                message.content.readValue();
            } finally {
                message.index.releaseMemory();
            }
        };
    }

    private void addDelimitedFields(MessageIndex index, long length) throws InvalidValueException {
        int end = input.position;
        input.position -= (int) length;
        index.addFields(end);
    }

    private MessageWriter compileMessage(Descriptor type, Target target) throws InvalidValueException {
        MessageIndex index = new MessageIndex(input, type, target.ignoresUnknown());
        Field column = target.column();
        if (column == null || column.kind == FieldKind.STRUCT) {
            return new MessageWriter(index, compileFields(type, index, target));
        }
        if (ProtobufSchema.isWrapper(type)) {
            return new MessageWriter(index, compileField(type.getFields().get(0), index, target));
        }
        if (ProtobufSchema.isTimestamp(type)) {
            return new MessageWriter(
                    index,
                    () -> scalars.writeTimestamp(column, index.readLastBits(0), (int) index.readLastBits(1), true));
        }
        return new MessageWriter(index, () -> {
            if (!type.getFields().isEmpty()) {
                throw ScalarWriter.createMismatch(column, "the message " + type.getFullName());
            }
            scalars.writeBoolean(column, true);
        });
    }

    private ValueReader compileFields(Descriptor type, MessageIndex index, Target target) throws InvalidValueException {
        List<ValueReader> readers = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            for (Target fieldTarget :
                    target.resolveField(field.getName(), List.of(ProtobufSchema.formatComment(field)))) {
                readers.add(compileField(field, index, fieldTarget));
            }
        }
        ValueReader[] fields = readers.toArray(ValueReader[]::new);
        Field struct = target.getEnclosingStruct();
        return () -> {
            if (struct != null) {
                row.startStruct(struct);
            }
            for (ValueReader field : fields) {
                field.readValue();
            }
            if (struct != null) {
                row.endStruct(struct);
            }
        };
    }

    private ValueReader compileField(FieldDescriptor field, MessageIndex index, Target target)
            throws InvalidValueException {
        Field column = target.column();
        int fieldIndex = field.getIndex();
        if (column != null && field.isRepeated()) {
            return compileRepeated(field, index, target, column);
        }
        ValueReader reader;
        if (!field.isRepeated()
                && isDecodedMessage(field, target)
                && (column != null || !target.routes().isEmpty())) {
            reader = compileMergedMessage(compileMessage(field.getMessageType(), target), index, fieldIndex);
        } else if (column == null) {
            reader = target::checkDroppable;
        } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            reader = () -> row.writeBytes(column, concatenateOccurrences(index, fieldIndex));
        } else {
            BitsWriter writer = compileScalar(field, column);
            reader = () -> writer.writeBits(index.readLastBits(fieldIndex));
        }
        if (column != null
                && (!field.hasPresence()
                        || field.getContainingType().getOptions().getMapEntry())) {
            // The encoding omits a default value, and all its bits are 0.
            return reader;
        }
        return () -> {
            if (index.getFirstOccurrence(fieldIndex) != NO_OCCURRENCE) {
                reader.readValue();
            }
        };
    }

    /** A binary column takes a message in its encoding. */
    private static boolean isDecodedMessage(FieldDescriptor field, Target target) {
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && (!target.hasKind(FieldKind.BINARY) || ProtobufSchema.isWrapper(field.getMessageType()));
    }

    private byte[] concatenateOccurrences(MessageIndex index, int fieldIndex) throws InvalidValueException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int occurrence = index.getFirstOccurrence(fieldIndex);
                occurrence != NO_OCCURRENCE;
                occurrence = index.getNextOccurrence(occurrence)) {
            int length = (int) index.readBits(index.seekValue(occurrence));
            bytes.write(input.bytes, input.position - length, length);
        }
        return bytes.toByteArray();
    }

    private ValueReader compileMergedMessage(MessageWriter message, MessageIndex parent, int fieldIndex) {
        return () -> {
            try {
                message.index.startMessage();
                for (int occurrence = parent.getFirstOccurrence(fieldIndex);
                        occurrence != NO_OCCURRENCE;
                        occurrence = parent.getNextOccurrence(occurrence)) {
                    addDelimitedFields(message.index, parent.readBits(parent.seekValue(occurrence)));
                }
                message.content.readValue();
            } finally {
                message.index.releaseMemory();
            }
        };
    }

    private ValueReader compileRepeated(FieldDescriptor field, MessageIndex index, Target target, Field list)
            throws InvalidValueException {
        if (list.kind != FieldKind.LIST && list.kind != FieldKind.MAP) {
            return () -> {
                if (index.getFirstOccurrence(field.getIndex()) != NO_OCCURRENCE) {
                    throw ScalarWriter.createMismatch(list, "a repeated field");
                }
            };
        }
        Target elementTarget = target.withColumn(list.children[0]);
        BitsWriter element = isDecodedMessage(field, elementTarget)
                ? createDelimitedWriter(compileMessage(field.getMessageType(), elementTarget))
                : compileScalar(field, list.children[0]);
        int elementWireType = field.getLiteType().getWireType();
        return () -> {
            row.startList(list);
            for (int occurrence = index.getFirstOccurrence(field.getIndex());
                    occurrence != NO_OCCURRENCE;
                    occurrence = index.getNextOccurrence(occurrence)) {
                if (index.seekValue(occurrence) == elementWireType) {
                    row.startElement(list);
                    element.writeBits(index.readBits(elementWireType));
                } else {
                    writePackedElements(index, list, element, elementWireType);
                }
            }
            row.endList(list);
        };
    }

    private void writePackedElements(MessageIndex index, Field list, BitsWriter element, int wireType)
            throws InvalidValueException {
        long length = input.readVarint();
        long end = input.position + length;
        while (input.position < end) {
            row.startElement(list);
            element.writeBits(index.readBits(wireType));
        }
        if (input.position > end) {
            throw new InvalidValueException(list, "a packed element ends after its field");
        }
    }

    private BitsWriter compileScalar(FieldDescriptor field, Field column) {
        return switch (field.getType()) {
            case BOOL -> bits -> scalars.writeBoolean(column, bits != 0);
            case INT32, SFIXED32 -> bits -> scalars.writeInteger(column, (int) bits);
            case INT64, SFIXED64 -> bits -> scalars.writeInteger(column, bits);
            case UINT32, FIXED32 -> bits -> scalars.writeInteger(column, Integer.toUnsignedLong((int) bits));
            case UINT64, FIXED64 -> bits -> scalars.writeUnsigned(column, bits);
            case SINT32 -> bits -> scalars.writeInteger(column, CodedInputStream.decodeZigZag32((int) bits));
            case SINT64 -> bits -> scalars.writeInteger(column, CodedInputStream.decodeZigZag64(bits));
            case FLOAT -> bits -> scalars.writeFloatingPoint(column, Float.intBitsToFloat((int) bits));
            case DOUBLE -> bits -> scalars.writeFloatingPoint(column, Double.longBitsToDouble(bits));
            case STRING ->
                length -> scalars.writeText(column, input.bytes, input.position - (int) length, (int) length);
            case BYTES, MESSAGE, GROUP ->
                length -> scalars.writeBinary(column, input.bytes, input.position - (int) length, (int) length);
            case ENUM ->
                bits -> {
                    EnumValueDescriptor symbol = field.getEnumType().findValueByNumber((int) bits);
                    if (symbol != null && column.kind == FieldKind.STRING) {
                        row.writeBytes(column, symbol.getName().getBytes(UTF_8));
                    } else {
                        scalars.writeInteger(column, (int) bits);
                    }
                };
        };
    }
}
