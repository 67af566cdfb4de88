package io.epochsink.table.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.epochsink.table.api.InvalidJobException;
import java.util.function.ToLongFunction;

/** Parses the versioned protobuf messages that the table layer stores. */
public final class StoredMessages {
    public static final int FORMAT_VERSION = 1;

    private StoredMessages() {}

    /** Throws {@link InvalidJobException} if {@code bytes} is malformed or has an unknown version. */
    public static <T> T parseMessage(
            String description, ByteString bytes, Parser<T> parser, ToLongFunction<T> version) {
        T message;
        try {
            message = parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new InvalidJobException("Cannot parse " + description + ": " + e.getMessage());
        }
        if (version.applyAsLong(message) != FORMAT_VERSION) {
            throw new InvalidJobException("Cannot parse %s: its format version is %d, expected %d"
                    .formatted(description, version.applyAsLong(message), FORMAT_VERSION));
        }
        return message;
    }
}
