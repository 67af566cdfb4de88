package io.epochsink.sources.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a record in their serialized form, of which only {@link #lastHeader} finds any. Kafka's parser allocates
 * about 100 bytes for a header, which can take two bytes of a batch.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffers wrap whole arrays.
final class SerializedHeaders extends RecordHeaders {
    static final Headers NONE = new SerializedHeaders(ByteBuffer.allocate(0), 0);

    private final ByteBuffer bytes;
    private final int count;

    private SerializedHeaders(ByteBuffer bytes, int count) {
        this.bytes = bytes;
        this.count = count;
        setReadOnly();
    }

    /** Reads the rest of a record. The result shares the array of {@code input}, whose array offset must be 0. */
    static Headers readHeaders(ByteBuffer input) {
        int count = ByteUtils.readVarint(input);
        checkArgument(count >= 0, "a record has %s headers", count);
        Headers headers = count == 0 ? NONE : new SerializedHeaders(input.duplicate(), count);
        for (int index = 0; index < count; index++) {
            int nameLength = skipField(input);
            checkArgument(nameLength >= 0, "a header's name has the length %s", nameLength);
            skipField(input);
        }
        checkArgument(!input.hasRemaining(), "bytes follow the last header of a record");
        return headers;
    }

    /** Passes a length and that many bytes. Returns the length, which is negative for null. */
    static int skipField(ByteBuffer input) {
        int length = ByteUtils.readVarint(input);
        checkArgument(length <= input.remaining(), "a field of %s bytes exceeds its record", length);
        input.position(input.position() + Math.max(0, length));
        return length;
    }

    /** Returns a modifiable copy with every header. */
    Headers parseHeaders() {
        Headers headers = new RecordHeaders();
        ByteBuffer input = bytes.duplicate();
        for (int index = 0; index < count; index++) {
            int nameLength = skipField(input);
            String name = new String(input.array(), input.position() - nameLength, nameLength, UTF_8);
            int length = skipField(input);
            headers.add(
                    name,
                    length < 0 ? null : Arrays.copyOfRange(input.array(), input.position() - length, input.position()));
        }
        return headers;
    }

    @Override
    public @Nullable Header lastHeader(String key) {
        if (count == 0) {
            return null;
        }
        byte[] name = key.getBytes(UTF_8);
        ByteBuffer input = bytes.duplicate();
        int valueEnd = -1;
        int valueLength = 0;
        for (int index = 0; index < count; index++) {
            int nameLength = skipField(input);
            boolean isMatch =
                    Arrays.equals(input.array(), input.position() - nameLength, input.position(), name, 0, name.length);
            int length = skipField(input);
            if (isMatch) {
                valueEnd = input.position();
                valueLength = length;
            }
        }
        return valueEnd < 0
                ? null
                : new RecordHeader(
                        key,
                        valueLength < 0 ? null : Arrays.copyOfRange(input.array(), valueEnd - valueLength, valueEnd));
    }
}
