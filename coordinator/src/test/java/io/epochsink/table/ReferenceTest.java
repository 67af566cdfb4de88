package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.LostReferences;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another client creates a tag or a branch on a snapshot while the request that expires it is in flight. */
class ReferenceTest extends MaintainedTableTest {
    private static final String NAME = "month-end";

    private TestJob job;
    private long targetSnapshotId;
    private List<Long> targetIds;
    private CommitRequest expiringRequest;

    @BeforeEach
    void buildExpiringRequest() {
        job = startJob(
                "epochsink.maintenance.enabled", "true",
                "epochsink.compaction.enabled", "false",
                "epochsink.manifest-merge.enabled", "false",
                "epochsink.expiry.max-snapshots", "2",
                "epochsink.expiry.history-retention-ms", "0");
        committer.commitEpochs(job, 2);
        targetSnapshotId = committer.loadTable().getHeadSnapshotId();
        targetIds = List.copyOf(job.ids);
        committer.commitEpochs(job, 2);
        expiringRequest = committer.buildRequest(job.toBatch(job.prepareEpoch()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedTagIsRestoredWithItsRowsAndRetention(boolean hasFailover) {
        loseReference((change, id) -> change.createTag(NAME, id).setMaxRefAgeMs(NAME, 86_400_000));
        if (hasFailover) {
            replaceCommitter();
        }

        SnapshotRef tag = commitUntilRestored();

        committer.commitEpochs(job, 6);
        assertThat(fixture.loadTable().refs()).containsEntry(NAME, tag);
        assertThat(tag.isTag()).isTrue();
        assertThat(tag.maxRefAgeMs()).isEqualTo(86_400_000);
        assertThat(fixture.readIds(tag.snapshotId())).containsExactlyInAnyOrderElementsOf(targetIds);
        assertTableHolds(job);
    }

    @Test
    void truncatedReadOfAnEarlierVersionLosesNoTag() throws Exception {
        var fault = fixture.simulator.addFault(Fault.truncate().forSubstring(".metadata.json"));
        loseReference((change, id) -> change.createTag(NAME, id));
        committer.loadTable();
        fault.waitUntilTriggered(1, TableFixture.TIMEOUT);
        fault.close();

        assertThat(fixture.readIds(commitUntilRestored().snapshotId())).containsExactlyInAnyOrderElementsOf(targetIds);
    }

    @Test
    void removedBranchIsRestoredWithoutAnEpoch() {
        loseReference((change, id) -> change.createBranch(NAME, id));
        TableFixture.repeatUntil(
                "the restoration is pending", committer::loadTable, getPlanners()::hasPendingMaintenance);

        committer.sendRequest(((BuildResult.Built) buildMaintenanceRequest()).request());

        SnapshotRef branch = fixture.loadTable().refs().get(NAME);
        assertThat(branch.isBranch()).isTrue();
        assertThat(fixture.readIds(branch.snapshotId())).containsExactlyInAnyOrderElementsOf(targetIds);
        // The restored branch is no ancestor of main, so the next request sets the guard tag.
        committer.commitFence();
        assertThat(buildMaintenanceRequest()).isEqualTo(new BuildResult.NothingToCommit());
        assertTableHolds(job);
    }

    @Test
    void restoredTagThatItsOwnerDropsStaysDroppedAndItsSnapshotExpires() {
        loseReference((change, id) -> change.createTag(NAME, id));
        long restoredId = commitUntilRestored().snapshotId();

        fixture.loadTable().manageSnapshots().removeTag(NAME).commit();
        replaceCommitter();
        committer.commitEpochs(job, 8);

        assertThat(fixture.loadTable().refs()).doesNotContainKey(NAME);
        assertThat(fixture.loadTable().snapshot(restoredId)).isNull();
    }

    @Test
    void restorationDoesNotOverwriteATagThatWasCreatedAgain() {
        loseReference((change, id) -> change.createTag(NAME, id));
        TableFixture.repeatUntil(
                "the restoration is pending", committer::loadTable, getPlanners()::hasPendingMaintenance);
        CommitRequest restoration = committer.buildRequest(new CommitIntent.Fence(Map.of()));
        long headId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().createTag(NAME, headId).commit();

        assertThat(committer.sendRequest(restoration)).isEqualTo(new CallOutcome.Conflict());

        committer.commitEpoch(job);
        assertThat(fixture.loadTable().refs().get(NAME).snapshotId()).isEqualTo(headId);
    }

    @Test
    void rollbackToARestoredTagIsDetectedForEveryJob() {
        loseReference((change, id) -> change.createTag(NAME, id));
        TableFixture.repeatUntil(
                "the restoration is pending", committer::loadTable, getPlanners()::hasPendingMaintenance);
        committer.commitFence();

        fixture.loadTable()
                .manageSnapshots()
                .setCurrentSnapshot(fixture.loadTable().refs().get(NAME).snapshotId())
                .commit();

        assertThat(committer.loadWatermark(job).isRolledBack()).isTrue();
    }

    @Test
    void tagIsRestoredAfterExpiryIsTurnedOff() {
        fixture.loadTable().updateProperties().set("gc.enabled", "false").commit();
        loseReference((change, id) -> change.createTag(NAME, id));

        assertThat(fixture.readIds(commitUntilRestored().snapshotId())).containsExactlyInAnyOrderElementsOf(targetIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tagIsRestoredAfterItsVersionWasUnreadableForManyCommits(boolean hasFailover) {
        fixture.loadTable()
                .updateProperties()
                .remove(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED)
                .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "10")
                .commit();
        loseReference((change, id) -> change.createTag(NAME, id));
        String location = Iterables.getLast(
                        SequencedTableTest.getMetadata(fixture.loadTable()).previousFiles())
                .file();
        var fault = fixture.simulator.addFault(
                Fault.error(Target.GET, 403).forSubstring(location.substring(location.lastIndexOf('/'))));
        committer.commitEpochs(job, 12);
        if (hasFailover) {
            replaceCommitter();
        }
        fault.close();

        assertThat(fixture.readIds(commitUntilRestored().snapshotId())).containsExactlyInAnyOrderElementsOf(targetIds);
    }

    @Test
    void restoredTagHasTheSchemaOfItsSnapshot() {
        int schemaId = fixture.loadTable().schema().schemaId();
        loseReference((change, id) -> change.createTag(NAME, id));
        fixture.loadTable()
                .updateSchema()
                .addColumn("later", Types.LongType.get())
                .commit();

        long restoredId = commitUntilRestored().snapshotId();

        assertThat(fixture.loadTable().snapshot(restoredId).schemaId()).isEqualTo(schemaId);
        assertThat(fixture.loadTable().schema().findField("later")).isNotNull();
    }

    @Test
    void tagExpiresWithItsSnapshotAfterItsRetention() {
        committer.sendRequest(expiringRequest);
        long headId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable()
                .manageSnapshots()
                .createTag(NAME, headId)
                .setMaxRefAgeMs(NAME, 1)
                .createTag("retained", headId)
                .setMaxRefAgeMs("retained", Long.MAX_VALUE)
                .commit();
        committer.commitEpochs(job, 6);
        assertThat(fixture.loadTable().refs()).containsKey("retained");
        fixture.loadTable().manageSnapshots().removeTag("retained").commit();

        committer.commitEpochs(job, 8);

        assertThat(fixture.loadTable().refs()).doesNotContainKeys(NAME, "retained");
    }

    /** Only a catalog with a metadata log lets the next request restore the retention. */
    @Test
    void requestInFlightKeepsANewRetentionOfMain() {
        fixture.loadTable()
                .manageSnapshots()
                .setMinSnapshotsToKeep("main", 1_000)
                .commit();

        committer.sendRequest(expiringRequest);

        SnapshotRef main = fixture.loadTable().refs().get("main");
        KnownIssue.expectFailure(
                "The retention of `main` is changed",
                () -> assertThat(main.minSnapshotsToKeep()).isEqualTo(1_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertedRetentionOfMainIsRestoredOnce(boolean hasFailover) {
        fixture.loadTable()
                .manageSnapshots()
                .setMinSnapshotsToKeep("main", 1_000)
                .setMaxSnapshotAgeMs("main", 5_000)
                .commit();
        SnapshotRef expected = fixture.loadTable().refs().get("main");
        assertThat(committer.sendRequest(expiringRequest)).isEqualTo(new CallOutcome.Acknowledged());
        assertThat(fixture.loadTable().refs().get("main").minSnapshotsToKeep()).isNull();
        if (hasFailover) {
            replaceCommitter();
        }

        TableFixture.repeatUntil(
                "the restoration is pending", committer::loadTable, getPlanners()::hasPendingMaintenance);
        // A new committer gets each version of the restoration as the first of those that it compares.
        for (int index = 0; index < 12; index++) {
            committer.commitEpoch(job);
            SnapshotRef main = fixture.loadTable().refs().get("main");
            assertThat(main)
                    .isEqualTo(
                            SnapshotRef.builderFrom(expected, main.snapshotId()).build());
            replaceCommitter();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredTagThatLacksAFileIsDroppedAndReported(boolean isManifestDeleted) {
        loseReference((change, id) -> change.createTag(NAME, id));
        // Afterwards only the tag needs the files, so another client's expiry would delete them.
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        long restoredId = commitUntilRestored().snapshotId();
        Table table = fixture.loadTable();
        ManifestFile manifest =
                table.snapshot(restoredId).dataManifests(table.io()).get(0);
        List<String> dataFiles = new ArrayList<>();
        Manifests.forEachDataFile(
                Manifests.toInfo(manifest), table.io(), table.specs(), file -> dataFiles.add(file.location()));
        fixture.storage.deleteObjects(List.of(isManifestDeleted ? manifest.path() : dataFiles.get(0)));
        replaceCommitter();

        commitUntilLossIsRecorded();
        replaceCommitter();
        committer.commitEpochs(job, 8);

        assertThat(fixture.loadTable().refs()).doesNotContainKey(NAME);
        assertThat(fixture.loadTable().snapshot(restoredId)).isNull();
        assertThat(listTaskFailures()).anyMatch(reason -> reason.contains("The tag or branch month-end is lost"));

        fixture.loadTable().updateProperties().remove(LostReferences.PROPERTY).commit();
        committer.commitEpochs(job, 2);

        assertThat(listTaskFailures()).noneMatch(reason -> reason.contains("lost"));
    }

    @Test
    void restoredTagWhoseFilesOnlyItNeedsIsKept() {
        loseReference((change, id) -> change.createTag(NAME, id));
        fixture.loadTable()
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
        long restoredId = commitUntilRestored().snapshotId();

        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(2)
                .commit();
        replaceCommitter();
        committer.commitEpochs(job, 8);

        assertThat(committer
                        .store()
                        .getMaintenanceStore()
                        .findMissingFile(committer.loadTable(), restoredId)
                        .join())
                .isEmpty();
        assertThat(fixture.readIds(fixture.loadTable().refs().get(NAME).snapshotId()))
                .containsExactlyInAnyOrderElementsOf(targetIds);
        assertThat(fixture.loadTable().properties()).doesNotContainKey(LostReferences.PROPERTY);
    }

    @Test
    void versionThatIsSkippedAsUnreadableIsReported() {
        loseReference((change, id) -> change.createTag(NAME, id));
        String location = Iterables.getLast(
                        SequencedTableTest.getMetadata(fixture.loadTable()).previousFiles())
                .file();
        fixture.simulator.addFault(
                Fault.error(Target.GET, 403).forSubstring(location.substring(location.lastIndexOf('/'))));
        // It gives the next committer the backlog of 3,600 commits.
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.uncompared-metadata", (location + "\n").repeat(3_600))
                .commit();
        replaceCommitter();

        commitUntilLossIsRecorded();

        assertThat(fixture.loadTable().refs()).doesNotContainKey(NAME);
        assertThat(listTaskFailures())
                .anyMatch(reason -> reason.contains("may be lost: the metadata file " + location));
    }

    private void commitUntilLossIsRecorded() {
        TableFixture.repeatUntil(
                "the loss is recorded",
                () -> committer.commitEpoch(job),
                () -> fixture.loadTable().properties().containsKey(LostReferences.PROPERTY));
    }

    private List<String> listTaskFailures() {
        committer.loadTable();
        return getPlanners().getStatus().getTasksList().stream()
                .filter(task -> task.getState().equals("failing"))
                .map(task -> task.getReason())
                .toList();
    }

    private void loseReference(BiConsumer<ManageSnapshots, Long> createReference) {
        ManageSnapshots change = fixture.loadTable().manageSnapshots();
        createReference.accept(change, targetSnapshotId);
        change.commit();
        assertThat(committer.sendRequest(expiringRequest)).isEqualTo(new CallOutcome.Acknowledged());
        assertThat(fixture.loadTable().refs()).doesNotContainKey(NAME);
    }

    private SnapshotRef commitUntilRestored() {
        TableFixture.repeatUntil(
                "the reference is restored",
                () -> committer.commitEpoch(job),
                () -> fixture.loadTable().refs().containsKey(NAME));
        return fixture.loadTable().refs().get(NAME);
    }
}
