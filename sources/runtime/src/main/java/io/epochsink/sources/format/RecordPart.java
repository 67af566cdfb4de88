package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import io.epochsink.sources.options.FormatOptions.Format;
import io.epochsink.sources.options.KafkaOptions;
import io.epochsink.writer.record.RegistryHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/** The key or the value of a Kafka record, each of which can name a schema in its first bytes or in a header. */
enum RecordPart {
    KEY("key"),
    VALUE("value");

    private static final byte[] NO_BYTES = {};

    private final String confluentIdHeader;
    private final String globalIdHeader;
    private final String contentIdHeader;
    private final String messageTypeHeader;

    RecordPart(String name) {
        confluentIdHeader = "__" + name + "_schema_id";
        globalIdHeader = "apicurio." + name + ".globalId";
        contentIdHeader = "apicurio." + name + ".contentId";
        messageTypeHeader = "apicurio." + name + ".msgType";
    }

    String getSubject(KafkaOptions source, String topic) {
        return this == KEY ? source.getKeySubject(topic) : source.getValueSubject(topic);
    }

    /** Returns the length of the {@link RegistryHeader}. The id 0 is the start of a key that is a plain 8-byte integer. */
    int measureHeader(byte[] bytes, int start, int length) {
        int headerBytes = RegistryHeader.measureHeader(bytes, start, length);
        return this == KEY
                        && headerBytes == RegistryHeader.ID_BYTES
                        && ByteBuffer.wrap(bytes).getInt(start + 1) == 0
                ? 0
                : headerBytes;
    }

    /**
     * Returns {@code content} in an array, as its serializer would have written it without headers. A dead letter keeps these
     * bytes, so a replay finds the same schema.
     */
    ByteBuffer inlineSchemaId(ByteBuffer content, Headers headers, Format format) {
        byte[] prefix = getHeader(headers, confluentIdHeader);
        if (prefix.length == 0) {
            prefix = encodeApicurioPrefix(headers, format);
        }
        return prefix.length == 0 ? content : ByteBuffer.wrap(Bytes.concat(prefix, ByteBuffers.toByteArray(content)));
    }

    /** A content id is the id of Apicurio's Confluent API. The message's type is the name of a Java class. */
    private byte[] encodeApicurioPrefix(Headers headers, Format format) {
        byte[] id = getHeader(headers, globalIdHeader);
        if (id.length != Long.BYTES) {
            id = getHeader(headers, contentIdHeader);
            if (id.length != Long.BYTES) {
                return NO_BYTES;
            }
            id = Arrays.copyOfRange(id, Integer.BYTES, Long.BYTES);
        }
        String messageName = new String(getHeader(headers, messageTypeHeader), UTF_8);
        messageName = messageName.substring(Math.max(messageName.lastIndexOf('.'), messageName.lastIndexOf('$')) + 1);
        return Bytes.concat(new byte[1], id, format == Format.PROTOBUF ? encodeMessageName(messageName) : NO_BYTES);
    }

    /** Returns a delimited message whose field 1 is the name: a field of bytes, without its tag. */
    private static byte[] encodeMessageName(String name) {
        return name.isEmpty()
                ? new byte[1]
                : BytesValue.of(StringValue.of(name).toByteString())
                        .toByteString()
                        .substring(1)
                        .toByteArray();
    }

    private static byte[] getHeader(Headers headers, String name) {
        Header header = headers.lastHeader(name);
        return header == null || header.value() == null ? NO_BYTES : header.value();
    }
}
