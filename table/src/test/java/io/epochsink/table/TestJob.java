package io.epochsink.table;

import com.google.protobuf.ByteString;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ColumnBuffer;
import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.TableSettings;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** A job of two writers, each with one slice. Writer i stages the ids that are equal to i modulo 2. */
final class TestJob {
    static final int WRITER_COUNT = 2;
    private static final int ROWS_PER_FILE = 3;
    private static final RoundId ROUND = RoundId.newBuilder()
            .setClusterUuid("cluster")
            .setTerm(1)
            .setNumber(1)
            .build();
    private static final AtomicLong NEXT_ID_PAIR = new AtomicLong(1_000);

    /** Of all epochs that were prepared and not discarded. */
    final List<Long> ids = new ArrayList<>();

    private final Warehouse warehouse;
    private final ObjectStorage storage;
    private JobState state;
    private Checkpoint checkpoint = Checkpoint.getDefaultInstance();
    private List<String> lastStagedLocations = List.of();

    private TestJob(Warehouse warehouse, ObjectStorage storage, JobState state) {
        this.warehouse = warehouse;
        this.storage = storage;
        this.state = state;
    }

    /** {@code tableProperties} alternates keys and values. Maintenance is off unless they turn it on. */
    static JobSpec createSpec(String name, String... tableProperties) {
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setName(name)
                .setTable(TableFixture.TABLE)
                .addColumns(Column.newBuilder().setName("id").setType("long"))
                .addColumns(Column.newBuilder().setName("parity").setType("int"))
                .addPartitionBy("parity")
                .setFixedSliceCount(WRITER_COUNT)
                .putTableProperties("epochsink.maintenance.enabled", "false");
        for (int index = 0; index < tableProperties.length; index += 2) {
            spec.putTableProperties(tableProperties[index], tableProperties[index + 1]);
        }
        return spec.build();
    }

    static TestJob startJob(Warehouse warehouse, ObjectStorage storage, TestCommitter committer, JobSpec spec) {
        TableRequest request = warehouse.createOrValidateTable(spec).join().orElse(TableRequest.getDefaultInstance());
        TableSettings settings = request.getSettings();
        if (settings.getSortByCount() > 0) {
            committer.commitRequest(request);
        }
        // The properties share the fence, so that a job starts with one snapshot.
        Map<String, String> properties = new HashMap<>(settings.getDefaultPropertiesMap());
        if (!settings.getDeadLetterLocations().isEmpty()) {
            properties.put(TableVersion.DEAD_LETTER_PROPERTY, settings.getDeadLetterLocations());
        }
        String uuid = UUID.randomUUID().toString();
        committer.commitBatch(
                new CommitIntent.Fence(Map.of(spec.getName(), uuid)), new CommitIntent.Properties(properties));
        committer
                .store()
                .recordActivation(committer.loadTable(), spec.getName())
                .join();
        return new TestJob(
                warehouse,
                storage,
                JobState.newBuilder()
                        .setSpec(spec)
                        .setUuid(uuid)
                        .setRound(ROUND)
                        .setLayout(committer.loadTable().getLayout(spec))
                        .build());
    }

    static EncodedFile encodeRows(Schema schema, List<Long> rowIds) {
        return encodeFlatRows(
                schema,
                rowIds.stream().map(id -> List.<Object>of(id, (int) (id % 2))).toList());
    }

    /** Each row has the values of the first columns. The others are null. */
    private static EncodedFile encodeFlatRows(Schema schema, List<List<Object>> rows) {
        ParquetLayout layout = new ParquetLayout(schema, Map.of());
        ColumnBatch batch = new ColumnBatch(layout);
        for (List<Object> row : rows) {
            for (int index = 0; index < schema.columns().size(); index++) {
                ColumnBuffer column = batch.getColumn(index);
                Object value = index < row.size() ? row.get(index) : null;
                if (value instanceof Long number) {
                    column.writeLong(0, number);
                } else if (value instanceof Integer number) {
                    column.writeInt(0, number);
                } else if (value instanceof byte[] bytes) {
                    column.writeBytes(0, bytes, 0, bytes.length);
                } else {
                    column.writeLevels(0, 0);
                }
            }
            batch.commitRow(0);
        }
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        return writer.finishFile();
    }

    String getName() {
        return state.getSpec().getName();
    }

    JobState getState() {
        return state;
    }

    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    /** The data files of the latest epoch, by writer. */
    List<String> getLastStagedLocations() {
        return lastStagedLocations;
    }

    void updateLayout(TableView view) {
        setLayout(view.getLayout(state.getSpec()));
    }

    void setLayout(TableLayout layout) {
        state = state.toBuilder().setLayout(layout).build();
    }

    void changeState(Consumer<JobState.Builder> change) {
        JobState.Builder next = state.toBuilder();
        change.accept(next);
        state = next.build();
    }

    /** Discards the epochs after {@code position}. */
    void rewindTo(Checkpoint position) {
        checkpoint = position;
        ids.subList((int) position.getTotalRowCount(), ids.size()).clear();
    }

    CommitIntent.JobEpochs toJobEpochs(PreparedEpoch... epochs) {
        return new CommitIntent.JobEpochs(getName(), state.getUuid(), List.of(epochs));
    }

    CommitIntent toBatch(PreparedEpoch... epochs) {
        return new CommitIntent.Epochs(List.of(toJobEpochs(epochs)));
    }

    PreparedEpoch prepareEpoch() {
        return prepareEpoch(stageEpoch(ROWS_PER_FILE, false));
    }

    PreparedEpoch prepareEmptyEpoch() {
        return prepareEpoch(stageEpoch(0, false));
    }

    /** Each writer has one dead letter. */
    PreparedEpoch prepareEpochWithDeadLetters() {
        return prepareEpoch(stageEpoch(ROWS_PER_FILE, true));
    }

    PreparedEpoch prepareEpoch(CompletedEpoch epoch) {
        PreparedEpoch prepared = warehouse.writeEpoch(epoch).join();
        checkpoint = prepared.getCheckpoint();
        return prepared;
    }

    CompletedEpoch stageEpoch(int rowsPerFile, boolean hasDeadLetters) {
        return stageEpoch(rowsPerFile, hasDeadLetters ? 1 : 0);
    }

    /** Both counts are for each writer. */
    CompletedEpoch stageEpoch(int rowsPerFile, int deadLetterCount) {
        long epoch = checkpoint.getEpoch() + 1;
        Checkpoint.Builder next = Checkpoint.newBuilder()
                .setEpoch(epoch)
                .setTotalRowCount(checkpoint.getTotalRowCount() + (long) WRITER_COUNT * rowsPerFile)
                .setTotalDeadLetterCount(checkpoint.getTotalDeadLetterCount() + (long) WRITER_COUNT * deadLetterCount)
                .setSourceTimeMicros(epoch * 1_000_000)
                .setCompleteness(Completeness.newBuilder()
                        .setSavedThroughUnixMs(epoch * 60_000)
                        .setFirstCloseUnixMs(1));
        List<Report> reports = new ArrayList<>();
        lastStagedLocations = new ArrayList<>();
        for (int writer = 0; writer < WRITER_COUNT; writer++) {
            long start = epoch == 1 ? 0 : checkpoint.getEndOffsets(writer);
            int recordCount = rowsPerFile + deadLetterCount;
            Report.Builder report = Report.newBuilder()
                    .setWriterId("writer-" + writer)
                    .addRanges(SliceRange.newBuilder()
                            .setSlice(writer)
                            .setStartOffset(start)
                            .setEndOffset(start + recordCount)
                            .setRecordCount(recordCount));
            if (rowsPerFile > 0) {
                report.addFiles(stageRows(epoch, writer, rowsPerFile));
            }
            if (deadLetterCount > 0) {
                report.addDeadLetterFiles(stageDeadLetters(epoch, writer, start, deadLetterCount));
            }
            next.addEndOffsets(start + recordCount);
            reports.add(report.build());
        }
        return new CompletedEpoch(state, checkpoint, next.build(), System.currentTimeMillis(), reports);
    }

    /** Stores empty files with the names of staged files of {@code epoch}. */
    void storeUnreportedFiles(long epoch, int count) {
        String directory = StagedFileNames.getStagingLocation(state.getLayout().getDataLocation(), state.getUuid());
        StagedFileNames names = new StagedFileNames(ROUND, epoch, 0);
        ThreadLocalRandom.current()
                .longs(count)
                .parallel()
                .forEach(randomBits -> storage.putObject(directory + names.createName(randomBits), new byte[0]));
    }

    private StagedFile stageRows(long epoch, int writer, int rowCount) {
        TableLayout layout = state.getLayout();
        Schema schema = SchemaParser.fromJson(layout.getSchemaJson());
        List<Long> rowIds = Stream.generate(() -> 2 * NEXT_ID_PAIR.getAndIncrement() + writer)
                .limit(rowCount)
                .toList();
        ids.addAll(rowIds);
        StagedFile.Builder file = storeFile(layout.getDataLocation(), epoch, writer, encodeRows(schema, rowIds));
        lastStagedLocations.add(
                StagedFileNames.getStagingLocation(layout.getDataLocation(), state.getUuid()) + file.getName());
        if (PartitionSpecParser.fromJson(schema, layout.getPartitionSpecJson()).isPartitioned()) {
            file.addPartition(PartitionValue.newBuilder()
                    .setValue(ByteString.copyFrom(Conversions.toByteBuffer(Types.IntegerType.get(), writer))));
        }
        return file.build();
    }

    private StagedFile stageDeadLetters(long epoch, int writer, long startOffset, int count) {
        byte[] text = getName().getBytes(StandardCharsets.UTF_8);
        byte[] payload = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
        EncodedFile file = encodeFlatRows(
                DeadLetterTable.SCHEMA,
                LongStream.range(startOffset, startOffset + count)
                        .mapToObj(offset -> List.<Object>of(text, writer, text, offset, epoch, payload, text))
                        .toList());
        return storeFile(state.getLayout().getDeadLetterDataLocation(), epoch, writer, file)
                .build();
    }

    private StagedFile.Builder storeFile(String dataLocation, long epoch, int writer, EncodedFile file) {
        String name = new StagedFileNames(ROUND, epoch, writer)
                .createName(ThreadLocalRandom.current().nextLong());
        storage.putObject(StagedFileNames.getStagingLocation(dataLocation, state.getUuid()) + name, file.content());
        return file.description().toBuilder().setName(name);
    }
}
