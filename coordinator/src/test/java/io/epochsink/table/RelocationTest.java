package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.table.PlannedStore;
import io.epochsink.protocol.v1.Checkpoint;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orphan removal of a table that was copied or renamed, or whose directories have changed. */
class RelocationTest extends MaintainedTableTest {
    private static final String COPY = "analytics.copy";
    private static final String OWNER_PROPERTY = "epochsink.owner.table";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void registeredCopyDeletesNothingUntilARenameIsConfirmed(boolean isFromAnEarlierRelease) {
        TestJob job = startJob(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
        committer.commitEpochs(job, 3);
        Table original = fixture.loadTable();
        if (isFromAnEarlierRelease) {
            var update = original.updateProperties().set("comment", "without an owner");
            original.properties().keySet().stream()
                    .filter(key -> key.startsWith("epochsink.owner."))
                    .forEach(update::remove);
            update.commit();
        }
        Table copy = registerCopy();
        // The catalog deletes a metadata file that leaves the log, and the copy's log starts with the original's files.
        SequencedTableTest.enableMaintenance(
                copy,
                "epochsink.ledger-trimming.retention-ms",
                "0",
                TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
                "3");

        try (PlannedStore store = new PlannedStore(COPY, fixture.warehouse.openTable(COPY))) {
            TestCommitter copyCommitter = new TestCommitter(store);
            TableFixture.repeatUntil("the copy is compacted", copyCommitter::commitFence, () -> {
                copy.refresh();
                return copy.currentSnapshot().summary().get("total-data-files").equals("2");
            });
            waitForPasses(8, copyCommitter::commitFence);
            IntStream.range(0, 4).forEach(index -> copyCommitter.commitFence());
            assertTableHolds(job);

            fixture.externalCatalog.dropTable(TableIdentifier.parse(TableFixture.TABLE), false);
            copy.updateProperties().set(OWNER_PROPERTY, COPY).commit();
            waitUntilDeleted(job.getLastStagedLocations(), copyCommitter::commitFence);
            copyCommitter.commitFence();
            copy.refresh();
            assertThat(copy.properties()).containsEntry(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"write.data.path", "write.metadata.path"})
    void filesInFormerDirectoriesAreCompactedAndDeleted(String property) {
        TestJob job = startJob(property, "s3://warehouse/first");
        committer.commitEpochs(job, 2);
        fixture.loadTable()
                .updateProperties()
                .set(property, "s3://warehouse/second")
                .commit();
        List<String> files = fixture.listObjects("s3://warehouse/first/epochsink/");
        assertThat(files).hasSizeGreaterThanOrEqualTo(4);
        SequencedTableTest.enableMaintenance(fixture.loadTable(), "epochsink.orphan-removal.enabled", "false");
        TableFixture.repeatUntil(
                "the files are compacted",
                committer::commitFence,
                () -> fixture.listLiveFiles().size() == 2);
        IntStream.range(0, 5).forEach(index -> committer.commitFence());

        replaceCommitter();
        fixture.loadTable()
                .updateProperties()
                .remove("epochsink.orphan-removal.enabled")
                .commit();

        waitUntilDeleted(files, committer::commitFence);
        assertTableHolds(job);
    }

    @Test
    void formerDirectoryThatAnEarlierReleaseDidNotRecordIsFoundByItsLiveFiles() {
        TestJob job = fixture.startJob(
                fixture.openCommitter(), TestJob.createSpec("parcels", "write.data.path", "s3://warehouse/first"));
        job.prepareEpoch();
        List<String> abandoned = job.getLastStagedLocations();
        job.rewindTo(Checkpoint.getDefaultInstance());
        fixture.openCommitter().commitEpoch(job);

        SequencedTableTest.enableMaintenance(
                fixture.loadTable(),
                "write.data.path",
                "s3://warehouse/second",
                "epochsink.compaction.enabled",
                "false");

        waitUntilDeleted(abandoned, committer::commitFence);
        assertTableHolds(job);
    }

    private Table registerCopy() {
        return fixture.externalCatalog.registerTable(
                TableIdentifier.parse(COPY),
                SequencedTableTest.getMetadata(fixture.loadTable()).metadataFileLocation());
    }
}
