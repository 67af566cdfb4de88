package io.epochsink.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.history.LogDirectory;
import io.epochsink.table.history.LogHead;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.LogSnapshot.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What Iceberg's client sees of a log whose snapshot N has the id N and the time of N hours. */
class ServedChainTest {
    private static final Path FIXTURES =
            Path.of("src/test/resources/io/epochsink/history/version-1").toAbsolutePath();
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final Duration INTERVAL = Duration.ofMinutes(1);
    private static final LogConsumer NO_CONSUMER = LogConsumer.getDefaultInstance();
    private static final TableMetadata TABLE = TableMetadata.newTableMetadata(
            new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            "s3://warehouse/db/events",
            Map.of());

    private final ObjectStorage storage = ObjectStorage.create(Map.of());
    private final LogDirectory directory = new LogDirectory(storage, "file:" + FIXTURES);

    @AfterEach
    void closeStorage() {
        storage.close();
    }

    @Test
    void expiredPrefixIsReplacedByABarrier() {
        Change[] changes = {Change.CHANGE_APPEND, Change.CHANGE_APPEND, Change.CHANGE_APPEND};

        assertThat(describeChain(loadTable(createLog(2, changes), NO_CONSUMER)))
                .containsExactly("append 1", "append 2", "append 3");
        assertThat(describeChain(loadTable(createLog(3, changes), NO_CONSUMER)))
                .containsExactly("barrier", "append 2", "append 3");
        assertThat(describeChain(loadTable(createLog(100, changes), NO_CONSUMER)))
                .containsExactly("barrier", "append 3");
    }

    @Test
    void consumerReplacesThePrefixUntilItsBaseExpires() {
        Change[] changes = {Change.CHANGE_GAP, Change.CHANGE_APPEND, Change.CHANGE_APPEND};
        LogConsumer consumer = LogConsumer.newBuilder()
                .setBaseSnapshotId(2)
                .setFirstSnapshot(
                        createSnapshot(2, Change.CHANGE_APPEND).toBuilder().setId(99))
                .build();

        assertThat(describeChain(loadTable(createLog(3, changes), consumer))).containsExactly("append 99", "append 3");
        assertThat(describeChain(loadTable(createLog(4, changes), consumer))).containsExactly("barrier", "append 3");
    }

    @Test
    void onlyCorrectionsCanBeSkipped() {
        TableLog log = createLog(
                0, Change.CHANGE_APPEND, Change.CHANGE_DELETE, Change.CHANGE_OVERWRITE, Change.CHANGE_ROLLBACK);

        assertThat(describeChain(loadTable(log, NO_CONSUMER)))
                .containsExactly("append 1", "delete 2", "barrier", "overwrite 3", "barrier", "append 4");
        assertThat(describeChain(loadTable(
                        log, LogConsumer.newBuilder().setSkipsCorrections(true).build())))
                .containsExactly("append 1", "append 2", "append 3", "barrier", "append 4");
    }

    @ParameterizedTest
    @EnumSource(names = {"CHANGE_GAP", "CHANGE_ROLLBACK"})
    void timeWithoutAKnownStateSelectsABarrier(Change change) {
        Table table = loadTable(createLog(0, Change.CHANGE_APPEND, change), NO_CONSUMER);
        long unknownMillis = HOUR_MILLIS + INTERVAL.toMillis();

        assertThat(SnapshotUtil.snapshotIdAsOfTime(table, unknownMillis - 1)).isEqualTo(1);
        assertThat(describeSnapshot(table.snapshot(SnapshotUtil.snapshotIdAsOfTime(table, unknownMillis))))
                .isEqualTo("barrier");
        assertThat(SnapshotUtil.snapshotIdAsOfTime(table, 2 * HOUR_MILLIS)).isEqualTo(2);
        assertThat(describeSnapshot(SnapshotUtil.oldestAncestorAfter(table, 2 * HOUR_MILLIS - 1)))
                .isEqualTo("barrier");
    }

    /** TABLE has no snapshot, so it has changed since the last state of the log. */
    @Test
    void lateLogRefusesTimesWhoseAnswerCanStillChange() {
        long queryMillis = HOUR_MILLIS + INTERVAL.toMillis() / 2;
        Table lateTable = loadTable(createLog(0, Change.CHANGE_APPEND), NO_CONSUMER);
        Table timelyTable = loadTable(createLog(-23, Change.CHANGE_APPEND), NO_CONSUMER);

        assertThat(SnapshotUtil.snapshotIdAsOfTime(timelyTable, queryMillis)).isEqualTo(1);
        assertThat(SnapshotUtil.snapshotIdAsOfTime(lateTable, HOUR_MILLIS)).isEqualTo(1);
        assertThat(describeSnapshot(lateTable.snapshot(SnapshotUtil.snapshotIdAsOfTime(lateTable, queryMillis))))
                .isEqualTo("barrier");
    }

    /** The last quarter of the grace period ends between the two snapshots. */
    @ParameterizedTest
    @EnumSource(names = {"CHANGE_GAP", "CHANGE_ROLLBACK"})
    void oldStateWithoutAKnownSuccessorIsNotRetained(Change change) {
        for (TableLog log : List.of(createLog(-4, Change.CHANGE_APPEND, change), createLog(-4, Change.CHANGE_APPEND))) {
            assertThatIllegalStateException()
                    .isThrownBy(() -> new ConsumerCreator(log, Runnable::run)
                            .retainState("billed", log.snapshots().get(0), Long.MAX_VALUE))
                    .withMessageContaining("older than three quarters of the grace period");
        }
    }

    @Test
    void retainedStateHasTheSchemaOfItsTime() {
        Schema laterSchema = new Schema(Types.NestedField.optional(2, "id", Types.LongType.get()));
        TableMetadata table = TABLE.updateSchema(laterSchema);
        table = table.updatePartitionSpec(
                        PartitionSpec.builderFor(table.schema()).identity("id").build())
                .replaceSortOrder(SortOrder.builderFor(table.schema()).asc("id").build());
        LogSnapshot state = createSnapshot(1, Change.CHANGE_APPEND).toBuilder()
                .setSchemaId(0)
                .build();

        TableMetadata served = LoadTableResponseParser.fromJson(MetadataEncoder.encodeRetainedState(table, state))
                .tableMetadata();

        assertThat(served.schema().findField("id").fieldId()).isEqualTo(1);
        assertThat(served.specs()).allMatch(PartitionSpec::isUnpartitioned);
    }

    /** Later releases must read the checked-in objects. */
    @Test
    void fixturesOfVersion1AreRead() throws IOException {
        String property = Files.readString(FIXTURES.resolve("last-log-segment.json"));
        assertThat(JsonProperties.parseValue("fixture", property, LogHead.class).location())
                .endsWith(Iterables.getOnlyElement(directory.listSegments())
                        .substring(directory.location().length()));
        List<LogSnapshot> snapshots = directory
                .readSegment(Iterables.getOnlyElement(directory.listSegments()))
                .getSnapshotsList();
        LogConsumer consumer = createLog(0).getConsumers().findConsumer("early").orElseThrow();

        assertThat(snapshots).extracting(LogSnapshot::getChange).containsOnly(Change.CHANGE_APPEND);
        assertThat(consumer.getBaseSnapshotId())
                .isEqualTo(Iterables.getLast(snapshots).getId());
        assertThat(consumer.getFirstSnapshot().getSummaryOrThrow("added-records"))
                .isEqualTo(Iterables.getLast(snapshots).getSummaryOrThrow("total-records"));
    }

    private TableLog createLog(long cutoffHours, Change... changes) {
        return new TableLog(
                "db.events",
                TABLE,
                directory,
                Optional.of(new LogHead(TABLE.uuid(), "", 1)),
                IntStream.range(0, changes.length)
                        .mapToObj(index -> createSnapshot(index + 1, changes[index]))
                        .toList(),
                /* isComplete= */ true,
                cutoffHours * HOUR_MILLIS,
                Duration.ofDays(1),
                INTERVAL);
    }

    private static LogSnapshot createSnapshot(long id, Change change) {
        return LogSnapshot.newBuilder()
                .setId(id)
                .setSequenceNumber(id)
                .setTimestampUnixMs(id * HOUR_MILLIS)
                .setManifestList("s3://warehouse/list-" + id + ".avro")
                .setChange(change)
                .build();
    }

    private static Table loadTable(TableLog log, LogConsumer consumer) {
        String response = MetadataEncoder.encodeLoadResponse(log.table(), ServedChain.create(log, consumer));
        TableMetadata metadata = LoadTableResponseParser.fromJson(response).tableMetadata();
        return new BaseTable(new StaticTableOperations(metadata, new InMemoryFileIO(), null), log.name());
    }

    private static List<String> describeChain(Table table) {
        return Lists.reverse(Streams.stream(SnapshotUtil.currentAncestors(table))
                .map(ServedChainTest::describeSnapshot)
                .toList());
    }

    private static String describeSnapshot(Snapshot snapshot) {
        return snapshot.manifestListLocation().startsWith("/epochsink-unreadable/")
                        && Objects.equals(snapshot.operation(), "append")
                ? "barrier"
                : snapshot.operation() + " " + snapshot.snapshotId();
    }
}
