package io.epochsink.table.metadata;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.CollectionMarker;
import java.util.UUID;

/**
 * Stores and reads the markers of orphan removal. A protobuf message that is truncated between two fields still parses,
 * so the name of a marker ends with the checksum of its content.
 */
public final class MarkerFiles {
    private static final String CHECKSUM_PREFIX = ".crc32c-";

    private MarkerFiles() {}

    /** Stores {@code marker} under a new name, and returns its location. {@code directory} ends with a slash. */
    public static String writeMarker(ObjectStorage storage, String directory, CollectionMarker marker) {
        byte[] content = marker.toBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .build()
                .toByteArray();
        String location = directory + UUID.randomUUID() + computeSuffix(content);
        storage.putObject(location, content);
        return location;
    }

    /** Throws {@link DamagedFileException} on a checksum mismatch. The names of release 0.1.0 have no checksum. */
    public static CollectionMarker readMarker(ObjectStorage storage, String location) {
        byte[] content = storage.getObject(location);
        if (location.lastIndexOf(CHECKSUM_PREFIX) > location.lastIndexOf('/')
                && !location.endsWith(computeSuffix(content))) {
            throw new DamagedFileException(location, "its content does not match the checksum in its name");
        }
        return StoredMessages.parseMessage(
                location, ByteString.copyFrom(content), CollectionMarker.parser(), CollectionMarker::getFormatVersion);
    }

    private static String computeSuffix(byte[] content) {
        return CHECKSUM_PREFIX + Hashing.crc32c().hashBytes(content);
    }
}
