package io.epochsink.storage;

import io.epochsink.protocol.v1.StorageProperty;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Whole-object access to {@code s3://} and {@code file:} locations. Methods are thread-safe and block. They retry
 * transient errors a few times, and then throw {@link java.io.UncheckedIOException}.
 */
public interface ObjectStorage extends AutoCloseable {
    /**
     * Returns storage configured by Iceberg's standard properties. It performs no I/O.
     *
     * @throws IllegalArgumentException if a property is invalid or not supported
     */
    static ObjectStorage create(Map<String, String> properties) {
        return new RoutingStorage(properties);
    }

    /**
     * Returns a view that applies the settings that the catalog sent for a table. It performs no I/O, and needs no closing.
     *
     * @throws IllegalArgumentException if the settings are invalid in combination with this process's own
     */
    default ObjectStorage withProperties(List<StorageProperty> tableProperties) {
        return this;
    }

    /** Like {@link #withProperties(List)}, but each request gets the current settings from {@code tableProperties}. */
    default ObjectStorage withProperties(Supplier<List<StorageProperty>> tableProperties) {
        return this;
    }

    /** Returns false if {@code s3.delete-enabled} is false, in which case {@link #deleteObjects} does nothing. */
    default boolean allowsDeletion() {
        return true;
    }

    /** Does the set-up that the first request for a location like this one would wait for. */
    default void warmUp(String location) {}

    /** Stores {@code content} atomically and durably, replacing any object at {@code location}. */
    void putObject(String location, byte[] content);

    /** Throws {@link org.apache.iceberg.exceptions.NotFoundException} if there is no such object. */
    byte[] getObject(String location);

    /** Reads exactly {@code length} bytes, which must be at least 1. */
    byte[] getRange(String location, long offset, int length);

    /** Starts an object that is too large to hold in memory. */
    ObjectUpload startUpload(String location);

    /** Returns the object's size in bytes, or nothing if there is no such object. */
    OptionalLong getObjectSize(String location);

    /** Lists, page by page, every object whose location starts with {@code prefix}, in lexicographic order. */
    default Iterator<StoredObject> listObjects(String prefix) {
        return listObjects(prefix, "");
    }

    /** Lists only the objects after the location {@code startAfter}, which is empty or starts with {@code prefix}. */
    Iterator<StoredObject> listObjects(String prefix, String startAfter);

    /** Like {@link #listObjects(String, String)}, but includes the temporary files of uploads to a file system. */
    default Iterator<StoredObject> listObjectsAndUploads(String prefix, String startAfter) {
        return listObjects(prefix, startAfter);
    }

    static boolean isTemporaryFile(String location) {
        return location.endsWith(LocalUpload.TEMPORARY_SUFFIX);
    }

    /** Deletes the objects in as few requests as possible. A missing object is not an error. */
    void deleteObjects(Collection<String> locations);

    @Override
    void close();
}
