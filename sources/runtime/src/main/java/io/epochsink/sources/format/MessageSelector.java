package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import io.epochsink.sources.schema.ProtobufSchema;
import io.epochsink.writer.record.InvalidValueException;
import java.util.List;
import java.util.Optional;

/** Reads which message of a Protobuf file follows a registry's header. */
final class MessageSelector {
    /** Field 1, delimited. */
    private static final int NAME_TAG = 0x0A;
    /** Apicurio's length of the reference, tag and length of the name. */
    private static final int NAME_OFFSET = 3;

    private MessageSelector() {}

    /** Confluent's indexes can start like Apicurio's name, so only the name of a message of the schema counts. */
    static Descriptor readMessageType(ByteReader input, ProtobufSchema schema) throws InvalidValueException {
        String name = peekName(input.bytes, input.position, input.end);
        List<Descriptor> messages = schema.listTopLevelMessages();
        // The class of a message that was built at run time does not show its type.
        Optional<Descriptor> named = name.equals("DynamicMessage") && messages.size() == 1
                ? Optional.of(messages.get(0))
                : name.isEmpty() ? Optional.empty() : schema.findMessageBySimpleName(name);
        if (named.isEmpty()) {
            return readIndexes(input, messages);
        }
        input.position += NAME_OFFSET + name.length();
        return named.get();
    }

    private static String peekName(byte[] bytes, int start, int end) {
        int length = end - start > NAME_OFFSET && bytes[start + 1] == NAME_TAG ? bytes[start + 2] : 0;
        return length > 0 && bytes[start] == length + 2 && length <= end - start - NAME_OFFSET
                ? new String(bytes, start + NAME_OFFSET, length, UTF_8)
                : "";
    }

    /** Confluent writes the path of the message in its file. An empty path means the first. */
    private static Descriptor readIndexes(ByteReader input, List<Descriptor> messages) throws InvalidValueException {
        long remainingCount = input.readSignedVarint();
        List<Descriptor> candidates = messages;
        while (true) {
            long index = remainingCount == 0 ? 0 : input.readSignedVarint();
            if (remainingCount < 0 || index < 0 || index >= candidates.size()) {
                throw InvalidValueException.ofMalformedRecord(
                        "the record's message indexes name no message of its schema");
            }
            if (--remainingCount <= 0) {
                return candidates.get((int) index);
            }
            candidates = candidates.get((int) index).getNestedTypes();
        }
    }
}
