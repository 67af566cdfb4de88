package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.definition.TableDefinition;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Tables that other clients created, or changed in ways that the table format permits. */
class TableEvolutionTest extends MaintainedTableTest {
    @Test
    void mergesTheManifestsOfATableThatWasUpgradedFromVersion1() {
        createExternalTable("1");
        fixture.appendExternalRow(1);
        fixture.appendExternalRow(3);
        setProperty("format-version", "2");
        TestJob job = startJob("epochsink.maintenance.enabled", "true", "epochsink.rewrite.interval-ms", "0");

        TableFixture.repeatUntil(
                "no manifest of version 1 remains",
                () -> committer.commitEpoch(job),
                () -> fixture
                        .loadTable()
                        .currentSnapshot()
                        .dataManifests(fixture.loadTable().io())
                        .stream()
                        .noneMatch(manifest -> manifest.sequenceNumber() == 0));

        assertThat(fixture.listLiveFiles())
                .filteredOn(file -> file.dataSequenceNumber() == 0)
                .hasSize(2);
        assertTableHolds(job, 1L, 3L);
    }

    @Test
    void requestWithEpochsIsRefusedAfterASchemaChange() {
        TestJob job = startJob();
        CommitRequest inFlight = committer.buildRequest(job.toBatch(job.prepareEpoch()));

        fixture.loadTable()
                .updateSchema()
                .addColumn("note", Types.StringType.get())
                .commit();

        assertThat(committer.sendRequest(inFlight)).isInstanceOf(CallOutcome.Conflict.class);
        assertThat(fixture.readIds()).isEmpty();
    }

    @Test
    void requestInFlightIsRefusedAfterAnUpgradeToVersion3() {
        TestJob job = startJob();
        CommitIntent batch = job.toBatch(job.prepareEpoch());
        CommitRequest inFlight = committer.buildRequest(batch);

        setProperty("format-version", "3");

        assertThat(committer.sendRequest(inFlight)).isNotEqualTo(new CallOutcome.Acknowledged());
        assertThat(committer.buildResult(batch)).isInstanceOf(BuildResult.Uncommittable.class);
        assertThat(fixture.readIds()).isEmpty();
    }

    @Test
    void compactsAfterTheSourceColumnOfAnOldPartitionSpecWasDropped() {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        fixture.loadTable().updateSpec().removeField("parity").commit();
        job.updateLayout(committer.loadTable());
        committer.commitEpochs(job, 2);
        fixture.loadTable().updateSchema().deleteColumn("parity").commit();
        setProperty("epochsink.rewrite.interval-ms", "0");
        setProperty("epochsink.maintenance.enabled", "true");

        TableFixture.repeatUntil(
                "the files of both specs are compacted",
                () -> committer.commitBatch(job.toBatch(job.prepareEmptyEpoch())),
                () -> fixture.listLiveFiles().size() == 2 + 1);

        assertTableHolds(job);
    }

    @Test
    void retentionInTheJobAppliesToAnExistingTableUnlessThatSetsItsOwn() {
        createExternalTable("2");
        setProperty("epochsink.expiry.max-snapshots", "500");

        startJob("history.expire.max-snapshot-age-ms", "3600000", "epochsink.expiry.max-snapshots", "2");

        assertThat(fixture.loadTable().properties())
                .containsEntry("history.expire.max-snapshot-age-ms", "3600000")
                .containsEntry("epochsink.expiry.max-snapshots", "500");
    }

    @Test
    void createsColumnsWhoseNamesAreNotAscii() {
        JobSpec spec = TestJob.createSpec("parcels").toBuilder()
                .addColumns(Column.newBuilder().setName("größe_重量").setType("long"))
                .build();

        fixture.warehouse.createOrValidateTable(spec).join();

        assertThat(fixture.loadTable().schema().findField("größe_重量")).isNotNull();
    }

    private void createExternalTable(String formatVersion) {
        TableDefinition definition = TableDefinition.parse(TestJob.createSpec("parcels"));
        fixture.externalCatalog.createNamespace(Namespace.of("analytics"));
        fixture.externalCatalog
                .buildTable(TableIdentifier.parse(TableFixture.TABLE), definition.schema())
                .withPartitionSpec(definition.spec())
                .withProperty("format-version", formatVersion)
                .create();
    }

    private void setProperty(String key, String value) {
        fixture.loadTable().updateProperties().set(key, value).commit();
    }
}
