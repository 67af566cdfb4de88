package io.epochsink.compaction.rewrite;

import io.epochsink.table.api.ManifestLevels;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.metadata.VerifiedManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;

/** Reads the live entries of a manifest that is being rewritten. */
final class InputManifest {
    private static final org.apache.avro.Schema SNAPSHOT_ID_PROJECTION = SchemaBuilder.record("manifest_entry")
            .fields()
            .optionalLong("snapshot_id")
            .endRecord();

    private InputManifest() {}

    static List<LiveFile> readFiles(TaskContext context, ManifestInfo info) {
        VerifiedManifest content = VerifiedManifest.download(info, context.io());
        int level = TableLocations.getManifestLevel(info.getLocation());
        List<Long> snapshotIds = info.getExistingFileCount() == 0 ? List.of() : readSnapshotIds(content, info);
        return content.readDataFiles(context.specs(), List.of("*")).stream()
                .map(file -> new LiveFile(
                        file,
                        detectEncoding(context, file, level),
                        FileGrouper.computeWeightBytes(file, context.task()),
                        snapshotIds.isEmpty() ? info.getSnapshotId() : snapshotIds.get(Math.toIntExact(file.pos()))))
                .toList();
    }

    private static LiveFile.Encoding detectEncoding(TaskContext context, DataFile file, int manifestLevel) {
        if (!context.locations().isOwnFile(file.location())) {
            return LiveFile.Encoding.FOREIGN;
        }
        // The final files of version 0.1 are plain. An upgrade must not rewrite the whole table.
        boolean isFormerFinalFile = manifestLevel >= ManifestLevels.OPEN
                && manifestLevel != ManifestLevels.PENDING
                && FileGrouper.isFinalSize(file.fileSizeInBytes(), context.task());
        return isFormerFinalFile || TableLocations.isFinalFileLocation(file.location())
                ? LiveFile.Encoding.FINAL
                : LiveFile.Encoding.PLAIN;
    }

    /** Returns the id of the snapshot that added each entry. Iceberg's public reader does not give it. */
    private static List<Long> readSnapshotIds(VerifiedManifest content, ManifestInfo info) {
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
