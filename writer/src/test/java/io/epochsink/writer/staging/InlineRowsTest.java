package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochsink.parquet.InlineFileWriter;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.parquet.RowBlock;
import io.epochsink.parquet.RowBlockCodec;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.EncodedRowGroup;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.StagedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InlineRowsTest {
    private static final Schema SCHEMA = new Schema(
            NestedField.required(1, "depot", Types.IntegerType.get()),
            NestedField.optional(2, "tags", Types.ListType.ofOptional(4, Types.StringType.get())),
            NestedField.optional(3, "late", Types.BooleanType.get()));
    private static final Align ALIGN = StagingFixture.createAlign(
            SCHEMA, PartitionSpec.builderFor(SCHEMA).identity("depot").build(), Map.of());
    private static final ParquetLayout LAYOUT = new ParquetLayout(SCHEMA, Map.of());

    private final StagingFixture fixture = new StagingFixture();
    private boolean acceptsRowGroups;

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void largePartitionIsStoredAndSmallOnesAreInline() {
        StagedEpoch epoch = stagePartitions(1 << 20, 1_000, 1_000, 3, 2);

        assertThat(epoch.files()).extracting(StagedFile::getRowCount).containsExactly(1_000L);
        assertThat(epoch.inlineRows()).extracting(InlineRows::getRowCount).containsExactly(2, 3);
        assertThat(epoch.recordCounts()).isEqualTo(Map.of(0, 1_005L));
    }

    @Test
    void partitionsPastTheInlineBudgetAreStored() {
        StagedEpoch epoch = stagePartitions(3_000, 1 << 20, 100, 101, 102);

        assertThat(epoch.inlineRows()).extracting(InlineRows::getRowCount).containsExactly(100);
        assertThat(epoch.files()).extracting(StagedFile::getRowCount).containsExactly(101L, 102L);
    }

    @Test
    void noPartitionIsInlineIfLessThanHalfOfTheSmallOnesFitTheBudget() {
        assertThat(stagePartitions(3_000, 1 << 20, 100, 101, 102, 103).inlineRows())
                .isEmpty();
        assertThat(stagePartitions(3_000, 3_000, 100, 1_000, 1_000, 1_000).inlineRows())
                .hasSize(1);
    }

    @Test
    void noPartitionIsInlineIfTheEpochHasMoreThanTheLimit() {
        assertThat(stagePartitions(1 << 20, 1 << 20, 1, 1, 1, 1).inlineRows()).hasSize(4);
        assertThat(stagePartitions(1 << 20, 1 << 20, 1, 1, 1, 1, 1).inlineRows())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largePartitionIsARowGroupIfTheCoordinatorAcceptsThose(boolean isAccepted) {
        acceptsRowGroups = isAccepted;

        List<InlineRows> parts = stagePartitions(1 << 20, 1 << 20, 1_000, 2).inlineRows();

        assertThat(parts).extracting(InlineRows::hasRowGroupChecksum).containsExactly(false, isAccepted);
        InlineFileWriter writer = new InlineFileWriter(LAYOUT);
        writer.addRows(parts.get(1));
        fixture.storage.putObject("s3://warehouse/combined", writer.finishFile().content());
        assertThat(fixture.readFile("s3://warehouse/combined", SCHEMA))
                .extracting(String::valueOf)
                .isEqualTo(Collections.nCopies(1_000, "Record(0, [a, null], true)"));
    }

    @Test
    void malformedRowGroupIsRefused() throws IOException {
        acceptsRowGroups = true;
        InlineRows rows = stagePartitions(1 << 20, 1 << 20, 1_000).inlineRows().get(0);

        assertRefused(rows.toBuilder().setRowGroupChecksum(rows.getRowGroupChecksum() + 1), "row_group_checksum");
        assertRefused(rows.toBuilder().setRowCount(999), "does not fit 999 rows");
        assertRefused(changeRowGroup(rows, group -> group.removeColumns(2)), "2 columns, but the table has 3");
        assertRefused(changeRowGroup(rows, group -> group.getColumnsBuilder(1).clearPages()), "has no page");
        assertRefused(changeRowGroup(rows, group -> group.getColumnsBuilder(1).clearMinimum()), "minimum or maximum");
        assertRefused(
                changeRowGroup(rows, group -> group.getColumnsBuilder(0).setMaximum(ByteString.EMPTY)),
                "minimum or maximum");
    }

    /** Writers and coordinators of different releases exchange these bytes. */
    @Test
    void contentHasTheDocumentedFormat() {
        ByteBuffer expected = ByteBuffer.allocate(52).order(ByteOrder.LITTLE_ENDIAN);
        List.of(1, 1, 1, 5, 9, 14, 15, 16).forEach(expected::putInt);
        expected.put(new byte[] {0, 0, 0, 0, 0})
                .put(new byte[] {0, 1, 3, 2, 1, 0, 0, 0, 'a'})
                .put(new byte[] {1, 1});

        assertThat(decompressContent(
                        stagePartitions(1 << 20, 1 << 20, 1).inlineRows().get(0)))
                .isEqualTo(setChecksum(expected.array()));
    }

    @Test
    void contentWithAWrongChecksumIsRefused() {
        InlineRows rows = stagePartitions(1 << 20, 1 << 20, 1).inlineRows().get(0);
        byte[] bytes = decompressContent(rows);
        bytes[33]++;

        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeContent(rows, bytes))
                .withMessageContaining("checksum");
    }

    @Test
    void malformedBlockIsRefusedOrLeavesTheRowsAfterItIntact() {
        InlineRows rows = stagePartitions(1 << 20, 1 << 20, 3).inlineRows().get(0);
        Random random = new Random(1);
        int refusedCount = 0;
        for (int attempt = 0; attempt < 1_000; attempt++) {
            byte[] bytes = decompressContent(rows);
            bytes[random.nextInt(bytes.length)] +=
                    (byte) (random.nextBoolean() ? random.nextInt(-2, 3) : random.nextInt());
            List<RowBlock> blocks = new ArrayList<>();
            try {
                blocks.addAll(decodeContent(rows, setChecksum(bytes)));
            } catch (IllegalArgumentException refusal) {
                refusedCount++;
                continue;
            }
            blocks.addAll(RowBlockCodec.decodeBlocks(rows, LAYOUT));
            ParquetFileWriter writer = new ParquetFileWriter(LAYOUT);
            writer.writeBlocks(blocks);
            String location = "s3://warehouse/combined-" + attempt;
            fixture.storage.putObject(location, writer.finishFile().content());

            assertThat(fixture.readFile(location, SCHEMA).subList(3, 6))
                    .extracting(String::valueOf)
                    .containsOnly("Record(0, [a, null], true)");
        }
        assertThat(refusedCount).isBetween(400, 900);
    }

    private StagedEpoch stagePartitions(long maxInlineBytes, long maxPartitionBytes, int... rowCounts) {
        fixture.limits = new StagingLimits(10, 1 << 20, maxInlineBytes, maxPartitionBytes, 4, acceptsRowGroups);
        List<String> lines = new ArrayList<>();
        for (int depot = 0; depot < rowCounts.length; depot++) {
            lines.addAll(Collections.nCopies(
                    rowCounts[depot], "{\"depot\":" + depot + ",\"tags\":[\"a\",null],\"late\":true}"));
        }
        return fixture.stageJson(ALIGN, lines);
    }

    private static InlineRows.Builder changeRowGroup(InlineRows rows, Consumer<EncodedRowGroup.Builder> change)
            throws IOException {
        EncodedRowGroup.Builder rowGroup = EncodedRowGroup.newBuilder().mergeFrom(rows.getContent());
        change.accept(rowGroup);
        byte[] content = rowGroup.build().toByteArray();
        return rows.toBuilder()
                .setContent(ByteString.copyFrom(content))
                .setRowGroupChecksum(Hashing.crc32c().hashBytes(content).asInt());
    }

    private static void assertRefused(InlineRows.Builder rows, String expectedReason) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new InlineFileWriter(LAYOUT).addRows(rows.build()))
                .withMessageContaining(expectedReason);
    }

    private static byte[] decompressContent(InlineRows rows) {
        return Zstd.decompress(rows.getContent().toByteArray(), rows.getUncompressedBytes());
    }

    private static List<RowBlock> decodeContent(InlineRows rows, byte[] bytes) {
        return RowBlockCodec.decodeBlocks(
                rows.toBuilder()
                        .setContent(ByteString.copyFrom(Zstd.compress(bytes)))
                        .build(),
                LAYOUT);
    }

    private static byte[] setChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Integer.BYTES);
        return ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(bytes.length - Integer.BYTES, (int) checksum.getValue())
                .array();
    }
}
