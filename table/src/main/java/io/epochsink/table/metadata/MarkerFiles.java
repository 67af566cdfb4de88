package io.epochsink.table.metadata;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.CollectionMarker;
import io.epochsink.table.v1.PrefixRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Stores and reads the markers and the prefix records of orphan removal. A protobuf message that is truncated between two fields still
 * parses, so each name ends with the checksum of its content. Every {@code directory} ends with a slash.
 */
public final class MarkerFiles {
    private static final String CHECKSUM_PREFIX = ".crc32c-";

    private MarkerFiles() {}

    /** Stores {@code marker} under a new name, and returns its location. */
    public static String writeMarker(ObjectStorage storage, String directory, CollectionMarker marker) {
        return writeObject(
                storage,
                directory,
                marker.toBuilder()
                        .setFormatVersion(StoredMessages.FORMAT_VERSION)
                        .build()
                        .toByteArray());
    }

    public static CollectionMarker readMarker(ObjectStorage storage, String location) {
        return StoredMessages.parseMessage(
                location, readObject(storage, location), CollectionMarker.parser(), CollectionMarker::getFormatVersion);
    }

    /**
     * Stores those of {@code prefixes} that no record has, and returns the prefixes of all records that apply to {@code scope}.
     *
     * @param isOwner whether a new record applies to every scope
     */
    public static Set<String> recordPrefixes(
            ObjectStorage storage, String directory, Set<String> prefixes, String scope, boolean isOwner) {
        List<PrefixRecord> records = Streams.stream(storage.listObjects(directory))
                .map(object -> StoredMessages.parseMessage(
                        object.location(),
                        readObject(storage, object.location()),
                        PrefixRecord.parser(),
                        PrefixRecord::getFormatVersion))
                .filter(stored ->
                        stored.getScope().isEmpty() || stored.getScope().equals(scope))
                .toList();
        Set<String> all = new TreeSet<>(prefixes);
        records.forEach(stored -> all.addAll(stored.getPrefixesList()));
        // A table that has become the owner stores its scoped prefixes again, so that they outlive its next rename.
        Set<String> missing = new TreeSet<>(all);
        records.stream()
                .filter(stored -> !isOwner || stored.getScope().isEmpty())
                .forEach(stored -> stored.getPrefixesList().forEach(missing::remove));
        if (!missing.isEmpty()) {
            writePrefixRecord(storage, directory, missing, isOwner ? "" : scope);
        }
        return all;
    }

    /** A repeated call replaces the record. An empty {@code scope} applies to every table. */
    public static void writePrefixRecord(ObjectStorage storage, String directory, Set<String> prefixes, String scope) {
        byte[] content = PrefixRecord.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setScope(scope)
                .addAllPrefixes(new TreeSet<>(prefixes))
                .build()
                .toByteArray();
        storage.putObject(directory + UUID.nameUUIDFromBytes(content) + computeSuffix(content), content);
    }

    private static String writeObject(ObjectStorage storage, String directory, byte[] content) {
        String location = directory + UUID.randomUUID() + computeSuffix(content);
        storage.putObject(location, content);
        return location;
    }

    /** Throws {@link DamagedFileException} on a checksum mismatch. The names of release 0.1.0 have no checksum. */
    private static ByteString readObject(ObjectStorage storage, String location) {
        byte[] content = storage.getObject(location);
        if (location.lastIndexOf(CHECKSUM_PREFIX) > location.lastIndexOf('/')
                && !location.endsWith(computeSuffix(content))) {
            throw new DamagedFileException(location, "its content does not match the checksum in its name");
        }
        return ByteString.copyFrom(content);
    }

    private static String computeSuffix(byte[] content) {
        return CHECKSUM_PREFIX + Hashing.crc32c().hashBytes(content);
    }
}
