package io.epochsink.tablesim.catalog;

import io.epochsink.tablesim.store.ObjectStore;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;

/** Lets Iceberg read and delete files in the local store, without latency or faults. */
final class StoreFileIo implements FileIO {
    private static final long serialVersionUID = 1;
    private static final String SCHEME = "s3://";

    private final transient ObjectStore store;
    private final transient @Nullable ExternalStore externalStore;

    StoreFileIo(ObjectStore store, @Nullable ExternalStore externalStore) {
        this.externalStore = externalStore;
        this.store = store;
    }

    static String getStoreKey(String location) {
        if (!location.startsWith(SCHEME) || location.startsWith(SCHEME + "_")) {
            throw new IllegalArgumentException("Cannot use location " + location + ": expected s3://BUCKET/KEY");
        }
        return location.substring(SCHEME.length());
    }

    void writeFile(String location, byte[] content) {
        store.putObject(getStoreKey(location), content);
        if (externalStore != null) {
            externalStore.putObject(getStoreKey(location), content);
        }
    }

    byte[] readFile(String location) {
        return store.readBytes(getStoreKey(location))
                .orElseThrow(() -> new NotFoundException("File %s does not exist", location));
    }

    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, readFile(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException(
                "Cannot write " + location + ": the catalog writes only table metadata");
    }

    @Override
    public void deleteFile(String location) {
        store.deleteObjects(List.of(getStoreKey(location)));
        if (externalStore != null) {
            externalStore.deleteObject(getStoreKey(location));
        }
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
