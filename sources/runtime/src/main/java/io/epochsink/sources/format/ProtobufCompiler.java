package io.epochsink.sources.format;

import static io.epochsink.sources.format.MessageIndex.NO_OCCURRENCE;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.epochsink.sources.binding.Binding;
import io.epochsink.sources.format.ProtobufScalars.BitsWriter;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.sources.schema.WellKnownMessage;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.ValueConverter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Compiles a Protobuf message type and its binding into a tree of readers, as {@link AvroCompiler} does. */
@SuppressWarnings("UnnecessaryLongToIntConversion") // The bits of a delimited value are its length.
final class ProtobufCompiler {
    /** {@code content} writes the fields that were added to {@code index}. */
    private record MessageWriter(MessageIndex index, ValueReader content) {}

    private final ByteReader input;
    private final RowBuilder row;
    private final ProtobufScalars scalars;
    private final ProtobufSchema schema;
    private final boolean ignoresUnknown;
    private final boolean removesRepeatedKeys;

    /** Unless it {@code removesRepeatedKeys}, which costs a pass over each map, the row refuses a repeated key. */
    ProtobufCompiler(
            ProtobufScalars scalars,
            RowBuilder row,
            ProtobufSchema schema,
            boolean ignoresUnknown,
            boolean removesRepeatedKeys) {
        this.input = scalars.input();
        this.row = row;
        this.scalars = scalars;
        this.schema = schema;
        this.ignoresUnknown = ignoresUnknown;
        this.removesRepeatedKeys = removesRepeatedKeys;
    }

    ValueReader compileRoot(Descriptor type, Binding binding) {
        BitsWriter writer = createDelimitedWriter(compileMessage(type, binding));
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

    private MessageWriter compileMessage(Descriptor type, Binding binding) {
        MessageIndex index = new MessageIndex(input, type, schema.listFields(type), ignoresUnknown);
        return new MessageWriter(index, compileContent(type, index, binding));
    }

    private ValueReader compileContent(Descriptor type, MessageIndex index, Binding binding) {
        if (binding instanceof Binding.InStruct nested) {
            return ValueReader.ofStruct(row, nested.struct(), compileContent(type, index, nested.content()));
        }
        if (binding instanceof Binding.Fields bindings) {
            List<FieldDescriptor> fields = schema.listFields(type);
            ValueReader[] readers = new ValueReader[fields.size()];
            Arrays.setAll(
                    readers,
                    fieldIndex -> compileField(
                            fields.get(fieldIndex),
                            fieldIndex,
                            index,
                            bindings.fields().get(fieldIndex)));
            return ValueReader.ofSequence(readers);
        }
        if (binding instanceof Binding.Copies copies) {
            return ValueReader.ofSequence(copies.bindings().stream()
                    .map(copy -> compileContent(type, index, copy))
                    .toArray(ValueReader[]::new));
        }
        return binding instanceof Binding.Column whole
                ? scalars.compileMessage(type, index, whole.column())
                : compileNoColumn((Binding.NoColumn) binding);
    }

    private static ValueReader compileNoColumn(Binding.NoColumn binding) {
        InvalidValueException failure = binding.failure();
        return failure == null ? () -> {} : ValueReader.ofFailure(failure);
    }

    private ValueReader compileField(FieldDescriptor field, int fieldIndex, MessageIndex index, Binding binding) {
        if (binding instanceof Binding.Copies copies) {
            return ValueReader.ofSequence(copies.bindings().stream()
                    .map(copy -> compileField(field, fieldIndex, index, copy))
                    .toArray(ValueReader[]::new));
        }
        if (binding instanceof Binding.NotNull required) {
            ValueReader value = compileField(field, fieldIndex, index, required.value());
            return () -> {
                if (index.getFirstOccurrence(fieldIndex) == NO_OCCURRENCE) {
                    throw required.failure();
                }
                value.readValue();
            };
        }
        if (!(binding instanceof Binding.NoColumn)) {
            index.markSaved(fieldIndex);
        }
        ValueReader reader = compileOccurrences(field, fieldIndex, index, binding);
        if (!(binding instanceof Binding.NoColumn)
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

    private ValueReader compileOccurrences(FieldDescriptor field, int fieldIndex, MessageIndex index, Binding binding) {
        if (binding instanceof Binding.NoColumn none) {
            return compileNoColumn(none);
        }
        if (binding instanceof Binding.Items items) {
            return compileRepeated(field, fieldIndex, index, items);
        }
        if (!(binding instanceof Binding.Column whole) || (isDecodedMessage(field, whole) && !field.isRepeated())) {
            return compileMergedMessage(compileMessage(field.getMessageType(), binding), index, fieldIndex);
        }
        if (field.isRepeated()) {
            return () -> {
                if (index.getFirstOccurrence(fieldIndex) != NO_OCCURRENCE) {
                    throw ValueConverter.createMismatch(whole.column(), "a repeated field");
                }
            };
        }
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            return () -> row.writeBytes(whole.column(), concatenateOccurrences(index, fieldIndex));
        }
        BitsWriter writer = scalars.compileScalar(field, whole.column());
        return () -> writer.writeBits(index.readLastBits(fieldIndex));
    }

    /** A binary column takes a message in its encoding. */
    private static boolean isDecodedMessage(FieldDescriptor field, Binding.Column whole) {
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && (whole.column().kind != FieldKind.BINARY
                        || WellKnownMessage.classifyMessage(field.getMessageType()) == WellKnownMessage.WRAPPER);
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

    private ValueReader compileRepeated(
            FieldDescriptor field, int fieldIndex, MessageIndex index, Binding.Items items) {
        Field list = items.column();
        BitsWriter element = items.item() instanceof Binding.Column whole && !isDecodedMessage(field, whole)
                ? scalars.compileScalar(field, whole.column())
                : createDelimitedWriter(compileMessage(field.getMessageType(), items.item()));
        if (field.isMapField() && removesRepeatedKeys) {
            return compileLastEntries(field.getMessageType(), fieldIndex, index, list, element);
        }
        int elementWireType = field.getLiteType().getWireType();
        return () -> {
            row.startList(list);
            for (int occurrence = index.getFirstOccurrence(fieldIndex);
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

    /** Of the entries with one key, the last counts. */
    private ValueReader compileLastEntries(
            Descriptor entryType, int fieldIndex, MessageIndex index, Field map, BitsWriter entry) {
        MessageIndex entryIndex = new MessageIndex(input, entryType, entryType.getFields(), true);
        boolean hasStringKeys = entryType.getFields().get(0).getType() == FieldDescriptor.Type.STRING;
        return () -> {
            Map<Object, Integer> occurrencesByKey = new LinkedHashMap<>();
            for (int occurrence = index.getFirstOccurrence(fieldIndex);
                    occurrence != NO_OCCURRENCE;
                    occurrence = index.getNextOccurrence(occurrence)) {
                entryIndex.startMessage();
                addDelimitedFields(entryIndex, index.readBits(index.seekValue(occurrence)));
                long bits = entryIndex.readLastBits(0);
                entryIndex.releaseMemory();
                occurrencesByKey.put(
                        hasStringKeys
                                ? ByteBuffer.wrap(input.bytes, input.position - (int) bits, (int) bits)
                                : Long.valueOf(bits),
                        occurrence);
            }
            row.startList(map);
            for (int occurrence : occurrencesByKey.values()) {
                row.startElement(map);
                entry.writeBits(index.readBits(index.seekValue(occurrence)));
            }
            row.endList(map);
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
}
