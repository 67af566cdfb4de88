package io.epochsink.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.audit.AuditOptions;
import io.epochsink.table.audit.TableAuditor;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The audit fails on each kind of damaged table that an earlier release could leave. */
class DamagedTableAuditTest extends SimulatedTableTest {
    /** What a truncated manifest list or a replaced main left, once the snapshots around the loss had expired. */
    @Test
    void failsOnMissingRowsThatNoSnapshotRemoves() {
        TestJob job = startJob();
        committer.commitEpochs(job, 5);
        long deletionId = deleteRowsBeforeNewEpoch(job);
        fixture.appendExternalRow(-1);
        assertThat(fixture.auditTable()).isEmpty();

        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(deletionId)
                .deleteWith(location -> {})
                .commit();
        fixture.deleteEarlierVersions();
        long appendId = fixture.loadTable().currentSnapshot().snapshotId();
        committer.commitEpoch(job);
        // Its missing parent would show that another client's snapshot has expired.
        fixture.loadTable()
                .expireSnapshots()
                .expireSnapshotId(appendId)
                .deleteWith(location -> {})
                .commit();

        assertThat(fixture.auditTable().orElseThrow()).contains("lacks 30 saved rows");
        assertThat(auditWithDeletedRows(29)).isPresent();
        assertThat(auditWithDeletedRows(30)).isEmpty();
    }

    @Test
    void comparesMissingRowsOnlyWithAGivenCountAfterAnotherClientsExpiry() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        deleteRowsBeforeNewEpoch(job);
        fixture.appendExternalRow(-1);

        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        fixture.deleteEarlierVersions();
        committer.commitEpoch(job);

        assertThat(fixture.auditTable()).isEmpty();
        assertThat(auditWithDeletedRows(11).orElseThrow()).contains("lacks 12 saved rows");
    }

    @Test
    void failsOnAReplayOfThePreviousReleaseThatWasNeverCommitted() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String location = TableLocations.readFrom(
                                ((BaseTable) fixture.loadTable()).operations().current())
                        .ledger() + "/replays/1.json";
        fixture.storage.putObject(location, "{\"format_version\": 1, \"slices\": {\"0\": [[0, 1]]}}".getBytes(UTF_8));

        assertThat(fixture.auditTable().orElseThrow()).contains("never committed", location);

        fixture.loadTable()
                .updateProperties()
                .set("epochsink.replayed-dead-letters." + job.getName(), location)
                .commit();
        assertThat(fixture.auditTable().orElse("")).doesNotContain("never committed");
    }

    @ParameterizedTest
    @CsvSource({
        "AAAAAAAAAAAAAAAAAAAAAQ, AAAAAAAAAAAAAAAAAAAAAQ, none, true",
        "AAAAAAAAAAAAAAAAAAAAAQ, AAAAAAAAAAAAAAAAAAAAAQ, parcels, false",
        "AAAAAAAAAAAAAAAAAAAAAQ, BAAAAAAAAAAAAAAAAAAAAQ, none, false",
        "4096:ab, 4096:ab, none, true",
        "2:ab, 2:ab, none, false",
        "shard, shard, none, false"
    })
    void failsIfTwoJobsHaveSavedTheSameOffsets(
            String identity, String copyIdentity, String repeatedJob, boolean isDiscrepancy) {
        commitEpochOfSlices(startJob(), identity, "none");
        commitEpochOfSlices(fixture.startJob(committer, TestJob.createSpec("copy")), copyIdentity, repeatedJob);

        assertThat(fixture.auditTable().orElse(""))
                .matches(isDiscrepancy ? ".* have both saved offsets 0 to 2 of t-0.*" : "");
    }

    @ParameterizedTest
    @CsvSource({"3:ab, none, true", "3:ab, parcels, false", "3:cd, none, false"})
    void equalFilesWithDifferentNamesAreNotVerified(String copyIdentity, String repeatedJob, boolean isUnverified) {
        commitEpochOfSlices(startJob(), "3:ab", "none");
        commitEpochOfSlices(
                fixture.startJob(committer, TestJob.createSpec("copy")), "export", copyIdentity, repeatedJob);

        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            TableAuditor auditor = new TableAuditor(catalog, fixture.storage, line -> {});
            assertThat(auditor.auditTable(TableFixture.TABLE)).isEmpty();
            assertThat(auditor.hasUnverifiedRows()).isEqualTo(isUnverified);
        }
    }

    @Test
    void failsOnColumnsThatParquetNamesAlike() {
        committer.commitEpoch(startJob());
        fixture.loadTable()
                .updateSchema()
                .addColumn("1st", Types.LongType.get())
                .addColumn("_1st", Types.LongType.get())
                .commit();

        assertThat(fixture.auditTable().orElseThrow()).contains("1st and _1st");
    }

    @ParameterizedTest
    @CsvSource({"departure, time, Spark", "$path, string, metadata column"})
    void failsOnAColumnThatAnEngineCannotRead(String name, String type, String expected) {
        committer.commitEpoch(startJob());
        fixture.loadTable()
                .updateSchema()
                .addColumn(name, Types.fromPrimitiveString(type))
                .commit();

        assertThat(fixture.auditTable().orElse("")).contains(name, expected);
    }

    @Test
    void failsOnATruncatedDataFile() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String location = job.getLastStagedLocations().get(0);

        fixture.storage.putObject(location, new byte[0]);

        assertThat(fixture.auditTable().orElseThrow()).contains(location + " has 0 bytes");
    }

    @Test
    void failsOnAMissingFileOfAnEarlierSnapshot() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String location = job.getLastStagedLocations().get(0);
        deleteAllRows();

        fixture.storage.deleteObjects(List.of(location));

        assertThat(fixture.auditTable().orElseThrow()).contains("retained snapshot", location + " is missing");
    }

    @Test
    void failsOnATruncatedOrDeletedMetadataFile() {
        committer.commitEpoch(startJob());
        String location =
                ((BaseTable) fixture.loadTable()).operations().current().metadataFileLocation();

        fixture.storage.putObject(location, Arrays.copyOf(fixture.storage.getObject(location), 100));
        assertThat(fixture.auditTable().orElseThrow()).contains(location + " is damaged");
        fixture.storage.deleteObjects(List.of(location));
        assertThat(fixture.auditTable().orElseThrow()).contains(location + " is missing");
    }

    @Test
    void repeatsATruncatedReadOfTheMetadataFile() {
        committer.commitEpoch(startJob());

        fixture.simulator.addFault(
                Fault.truncate().forSubstring(".metadata.json").withMaxCount(1));
        assertThat(fixture.auditTable()).isEmpty();

        fixture.simulator.addFault(Fault.truncate().forSubstring(".metadata.json"));
        assertThatThrownBy(fixture::auditTable).hasMessageContaining("reads returned only");
    }

    @Test
    void failsOnUnpublishedDeadLetters() {
        TestJob job = fixture.startJob(
                committer,
                TestJob.createSpec("parcels").toBuilder()
                        .setBadRecordPolicy(BadRecordPolicy.BAD_RECORD_POLICY_DEAD_LETTER)
                        .build());
        committer.commitBatch(job.toBatch(job.prepareEpochWithDeadLetters()));

        assertThat(auditWithDeletedRows(0).orElseThrow()).contains("2 dead letters are committed and not in table");
    }

    @Test
    void failsOnAnImplausibleSourceTime() {
        committer.commitEpoch(startJob());
        Table table = fixture.loadTable();
        String key = "epochsink.watermark.parcels";

        table.updateProperties()
                .set(key, requireNonNull(table.properties().get(key)).replace("1970-01", "2146-01"))
                .commit();

        assertThat(fixture.auditTable().orElseThrow()).contains("job parcels: its source time 2146-01-01T00:00:01Z");
    }

    @Test
    void failsOnAnUpsertTable() {
        committer.commitEpoch(startJob());

        fixture.loadTable()
                .updateProperties()
                .set("write.upsert.enabled", "true")
                .commit();

        assertThat(fixture.auditTable().orElseThrow()).contains("write.upsert.enabled=true");
    }

    /** Returns the id of the snapshot that deletes them. The new epoch's files prove that main was not rolled back. */
    @CanIgnoreReturnValue
    private long deleteRowsBeforeNewEpoch(TestJob job) {
        List<DataFile> files = fixture.listLiveFiles();
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        DeleteFiles deletion = table.newDelete();
        files.forEach(deletion::deleteFile);
        deletion.commit();
        return table.currentSnapshot().snapshotId();
    }

    private void deleteAllRows() {
        Table table = fixture.loadTable();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    }

    private Optional<String> auditWithDeletedRows(long deletedRowCount) {
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            return new TableAuditor(catalog, fixture.storage, line -> {})
                    .auditTable(TableFixture.TABLE, new AuditOptions(OptionalLong.of(deletedRowCount), Duration.ZERO));
        }
    }

    private void commitEpochOfSlices(TestJob job, String identity, String repeatedJob) {
        commitEpochOfSlices(job, "t", identity, repeatedJob);
    }

    private void commitEpochOfSlices(TestJob job, String namePrefix, String identity, String repeatedJob) {
        CompletedEpoch epoch = job.stageEpoch(3, false);
        JobState.Builder state = epoch.job().toBuilder();
        state.getSpecBuilder().addRepeatsInputOf(repeatedJob);
        List.of(namePrefix + "-0", namePrefix + "-1")
                .forEach(name -> state.addSlicesBuilder().setName(name).setIdentity(identity));
        committer.commitBatch(job.toBatch(job.prepareEpoch(new CompletedEpoch(
                state.build(), epoch.previous(), epoch.checkpoint(), epoch.closedAtUnixMillis(), epoch.reports()))));
    }
}
