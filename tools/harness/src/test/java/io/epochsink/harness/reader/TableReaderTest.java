package io.epochsink.harness.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.OffsetCounts.Run;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.SnapshotScanner.Shard;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import io.epochsink.tablesim.TableSim;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables that Iceberg's own writer made, with and without damage. */
class TableReaderTest {
    private final JobLoad load =
            HistoryFixture.createPlan(Map.of()).createJobLoads().get(0);
    private TableSim simulator;
    private TableAccess access;
    private Table table;
    private SnapshotRecorder recorder;
    private TableReader reader;

    @BeforeEach
    void createTable(@TempDir Path directory) throws IOException {
        simulator = TableSim.start(directory);
        access = new TableAccess(simulator.getCatalogProperties(), 2);
        List<Types.NestedField> columns = new ArrayList<>();
        EventModel.COLUMNS.forEach(column -> columns.add(Types.NestedField.optional(
                columns.size() + 1, column.getName(), Types.fromPrimitiveString(column.getType()))));
        access.getCatalog().createNamespace(Namespace.of("analytics"));
        table = access.getCatalog().createTable(TableIdentifier.parse(load.table()), new Schema(columns));
        recorder = new SnapshotRecorder(access, load.table());
        reader = new TableReader(access, load.table(), List.of(load), Shard.ALL);
    }

    @AfterEach
    void stopSimulator() throws IOException {
        access.close();
        simulator.close();
    }

    @Test
    void seesNoChangeInACompactionOrAManifestMerge() throws IOException {
        DataFile first = appendFile(0, 5);
        DataFile second = appendFile(5, 9);
        table.rewriteManifests().clusterBy(file -> 0).commit();
        table.newRewrite()
                .deleteFile(first)
                .deleteFile(second)
                .addFile(writeFile(0, 9))
                .commit();
        assertThat(scanNewSnapshots())
                .map(this::getRuns)
                .containsExactly(List.of(new Run(0, 0, 5, 1)), List.of(new Run(0, 5, 9, 1)), List.of(), List.of());
    }

    @Test
    void seesTheRowsThatACompactionLoses() throws IOException {
        DataFile file = appendFile(0, 5);
        table.newRewrite().deleteFile(file).addFile(writeFile(0, 3)).commit();
        assertThat(getRuns(scanNewSnapshots().get(1))).containsExactly(new Run(0, 3, 5, -1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesADeletedRowThatARewriteBringsBack(boolean byEquality) throws IOException {
        DataFile file = appendFile(0, 5);
        deleteThirdRow(file, byEquality);
        table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .deleteFile(file)
                .addFile(writeFile(0, 5))
                .commit();

        assertThat(scanNewSnapshots())
                .map(this::getRuns)
                .containsExactly(
                        List.of(new Run(0, 0, 5, 1)), List.of(new Run(0, 2, 3, -1)), List.of(new Run(0, 2, 3, 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agreesWithIcebergOnTheRowThatADeleteFileRemoves(boolean byEquality) throws IOException {
        deleteThirdRow(appendFile(0, 5), byEquality);

        try (var rows = IcebergGenerics.read(table).build()) {
            assertThat(rows).map(row -> row.getField("source_offset")).containsExactly(0L, 1L, 3L, 4L);
        }
        assertThat(getRuns(reader.scanOldSnapshot(recorder.pollSnapshots().get(1))))
                .containsExactly(new Run(0, 0, 2, 1), new Run(0, 3, 5, 1));
    }

    @Test
    void countsAFileThatIsCommittedTwice() throws IOException {
        table.newFastAppend().appendFile(appendFile(0, 5)).commit();
        assertThat(getRuns(reader.scanOldSnapshot(recorder.pollSnapshots().get(1))))
                .containsExactly(new Run(0, 0, 5, 2));
    }

    @Test
    void readsEachFileInOneShard() throws IOException {
        for (int offset = 0; offset < 8; offset++) {
            appendFile(offset, offset + 1);
        }
        RecordedSnapshot last = recorder.pollSnapshots().get(7);
        var rows = new OffsetCounts();
        for (int index = 0; index < 3; index++) {
            new TableReader(access, load.table(), List.of(load), new Shard(index, 3))
                    .scanFinalState(last)
                    .forEach(shard -> shard.rows().values().forEach(runs -> rows.addRuns(runs, 1)));
        }
        assertThat(rows.getRuns()).containsExactly(new Run(0, 0, 8, 1));
    }

    @Test
    void finalScanGivesEachShardOneOfTheLargeFiles() throws IOException {
        for (int index = 0; index < 5; index++) {
            appendFile(11L * index, 11L * index + 10);
            appendFile(11L * index + 10, 11L * index + 11);
        }
        RecordedSnapshot last = recorder.pollSnapshots().get(9);
        for (int index = 0; index < 5; index++) {
            Observation shard = new TableReader(access, load.table(), List.of(load), new Shard(index, 5))
                    .scanFinalState(last)
                    .get(0);
            assertThat(shard.rows().values()).map(OffsetCounts::countRows).containsExactly(11L);
        }
    }

    @Test
    void readsEachEntryInOneShardWhenFilesMoveToALargeManifest() throws IOException {
        appendFile(0, 1);
        appendFile(1, 2);
        AppendFiles append = table.newFastAppend();
        for (int offset = 2; offset < 110; offset++) {
            append.appendFile(writeFile(offset, offset + 1));
        }
        append.commit();
        table.rewriteManifests().clusterBy(file -> 0).commit();
        List<TableReader> shards = IntStream.range(0, 3)
                .mapToObj(index -> new TableReader(access, load.table(), List.of(load), new Shard(index, 3)))
                .toList();
        assertThat(recorder.pollSnapshots())
                .map(snapshot -> {
                    var rows = new OffsetCounts();
                    for (TableReader shard : shards) {
                        scanSnapshots(shard, List.of(snapshot))
                                .get(0)
                                .rows()
                                .values()
                                .forEach(runs -> rows.addRuns(runs, 1));
                    }
                    return rows.getRuns();
                })
                .containsExactly(
                        List.of(new Run(0, 0, 1, 1)),
                        List.of(new Run(0, 1, 2, 1)),
                        List.of(new Run(0, 2, 110, 1)),
                        List.of());
    }

    @Test
    void reportsAWrongValue() throws IOException {
        Event event = load.model().createEvent(0, 0);
        var changed = new Event(
                event.eventId(),
                event.job(),
                0,
                0,
                event.eventTimeMicros(),
                event.eventType(),
                event.entityId(),
                event.amountCents() + 1,
                event.distanceKm(),
                event.payload());
        table.newFastAppend()
                .appendFile(EventFiles.writeFile(table, List.of(changed)))
                .commit();
        assertError("amountCents=" + changed.amountCents());
    }

    @Test
    void reportsAMissingFile() throws IOException {
        table.io().deleteFile(appendFile(0, 5).location());
        assertError("does not exist");
    }

    @Test
    void reportsBoundsThatWouldHideARowFromAQuery() throws IOException {
        int fieldId = table.schema().findField("source_offset").fieldId();
        var bounds = Map.of(fieldId, Conversions.toByteBuffer(Types.LongType.get(), 0L));
        DataFile file = DataFiles.builder(table.spec())
                .copy(writeFile(0, 2))
                .withMetrics(new Metrics(2L, null, null, null, null, bounds, bounds))
                .build();
        table.newFastAppend().appendFile(file).commit();
        assertError("source_offset = 1 is outside the manifest's bounds [0, 0]");
    }

    @Test
    void reportsAPartitionValueThatWouldHideARowFromAQuery() throws IOException {
        table.updateSpec().addField("source_offset").commit();
        reader = new TableReader(access, load.table(), List.of(load), Shard.ALL);
        appendFile(0, 2);
        assertError("a row has the partition [1]");
    }

    private void deleteThirdRow(DataFile file, boolean byEquality) throws IOException {
        String eventId = load.model().createEvent(0, 2).eventId();
        table.newRowDelta()
                .addDeletes(
                        byEquality
                                ? RowDeletes.writeEqualityDelete(table, file, eventId)
                                : RowDeletes.writePositionDelete(table, file, 2, eventId))
                .commit();
    }

    private DataFile appendFile(long startOffset, long endOffset) throws IOException {
        DataFile file = writeFile(startOffset, endOffset);
        table.newFastAppend().appendFile(file).commit();
        return file;
    }

    private DataFile writeFile(long startOffset, long endOffset) throws IOException {
        return EventFiles.writeFile(
                table,
                LongStream.range(startOffset, endOffset)
                        .mapToObj(offset -> load.model().createEvent(0, offset))
                        .toList());
    }

    private List<Observation> scanNewSnapshots() {
        return scanSnapshots(reader, recorder.pollSnapshots());
    }

    private static List<Observation> scanSnapshots(
            TableReader tableReader, List<SnapshotRecorder.RecordedSnapshot> snapshots) {
        List<Observation> observations = new ArrayList<>();
        tableReader.scanNextSnapshots(snapshots, observations::add);
        return observations;
    }

    private List<Run> getRuns(Observation observation) {
        assertThat(observation.errors()).isEmpty();
        var rows = new OffsetCounts();
        rows.addRuns(observation.rows().getOrDefault(load.name(), new long[0]), 1);
        return rows.getRuns();
    }

    private void assertError(String messagePart) {
        assertThat(scanNewSnapshots().get(0).errors())
                .singleElement()
                .asString()
                .contains(messagePart);
    }
}
