package io.epochsink.table.maintenance;

import io.epochsink.storage.ObjectStorage;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;

/** Reads earlier versions of a table's metadata from storage. */
final class MetadataFiles {
    private MetadataFiles() {}

    /** Returns nothing if the file was deleted, is not in a supported storage, or is not valid table metadata. */
    static Optional<TableMetadata> readMetadata(ObjectStorage storage, String location) {
        byte[] content;
        try {
            content = storage.getObject(location);
        } catch (NotFoundException | IllegalArgumentException e) {
            return Optional.empty();
        }
        try {
            return Optional.of(TableMetadataParser.read(new InMemoryInputFile(location, content)));
        } catch (RuntimeException e) {
            // A commit that failed can leave a partial file.
            return Optional.empty();
        }
    }
}
