package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.KeyFile;
import io.epochsink.protocol.v1.KeyUpdate;
import io.epochsink.writer.deduplication.KeyPositions;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeduplicationTest {
    private static final Schema SCHEMA = new Schema(
            NestedField.optional(1, "id", Types.IntegerType.get()),
            NestedField.optional(2, "name", Types.StringType.get()),
            NestedField.optional(3, "part", Types.IntegerType.get()));

    @AutoClose
    private final StagingFixture fixture = new StagingFixture();

    private KeyPositions positions = KeyPositions.NONE;
    private long epoch;

    @Test
    void omittedRecordDoesNotClaimItsKey() {
        fixture.limits = new StagingLimits(1, 4 << 20);
        Align align = createAlign(SCHEMA);

        StagedEpoch first = stageEpoch(
                align, "{'id':1,'name':'a','part':1}", "{'id':1,'name':'a','part':2}", "{'id':2,'name':'a','part':2}");
        StagedEpoch second = stageEpoch(align, "{'id':2,'name':'a','part':2}");

        assertThat(first.recordCounts()).containsEntry(0, 2L);
        assertThat(first.selection().getDuplicateCount()).isEqualTo(1);
        assertThat(fixture.readRows(second, SCHEMA)).hasSize(1);
    }

    @Test
    void keySurvivesRenamedAndWidenedColumn() {
        stageEpoch(createAlign(SCHEMA), "{'id':-1,'name':'a'}");
        Schema changed = new Schema(
                NestedField.optional(1, "event_id", Types.LongType.get()), SCHEMA.findField(2), SCHEMA.findField(3));
        Align.Builder align = createAlign(changed).toBuilder();
        align.getLayoutBuilder()
                .addFormerFieldsBuilder()
                .setParentId(-1)
                .setName("id")
                .setFieldId(1);

        StagedEpoch staged = stageEpoch(align.build(), "{'id':-1,'name':'a'}", "{'id':-1,'name':''}", "{'id':-1}");

        assertThat(staged.selection().getDuplicateCount()).isEqualTo(1);
        assertThat(fixture.readRows(staged, changed)).hasSize(1);
        assertThat(fixture.readDeadLetters(staged)).singleElement().asString().contains("[null_key]");
    }

    @Test
    void emptyKeyMakesDeadLetter() {
        Align.Builder align = createAlign(SCHEMA).toBuilder();
        align.getSpecBuilder().getDeduplicationBuilder().clearKeyColumns().addKeyColumns("name");

        StagedEpoch staged = stageEpoch(align.build(), "{'id':1,'name':''}", "{'id':2,'name':''}");

        assertThat(staged.selection().getDuplicateCount()).isZero();
        assertThat(fixture.readDeadLetters(staged))
                .hasSize(2)
                .allSatisfy(deadLetter -> assertThat(deadLetter).asString().contains("[null_key]"));
    }

    @Test
    void discardedEarlyPartLeavesNoKeys() {
        Align align = createAlign(SCHEMA);
        OpenEpoch open = fixture.stager.openEpoch().orElseThrow();
        open.addRecords(createRequest(align, "{'id':1,'name':'a'}")).join();
        open.discardEpoch();

        assertThat(fixture.readRows(stageEpoch(align, "{'id':1,'name':'a'}"), SCHEMA))
                .hasSize(1);
    }

    /** Stored key files depend on this value: the SHA-256 of the salt, the long 1, and the length and bytes of the string. */
    @Test
    void digestNeverChanges() throws IOException {
        KeyUpdate update = stageEpoch(createAlign(SCHEMA), "{'id':1,'name':'a'}")
                .selection()
                .getKeyUpdates(0);
        KeyFile file = KeyFile.parseFrom(fixture.storage.getObject("s3://warehouse/keys/"
                + KeyFileNames.formatName(update.getCurrent().getLastFile())));

        assertThat(HexFormat.of().formatHex(file.getSections(0).getDigests().toByteArray()))
                .isEqualTo("5d440e58f244fd5f30e8b4b2d9d0cb2d");
    }

    private static Align createAlign(Schema schema) {
        Align.Builder align =
                StagingFixture.createAlign(
                                schema,
                                PartitionSpec.builderFor(schema)
                                        .identity("part")
                                        .build(),
                                Map.of())
                        .toBuilder()
                        .setKeyDirectory("s3://warehouse/keys/");
        align.getSpecBuilder()
                .getDeduplicationBuilder()
                .addKeyColumns("id")
                .addKeyColumns("name")
                .setWindowRecordCount(10);
        return align.build();
    }

    private StagingRequest createRequest(Align align, String... lines) {
        List<ListCursor.Entry> records = IntStream.range(0, lines.length)
                .mapToObj(index -> ListCursor.Entry.createJson(0, index, lines[index].replace('\'', '"')))
                .toList();
        return new StagingRequest(align, 0, ++epoch, List.of(ListCursor.createInput(records)), fixture.limits)
                .withKeys(new KeyPositions(positions.histories(), List.of(0)));
    }

    @CanIgnoreReturnValue
    private StagedEpoch stageEpoch(Align align, String... lines) {
        StagedEpoch staged =
                fixture.stager.stageEpoch(createRequest(align, lines)).join();
        positions = positions.applyUpdates(staged.selection());
        return staged;
    }
}
