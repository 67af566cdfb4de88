package io.epochsink.writer.staging;

import static io.epochsink.writer.staging.ListCursor.Entry.createJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import io.epochsink.protocol.ReportSizes;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.writer.record.RecordLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ParquetEpochStagerTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "time", Types.TimestampType.withZone()),
            optional(3, "tags", Types.ListType.ofOptional(5, Types.StringType.get())),
            optional(4, "weight", Types.DoubleType.get()));
    private static final Align ALIGN = StagingFixture.createAlign(SCHEMA);

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    @Test
    void stagesNoFileForAnEmptyEpoch() {
        assertThat(fixture.stageJson(ALIGN, List.of())).isEqualTo(StagedEpoch.EMPTY);
        assertThat(fixture.storage.objects).isEmpty();
    }

    @Test
    void givesEachStagingNewValidNames() {
        StagedFileNames names =
                new StagedFileNames(ALIGN.getRound(), StagingFixture.EPOCH, StagingFixture.MEMBER_INDEX);
        var unused = fixture.stager.warmUp(ALIGN);
        for (int attempt = 0; attempt < 2; attempt++) {
            StagedFile file = fixture.stageJson(ALIGN, createLines(1)).files().get(0);
            assertThat(names.isValidName(file.getName())).isTrue();
        }
        assertThat(fixture.storage.objects).hasSize(2);
    }

    @Test
    void uploadProbeSucceedsOnlyIfItStoresAFileOfEpochZero() {
        fixture.storage.isUnavailable = true;
        assertThat(fixture.stager.probeUpload(ALIGN)).failsWithin(Duration.ofMinutes(1));

        fixture.storage.isUnavailable = false;
        assertThat(fixture.stager.probeUpload(ALIGN)).succeedsWithin(Duration.ofMinutes(1));

        assertThat(fixture.storage.objects.keySet())
                .singleElement()
                .asString()
                .startsWith(StagedFileNames.getStagingLocation(ALIGN.getLayout().getDataLocation(), ALIGN.getJobUuid()))
                .contains("/0-0-0-0-");
    }

    @Test
    void uploadsWithTheTablesStorageProperties() {
        Align.Builder align = ALIGN.toBuilder();
        align.getLayoutBuilder().addStoragePropertiesBuilder().setValue("kms");
        fixture.stageJson(align.build(), List.of("{\"id\":1}", "{}"));
        assertThat(fixture.storage.objects).isEmpty();
        assertThat(fixture.storage.tableStorages.get(align.getLayout().getStoragePropertiesList()).objects)
                .hasSize(2);
    }

    @Test
    void movesBadRecordsToDeadLettersWithoutPartialRows() {
        Align align = ALIGN.toBuilder()
                .addSlices(Slice.newBuilder().setName("a.jsonl"))
                .addSlices(Slice.newBuilder().setName("b.jsonl"))
                .build();
        String halfValid = "{\"id\":2,\"tags\":[\"x\",\"y\"],\"weight\":true}";
        byte[] rejected = RecordLimits.encodeRejectedRecord("too long", ByteBuffer.wrap(new byte[] {1, 0, 2}));
        StagedEpoch epoch = fixture.startStaging(
                        align,
                        List.of(
                                createJson(0, 10, "{\"id\":1,\"tags\":[\"a\"]}"),
                                createJson(1, 20, halfValid),
                                ListCursor.Entry.create(0, 11, RecordEncoding.REJECTED, rejected),
                                createJson(1, 21, "{\"id\":3,\"tags\":[\"b\"]}")))
                .join();

        assertThat(fixture.readRows(epoch, SCHEMA))
                .extracting(row -> row.get(0), row -> row.get(2))
                .containsExactly(tuple(1L, List.of("a")), tuple(3L, List.of("b")));
        assertThat(fixture.readDeadLetters(epoch))
                .map(row -> IntStream.range(0, row.size()).mapToObj(row::get).toList())
                .containsExactly(
                        List.of(
                                "parcels",
                                1,
                                "b.jsonl",
                                20L,
                                StagingFixture.EPOCH,
                                ByteBuffer.wrap(halfValid.getBytes(UTF_8)),
                                "field weight (double): expected a number, but found true [invalid_value]"),
                        List.of(
                                "parcels",
                                0,
                                "a.jsonl",
                                11L,
                                StagingFixture.EPOCH,
                                ByteBuffer.wrap(new byte[] {1, 0, 2}),
                                "too long"));
    }

    @Test
    void acceptsARecordUpToTheSizeLimit() {
        String largest = "{\"id\":1}" + " ".repeat(RecordLimits.MAX_RECORD_BYTES - 8);
        StagedEpoch epoch = fixture.stageJson(ALIGN, List.of(largest, largest + " "));
        assertThat(fixture.readRows(epoch, SCHEMA)).hasSize(1);
        assertThat((String) fixture.readDeadLetters(epoch).get(0).getField("reason"))
                .contains("the limit is " + RecordLimits.MAX_RECORD_BYTES);
    }

    @Test
    void failsOnABadRecordUnderTheFailPolicy() {
        Align.Builder align = ALIGN.toBuilder();
        align.getSpecBuilder().setBadRecordPolicy(BadRecordPolicy.BAD_RECORD_POLICY_FAIL);
        var staging =
                fixture.startStaging(align.build(), List.of(createJson(0, 1, "{\"id\":1}"), createJson(4, 9, "{}")));
        assertThatThrownBy(staging::join).cause().isInstanceOfSatisfying(BadRecordException.class, failure -> {
            assertThat(failure.getSlice()).isEqualTo(4);
            assertThat(failure.getOffset()).isEqualTo(9);
            assertThat(failure).hasMessageContaining("field id");
        });
        assertThat(fixture.storage.objects).isEmpty();
    }

    @Test
    void tracksTheHighestEventTimeOfEachSliceOverValidRecords() {
        Align.Builder align = ALIGN.toBuilder();
        align.getSpecBuilder().setEventTimeColumn("time");
        List<ListCursor.Entry> records = List.of(
                createJson(0, 0, "{\"id\":1,\"time\":\"1970-01-01T00:00:05Z\"}"),
                createJson(1, 0, "{\"id\":1,\"time\":\"1969-12-31T23:59:59Z\"}"),
                createJson(0, 1, "{\"id\":1,\"time\":\"1970-01-01T00:00:02Z\"}"),
                createJson(0, 2, "{\"time\":\"2999-01-01T00:00:00Z\"}"),
                createJson(2, 0, "{\"id\":1}"));
        assertThat(Maps.transformValues(
                        fixture.startStaging(align.build(), records).join().eventTimes(), SliceEventTime::getMicros))
                .isEqualTo(Map.of(0, 5_000_000L, 1, -1_000_000L));
    }

    @Test
    void omitsTheRecordsPastTheFileLimit() {
        Align align = StagingFixture.createAlign(
                SCHEMA, PartitionSpec.builderFor(SCHEMA).truncate("id", 2).build(), Map.of());
        StagedEpoch staged = fixture.stageJson(align, createLines(5_000));
        assertThat(staged.files()).hasSize(StagingFixture.LIMITS.maxFileCount());
        assertThat(staged.recordCounts()).isEqualTo(Map.of(0, 2L * StagingFixture.LIMITS.maxFileCount()));
    }

    @Test
    void omitsTheRecordsPastTheDescriptionLimit() {
        Align align = StagingFixture.createAlign(
                SCHEMA, PartitionSpec.builderFor(SCHEMA).identity("id").build(), Map.of());
        StagedEpoch staged = stageSlices(align, 1, 100, new StagingLimits(100, 10_000));
        assertThat(staged.files().stream()
                        .mapToInt(StagedFile::getSerializedSize)
                        .sum())
                .isBetween(2_000, 10_000);
        assertThat(staged.recordCounts())
                .isEqualTo(Map.of(0, (long) staged.files().size()));
        assertThat(stageSlices(align, 1, 100, new StagingLimits(0, 0)).files()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"680000, 100, 100", "60000, 20, 99"})
    void wideTableGetsAFileForEachBucketAndTheStatisticsThatFit(
            long maxDescriptionBytes, int minColumnCount, int maxColumnCount) {
        List<Types.NestedField> columns =
                new ArrayList<>(SCHEMA.select("id", "tags").columns());
        IntStream.range(10, 108).forEach(id -> columns.add(optional(id, "column" + id, Types.StringType.get())));
        Schema schema = new Schema(columns);
        Align align = StagingFixture.createAlign(
                schema,
                PartitionSpec.builderFor(schema).bucket("id", 64).build(),
                Map.of("write.metadata.metrics.default", "truncate(16)"));

        StagedEpoch staged = stageSlices(align, 2, 1_000, new StagingLimits(200, maxDescriptionBytes));

        assertThat(staged.recordCounts()).isEqualTo(Map.of(0, 1_000L, 1, 1_000L));
        assertThat(staged.files())
                .hasSize(64)
                .allSatisfy(file -> assertThat(file.getColumnsCount()).isBetween(minColumnCount, maxColumnCount));
        assertThat(ReportSizes.estimateHeapBytes(
                        Report.newBuilder().addAllFiles(staged.files()).build()))
                .isLessThanOrEqualTo(ReportSizes.HEAP_BYTES_PER_DESCRIPTION_BYTE * maxDescriptionBytes);
    }

    @Test
    void mergesAllInputsIntoOneFilePerPartition() {
        Align align = StagingFixture.createAlign(
                SCHEMA, PartitionSpec.builderFor(SCHEMA).bucket("id", 7).build(), Map.of());
        StagedEpoch staged = stageSlices(align, 20, 5_000, StagingFixture.LIMITS);

        assertThat(staged.recordCounts().values()).hasSize(20).containsOnly(5_000L);
        var bucket = Transforms.bucket(7).bind(Types.LongType.get());
        assertThat(staged.files()).hasSize(7).allSatisfy(file -> {
            int expectedBucket = file.getPartition(0).getValue().byteAt(0);
            assertThat(fixture.readFile(StagingFixture.getLocation(file), SCHEMA))
                    .allMatch(row -> bucket.apply(row.get(0)) == expectedBucket)
                    .allMatch(row -> row.get(2).equals(createTags((Long) row.get(0))));
        });
        assertThat(fixture.readRows(staged, SCHEMA).stream()
                        .mapToLong(row -> (Long) row.get(0))
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, 100_000).toArray());
        assertThat(fixture.stager.getLeasedBytes()).isZero();
    }

    @Test
    void startsANewFileAtTheTargetSize() {
        Align align = StagingFixture.createAlign(
                SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("write.target-file-size-bytes", "1000", "write.parquet.page-row-limit", "100"));
        StagedEpoch epoch = fixture.stageJson(align, createLines(2_000));
        assertThat(epoch.files()).hasSizeGreaterThan(1);
        assertThat(fixture.readRows(epoch, SCHEMA))
                .map(row -> ((Long) row.get(0)).intValue())
                .isEqualTo(IntStream.range(0, 2_000).boxed().toList());
    }

    @Test
    void letsReadersSkipRowGroupsButNeverANan() {
        String plain = stageFile("{\"id\":1,\"weight\":0.0}", "{\"id\":2,\"weight\":2}");
        String withNan = stageFile("{\"id\":1,\"weight\":1}", "{\"id\":2,\"weight\":NaN}");
        assertThat(fixture.readFile(plain, SCHEMA, Expressions.greaterThan("weight", 5.0)))
                .isEmpty();
        assertThat(fixture.readFile(plain, SCHEMA, Expressions.equal("id", 2L))).hasSize(2);
        assertThat(fixture.readFile(withNan, SCHEMA, Expressions.greaterThan("weight", 5.0)))
                .hasSize(2);
    }

    @Test
    void retriesUntilStorageRecovers() throws InterruptedException {
        fixture.storage.isUnavailable = true;
        CompletableFuture<StagedEpoch> staging = fixture.startStaging(ALIGN, List.of(createJson(0, 0, "{\"id\":1}")));
        fixture.storage.failedPuts.acquire(3);
        assertThat(staging).isNotDone();
        fixture.storage.isUnavailable = false;
        assertThat(fixture.readRows(staging.join(), SCHEMA)).map(Record::size).containsExactly(4);
    }

    @Test
    void cancelsRequestsWhenClosed() throws InterruptedException {
        fixture.storage.isUnavailable = true;
        List<ListCursor.Entry> records = List.of(createJson(0, 0, "{\"id\":1}"));
        CompletableFuture<StagedEpoch> staging = fixture.startStaging(ALIGN, records);
        fixture.storage.failedPuts.acquire();
        fixture.stager.close();
        assertThat(staging).isCancelled();
        assertThat(fixture.startStaging(ALIGN, records)).isCancelled();
    }

    /** Stages one input per slice, with consecutive ids. */
    private StagedEpoch stageSlices(Align align, int sliceCount, long recordsPerSlice, StagingLimits limits) {
        List<StagingInput> inputs = IntStream.range(0, sliceCount)
                .mapToObj(slice ->
                        ListCursor.createInput(LongStream.range(slice * recordsPerSlice, (slice + 1) * recordsPerSlice)
                                .mapToObj(id -> createJson(
                                        slice,
                                        id,
                                        "{\"id\":" + id + ",\"tags\":"
                                                + createTags(id).stream()
                                                        .map(tag -> tag == null ? null : '"' + tag + '"')
                                                        .toList()
                                                + "}"))
                                .toList()))
                .toList();
        return fixture.stager
                .stageEpoch(new StagingRequest(align, 0, 1, inputs, limits))
                .join();
    }

    private static List<String> createTags(long id) {
        return Arrays.asList("tag-" + id, null, "").subList(0, (int) (id % 4));
    }

    private String stageFile(String... lines) {
        return StagingFixture.getLocation(
                fixture.stageJson(ALIGN, List.of(lines)).files().get(0));
    }

    private static List<String> createLines(int count) {
        return IntStream.range(0, count).mapToObj(id -> "{\"id\":" + id + "}").toList();
    }
}
