package io.epochsink.writer;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.io.Resources;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.ReplacedFieldNames;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.writer.log.LogSpiller;
import io.epochsink.writer.staging.RowEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application keeps its {@link RowEncoder} while the table of its job changes. */
class KeptEncoderTest {
    private ClientFixture fixture = new ClientFixture();
    private final Payload row = Payload.ofRow(
            RowEncoder.create(createLayout("table-1", "grams", "cents")).encodeValues(500L, 1_999L));
    private int stateVersion = 5;
    private int round;

    @Test
    void rowIsRefusedByAnotherTableWhoseFieldIdsDiffer() {
        SliceWriter slice = assignSlice(createLayout("table-2", "cents", "grams"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> slice.tryAppend(0, row))
                .withMessageContaining("RowEncoder");
        assertThatIllegalArgumentException().isThrownBy(() -> slice.append(0, row));
        assertThat(slice.getNextOffset()).isZero();
    }

    @Test
    void rowIsAcceptedByAnotherTableWithTheSameSchema() {
        assertThat(assignSlice(createLayout("table-2", "grams", "cents")).tryAppend(0, row))
                .isEqualTo(AppendResult.APPENDED);
    }

    @Test
    void rowIsAcceptedByItsTableAfterARename() {
        TableLayout layout = addFormerNames(createLayout("table-1", "weight", "cents"), "grams");

        assertThat(assignSlice(layout).tryAppend(0, row)).isEqualTo(AppendResult.APPENDED);
    }

    @Test
    void rowIsAcceptedAfterItsColumnsExchangeTheirNames() {
        TableLayout layout = addFormerNames(
                createLayout("table-1", "cents", "grams"),
                ReplacedFieldNames.formatName(1, "grams"),
                ReplacedFieldNames.formatName(2, "cents"));

        assertThat(assignSlice(layout).tryAppend(0, row)).isEqualTo(AppendResult.APPENDED);
    }

    @Test
    void rowIsRefusedByARestoredTableThatReusedItsFieldIds() {
        SliceWriter slice = assignSlice(createLayout("table-1", "cents", "grams"));

        assertThatIllegalArgumentException().isThrownBy(() -> slice.tryAppend(0, row));
    }

    @Test
    void rowOfAnotherProcessIsRefusedByARestoredTableThatReusedItsFieldIds() throws IOException {
        Payload stored = Payload.ofRow(readStoredRow("0.5.0"));
        SliceWriter slice = assignSlice(createLayout("table-1", "grams", "discount"));

        assertThatIllegalArgumentException().isThrownBy(() -> slice.tryAppend(0, stored));
    }

    @Test
    void rowOfRelease4IsRefusedByARestoredTableThatReusedItsFieldIds() throws IOException {
        Payload stored = Payload.ofRow(readStoredRow("0.4.0"));
        SliceWriter slice = assignSlice(createLayout("table-1", "grams", "discount"));

        KnownIssue.expectFailure(
                "After a restore of the catalog, a new column gets the field id",
                () -> assertThatIllegalArgumentException().isThrownBy(() -> slice.tryAppend(0, stored)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.0", "0.5.0"})
    void rowOfAnotherProcessIsAcceptedAfterARename(String release) throws IOException {
        Payload stored = Payload.ofRow(readStoredRow(release));
        TableLayout layout = addFormerNames(createLayout("table-1", "weight", "cents"), "grams");

        assertThat(assignSlice(layout).tryAppend(0, stored)).isEqualTo(AppendResult.APPENDED);
        assertThat(ByteBuffer.wrap(stored.bytes, stored.start, stored.length))
                .isEqualTo(ByteBuffer.wrap(row.bytes, row.start, row.length));
    }

    @Test
    void rowOfALaterLayoutIsAcceptedAndStaysInTheLog() {
        TableLayout later = addFormerNames(createLayout("table-1", "weight", "cents"), "grams");
        Payload laterRow = Payload.ofRow(RowEncoder.create(later).encodeValues(500L, 1_999L));
        TableLayout earlier = createLayout("table-1", "grams", "cents");

        assertThat(assignSlice(earlier).tryAppend(0, laterRow)).isEqualTo(AppendResult.APPENDED);
        assertThat(assignSlice(earlier).getNextOffset()).isEqualTo(1);
        assertThat(assignSlice(later).getNextOffset()).isEqualTo(1);
    }

    @Test
    void rowWithMalformedNamesIsRefused() throws IOException {
        byte[] bytes = readStoredRow("0.5.0");
        int indexOfFirstTag = 21;
        bytes[indexOfFirstTag] = 0;
        SliceWriter slice = assignSlice(createLayout("table-1", "grams", "discount"));

        assertThatIllegalArgumentException().isThrownBy(() -> slice.tryAppend(0, Payload.ofRow(bytes)));
    }

    /** A log of release 0.4.0 has no such file. */
    @Test
    void loggedRowStaysWithoutTheFileOfFieldNames() throws IOException {
        logRow();
        fixture.disk.delete("fields.bin");
        restartWriter();

        assertThat(assignSlice(createLayout("table-1", "grams", "cents")).getNextOffset())
                .isEqualTo(1);
    }

    @Test
    void rowIsAcceptedAfterAnExchangeOfNamesThatAnEarlierCommitterOmits() {
        stateVersion = 4;

        assertThat(assignSlice(createLayout("table-1", "cents", "grams")).tryAppend(0, row))
                .isEqualTo(AppendResult.APPENDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loggedRowIsReadAgainAfterARestoredTableReusedItsFieldIds(boolean isRestarted) {
        SliceWriter slice = reassignLoggedRow(createLayout("table-1", "grams", "discount"), isRestarted);

        assertThat(slice.getNextOffset()).isZero();
        assertThat(fixture.getLastAssignment().newSlices()).containsExactly(slice);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loggedRowStaysAfterARename(boolean isRestarted) {
        TableLayout layout = addFormerNames(createLayout("table-1", "weight", "cents"), "grams");

        assertThat(reassignLoggedRow(layout, isRestarted).getNextOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"discount, 0", "cents, 1"})
    void loggedRowIsReadAgainIfItsFieldIdIsReusedAfterItsAppend(String addedColumn, long expectedOffset) {
        TableLayout reused = createLayout("table-1", "grams", addedColumn);
        TableLayout restored = reused.toBuilder()
                .setSchemaJson(SchemaParser.toJson(new Schema(optional(1, "grams", Types.LongType.get()))))
                .build();
        assertThat(assignSlice(restored).tryAppend(0, row)).isEqualTo(AppendResult.APPENDED);
        assertThat(assignSlice(restored).getNextOffset()).isEqualTo(1);
        fixture.loop.advance(LogSpiller.CHECK_INTERVAL.multipliedBy(2));
        restartWriter();

        assertThat(assignSlice(reused).getNextOffset()).isEqualTo(expectedOffset);
    }

    @ParameterizedTest
    @CsvSource({"cents, 0, 1", "discount, 0, 0", "cents, 1, 0"})
    void storedFieldNamesAreRead(String secondColumn, int missingByteCount, long expectedOffset) throws IOException {
        logRow();
        byte[] stored = Resources.toByteArray(Resources.getResource(getClass(), "log/fields-v1.bin"));
        fixture.disk.delete("fields.bin");
        fixture.disk.append("fields.bin", stored, 0, stored.length - missingByteCount);
        restartWriter();

        assertThat(assignSlice(createLayout("table-1", "grams", secondColumn)).getNextOffset())
                .isEqualTo(expectedOffset);
    }

    private SliceWriter reassignLoggedRow(TableLayout layout, boolean isRestarted) {
        logRow();
        if (isRestarted) {
            restartWriter();
        }
        return assignSlice(layout);
    }

    private void logRow() {
        TableLayout layout = createLayout("table-1", "grams", "cents");
        assertThat(assignSlice(layout).tryAppend(0, row)).isEqualTo(AppendResult.APPENDED);
        fixture.loop.advance(LogSpiller.CHECK_INTERVAL.multipliedBy(2));
        assertThat(assignSlice(layout).getNextOffset()).isEqualTo(1);
    }

    /** Returns the bytes of {@link #row} from a process with the library of {@code release}. */
    private byte[] readStoredRow(String release) throws IOException {
        return Resources.toByteArray(Resources.getResource(getClass(), "record/row-" + release + ".bin"));
    }

    private void restartWriter() {
        fixture = new ClientFixture(fixture.disk, WriterClientConfig.DEFAULT_MAX_LOG_BYTES);
    }

    /** {@code names} are those of the fields 1, 2 and so on. */
    private static TableLayout addFormerNames(TableLayout layout, String... names) {
        TableLayout.Builder result = layout.toBuilder();
        for (int index = 0; index < names.length; index++) {
            result.addFormerFieldsBuilder()
                    .setParentId(-1)
                    .setName(names[index])
                    .setFieldId(index + 1);
        }
        return result.build();
    }

    private SliceWriter assignSlice(TableLayout layout) {
        fixture.openRound(++round);
        fixture.sendAlign(fixture.createAlign(round, 1, Map.of(0, 0L))
                .setStateVersion(stateVersion)
                .setLayout(layout));
        return fixture.getLastAssignment().slices().get(0);
    }

    private static TableLayout createLayout(String tableUuid, String firstColumn, String secondColumn) {
        Schema schema = new Schema(
                optional(1, firstColumn, Types.LongType.get()), optional(2, secondColumn, Types.LongType.get()));
        return TableLayout.newBuilder()
                .setTableUuid(tableUuid)
                .setSchemaJson(SchemaParser.toJson(schema))
                .build();
    }
}
