package io.epochsink.table.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.format.Manifests;
import io.epochsink.table.format.StagedFiles;
import io.epochsink.table.format.StoredMessages;
import io.epochsink.table.format.TableLocations;
import io.epochsink.table.v1.EpochManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;

/**
 * Encodes the manifests of epochs for one table, schema and partition spec.
 *
 * @param spec bound to the schema in which the files were written
 */
record EpochManifestEncoder(TableLocations locations, PartitionSpec spec) {
    record EncodedManifest(EpochManifest description, ByteString content) {}

    /** Returns nothing if {@code files} is empty. */
    Optional<EncodedManifest> encodeManifest(String jobUuid, long epoch, List<StagedFile> files) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        String stagingLocation = StagedFileNames.getStagingLocation(locations.data(), jobUuid);
        InMemoryOutputFile output = new InMemoryOutputFile(locations.createEpochManifestLocation(jobUuid, epoch));
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, output);
        DataFiles.Builder builder = DataFiles.builder(spec);
        PartitionData partition = new PartitionData(spec.partitionType());
        try (writer) {
            for (StagedFile file : files) {
                writer.add(toDataFile(builder, partition, stagingLocation, file));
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

    private DataFile toDataFile(
            DataFiles.Builder builder, PartitionData partition, String stagingLocation, StagedFile file) {
        try {
            checkArgument(
                    file.getPartitionCount() == partition.size(),
                    "it has %s partition values, expected %s",
                    file.getPartitionCount(),
                    partition.size());
            builder.clear();
            for (int index = 0; index < partition.size(); index++) {
                PartitionValue value = file.getPartition(index);
                partition.set(
                        index,
                        value.hasValue()
                                ? Conversions.fromByteBuffer(
                                        partition.getType(index),
                                        ByteBuffer.wrap(value.getValue().toByteArray()))
                                : null);
            }
            if (spec.isPartitioned()) {
                builder.withPartition(partition);
            }
            return StagedFiles.toDataFile(builder, stagingLocation + file.getName(), file);
        } catch (IllegalArgumentException | BufferUnderflowException e) {
            throw new InvalidJobException("Cannot add staged file " + file.getName() + " to a manifest: " + e);
        }
    }
}
