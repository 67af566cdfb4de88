package io.epochsink.writer.staging;

import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorageFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;

/** A stager over storage in memory, whose files are read back with Iceberg's own reader. */
final class StagingFixture implements AutoCloseable {
    static final long EPOCH = 12;
    static final int MEMBER_INDEX = 3;
    static final StagingLimits LIMITS = new StagingLimits(999, 4 << 20);

    final MemoryStorage storage = new MemoryStorage();
    StagingLimits limits = LIMITS;
    final ParquetEpochStager stager = ParquetEpochStager.create(storage);

    static Align createAlign(Schema schema) {
        return createAlign(schema, PartitionSpec.unpartitioned(), Map.of());
    }

    static Align createAlign(Schema schema, PartitionSpec spec, Map<String, String> properties) {
        return Align.newBuilder()
                .setRound(RoundId.newBuilder().setTerm(5).setNumber(7))
                .setJobUuid("job-uuid")
                .setSpec(JobSpec.newBuilder().setName("parcels"))
                .setLayout(TableLayout.newBuilder()
                        .setSchemaJson(SchemaParser.toJson(schema))
                        .setPartitionSpecJson(PartitionSpecParser.toJson(spec))
                        .putAllWriteProperties(properties)
                        .setDataLocation("s3://warehouse/data")
                        .setDeadLetterDataLocation("s3://warehouse/dead"))
                .build();
    }

    CompletableFuture<StagedEpoch> startStaging(Align align, List<ListCursor.Entry> records) {
        return stager.stageEpoch(new StagingRequest(
                        align, MEMBER_INDEX, EPOCH, List.of(ListCursor.createInput(records)), limits))
                .orTimeout(2, TimeUnit.MINUTES);
    }

    StagedEpoch stagePayloads(Align align, RecordEncoding encoding, List<byte[]> payloads) {
        List<ListCursor.Entry> records = IntStream.range(0, payloads.size())
                .mapToObj(index -> ListCursor.Entry.create(0, index, encoding, payloads.get(index)))
                .toList();
        return startStaging(align, records).join();
    }

    StagedEpoch stageJson(Align align, List<String> lines) {
        List<ListCursor.Entry> records = IntStream.range(0, lines.size())
                .mapToObj(index -> ListCursor.Entry.createJson(0, index, lines.get(index)))
                .toList();
        return startStaging(align, records).join();
    }

    static String getLocation(StagedFile file) {
        return StagedFileNames.getStagingLocation("s3://warehouse/data", "job-uuid") + file.getName();
    }

    List<Record> readRows(StagedEpoch epoch, Schema schema) {
        return epoch.files().stream()
                .flatMap(file -> readFile(getLocation(file), schema).stream())
                .toList();
    }

    List<Record> readDeadLetters(StagedEpoch epoch) {
        String directory = StagedFileNames.getStagingLocation("s3://warehouse/dead", "job-uuid");
        return epoch.deadLetterFiles().stream()
                .flatMap(file -> readFile(directory + file.getName(), DeadLetterTable.SCHEMA).stream())
                .toList();
    }

    List<Record> readFile(String location, Schema schema) {
        return readFile(location, schema, Expressions.alwaysTrue());
    }

    /** The filter only skips row groups, by their statistics. */
    List<Record> readFile(String location, Schema schema, Expression filter) {
        List<Record> rows = new ArrayList<>();
        try (CloseableIterable<Record> reader = Parquet.read(new ObjectStorageFileIO(storage).newInputFile(location))
                .project(schema)
                .filter(filter)
                .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
                .build()) {
            reader.forEach(rows::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    @Override
    public void close() {
        stager.close();
    }
}
