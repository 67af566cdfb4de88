package io.epochsink.writer.staging;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.StagedFile;
import java.lang.ref.Reference;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Valid input whose staging needs far more than a heap unless it is bounded. {@link BoundedHeapTest} runs it. */
enum HeapWorkload {
    MANY_PARTITIONS_OF_600_COLUMNS,
    MANY_PARTITIONS_OF_2000_COLUMNS,
    FULL_ROWS_OF_1000_COLUMNS_IN_999_BUCKETS,
    LISTS_OF_EMPTY_WIDE_STRUCTS,
    LARGEST_RECORDS_OF_MANY_JOBS,
    LONG_UNKNOWN_KEYS,
    BACKLOGS_OF_60_JOBS_WITH_FAILING_STORAGE;

    private record Totals(long rowCount, long deadLetterCount, long fileCount) {}

    /** Exits with an uncaught error if the workload fails. */
    public static void main(String[] arguments) throws InterruptedException {
        byte[] fetchBuffers = new byte[(int) MemoryBudget.ofProcess().getFetchBytes()];
        try (StagingFixture fixture = new StagingFixture()) {
            fixture.storage.discardsContent = true;
            switch (valueOf(arguments[0])) {
                case MANY_PARTITIONS_OF_600_COLUMNS -> stageOneRowPerHour(fixture, 600, 2_000);
                case MANY_PARTITIONS_OF_2000_COLUMNS -> stageOneRowPerHour(fixture, 2_000, 600);
                case FULL_ROWS_OF_1000_COLUMNS_IN_999_BUCKETS -> stageWideBuckets(fixture);
                case LISTS_OF_EMPTY_WIDE_STRUCTS -> stageEmptyStructs(fixture);
                case LARGEST_RECORDS_OF_MANY_JOBS -> stageLargestRecords(fixture);
                case LONG_UNKNOWN_KEYS -> stageLongKeys(fixture);
                case BACKLOGS_OF_60_JOBS_WITH_FAILING_STORAGE -> stageBacklogs(fixture);
            }
        } finally {
            Reference.reachabilityFence(fetchBuffers);
        }
    }

    private static void stageOneRowPerHour(StagingFixture fixture, int columnCount, int hourCount) {
        List<NestedField> columns = createColumns(columnCount);
        columns.add(optional(1, "time", Types.TimestampType.withZone()));
        Schema schema = new Schema(columns);
        Align align = StagingFixture.createAlign(
                schema, PartitionSpec.builderFor(schema).hour("time").build(), Map.of());
        var records = generateRecords(hourCount, hour -> "{\"time\":\"" + Instant.ofEpochSecond(3_600L * hour) + "\"}");
        assertThat(stageAllRecords(fixture, align, records).join()).isEqualTo(new Totals(hourCount, 0, hourCount));
    }

    /** Every second row is in one bucket, so a large file is encoded beside the small ones. */
    private static void stageWideBuckets(StagingFixture fixture) {
        List<NestedField> columns = createColumns(999);
        columns.add(optional(1, "id", Types.LongType.get()));
        Schema schema = new Schema(columns);
        Align align = StagingFixture.createAlign(
                schema, PartitionSpec.builderFor(schema).bucket("id", 999).build(), Map.of());
        var records = generateRecords(4_000, index -> {
            SplittableRandom random = new SplittableRandom(index);
            return IntStream.range(0, 999)
                    .mapToObj(column -> ",\"column_" + column + "\":\"" + random.nextInt(1_000_000) + "\"")
                    .collect(Collectors.joining("", "{\"id\":" + (index % 2) * index, "}"));
        });

        StagedEpoch epoch = startStaging(fixture, align, records).join();
        assertThat(epoch.isMemoryExhausted()).isTrue();
        assertThat(countRows(epoch.files())).isGreaterThan(1_200);
    }

    private static void stageEmptyStructs(StagingFixture fixture) {
        Align align = StagingFixture.createAlign(new Schema(
                optional(1, "items", Types.ListType.ofOptional(2, Types.StructType.of(createColumns(600))))));
        // 800,000 elements exceed the limit of a decoded record, and 20,000 do not.
        var records =
                generateRecords(12, index -> "{\"items\":[{}" + ",{}".repeat(index % 2 == 0 ? 800_000 : 20_000) + "]}");
        Totals totals = stageAllRecords(fixture, align, records).join();
        assertThat(totals.rowCount()).isEqualTo(6);
        assertThat(totals.deadLetterCount()).isEqualTo(6);
    }

    private static void stageLargestRecords(StagingFixture fixture) {
        Align align = StagingFixture.createAlign(new Schema(
                optional(1, "list", Types.ListType.ofOptional(4, Types.LongType.get())),
                optional(2, "text", Types.StringType.get()),
                optional(3, "map", Types.MapType.ofOptional(5, 6, Types.StringType.get(), Types.LongType.get()))));
        List<String> lines = List.of(
                "{\"list\":[0" + ",0".repeat(2_090_000) + "]}",
                createRandomTextRecord(0, 4_190_000),
                IntStream.range(0, 380_000)
                        .mapToObj(key -> "\"" + key + "\":0")
                        .collect(Collectors.joining(",", "{\"map\":{", "}}")));
        var jobs = IntStream.range(0, 8)
                .mapToObj(job -> stageAllRecords(
                        fixture, renameJob(align, job), generateRecords(3, index -> lines.get((job + index) % 3))))
                .toList();
        assertThat(jobs).allSatisfy(job -> assertThat(job.join().rowCount()).isEqualTo(3));
    }

    private static void stageLongKeys(StagingFixture fixture) {
        var records = generateRecords(150, index -> "{\"" + index + "k".repeat(2_000_000) + "\":1}");
        assertThat(stageAllRecords(fixture, createTextAlign(), records).join()).isEqualTo(new Totals(0, 150, 0));
    }

    private static void stageBacklogs(StagingFixture fixture) throws InterruptedException {
        Align healthy = createTextAlign();
        Align.Builder failing = healthy.toBuilder();
        failing.getLayoutBuilder().setDataLocation("s3://failing/data");
        fixture.storage.unavailablePrefix = "s3://failing/";
        fixture.storage.isUnavailable = true;
        var backlog = generateRecords(66_000, index -> createRandomTextRecord(index, 1_000));
        var jobs = IntStream.range(0, 60)
                .mapToObj(job -> startStaging(fixture, renameJob(failing.build(), job), backlog))
                .toList();
        fixture.storage.failedPuts.acquire(200);

        assertThat(stageAllRecords(fixture, healthy, backlog).join().rowCount()).isEqualTo(backlog.size());
        assertThat(jobs).noneMatch(CompletableFuture::isDone);
        fixture.storage.isUnavailable = false;
        assertThat(jobs)
                .allSatisfy(job -> assertThat(countRows(job.join().files()))
                        .isPositive()
                        .isEqualTo(job.join().recordCounts().get(0)));
    }

    /** Stages epoch after epoch, each from the first record that the previous one omitted. */
    private static CompletableFuture<Totals> stageAllRecords(
            StagingFixture fixture, Align align, List<ListCursor.Entry> records) {
        if (records.isEmpty()) {
            return CompletableFuture.completedFuture(new Totals(0, 0, 0));
        }
        return startStaging(fixture, align, records).thenCompose(epoch -> {
            int stagedCount = epoch.recordCounts().get(0).intValue();
            return stageAllRecords(fixture, align, records.subList(stagedCount, records.size()))
                    .thenApply(rest -> new Totals(
                            rest.rowCount() + countRows(epoch.files()),
                            rest.deadLetterCount() + countRows(epoch.deadLetterFiles()),
                            rest.fileCount() + epoch.files().size()));
        });
    }

    private static CompletableFuture<StagedEpoch> startStaging(
            StagingFixture fixture, Align align, List<ListCursor.Entry> records) {
        long payloadBytes = (long) records.size() * records.get(0).payload().remaining();
        StagingInput input = new StagingInput(records.size(), payloadBytes, () -> new ListCursor(records));
        return fixture.stager.stageEpoch(new StagingRequest(align, 0, 1, List.of(input), StagingFixture.LIMITS));
    }

    /** Returns a list that creates each record when it is read, as a log does. */
    private static List<ListCursor.Entry> generateRecords(int count, IntFunction<String> jsonByIndex) {
        return new AbstractList<>() {
            @Override
            public ListCursor.Entry get(int index) {
                return ListCursor.Entry.createJson(0, index, jsonByIndex.apply(index));
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    private static String createRandomTextRecord(long seed, int length) {
        byte[] bytes = new byte[length / 4 * 3];
        new SplittableRandom(seed).nextBytes(bytes);
        return "{\"text\":\"" + Base64.getEncoder().encodeToString(bytes) + "\"}";
    }

    private static Align createTextAlign() {
        return StagingFixture.createAlign(new Schema(optional(1, "text", Types.StringType.get())));
    }

    private static Align renameJob(Align align, int jobIndex) {
        Align.Builder builder = align.toBuilder().setJobUuid("uuid-" + jobIndex);
        builder.getSpecBuilder().setName("job-" + jobIndex);
        return builder.build();
    }

    private static List<NestedField> createColumns(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> optional(10 + index, "column_" + index, Types.StringType.get()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static long countRows(List<StagedFile> files) {
        return files.stream().mapToLong(StagedFile::getRowCount).sum();
    }
}
