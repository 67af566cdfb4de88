package io.epochsink.storage;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg {@link FileIO} for files that fit in memory: a read is one GET, and a write is one PUT on close.
 *
 * <p>{@link OutputFile#create} does not check for an existing object, because callers use unique names. The class can
 * be named in a catalog's {@code io-impl} property.
 */
public final class ObjectStorageFileIO implements FileIO {
    private static final long serialVersionUID = 1L;

    private transient Map<String, String> properties = Map.of();
    private transient @Nullable ObjectStorage storage;
    private transient boolean ownsStorage;

    /** For Iceberg's dynamic loading, which then calls {@link #initialize}. */
    public ObjectStorageFileIO() {}

    /** Closing this FileIO leaves {@code storage} open. */
    public ObjectStorageFileIO(ObjectStorage storage) {
        this.storage = storage;
    }

    @Override
    public void initialize(Map<String, String> newProperties) {
        properties = newProperties;
        if (storage == null) {
            storage = ObjectStorage.create(newProperties);
            ownsStorage = true;
        }
    }

    @Override
    public Map<String, String> properties() {
        return properties;
    }

    @Override
    public InputFile newInputFile(String location) {
        return new StoredFile(getStorage(), location, OptionalLong.empty());
    }

    @Override
    public InputFile newInputFile(String location, long length) {
        return new StoredFile(getStorage(), location, OptionalLong.of(length));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new StoredFile(getStorage(), location, OptionalLong.empty());
    }

    @Override
    public void deleteFile(String location) {
        getStorage().deleteObjects(List.of(location));
    }

    @Override
    public void close() {
        if (ownsStorage) {
            getStorage().close();
        }
    }

    private ObjectStorage getStorage() {
        if (storage == null) {
            throw new IllegalStateException("Cannot access files before initialize is called");
        }
        return storage;
    }

    private static final class StoredFile implements InputFile, OutputFile {
        private final ObjectStorage storage;
        private final String location;
        private volatile OptionalLong length;

        StoredFile(ObjectStorage storage, String location, OptionalLong length) {
            this.storage = storage;
            this.location = location;
            this.length = length;
        }

        @Override
        public long getLength() {
            if (length.isEmpty()) {
                length = storage.getObjectSize(location);
            }
            return length.orElseThrow(() -> new NotFoundException("Cannot read %s: no such object", location));
        }

        @Override
        public SeekableInputStream newStream() {
            byte[] content = storage.getObject(location);
            length = OptionalLong.of(content.length);
            return new InMemoryInputFile(location, content).newStream();
        }

        @Override
        public boolean exists() {
            return storage.getObjectSize(location).isPresent();
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public InputFile toInputFile() {
            return this;
        }

        @Override
        public PositionOutputStream create() {
            return createOrOverwrite();
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return new PositionOutputStream() {
                private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
                private boolean closed;

                @Override
                public long getPos() {
                    return buffer.size();
                }

                @Override
                public void write(int value) {
                    buffer.write(value);
                }

                @Override
                public void write(byte[] bytes, int offset, int count) {
                    buffer.write(bytes, offset, count);
                }

                @Override
                public void close() {
                    if (!closed) {
                        storage.putObject(location, buffer.toByteArray());
                        length = OptionalLong.of(buffer.size());
                        closed = true;
                    }
                }
            };
        }
    }
}
