package io.epochsink.table.metadata;

import com.google.protobuf.ByteString;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.PartitionSummary;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;

/** Creates and opens manifests, and converts between Iceberg's {@link ManifestFile} and {@link ManifestInfo}. */
public final class Manifests {
    public static final int TABLE_FORMAT_VERSION = 2;
    /** Every Iceberg reader supports deflate, and Iceberg's default level 9 costs several times more CPU than 1. */
    static final int COMPRESSION_LEVEL = 1;

    private static final Map<String, String> WRITER_PROPERTIES = Map.of(
            TableProperties.AVRO_COMPRESSION,
            "gzip",
            TableProperties.AVRO_COMPRESSION_LEVEL,
            Integer.toString(COMPRESSION_LEVEL));

    private Manifests() {}

    /** Returns a writer whose new entries inherit the id of whichever snapshot adds the manifest. */
    public static ManifestWriter<DataFile> createWriter(PartitionSpec spec, OutputFile output) {
        return ManifestFiles.write(TABLE_FORMAT_VERSION, spec, output, null, WRITER_PROPERTIES);
    }

    /** Calls {@code action} with each live data file of a manifest, without its column statistics. See {@link VerifiedManifest}. */
    public static void forEachDataFile(
            ManifestInfo manifest, FileIO io, Map<Integer, PartitionSpec> specs, Consumer<DataFile> action) {
        List<String> columns = List.of(
                DataFile.FILE_PATH.name(),
                DataFile.PARTITION_NAME,
                DataFile.RECORD_COUNT.name(),
                DataFile.FILE_SIZE.name());
        VerifiedManifest.download(manifest, io).readDataFiles(specs, columns).forEach(action);
    }

    public static boolean hasSourceColumns(PartitionSpec spec, Schema schema) {
        return spec.fields().stream().allMatch(field -> schema.findField(field.sourceId()) != null);
    }

    /** Sums {@code counter} over the manifests of data files. */
    public static long sumDataManifests(List<ManifestInfo> manifests, ToLongFunction<ManifestInfo> counter) {
        return manifests.stream()
                .filter(manifest -> !manifest.getHoldsDeleteFiles())
                .mapToLong(counter)
                .sum();
    }

    public static ManifestInfo toInfo(ManifestFile manifest) {
        ManifestInfo.Builder info = ManifestInfo.newBuilder()
                .setLocation(manifest.path())
                .setSizeBytes(manifest.length())
                .setSpecId(manifest.partitionSpecId())
                .setHoldsDeleteFiles(manifest.content() == ManifestContent.DELETES)
                .setSnapshotId(Objects.requireNonNullElse(manifest.snapshotId(), 0L))
                .setSequenceNumber(Math.max(0, manifest.sequenceNumber()))
                .setAddedFileCount(manifest.addedFilesCount())
                .setExistingFileCount(manifest.existingFilesCount())
                .setDeletedFileCount(manifest.deletedFilesCount())
                .setAddedRowCount(manifest.addedRowsCount())
                .setExistingRowCount(manifest.existingRowsCount())
                .setDeletedRowCount(manifest.deletedRowsCount());
        if (manifest.minSequenceNumber() >= 0) {
            info.setMinSequenceNumber(manifest.minSequenceNumber());
        }
        info.setHasUntrustedMinSequenceNumber(
                manifest.existingFilesCount() > 0 && TableLocations.getManifestLevel(manifest.path()) == 0);
        if (manifest.partitions() == null) {
            info.setLacksPartitions(true);
        } else {
            manifest.partitions().forEach(field -> info.addPartitions(toSummary(field)));
        }
        return info.build();
    }

    /** Returns the manifest in the form that Iceberg's manifest readers take. */
    public static ManifestFile toManifestFile(ManifestInfo info) {
        return new ManifestFileAdapter(info);
    }

    private static PartitionSummary toSummary(ManifestFile.PartitionFieldSummary field) {
        PartitionSummary.Builder summary = PartitionSummary.newBuilder().setContainsNull(field.containsNull());
        if (field.containsNaN() != null) {
            summary.setContainsNan(field.containsNaN());
        }
        if (field.lowerBound() != null) {
            summary.setLowerBound(ByteString.copyFrom(field.lowerBound().duplicate()));
        }
        if (field.upperBound() != null) {
            summary.setUpperBound(ByteString.copyFrom(field.upperBound().duplicate()));
        }
        return summary.build();
    }
}
