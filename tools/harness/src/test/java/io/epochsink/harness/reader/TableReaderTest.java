package io.epochsink.harness.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.epochsink.harness.HistoryFixture;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.history.OffsetCounts;
import io.epochsink.harness.history.OffsetCounts.Run;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.util.Json;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import io.epochsink.tablesim.TableSim;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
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
    private final List<Observation> observations = new ArrayList<>();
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
        reader = new TableReader(access, load.table(), List.of(load), observations::add);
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
        reader.scanOldSnapshot(recorder.pollSnapshots().get(1));
        assertThat(getRuns(observations.get(0))).containsExactly(new Run(0, 0, 2, 1), new Run(0, 3, 5, 1));
    }

    @Test
    void countsAFileThatIsCommittedTwice() throws IOException {
        table.newFastAppend().appendFile(appendFile(0, 5)).commit();
        reader.scanOldSnapshot(recorder.pollSnapshots().get(1));
        assertThat(getRuns(observations.get(0))).containsExactly(new Run(0, 0, 5, 2));
    }

    @Test
    void countsRepeatedAndUnorderedRowsOfOneFile() throws IOException {
        List<Event> events = LongStream.of(5, 1, 0, 1, 2)
                .mapToObj(offset -> load.model().createEvent(0, offset))
                .toList();
        table.newFastAppend().appendFile(EventFiles.writeFile(table, events)).commit();
        assertThat(getRuns(scanNewSnapshots().get(0)))
                .containsExactly(new Run(0, 0, 1, 1), new Run(0, 1, 2, 2), new Run(0, 2, 3, 1), new Run(0, 5, 6, 1));
    }

    @Test
    void readsEachRowGroupOfALargeFileOnce() throws IOException {
        JobLoad largeLoad = HistoryFixture.createPlan(Map.of("payload_bytes", "20000"))
                .createJobLoads()
                .get(0);
        table.updateProperties()
                .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "1000000")
                .commit();
        DataFile file = EventFiles.writeFile(
                table,
                LongStream.range(0, 1_500)
                        .mapToObj(offset -> largeLoad.model().createEvent(0, offset))
                        .toList());
        table.newFastAppend().appendFile(file).commit();
        reader = new TableReader(access, load.table(), List.of(largeLoad), observations::add);

        assertThat(file.splitOffsets()).anyMatch(offset -> offset > DataFileReader.SPLIT_BYTES);
        assertThat(getRuns(scanNewSnapshots().get(0))).containsExactly(new Run(0, 0, 1_500, 1));
    }

    @Test
    void finalScanGivesEachShardOneOfTheLargeFiles() throws IOException {
        for (int index = 0; index < 5; index++) {
            appendFile(11L * index, 11L * index + 10);
            appendFile(11L * index + 10, 11L * index + 11);
        }
        scanInShards(Kind.FINAL_SCAN, List.of(table.currentSnapshot()), 5);

        assertThat(observations)
                .map(shard -> OffsetCounts.countRows(shard.rows().get(load.name())))
                .containsExactly(11L, 11L, 11L, 11L, 11L);
        assertThat(sumRuns(observations)).containsExactly(new Run(0, 0, 55, 1));
    }

    @Test
    void shardsAddUpToEachSnapshotWithoutReadingAManifest() throws IOException {
        DataFile first = appendFile(0, 5);
        AppendFiles append = table.newFastAppend();
        for (int offset = 5; offset < 20; offset++) {
            append.appendFile(writeFile(offset, offset + 1));
        }
        append.commit();
        table.rewriteManifests().clusterBy(file -> 0).commit();
        DataFile part = writeFile(0, 3);
        table.newRewrite()
                .deleteFile(first)
                .addFile(part)
                .addFile(writeFile(3, 5))
                .commit();
        deleteThirdRow(part, /* byEquality= */ false);
        scanInShards(Kind.INCREMENTAL, ImmutableList.copyOf(table.snapshots()), 3);

        assertThat(table.snapshots())
                .map(snapshot -> sumRuns(observations.stream()
                        .filter(shard -> shard.snapshotId() == snapshot.snapshotId())
                        .toList()))
                .containsExactly(
                        List.of(new Run(0, 0, 5, 1)),
                        List.of(new Run(0, 5, 20, 1)),
                        List.of(),
                        List.of(),
                        List.of(new Run(0, 2, 3, -1)));
    }

    @Test
    void reportsAMissingManifestListAndContinuesFromTheSnapshotBeforeIt() throws IOException {
        appendFile(0, 1);
        appendFile(1, 2);
        String location = table.currentSnapshot().manifestListLocation();
        appendFile(2, 3);
        table.io().deleteFile(location);

        List<Observation> scans = scanNewSnapshots();
        assertThat(scans.get(1).errors()).singleElement().asString().contains("cannot read its manifests");
        assertThat(scans.get(2).baseSnapshotId()).isEqualTo(scans.get(0).snapshotId());
        assertThat(getRuns(scans.get(2))).containsExactly(new Run(0, 1, 3, 1));
    }

    @Test
    void finalScanSeesAFileThatWasDeletedOrOverwrittenAfterItsFirstRead() throws IOException {
        DataFile deleted = appendFile(0, 1);
        DataFile overwritten = appendFile(1, 2);
        appendFile(2, 3);
        List<RecordedSnapshot> snapshots = recorder.pollSnapshots();
        reader.scanNextSnapshots(snapshots);
        table.io().deleteFile(deleted.location());
        try (var stream = table.io().newOutputFile(overwritten.location()).createOrOverwrite()) {
            stream.write(new byte[(int) overwritten.fileSizeInBytes()]);
        }
        reader.scanFinalState(snapshots.get(2));

        assertThat(observations.get(3).errors()).hasSize(2);
        assertThat(observations.get(3).rows().values())
                .map(OffsetCounts::countRows)
                .containsExactly(1L);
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
        reader = new TableReader(access, load.table(), List.of(load), observations::add);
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
        reader.scanNextSnapshots(recorder.pollSnapshots());
        return observations;
    }

    /** Each shard gets its files as JSON, after the manifest lists have been deleted. */
    private void scanInShards(Kind kind, List<Snapshot> snapshots, int shardCount) {
        var assigner = new ShardAssigner(shardCount);
        List<List<FileChanges>> shardsBySnapshot = new ArrayList<>();
        new FileLister(access, load.table(), kind)
                .listChanges(snapshots, changes -> shardsBySnapshot.add(assigner.splitChanges(changes)));
        snapshots.forEach(snapshot -> table.io().deleteFile(snapshot.manifestListLocation()));
        for (int index = 0; index < shardCount; index++) {
            var scanner = new SnapshotScanner(access, List.of(load), observations::add);
            for (List<FileChanges> shards : shardsBySnapshot) {
                scanner.startScan(
                        Json.MAPPER.convertValue(Json.MAPPER.valueToTree(shards.get(index)), FileChanges.class));
            }
            scanner.finishScans();
        }
    }

    private List<Run> getRuns(Observation observation) {
        return sumRuns(List.of(observation));
    }

    private List<Run> sumRuns(List<Observation> shards) {
        var rows = new OffsetCounts();
        for (Observation shard : shards) {
            assertThat(shard.errors()).isEmpty();
            rows.addRuns(shard.rows().getOrDefault(load.name(), new long[0]), 1);
        }
        return rows.getRuns();
    }

    private void assertError(String messagePart) {
        assertThat(scanNewSnapshots().get(0).errors())
                .singleElement()
                .asString()
                .contains(messagePart);
    }
}
