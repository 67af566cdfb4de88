package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.CatalogCapability;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.GenericStatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerTest extends SequencedTableTest {
    private static final String GUARD_TAG = "epochsink-history-guard";
    private static final String[] WITHOUT_DELETION = {
        "epochsink.orphan-removal.enabled", "false", "epochsink.orphan-removal.grace-period-ms", "3600000"
    };

    @Test
    void deadLettersOfTheLastDeletedJobArePublishedAcrossARestart() {
        var outage = fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forTable(DEAD_LETTER_TABLE));
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());

        node.deleteJob(job);
        restartNode(outage::close);

        waitForDeadLetters(2);
        TableFixture.waitUntil("the drain has ended", () -> node.getState().getDeadLetterDrainsCount() == 0);
        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);
        assertTableHolds(job);
    }

    @Test
    void requestOfADeletedJobCannotAddDeadLettersAfterTheDrain() {

        var outage =
                fixture.simulator.addFault(Fault.error(Target.COMMIT, 500).forSubstring("epochsink.epoch.parcels"));
        PreparedEpoch epoch = job.prepareEpochWithDeadLetters();
        node.addPreparedEpochs(job, epoch);
        CommitRequest inFlight = committer.buildRequest(job.toBatch(epoch));

        node.deleteJob(job);
        TableFixture.waitUntil("the drain has ended", () -> node.getState().getDeadLetterDrainsCount() == 0);
        outage.close();

        assertThat(committer.sendRequest(inFlight)).isEqualTo(new CallOutcome.Conflict());
    }

    @Test
    void unreadableWatermarkOfTheDeadLetterTableStopsPublication() {
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        waitForDeadLetters(2);
        String key = "epochsink.watermark.parcels";
        String watermark = fixture.loadDeadLetterTable().properties().get(key);
        restartNode(() ->
                fixture.loadDeadLetterTable().updateProperties().set(key, "{").commit());

        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        TableFixture.waitUntil(
                "the status names the property",
                () -> node.getTableStatus().getDeadLetterTable().getBlockedBy().contains(key));
        saveEpochs(5);
        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);

        fixture.loadDeadLetterTable().updateProperties().set(key, watermark).commit();
        waitForDeadLetters(4);
        assertThat(readDeadLetterEpochs()).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
    }

    @Test
    void truncatedReadOfAManifestLosesNoDeadLetter() {
        var fault = fixture.simulator.addFault(Fault.truncate().forSubstring("/dead-letters/"));
        restartNode(() -> committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters())));
        TableFixture.waitUntil(
                "the status names the manifest",
                () -> node.getTableStatus()
                        .getDeadLetterTable()
                        .getBlockedBy()
                        .contains(job.getState().getUuid()));

        fault.close();

        waitForDeadLetters(2);
        assertThat(readDeadLetterEpochs()).containsExactly(1L, 1L);
    }

    @Test
    void guardTagKeepsNoDeletedRowReadable() {
        createGap();
        node.deleteJob(job);
        committer.settleFence();

        Table table = fixture.loadTable();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(table.refs()).containsKey(GUARD_TAG);
        assertThat(table.snapshots())
                .allSatisfy(snapshot ->
                        assertThat(fixture.readIds(snapshot.snapshotId())).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void guardTagThatIsDroppedOrHasRowsIsReplacedOnAnIdleTable(boolean isDropped) {
        createGap();

        restartNode(() -> {
            committer.settleFence();
            Table table = fixture.loadTable();
            table.updateProperties()
                    .set("epochsink.maintenance.enabled", "false")
                    .commit();
            var change = table.manageSnapshots();
            (isDropped
                            ? change.removeTag(GUARD_TAG)
                            : change.replaceTag(
                                    GUARD_TAG, table.currentSnapshot().snapshotId()))
                    .commit();
        });

        TableFixture.waitUntil(
                "the tag is on an empty snapshot",
                () -> Optional.ofNullable(fixture.loadTable().refs().get(GUARD_TAG))
                        .filter(tag -> fixture.readIds(tag.snapshotId()).isEmpty())
                        .isPresent());
        assertTableHolds(job, 1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"write.data.path", "epochsink.ledger.path"})
    void commitsResumeAfterALocationWasEmpty(String property) {
        restartNode(
                () -> fixture.loadTable().updateProperties().set(property, "").commit());
        node.addPreparedEpochs(job, job.prepareEpoch());
        TableFixture.waitUntil(
                "the status names the property",
                () -> node.getTableStatus().getBlockedBy().contains(property + " is ''"));

        fixture.loadTable().updateProperties().remove(property).commit();

        node.waitUntilSaved(job);
        assertTableHolds(job);
    }

    @Test
    void catalogThatAnswersSeveralSnapshotsWithAConflictGetsEverythingElse() {
        fixture.simulator.addFault(Fault.error(Target.COMMIT, 409).forSubstring("},{\"action\":\"add-snapshot\""));
        fixture.appendExternalRow(1);
        restartNode(() -> enableMaintenance(fixture.loadTable(), WITHOUT_DELETION));

        node.saveEpochs(job, Stream.generate(job::prepareEpoch).limit(12).toArray(PreparedEpoch[]::new));
        TableFixture.repeatUntil(
                "the table is compacted and expired",
                () -> saveEpochs(1),
                () -> fixture.listLiveFiles().size() < 2 * job.getCheckpoint().getEpoch()
                        && Iterables.size(fixture.loadTable().snapshots()) <= 5);

        assertThat(listRefusedFeatures()).containsExactly("several snapshots in a request");
        assertTableHolds(job, 1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 409, 500})
    void catalogThatFailsEveryRemovalOfSnapshotsGetsEverythingElse(int httpStatus) {
        fixture.simulator.addFault(Fault.error(Target.COMMIT, httpStatus).forSubstring("remove-snapshots"));
        restartNode(() -> enableMaintenance(fixture.loadTable(), WITHOUT_DELETION));

        for (int index = 0; index < 6; index++) {
            node.saveEpochs(job, job.prepareEpoch(), job.prepareEpoch());
        }

        assertThat(listRefusedFeatures()).containsExactly("removing snapshots");
        assertThat(node.getTaskStatus("expiry").getReason()).isEqualTo("The catalog refuses to remove snapshots");
        assertTableHolds(job);
    }

    @Test
    void deadLetterTableObeysTheMainTablesChainSetting() {
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.rewrite.chain-snapshots", "false")
                .commit();
        fixture.loadDeadLetterTable()
                .updateProperties()
                .set("epochsink.rewrite.interval-ms", "0")
                .set("epochsink.expiry.enabled", "false")
                .commit();

        TableFixture.repeatUntil(
                "dead letters are compacted",
                () -> node.saveEpochs(job, job.prepareEpochWithDeadLetters()),
                () -> Iterables.any(
                        fixture.loadDeadLetterTable().snapshots(),
                        snapshot -> snapshot.operation().equals("replace")));

        assertThat(fixture.loadDeadLetterTable().snapshots())
                .extracting(snapshot -> snapshot.summary().get(Summaries.OPERATION_ID))
                .doesNotHaveDuplicates();
    }

    @Test
    void statisticsOfAnotherEngineSurviveExpiry() {
        saveEpochs(1);
        Table table = fixture.loadTable();
        var statistics = new GenericStatisticsFile(
                table.currentSnapshot().snapshotId(), table.location() + "/metadata/1.stats", 100, 50, List.of());
        table.updateStatistics().setStatistics(statistics).commit();

        createGap();

        assertThat(fixture.loadTable().statisticsFiles()).containsExactly(statistics);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gc.enabled                     | False | off     | The table property gc.enabled is false
            epochsink.expiry.max-snapshots | many  | failing | epochsink.expiry.max-snapshots is 'many', expected an integer
            epochsink.expiry.max-snapshot  | 5     | failing | did you mean epochsink.expiry.max-snapshots?
            """)
    void statusSaysWhyATaskDoesNotRunAsConfigured(
            String key, String value, String expectedState, String expectedReason) {
        restartNode(() -> enableMaintenance(fixture.loadTable(), key, value));
        saveEpochs(1);

        assertThat(node.getTaskStatus("expiry").getState()).isEqualTo(expectedState);
        assertThat(node.getTaskStatus("expiry").getReason()).contains(expectedReason);
    }

    @Test
    void statusShowsTheBacklogOfAFailingCompaction() {
        var outage = fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring(".parquet"));
        saveEpochs(3);
        restartNode(() -> enableMaintenance(fixture.loadTable(), WITHOUT_DELETION));

        TableFixture.waitUntil(
                "compaction fails",
                () -> node.getTaskStatus("compaction").getState().equals("failing"));
        assertThat(node.getTableStatus().getLiveFileCount()).isEqualTo(6);
        assertThat(node.getTableStatus().getBacklogFileCount()).isEqualTo(6);
        assertThat(node.getTableStatus().getBacklogAgeMs()).isPositive();

        outage.close();
        // The table is idle, so the merged files are a backlog until their final encoding.
        TableFixture.waitUntil("the files have their final encoding", () -> {
            TableStatus status = node.getTableStatus();
            return status.getLiveFileCount() == 2 && status.getBacklogFileCount() == 0;
        });
        assertThat(node.getTaskStatus("compaction").getState()).isEqualTo("on");
    }

    /** Expires the snapshots between another client's and the head. */
    private void createGap() {
        fixture.appendExternalRow(1);
        saveEpochs(1);
        long expiredId = fixture.loadTable().currentSnapshot().snapshotId();
        enableMaintenance(fixture.loadTable(), WITHOUT_DELETION);
        TableFixture.repeatUntil(
                "the ancestry has a gap",
                () -> saveEpochs(1),
                () -> fixture.loadTable().snapshot(expiredId) == null);
    }

    private List<String> listRefusedFeatures() {
        return node.getTableStatus().getCapabilitiesList().stream()
                .filter(capability -> capability.getState().equals("refused"))
                .map(CatalogCapability::getFeature)
                .toList();
    }
}
