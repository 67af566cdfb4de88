package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.epochsink.parquet.InlineFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.PageVerifier;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.StagedFiles;
import io.epochsink.table.rows.StoredParquetFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;

/**
 * Checks that the files of a report have a {@link ReadableFormat}, and reads every row with the decoder of compaction, in the
 * schema of the job's layout. All jobs together use at most a quarter of the heap, and one job half of that, so that its large
 * files or hung reads delay no other.
 */
public final class DecodingPageVerifier implements PageVerifier {
    /** A parsed footer is several times as large as its Thrift encoding. */
    private static final long FOOTER_EXPANSION_RATIO = 16;

    private static final long BATCH_BYTES = 64 << 10;

    private final ObjectStorage storage;
    private final int maxJobMebibytes;
    private final Semaphore freeMebibytes;
    private final LoadingCache<String, Semaphore> freeMebibytesByJob;

    /** {@code firstReadBytes} is what {@code opener} allocates. */
    private record Input(String description, Schema schema, long firstReadBytes, Supplier<StoredParquetFile> opener) {}

    public DecodingPageVerifier(ObjectStorage storage) {
        this(storage, Math.toIntExact(Runtime.getRuntime().maxMemory() >> 20));
    }

    DecodingPageVerifier(ObjectStorage storage, int heapMebibytes) {
        this.storage = storage;
        maxJobMebibytes = heapMebibytes / 8;
        freeMebibytes = new Semaphore(2 * maxJobMebibytes, /* fair= */ true);
        freeMebibytesByJob = CacheBuilder.newBuilder()
                .weakValues()
                .build(CacheLoader.from(() -> new Semaphore(maxJobMebibytes, /* fair= */ true)));
    }

    @Override
    public void verifyPages(JobState job, Report report) {
        TableLayout layout = job.getLayout();
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        ObjectStorage tableStorage = storage.withProperties(layout::getStoragePropertiesList);
        List<Input> inputs = new ArrayList<>();
        for (StagedFile file : report.getFilesList()) {
            inputs.add(describeFile(tableStorage, job, layout.getDataLocation(), file, "File", schema));
        }
        for (StagedFile file : report.getDeadLetterFilesList()) {
            inputs.add(describeFile(
                    tableStorage,
                    job,
                    layout.getDeadLetterDataLocation(),
                    file,
                    "Dead-letter file",
                    DeadLetterTable.SCHEMA));
        }
        for (InlineRows rows : report.getInlineRowsList()) {
            // The coordinator encodes the pages of row blocks itself.
            if (rows.hasRowGroupChecksum()) {
                inputs.add(new Input(
                        "An inline row group",
                        schema,
                        rows.getContent().size(),
                        () -> wrapRowGroup(new ParquetLayout(schema, layout.getWritePropertiesMap()), rows)));
            }
        }
        for (Input input : inputs) {
            try {
                verifyInput(input, freeMebibytesByJob.getUnchecked(job.getUuid()));
            } catch (UncheckedIOException | NotFoundException | CancellationException storageError) {
                throw storageError;
            } catch (IOException | RuntimeException | StackOverflowError error) {
                if (error instanceof DamagedFileException damaged && !damaged.isStoredObjectDamaged(tableStorage)) {
                    throw damaged;
                }
                throw new InvalidJobException(
                        "%s of writer %s cannot be decoded: %s. Correct the writer, then run: epochsink job resume"
                                .formatted(input.description(), report.getWriterId(), describeError(error)));
            }
        }
    }

    private String describeError(Throwable error) {
        if (error instanceof DecodingMemory.LimitExceededException exceeded) {
            return "by the sizes that it declares, it needs at least %d MiB of memory, and an eighth of the coordinator's heap is %d MiB"
                    .formatted(toMebibytes(exceeded.requiredBytes), maxJobMebibytes);
        }
        return Objects.requireNonNullElse(error.getMessage(), error.toString());
    }

    private static Input describeFile(
            ObjectStorage tableStorage,
            JobState job,
            String dataLocation,
            StagedFile file,
            String kind,
            Schema schema) {
        String location = StagedFileNames.getStagingLocation(dataLocation, job.getUuid()) + file.getName();
        return new Input(
                kind + " " + file.getName(),
                schema,
                StoredParquetFile.getFirstReadBytes(file.getSizeBytes()),
                () -> openFile(tableStorage, location, file));
    }

    /** A writer reports a file only after it is stored. The reported size determines the first read, so it is checked before. */
    private static StoredParquetFile openFile(ObjectStorage tableStorage, String location, StagedFile file) {
        OptionalLong sizeBytes = tableStorage.getObjectSize(location);
        checkArgument(sizeBytes.isPresent(), "the object %s does not exist", location);
        checkArgument(
                sizeBytes.getAsLong() == file.getSizeBytes(),
                "it has %s bytes, and the writer reported %s",
                sizeBytes.getAsLong(),
                file.getSizeBytes());
        return new StoredParquetFile(
                tableStorage, StagedFiles.toDataFile(DataFiles.builder(PartitionSpec.unpartitioned()), location, file));
    }

    private static StoredParquetFile wrapRowGroup(ParquetLayout layout, InlineRows rows) {
        InlineFileWriter writer = new InlineFileWriter(layout);
        writer.addRows(rows);
        return new StoredParquetFile("inline_rows", writer.finishFile().content(), rows.getRowCount());
    }

    /** The decoded size is unknown in advance. To wait for more memory while holding some could deadlock, so an attempt starts again. */
    private void verifyInput(Input input, Semaphore freeJobMebibytes) throws IOException {
        long expectedBytes = 8 * input.firstReadBytes();
        while (true) {
            int mebibytes = (int) Math.min(maxJobMebibytes, toMebibytes(expectedBytes));
            freeJobMebibytes.acquireUninterruptibly(mebibytes);
            freeMebibytes.acquireUninterruptibly(mebibytes);
            try {
                decodeRows(input, new DecodingMemory((long) mebibytes << 20));
                return;
            } catch (DecodingMemory.LimitExceededException exceeded) {
                if (exceeded.requiredBytes > (long) maxJobMebibytes << 20) {
                    throw exceeded;
                }
                expectedBytes = 4 * exceeded.requiredBytes;
            } finally {
                freeMebibytes.release(mebibytes);
                freeJobMebibytes.release(mebibytes);
            }
        }
    }

    private static long toMebibytes(long byteCount) {
        return (byteCount >> 20) + 1;
    }

    private static void decodeRows(Input input, DecodingMemory memory) throws IOException {
        memory.reserveBytes(input.firstReadBytes());
        StoredParquetFile file = input.opener().get();
        memory.reserveBytes(FOOTER_EXPANSION_RATIO * file.getFooterBytes());
        long fileBytes = memory.getReservedBytes();
        // Engines select row groups by their offsets, so those that no range selects are missing from the row count.
        ParquetFileReader reader = file.openReader(options ->
                options.withCodecFactory(new PageDecompressors(memory)).withRange(0, file.getLength()));
        MessageType tableSchema = ParquetSchemaUtil.convert(input.schema(), "table");
        ReadableFormat.checkSchema(reader.getFileMetaData().getSchema(), tableSchema);
        List<ParquetColumn> columns = ParquetColumn.listColumns(tableSchema);
        RowGroupDecoder decoder = new RowGroupDecoder(
                reader.getFileMetaData().getSchema(),
                reader.getFileMetaData().getKeyValueMetaData().get("iceberg.schema"),
                columns,
                decodedBytes -> {});
        RowBatch batch = RowBatch.create(columns);
        for (int index = 0; index < reader.getRowGroups().size(); index++) {
            BlockMetaData rowGroup = reader.getRowGroups().get(index);
            if (rowGroup.getRowCount() == 0) {
                continue;
            }
            ReadableFormat.checkCodecs(rowGroup);
            PageHeaders.reserveRowGroup(file, rowGroup, memory);
            decoder.startRowGroup(reader.readRowGroup(index), new BitSet(), memory);
            while (decoder.hasRows()) {
                decoder.readRows(batch, BATCH_BYTES);
                batch.clearRows();
            }
            memory.releaseBytes(memory.getReservedBytes() - fileBytes);
        }
    }
}
