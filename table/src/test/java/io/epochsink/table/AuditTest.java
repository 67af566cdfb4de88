package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.audit.AuditCommand;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.PinnedRequest;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.MetadataUploader;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class AuditTest extends SimulatedTableTest {
    @Test
    void commandRepeatsAReadThatIsThrottledBeyondTheAttemptsOfOneCall() {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        fixture.simulator.addFault(
                Fault.error(Target.GET, 503).forSubstring("/000000000002-").withMaxCount(4));
        StringWriter output = new StringWriter();

        assertThat(runCommand(output)).as("%s", output).isZero();
    }

    @Test
    void commandReportsAgreementAndDiscrepancyWithExitCodes() {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        StringWriter output = new StringWriter();

        assertThat(runCommand(output)).isZero();
        assertThat(output.toString()).contains("epochs 1 to 3", "18 rows in 6 data files", "OK");

        String removed = job.getLastStagedLocations().get(0);
        fixture.storage.deleteObjects(List.of(removed));
        assertThat(runCommand(output)).isEqualTo(1);
        assertThat(output.toString()).contains("DISCREPANCY: data file " + removed + " is missing");
    }

    @ParameterizedTest
    @CsvSource({
        "1, 4, 7, 3, 'slice 1 starts at offset 4, expected 3: a gap'",
        "1, 2, 6, 3, 'slice 1 starts at offset 2, expected 3: an overlap'",
        "0, 3, 6, 3, 'slice 0 has two owners, writer-0 and writer-1'",
        "2, 3, 6, 3, slice 1 has no owner",
        "1, 3, 6, 2, 'its slices have 5 records, and its files have 6 rows'"
    })
    void namesTheEpochWithInvalidRange(int slice, long start, long end, long recordCount, String expected) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        CompletedEpoch valid = job.stageEpoch(3, false);
        Report invalid = valid.reports().get(1).toBuilder()
                .setRanges(
                        0,
                        SliceRange.newBuilder()
                                .setSlice(slice)
                                .setStartOffset(start)
                                .setEndOffset(end)
                                .setRecordCount(recordCount))
                .build();
        committer.commitBatch(job.toBatch(job.prepareEpoch(new CompletedEpoch(
                valid.job(),
                valid.previous(),
                valid.checkpoint(),
                valid.closedAtUnixMillis(),
                List.of(valid.reports().get(0), invalid)))));
        committer.commitEpoch(job);

        assertDiscrepancy("job parcels, epoch 2: " + expected);
    }

    @Test
    void namesAlteredAndMissingLedgerEntry() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        String location = Ledger.getEntryLocation(job.getCheckpoint());
        committer.commitEpoch(job);

        fixture.storage.putObject(location, Ledger.encodeEntry(LedgerEntry.getDefaultInstance()));
        assertDiscrepancy(location + " is damaged: the ledger entry of epoch 2 does not match its digest");
        fixture.storage.deleteObjects(List.of(location));
        assertDiscrepancy("epoch 2 at " + location + ": it is missing");
    }

    @Test
    void namesFileThatIsInTheTableTwice() {
        committer.commitEpoch(startJob());
        DataFile file = fixture.listLiveFiles().get(0);
        fixture.loadTable().newFastAppend().appendFile(file).commit();

        assertDiscrepancy(file.location() + " is in the table twice");
    }

    @Test
    void namesOwnSnapshotThatLosesRows() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        try (CatalogClient catalog = new CatalogClient(fixture.properties);
                MetadataUploader uploader = new MetadataUploader(fixture.storage)) {
            TableClient client = new TableClient(catalog, fixture.storage, TableFixture.TABLE);
            RequestBuilder request = client.startRequest((LoadedTable) client.loadTable());
            request.addSnapshot(new SnapshotChange(
                    DataOperations.REPLACE,
                    List.of(),
                    Set.of(request.getBaseManifests().get(0).getLocation()),
                    0,
                    0,
                    Map.of()));
            client.sendRequest((PinnedRequest) ((BuildResult.Built) request.buildRequest(uploader)).request());
        }
        committer.commitEpoch(job);

        assertDiscrepancy("has 12 rows, expected 18 from the ledger and 0 from other clients");
    }

    @ParameterizedTest
    @EnumSource(
            value = Target.class,
            names = {"HEAD", "GET"})
    void metadataFileThatIsSupersededAndDeletedDuringTheAuditIsNoDiscrepancy(Target target) throws Exception {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        String location =
                ((LoadedTable) committer.loadTable()).findMetadataFile().orElseThrow();
        CompletableFuture<Optional<String>> audit;
        try (var hold = fixture.simulator.addFault(Fault.hold(target)
                .forSubstring(location.substring(location.lastIndexOf('/')))
                .withMaxCount(1))) {
            audit = CompletableFuture.supplyAsync(fixture::auditTable);
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            committer.commitEpoch(job);
            fixture.deleteEarlierVersions();
        }

        assertThat(audit.join()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotsThatExpireDuringTheAuditAreNoDiscrepancy(boolean expiresHead) throws Exception {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String firstList = fixture.loadTable().currentSnapshot().manifestListLocation();
        committer.commitEpoch(job);
        CompletableFuture<Optional<String>> audit;
        try (var hold = fixture.simulator.addFault(Fault.hold(Target.GET)
                .forSubstring(firstList.substring(firstList.lastIndexOf('/')))
                .withMaxCount(1))) {
            audit = CompletableFuture.supplyAsync(fixture::auditTable);
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            if (expiresHead) {
                committer.commitEpoch(job);
            }
            fixture.loadTable()
                    .expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .commit();
            assertThat(fixture.storage.getObjectSize(firstList)).isEmpty();
        }

        assertThat(audit.join()).isEmpty();
    }

    /** Once the audit has read the head's manifests, each manifest list expires before the audit can read it. */
    @Test
    void checkOfTheHeadOutlivesItsManifestList() throws Exception {
        TestJob job = startJob();
        committer.commitEpochs(job, 3);
        int snapshotCount = Iterables.size(fixture.loadTable().snapshots());
        String dataLocation = job.getLastStagedLocations().get(0);
        var hold = fixture.simulator.addFault(Fault.hold(Target.HEAD)
                .forSubstring(dataLocation.substring(dataLocation.lastIndexOf('/')))
                .withMaxCount(1));
        CompletableFuture<Optional<String>> audit = CompletableFuture.supplyAsync(fixture::auditTable);
        hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
        committer.commitEpoch(job);
        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        try (var expiry =
                fixture.simulator.addFault(Fault.error(Target.GET, 404).forSubstring(".avro"))) {
            hold.close();

            assertThat(audit.join()).isEmpty();
            assertThat(expiry.getTriggerCount()).isLessThanOrEqualTo(snapshotCount);
        }
    }

    @Test
    void namesMissingManifestListOfARetainedSnapshot() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String firstList = fixture.loadTable().currentSnapshot().manifestListLocation();
        committer.commitEpoch(job);
        fixture.storage.deleteObjects(List.of(firstList));

        assertDiscrepancy(firstList);
    }

    @Test
    void namesMissingCurrentMetadataFile() {
        committer.commitEpoch(startJob());
        String location =
                ((LoadedTable) committer.loadTable()).findMetadataFile().orElseThrow();
        fixture.storage.deleteObjects(List.of(location));

        assertDiscrepancy("the current metadata file " + location + " is missing");
    }

    private void assertDiscrepancy(String expected) {
        assertThat(fixture.auditTable())
                .hasValueSatisfying(text -> assertThat(text).contains(expected));
    }

    private int runCommand(StringWriter output) {
        List<String> arguments = new ArrayList<>(List.of(TableFixture.TABLE));
        fixture.properties.forEach((key, value) -> arguments.add("--catalog=" + key + "=" + value));
        return new CommandLine(new AuditCommand())
                .setOut(new PrintWriter(output))
                .execute(arguments.toArray(String[]::new));
    }
}
