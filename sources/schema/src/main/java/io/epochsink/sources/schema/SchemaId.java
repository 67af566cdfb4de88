package io.epochsink.sources.schema;

import io.epochsink.writer.record.RegistryHeader;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * How a key or value names its schema in a registry.
 *
 * @param headerBytes the length of its {@link RegistryHeader}, which determines the kind of id
 */
public record SchemaId(int headerBytes, String text) {
    public static SchemaId readId(byte[] bytes, int start, int headerBytes) {
        ByteBuffer id = ByteBuffer.wrap(bytes, start + 1, headerBytes - 1);
        return new SchemaId(
                headerBytes,
                switch (headerBytes) {
                    case RegistryHeader.ID_BYTES -> Integer.toString(id.getInt());
                    case RegistryHeader.LONG_ID_BYTES -> Long.toString(id.getLong());
                    default -> new UUID(id.getLong(), id.getLong()).toString();
                });
    }
}
