package io.epochsink.replay;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.format.RecordFormats;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.commit.FormerFields;
import io.epochsink.writer.staging.ParquetEpochStager;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagedEpoch;
import io.epochsink.writer.staging.StagingInput;
import io.epochsink.writer.staging.StagingLimits;
import io.epochsink.writer.staging.StagingRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;

/** Encodes payloads with the writers' own stager, into a local directory, and finds those that still do not fit. */
final class BatchEncoder implements AutoCloseable {
    private static final StagingLimits LIMITS = new StagingLimits(500, 4 << 20);

    /**
     * The outcome of one batch.
     *
     * @param takenCount how many of the first payloads it covers
     * @param refusedIndexes those of them that are in no file
     */
    record EncodedBatch(int takenCount, BitSet refusedIndexes, Map<Path, StagedFile> files) {}

    private final JobSpec spec;
    private final ParquetEpochStager stager;
    private final Path directory = Files.createTempDirectory("epochsink-replay");

    BatchEncoder(JobSpec spec, RecordFormats formats) throws IOException {
        this.spec = spec.toBuilder()
                .setBadRecordPolicy(BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER)
                .build();
        this.stager = ParquetEpochStager.create(Map.of(), formats);
    }

    /** Deletes the previous batch's files. Throws {@link SchemaChangeException} if the table needs other columns first. */
    EncodedBatch encodeBatch(TableMetadata table, List<byte[]> payloads) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        Align align = Align.newBuilder()
                .setJobUuid("replay")
                .setSpec(spec)
                .setLayout(createLayout(table))
                .build();
        StagingInput input = new StagingInput(
                payloads.size(),
                payloads.stream().mapToLong(payload -> payload.length).sum(),
                () -> new ListCursor(payloads));
        StagedEpoch staged;
        try {
            staged = stager.stageEpoch(new StagingRequest(align, 0, 1, List.of(input), LIMITS))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        Path stagingDirectory = Path.of(StagedFileNames.getStagingLocation(directory.toString(), align.getJobUuid()));
        EncodedBatch batch = new EncodedBatch(
                staged.recordCounts().getOrDefault(0, 0L).intValue(), new BitSet(), new LinkedHashMap<>());
        staged.files().forEach(file -> batch.files.put(stagingDirectory.resolve(file.getName()), file));
        for (StagedFile file : staged.deadLetterFiles()) {
            try (CloseableIterable<Record> rows = Parquet.read(org.apache.iceberg.Files.localInput(
                            stagingDirectory.resolve(file.getName()).toFile()))
                    .project(DeadLetterTable.SCHEMA)
                    .createReaderFunc(type -> GenericParquetReaders.buildReader(DeadLetterTable.SCHEMA, type))
                    .build()) {
                rows.forEach(row -> batch.refusedIndexes.set(((Long) row.getField("source_offset")).intValue()));
            }
        }
        return batch;
    }

    @Override
    public void close() throws IOException {
        stager.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private TableLayout createLayout(TableMetadata table) {
        return TableLayout.newBuilder()
                .setSchemaJson(SchemaParser.toJson(table.schema()))
                .addAllFormerFields(FormerFields.listFields(table))
                .setPartitionSpecJson(PartitionSpecParser.toJson(table.spec()))
                .putAllWriteProperties(table.properties())
                .setDataLocation(directory.toString())
                .setDeadLetterDataLocation(directory.toString())
                .build();
    }

    /** Payloads of slice 0, whose offsets are their indexes. */
    private static final class ListCursor implements RecordCursor {
        private final List<byte[]> payloads;
        private int index = -1;

        ListCursor(List<byte[]> payloads) {
            this.payloads = payloads;
        }

        @Override
        public boolean next() {
            return ++index < payloads.size();
        }

        @Override
        public int getSlice() {
            return 0;
        }

        @Override
        public long getOffset() {
            return index;
        }

        @Override
        public RecordEncoding getEncoding() {
            return RecordEncoding.SOURCE_DEFINED;
        }

        @Override
        public ByteBuffer getPayload() {
            return ByteBuffer.wrap(payloads.get(index));
        }

        @Override
        public void close() {}
    }
}
