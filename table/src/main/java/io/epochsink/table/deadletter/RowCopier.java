package io.epochsink.table.deadletter;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.EpochManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;

/** Copies dead letters into new files of the default partition spec of {@code base}. Methods block. */
final class RowCopier {
    private static final int MAX_BUFFERED_BYTES = 16 << 20;
    /** The heap of a row without its {@code raw_bytes} and {@code reason}. */
    static final int ROW_OVERHEAD_BYTES = 400;

    private static final Prefetcher.Window UPLOAD_WINDOW = new Prefetcher.Window(32, MAX_BUFFERED_BYTES);

    private record EncodedFile(DataFile file, InMemoryOutputFile content) {}

    private final ObjectStorage storage;
    private final LoadedTable base;
    private final long lease;
    private final DeadLetterBudget.Reservation memory;
    private final PartitionSpec spec;
    private final PartitionKey partition;
    private final Map<PartitionKey, List<Record>> rowsByPartition = new LinkedHashMap<>();
    private final List<DataFile> copies = new ArrayList<>();
    private long bufferedBytes;
    private long rowCount;

    /** {@code lease} is the last sequence number on which the files may be committed. */
    RowCopier(ObjectStorage storage, LoadedTable base, long lease, DeadLetterBudget.Reservation memory) {
        this.lease = lease;
        this.memory = memory;
        this.storage = storage;
        this.base = base;
        spec = base.getMetadata().spec();
        partition = new PartitionKey(spec, spec.schema());
    }

    long getRowCount() {
        return rowCount;
    }

    /** Stores the remaining rows, and a manifest of all files. Returns nothing if no row was copied. */
    Optional<EpochManifest> finishManifest() {
        writeBufferedRows();
        if (copies.isEmpty()) {
            return Optional.empty();
        }
        InMemoryOutputFile output = new InMemoryOutputFile(base.getLocations().createCopiedManifestLocation(lease));
        ManifestWriter<DataFile> writer = Manifests.createWriter(spec, output);
        try (writer) {
            copies.forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the manifest " + output.location(), e);
        }
        storage.putObject(output.location(), output.toByteArray());
        return Optional.of(EpochManifest.newBuilder()
                .setManifest(Manifests.toInfo(writer.toManifestFile()))
                .setDataBytes(
                        copies.stream().mapToLong(DataFile::fileSizeInBytes).sum())
                .build());
    }

    /** Partitions interleave, so rows are grouped in memory. Otherwise each row could start a file. */
    void copyRow(StructLike stagedRow) {
        Record row = GenericRecord.create(DeadLetterTable.SCHEMA);
        for (int index = 0; index < row.size(); index++) {
            row.set(index, stagedRow.get(index, Object.class));
        }
        rowCount++;
        rowsByPartition
                .computeIfAbsent(computePartition(row), unused -> new ArrayList<>())
                .add(row);
        bufferedBytes += ROW_OVERHEAD_BYTES
                + ((ByteBuffer) row.getField("raw_bytes")).remaining()
                + (long) ((String) row.getField("reason")).length();
        memory.ensureCapacity(bufferedBytes);
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            writeBufferedRows();
        }
    }

    private PartitionKey computePartition(Record row) {
        if (spec.fields().isEmpty()) {
            return partition;
        }
        partition.partition(convertRow(row, spec.schema()));
        return partition.copy();
    }

    /** Encodes sequentially, because each open Parquet writer takes megabytes of heap. */
    private void writeBufferedRows() {
        ExecutorService threads = ThreadPools.createElasticPool("upload-dead-letters", UPLOAD_WINDOW.maxCount());
        try {
            for (var batch : Iterables.partition(rowsByPartition.entrySet(), UPLOAD_WINDOW.maxCount())) {
                List<EncodedFile> files = batch.stream()
                        .map(rows -> encodeFile(rows.getKey(), rows.getValue()))
                        .toList();
                copies.addAll(new Prefetcher<>(
                                files,
                                encoded -> encoded.file().fileSizeInBytes(),
                                this::uploadFile,
                                UPLOAD_WINDOW,
                                threads)
                        .takeAll());
            }
        } finally {
            threads.shutdown();
        }
        rowsByPartition.clear();
        bufferedBytes = 0;
    }

    /** Columns that another client has added are null. */
    private static Record convertRow(Record row, Schema schema) {
        Record converted = GenericRecord.create(schema);
        for (Types.NestedField column : schema.columns()) {
            Types.NestedField source = DeadLetterTable.SCHEMA.findField(column.fieldId());
            if (source != null) {
                Object value = row.getField(source.name());
                converted.setField(
                        column.name(),
                        value instanceof Integer number && column.type().equals(Types.LongType.get())
                                ? (Object) number.longValue()
                                : value);
            }
        }
        return converted;
    }

    /** The properties name columns as the table does, in which another client may have renamed them. */
    private MetricsConfig createMetricsConfig() {
        MetricsConfig configured = MetricsConfig.from(base.getMetadata().properties(), spec.schema(), null);
        Map<String, String> modes = new LinkedHashMap<>();
        for (Types.NestedField column : DeadLetterTable.SCHEMA.columns()) {
            String name = spec.schema().findColumnName(column.fieldId());
            modes.put(
                    TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + column.name(),
                    name == null ? "none" : configured.columnMode(name).toString());
        }
        return MetricsConfig.from(modes, DeadLetterTable.SCHEMA, null);
    }

    /** Omits a codec or level that Iceberg's writer would fail on, because that would stop the publication. */
    private Map<String, String> selectCompressionProperties() {
        Map<String, String> properties = base.getMetadata().properties();
        String codec =
                properties.getOrDefault(TableProperties.PARQUET_COMPRESSION, "").toLowerCase(Locale.ROOT);
        String level = properties.getOrDefault(TableProperties.PARQUET_COMPRESSION_LEVEL, "");
        if (codec.equals("zstd") && Ints.tryParse(level) != null) {
            return Map.of(TableProperties.PARQUET_COMPRESSION, codec, TableProperties.PARQUET_COMPRESSION_LEVEL, level);
        }
        return List.of("zstd", "gzip", "snappy", "uncompressed").contains(codec)
                ? Map.of(TableProperties.PARQUET_COMPRESSION, codec)
                : Map.of();
    }

    private DataFile uploadFile(EncodedFile encoded) {
        storage.putObject(encoded.file().location(), encoded.content().toByteArray());
        return encoded.file();
    }

    private EncodedFile encodeFile(PartitionKey key, List<Record> rows) {
        InMemoryOutputFile content = new InMemoryOutputFile(base.getLocations().createCopiedFileLocation(lease));
        try {
            DataWriter<Record> writer = Parquet.writeData(content)
                    .schema(DeadLetterTable.SCHEMA)
                    .setAll(selectCompressionProperties())
                    .metricsConfig(createMetricsConfig())
                    .withSpec(spec)
                    .withPartition(key)
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            writer.write(rows);
            writer.close();
            return new EncodedFile(writer.toDataFile(), content);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode copied dead letters of table " + base.getName(), e);
        }
    }
}
