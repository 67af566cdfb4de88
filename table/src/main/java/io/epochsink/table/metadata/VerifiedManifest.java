package io.epochsink.table.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.v1.ManifestInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.JsonUtil;

/**
 * The content of a manifest. Every method throws {@link DamagedFileException} unless its length, file count and row count
 * are those of its entry in the manifest list. Iceberg's reader checks none of them.
 */
public final class VerifiedManifest {
    private static final int EXISTING_STATUS = 0;
    private static final org.apache.avro.Schema SNAPSHOT_ID_PROJECTION = SchemaBuilder.record("manifest_entry")
            .fields()
            .optionalLong("snapshot_id")
            .endRecord();

    private final ManifestInfo info;
    private final byte[] content;

    private VerifiedManifest(ManifestInfo info, byte[] content) {
        this.info = info;
        this.content = content;
    }

    /** Throws {@link org.apache.iceberg.exceptions.NotFoundException} if the manifest does not exist. */
    public static VerifiedManifest download(ManifestInfo info, FileIO io) {
        try (InputStream stream = io.newInputFile(info.getLocation()).newStream()) {
            byte[] content = stream.readAllBytes();
            if (content.length != info.getSizeBytes()) {
                throw new DamagedFileException(
                        info.getLocation(),
                        content,
                        "it has %d bytes, expected %d".formatted(content.length, info.getSizeBytes()));
            }
            return new VerifiedManifest(info, content);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read manifest " + info.getLocation(), e);
        }
    }

    /** Compares the partition spec in the manifest's header with {@code spec}, except for the names of its fields. */
    public boolean hasPartitionFieldsOf(PartitionSpec spec) {
        try (DataFileStream<Object> entries = new DataFileStream<>(openStream(), new GenericDatumReader<>())) {
            JsonNode written = JsonUtil.mapper().readTree(entries.getMetaString("partition-spec"));
            JsonNode expected = JsonUtil.mapper().readTree(PartitionSpecParser.toJson(spec));
            return Stream.of("field-id", "source-id", "transform")
                    .allMatch(key -> written.findValues(key).equals(expected.findValues(key)));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read manifest " + info.getLocation(), e);
        }
    }

    /** Returns the table's schema as the manifest's writer had it. */
    public Schema readTableSchema() {
        try (DataFileStream<Object> entries = new DataFileStream<>(openStream(), new GenericDatumReader<>())) {
            return SchemaParser.fromJson(entries.getMetaString("schema"));
        } catch (IOException | RuntimeException e) {
            throw new DamagedFileException(info.getLocation(), e);
        }
    }

    /** Returns the live data files. {@code columns} includes {@code record_count}, or is {@code *} for all. */
    public List<DataFile> readDataFiles(Map<Integer, PartitionSpec> specs, List<String> columns) {
        List<DataFile> files = new ArrayList<>();
        forEachDataFile(specs, columns, files::add);
        return files;
    }

    /** Holds few files in memory at a time, so the counts are verified only after the last call of {@code action}. */
    public void forEachDataFile(Map<Integer, PartitionSpec> specs, List<String> columns, Consumer<DataFile> action) {
        boolean needsStatistics =
                columns.contains("*") || !Collections.disjoint(columns, AddedDataFile.STATISTICS_COLUMNS);
        readFiles(
                io -> Optional.ofNullable(specs.get(info.getSpecId()))
                        .flatMap(spec -> SmallManifestDecoder.decodeFiles(info, content, spec))
                        .map(files -> CloseableIterable.withNoopClose(
                                needsStatistics ? files : Lists.transform(files, DataFile::copyWithoutStats)))
                        .orElseGet(() -> ManifestFiles.read(Manifests.toManifestFile(info), io, specs)
                                .select(columns)),
                action);
    }

    public List<DeleteFile> readDeleteFiles(Map<Integer, PartitionSpec> specs) {
        List<DeleteFile> files = new ArrayList<>();
        readFiles(io -> ManifestFiles.readDeleteManifest(Manifests.toManifestFile(info), io, specs), files::add);
        return files;
    }

    /** Returns the snapshots that added the files whose status is {@code EXISTING}. Iceberg's reader does not expose their ids. */
    Set<SnapshotPosition> readSnapshotsOfExistingFiles() {
        Set<SnapshotPosition> snapshots = new HashSet<>();
        try (DataFileStream<GenericRecord> entries = new DataFileStream<>(openStream(), new GenericDatumReader<>())) {
            for (GenericRecord entry : entries) {
                if (entry.get("status").equals(EXISTING_STATUS)
                        && entry.hasField("file_sequence_number")
                        && entry.get("file_sequence_number") instanceof Long sequenceNumber
                        && entry.get("snapshot_id") instanceof Long snapshotId) {
                    snapshots.add(new SnapshotPosition(snapshotId, sequenceNumber));
                }
            }
        } catch (IOException | RuntimeException e) {
            throw new DamagedFileException(info.getLocation(), e);
        }
        return snapshots;
    }

    /** Returns the id of the snapshot that added each entry. Iceberg's public reader does not give it. */
    public List<Long> readSnapshotIds() {
        List<Long> ids = new ArrayList<>();
        try (DataFileStream<GenericRecord> entries = new DataFileStream<>(
                openStream(), new GenericDatumReader<GenericRecord>(null, SNAPSHOT_ID_PROJECTION))) {
            entries.forEach(entry -> ids.add(entry.get(0) instanceof Long id ? id : info.getSnapshotId()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read manifest " + info.getLocation(), e);
        }
        return ids;
    }

    public InputStream openStream() {
        return new ByteArrayInputStream(content);
    }

    private <F extends ContentFile<F>> void readFiles(
            Function<FileIO, CloseableIterable<F>> openReader, Consumer<F> action) {
        long fileCount = 0;
        long rowCount = 0;
        try (CloseableIterable<F> reader =
                openReader.apply(new SingleFileIO(new InMemoryInputFile(info.getLocation(), content)))) {
            for (F file : reader) {
                fileCount++;
                rowCount += file.recordCount();
                action.accept(file);
            }
        } catch (IOException | RuntimeException e) {
            throw new DamagedFileException(info.getLocation(), e);
        }
        if (fileCount != ManifestCounts.countLiveFiles(info) || rowCount != ManifestCounts.countLiveRows(info)) {
            throw new DamagedFileException(
                    info.getLocation(),
                    "it has %d live files with %d rows, expected %d with %d"
                            .formatted(
                                    fileCount,
                                    rowCount,
                                    ManifestCounts.countLiveFiles(info),
                                    ManifestCounts.countLiveRows(info)));
        }
    }

    /** Iceberg's manifest readers take only a FileIO, and its InMemoryFileIO keeps files in a static map. */
    private record SingleFileIO(InputFile file) implements FileIO {
        @Override
        public InputFile newInputFile(String location) {
            return file;
        }

        @Override
        public OutputFile newOutputFile(String location) {
            throw new UnsupportedOperationException("Cannot write " + location + " through a read-only FileIO");
        }

        @Override
        public void deleteFile(String location) {
            throw new UnsupportedOperationException("Cannot delete " + location + " through a read-only FileIO");
        }

        @Override
        public Map<String, String> properties() {
            return Map.of();
        }
    }
}
