package io.epochsink.table;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ColumnStatistics;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.metadata.ManifestLists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Measures the table layer's share of the commit overhead against an embedded simulator without latency. Files are
 * described and not stored, so rewrites only merge manifests. Arguments: JOB_COUNT EPOCH_COUNT EPOCH_INTERVAL_MS.
 */
public final class CommitPathBenchmark {
    private static final int WRITER_COUNT = 400;
    private static final int SLICES_PER_WRITER = 5;
    private static final int COLUMN_COUNT = 10;
    private static final int ROWS_PER_SLICE = 16;
    private static final int REPORT_COUNT = 4;

    private final Map<String, List<Long>> nanosByStep = new LinkedHashMap<>();
    private final TableFixture fixture;
    private final TestCommitter committer;

    private CommitPathBenchmark(TableFixture fixture) {
        this.fixture = fixture;
        committer = fixture.openCommitter();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("commit-path");
        try (TableFixture fixture = new TableFixture(directory)) {
            new CommitPathBenchmark(fixture)
                    .runEpochs(
                            Integer.parseInt(arguments[0]),
                            Integer.parseInt(arguments[1]),
                            Long.parseLong(arguments[2]));
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
    }

    private void runEpochs(int jobCount, int epochCount, long intervalMillis) throws InterruptedException {
        List<TestJob> jobs = IntStream.range(0, jobCount)
                .mapToObj(index -> fixture.startJob(
                        committer,
                        TestJob.createSpec(
                                "job-" + index,
                                "epochsink.maintenance.enabled",
                                "true",
                                "epochsink.compaction.enabled",
                                "false")))
                .toList();
        TableView view = committer.loadTable();
        for (int epoch = 1; epoch <= epochCount; epoch++) {
            long dueMillis = System.currentTimeMillis() + intervalMillis;
            List<Report> reports = createReports(epoch);
            List<CommitIntent.JobEpochs> batch = new ArrayList<>();
            for (TestJob job : jobs) {
                Checkpoint next = Checkpoint.newBuilder()
                        .setEpoch(epoch)
                        .setSourceTimeMicros(dueMillis * 1_000)
                        .build();
                CompletedEpoch completed =
                        new CompletedEpoch(job.getState(), job.getCheckpoint(), next, dueMillis, reports);
                batch.add(job.toJobEpochs(measureStep("writeEpoch", () -> job.prepareEpoch(completed))));
            }
            TableView base = view;
            BuildResult built = measureStep(
                    "buildRequest",
                    () -> committer
                            .store()
                            .buildRequest(base, List.of(new CommitIntent.Epochs(batch)))
                            .join());
            measureStep("sendRequest", () -> committer.sendRequest(((BuildResult.Built) built).request()));
            view = measureStep("loadTable", committer::loadTable);
            measureStep("unchanged loadTable", committer::loadTable);
            if (epoch % (epochCount / REPORT_COUNT) == 0) {
                printReport(epoch, ((LoadedTable) view).getMetadata());
            }
            Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
        }
    }

    private <T> T measureStep(String name, Supplier<T> step) {
        long startNanos = System.nanoTime();
        T result = step.get();
        nanosByStep.computeIfAbsent(name, unused -> new ArrayList<>()).add(System.nanoTime() - startNanos);
        return result;
    }

    private void printReport(int epoch, TableMetadata metadata) {
        System.out.printf(
                "epoch %d: %d snapshots, %d bytes of metadata, %d manifests; median ms:",
                epoch,
                metadata.snapshots().size(),
                TableMetadataParser.toJson(metadata).length(),
                new ManifestLists(fixture.storage)
                        .readHead(TableFixture.TABLE, metadata)
                        .size());
        nanosByStep.forEach((name, nanos) -> {
            Collections.sort(nanos);
            System.out.printf(" %s %.1f", name, nanos.get(nanos.size() / 2) / 1e6);
        });
        System.out.println();
        nanosByStep.clear();
    }

    private static List<Report> createReports(long epoch) {
        Random random = new Random(epoch);
        List<Report> reports = new ArrayList<>();
        for (int writer = 0; writer < WRITER_COUNT; writer++) {
            Report.Builder report = Report.newBuilder().setWriterId("process-" + writer);
            for (int index = 0; index < SLICES_PER_WRITER; index++) {
                report.addRanges(SliceRange.newBuilder()
                        .setSlice(writer * SLICES_PER_WRITER + index)
                        .setStartOffset(epoch * ROWS_PER_SLICE + random.nextInt(1_000))
                        .setEndOffset(epoch * ROWS_PER_SLICE + 1_000)
                        .setRecordCount(ROWS_PER_SLICE));
            }
            StagedFile.Builder file = StagedFile.newBuilder()
                    .setName(new StagedFileNames(RoundId.getDefaultInstance(), epoch, writer)
                            .createName(random.nextLong()))
                    .setSizeBytes(7_000)
                    .setRowCount(SLICES_PER_WRITER * ROWS_PER_SLICE)
                    .addSplitOffsets(4)
                    .addPartition(PartitionValue.newBuilder().setValue(ByteString.copyFrom(new byte[Integer.BYTES])));
            for (int id = 1; id <= COLUMN_COUNT; id++) {
                file.addColumns(ColumnStatistics.newBuilder()
                        .setFieldId(id)
                        .setSizeBytes(random.nextInt(1_000))
                        .setValueCount(file.getRowCount())
                        .setNullCount(0)
                        .setLowerBound(createBound(random))
                        .setUpperBound(createBound(random)));
            }
            reports.add(report.addFiles(file).build());
        }
        return reports;
    }

    private static ByteString createBound(Random random) {
        return ByteString.copyFrom(Conversions.toByteBuffer(Types.LongType.get(), (long) random.nextInt()));
    }
}
