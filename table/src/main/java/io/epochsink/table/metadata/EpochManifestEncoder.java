package io.epochsink.table.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.v1.EpochManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.avro.file.DataFileWriter;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;

/** Encodes the manifests of epochs for one table, schema and partition spec. It is thread-safe. */
public final class EpochManifestEncoder {
    private final TableLocations locations;
    private final PartitionSpec spec;

    public record EncodedManifest(EpochManifest description, ByteString content) {}

    /** {@code spec} is bound to the schema in which the files were written. */
    public EpochManifestEncoder(TableLocations locations, PartitionSpec spec) {
        this.locations = locations;
        this.spec = spec;
    }

    public TableLocations getLocations() {
        return locations;
    }

    /** Returns nothing if {@code files} is empty. Throws {@link InvalidJobException} if a description is malformed. */
    public Optional<EncodedManifest> encodeManifest(String jobUuid, long epoch, List<StagedFile> files) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        String directory = StagedFileNames.getStagingLocation(locations.data(), jobUuid);
        InMemoryOutputFile output = new InMemoryOutputFile(locations.createEpochManifestLocation(jobUuid, epoch));
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, output);
        DataFiles.Builder builder = DataFiles.builder(spec);
        PartitionData partition = new PartitionData(spec.partitionType());
        try (writer) {
            for (StagedFile file : files) {
                StagedFileChecks.checkFile(file, spec.schema());
                decodePartition(file, partition);
                if (spec.isPartitioned()) {
                    builder.withPartition(partition);
                }
                appendFile(writer, file, StagedFiles.toDataFile(builder, directory + file.getName(), file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the manifest of epoch " + epoch, e);
        }
        EpochManifest description = EpochManifest.newBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .setTableUuid(locations.tableUuid())
                .setManifest(Manifests.toInfo(writer.toManifestFile()))
                .setDataBytes(files.stream().mapToLong(StagedFile::getSizeBytes).sum())
                .build();
        return Optional.of(new EncodedManifest(description, ByteString.copyFrom(output.toByteArray())));
    }

    private static void appendFile(ManifestWriter<DataFile> writer, StagedFile file, DataFile dataFile) {
        try {
            writer.add(dataFile);
        } catch (DataFileWriter.AppendWriteException e) {
            // Avro refuses a decimal with too many digits, and a fixed value of another length.
            throw e.getCause() instanceof IllegalArgumentException cause ? refusePartition(file, cause) : e;
        }
    }

    private static void decodePartition(StagedFile file, PartitionData partition) {
        partition.clear();
        try {
            checkArgument(
                    file.getPartitionCount() == partition.size(),
                    "it has %s values, expected %s",
                    file.getPartitionCount(),
                    partition.size());
            for (int index = 0; index < partition.size(); index++) {
                PartitionValue value = file.getPartition(index);
                if (value.hasValue()) {
                    checkArgument(
                            StagedFileChecks.isValidValue(partition.getType(index), value.getValue()),
                            "value %s is not a serialized %s",
                            index,
                            partition.getType(index));
                    Object decoded = Conversions.fromByteBuffer(
                            partition.getType(index),
                            ByteBuffer.wrap(value.getValue().toByteArray()));
                    partition.set(index, decoded instanceof CharSequence text ? text.toString() : decoded);
                }
            }
        } catch (IllegalArgumentException e) {
            throw refusePartition(file, e);
        }
    }

    private static InvalidJobException refusePartition(StagedFile file, IllegalArgumentException cause) {
        return new InvalidJobException(
                "The partition of staged file " + file.getName() + " is invalid: " + cause.getMessage());
    }
}
