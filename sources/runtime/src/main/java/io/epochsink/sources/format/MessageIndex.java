package io.epochsink.sources.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import io.epochsink.writer.record.InvalidValueException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the fields of one Protobuf message occur in a record. Columns need each field once and whole, but the encoding
 * lets a field occur anywhere and repeatedly: the last scalar wins, and messages and lists are concatenated.
 */
final class MessageIndex {
    static final int NO_OCCURRENCE = -1;

    private static final int WIRE_TYPE_BITS = 3;
    private static final int INITIAL_CAPACITY = 32;
    private static final int MAX_RETAINED_CAPACITY = 1 << 10;

    private final ByteReader input;
    private final Descriptor message;
    private final boolean ignoresUnknown;
    private final FieldDescriptor[] fields;
    /** Of each field, unless it is packed. */
    private final int[] tags;

    private final Map<Integer, Integer> extensionIndexesByNumber = new HashMap<>();
    /** A value of another wire type in such a field is not unknown: its column would get the default value. */
    private final boolean[] isSaved;

    private final int[] firstOccurrences;
    private final int[] lastOccurrences;
    /** Linked lists: an occurrence is the index of its tag's position, which the field's next occurrence follows. */
    private int[] occurrences = new int[INITIAL_CAPACITY];

    private int usedLength;

    MessageIndex(
            ByteReader input, Descriptor message, List<FieldDescriptor> fieldsAndExtensions, boolean ignoresUnknown) {
        this.input = input;
        this.message = message;
        this.ignoresUnknown = ignoresUnknown;
        fields = fieldsAndExtensions.toArray(FieldDescriptor[]::new);
        tags = new int[fields.length];
        for (int index = 0; index < fields.length; index++) {
            tags[index] = (fields[index].getNumber() << WIRE_TYPE_BITS)
                    | fields[index].getLiteType().getWireType();
            if (fields[index].isExtension()) {
                extensionIndexesByNumber.put(fields[index].getNumber(), index);
            }
        }
        isSaved = new boolean[fields.length];
        firstOccurrences = new int[fields.length];
        lastOccurrences = new int[fields.length];
    }

    void markSaved(int fieldIndex) {
        isSaved[fieldIndex] = true;
    }

    void startMessage() {
        Arrays.fill(firstOccurrences, NO_OCCURRENCE);
        usedLength = 0;
    }

    void releaseMemory() {
        if (occurrences.length > MAX_RETAINED_CAPACITY) {
            occurrences = new int[INITIAL_CAPACITY];
        }
    }

    /** Adds the fields from the input's position to {@code end}. */
    void addFields(int end) throws InvalidValueException {
        int expectedIndex = 0;
        while (input.position < end) {
            int tagPosition = input.position;
            int tag = (int) input.readVarint();
            int number = WireFormat.getTagFieldNumber(tag);
            int wireType = WireFormat.getTagWireType(tag);
            readBits(number == 0 ? -1 : wireType);
            boolean isExpected = expectedIndex < tags.length && tags[expectedIndex] == tag;
            int index = isExpected ? expectedIndex : findFieldIndex(number);
            if (index >= 0
                    && (tags[index] == tag
                            || (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED && fields[index].isPackable()))) {
                addOccurrence(index, tagPosition);
                expectedIndex = index + 1;
            } else if (!ignoresUnknown || (index >= 0 && isSaved[index])) {
                throw InvalidValueException.ofMalformedRecord(
                        "the record does not match its schema: message %s has no field %d of wire type %d"
                                .formatted(message.getFullName(), number, wireType));
            }
        }
        if (input.position > end) {
            throw InvalidValueException.ofMalformedRecord(
                    "the record does not match its schema: a field ends after its message " + message.getFullName());
        }
    }

    int getFirstOccurrence(int fieldIndex) {
        return firstOccurrences[fieldIndex];
    }

    int getNextOccurrence(int occurrence) {
        return occurrences[occurrence + 1];
    }

    /** Moves the input to the occurrence's value, and returns its wire type. */
    int seekValue(int occurrence) throws InvalidValueException {
        input.position = occurrences[occurrence];
        return WireFormat.getTagWireType((int) input.readVarint());
    }

    /** Passes one value, and returns its bits, or the length of a delimited value. */
    long readBits(int wireType) throws InvalidValueException {
        return switch (wireType) {
            case WireFormat.WIRETYPE_VARINT -> input.readVarint();
            case WireFormat.WIRETYPE_FIXED32 -> input.readFixed32();
            case WireFormat.WIRETYPE_FIXED64 -> input.readFixed64();
            case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
                long length = input.readVarint();
                input.skipBytes(length);
                yield length;
            }
            default ->
                throw InvalidValueException.ofMalformedRecord(
                        "the record does not match its schema: it has an invalid tag or a group");
        };
    }

    /** Returns the bits of the field's last occurrence, or 0 if it has none. */
    long readLastBits(int fieldIndex) throws InvalidValueException {
        return firstOccurrences[fieldIndex] == NO_OCCURRENCE ? 0 : readBits(seekValue(lastOccurrences[fieldIndex]));
    }

    private int findFieldIndex(int number) {
        FieldDescriptor field = message.findFieldByNumber(number);
        return field != null ? field.getIndex() : extensionIndexesByNumber.getOrDefault(number, -1);
    }

    private void addOccurrence(int index, int tagPosition) {
        if (usedLength == occurrences.length) {
            occurrences = Arrays.copyOf(occurrences, 2 * usedLength);
        }
        occurrences[usedLength] = tagPosition;
        occurrences[usedLength + 1] = NO_OCCURRENCE;
        if (firstOccurrences[index] == NO_OCCURRENCE) {
            OneofDescriptor oneof = fields[index].getContainingOneof();
            for (int member = 0; oneof != null && member < oneof.getFieldCount(); member++) {
                firstOccurrences[oneof.getField(member).getIndex()] = NO_OCCURRENCE;
            }
            firstOccurrences[index] = usedLength;
        } else {
            occurrences[lastOccurrences[index] + 1] = usedLength;
        }
        lastOccurrences[index] = usedLength;
        usedLength += 2;
    }
}
