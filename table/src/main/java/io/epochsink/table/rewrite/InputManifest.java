package io.epochsink.table.rewrite;

import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** The live entries of a manifest that is being rewritten. */
final class InputManifest {
    private static final org.apache.avro.Schema SNAPSHOT_ID_PROJECTION = SchemaBuilder.record("manifest_entry")
            .fields()
            .optionalLong("snapshot_id")
            .endRecord();

    private final ManifestInfo info;
    private final VerifiedManifest content;
    private final List<DataFile> files;
    private @Nullable List<Long> snapshotIds;

    InputManifest(ManifestInfo info, FileIO io, Map<Integer, PartitionSpec> specs) {
        this.info = info;
        content = VerifiedManifest.download(info, io);
        files = content.readDataFiles(specs, List.of("*"));
    }

    List<DataFile> getFiles() {
        return files;
    }

    /** Returns the id of the snapshot that added one of {@link #getFiles}. Iceberg's public reader does not give it. */
    long getAddingSnapshotId(DataFile file) {
        if (info.getExistingFileCount() == 0) {
            return info.getSnapshotId();
        }
        if (snapshotIds == null) {
            snapshotIds = readSnapshotIds();
        }
        return snapshotIds.get(Math.toIntExact(file.pos()));
    }

    private List<Long> readSnapshotIds() {
        List<Long> ids = new ArrayList<>();
        try (DataFileStream<GenericRecord> entries = new DataFileStream<>(
                content.openStream(), new GenericDatumReader<GenericRecord>(null, SNAPSHOT_ID_PROJECTION))) {
            entries.forEach(entry -> ids.add(entry.get(0) instanceof Long id ? id : info.getSnapshotId()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read manifest " + info.getLocation(), e);
        }
        return ids;
    }
}
