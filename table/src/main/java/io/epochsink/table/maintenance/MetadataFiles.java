package io.epochsink.table.maintenance;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RemovedReference;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;

/** Reads earlier versions of a table's metadata from storage. */
public final class MetadataFiles {
    private MetadataFiles() {}

    /** Throws {@link NotFoundException} if a file or a partition spec that the reference needs no longer exists. */
    public static RemovedReference readReference(
            ObjectStorage storage, LoadedTable base, CommitIntent.RestoreReference intent) {
        TableMetadata version = readMetadata(storage, intent.metadataLocation())
                .filter(metadata -> metadata.ref(intent.name()) != null)
                .orElseThrow(() -> new NotFoundException(
                        "The metadata file %s is missing or lacks the reference", intent.metadataLocation()));
        SnapshotRef reference = version.ref(intent.name());
        Snapshot snapshot = version.snapshot(reference.snapshotId());
        List<ManifestInfo> manifests = new SnapshotTotals(storage, base.getName(), version).readRetainedList(snapshot);
        for (ManifestInfo manifest : manifests) {
            // Another client's expiry deletes the manifests that this snapshot shared with the ones that it removes.
            if (!storage.getObjectSize(manifest.getLocation()).equals(OptionalLong.of(manifest.getSizeBytes()))) {
                throw new NotFoundException("The manifest %s is missing or truncated", manifest.getLocation());
            }
            if (base.getMetadata().spec(manifest.getSpecId()) == null) {
                throw new NotFoundException("The table no longer has partition spec %d", manifest.getSpecId());
            }
        }
        return new RemovedReference(intent.name(), reference, snapshot, manifests);
    }

    /** Returns nothing if the file was deleted, is not in a supported storage, or is not valid table metadata. */
    public static Optional<TableMetadata> readMetadata(ObjectStorage storage, String location) {
        byte[] content;
        try {
            content = storage.getObject(location);
        } catch (NotFoundException | IllegalArgumentException e) {
            return Optional.empty();
        }
        try {
            return Optional.of(TableMetadataParser.read(new InMemoryInputFile(location, content)));
        } catch (RuntimeException e) {
            long storedBytes = storage.getObjectSize(location).orElse(content.length);
            if (storedBytes != content.length) {
                throw new DamagedFileException(
                        location, "a read returned %d of its %d bytes".formatted(content.length, storedBytes));
            }
            // A commit that failed can leave a partial file.
            return Optional.empty();
        }
    }
}
