package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.RequestLog;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.ReplayAppender;
import io.epochsink.table.commit.RequestAppender;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.ReplayEntry;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another client removes the partition spec of an unsaved epoch, and may give its id to another spec. */
class RemovedSpecTest extends SequencedTableTest {
    private static final int STAGED_SPEC_ID = 1;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedRequestIsNotApplied(boolean reusesId) {
        CommitRequest request = committer.buildRequest(job.toBatch(prepareEpochInNewSpec()));

        removeSpec(reusesId);

        assertThat(committer.sendRequest(request)).isNotEqualTo(new CallOutcome.Acknowledged());
        assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparedEpochIsStagedAgain(boolean reusesId) {
        PreparedEpoch epoch = prepareEpochInNewSpec();
        JobState staged = getJobState().toBuilder()
                .setLayout(job.getState().getLayout())
                .addPrepared(epoch)
                .build();
        ClusterState state =
                node.getState().toBuilder().putJobs(job.getName(), staged).build();
        removeSpec(reusesId);

        node = new TestNode(fixture, state);

        TableFixture.waitUntil(
                "the epoch is settled, or the job has stopped",
                () -> getJobState().getPreparedCount() == 0
                        || !getJobState().getFailure().isEmpty());
        assertThat(getJobState().getFailure()).isEmpty();
        assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);
        assertThat(getJobState().getLayout().getPartitionSpecJson())
                .isEqualTo(PartitionSpecParser.toJson(fixture.loadTable().spec()));
    }

    @Test
    void delayedRequestAddsNoRowIfASpecWithoutNewFieldsTakesItsId() {
        CommitRequest request = committer.buildRequest(job.toBatch(prepareEpochInNewSpec()));
        removeSpec(/* reusesId= */ false);
        fixture.loadTable().updateSpec().removeField("parity").commit();
        assertThat(fixture.loadTable().spec().specId()).isEqualTo(STAGED_SPEC_ID);

        List<Long> savedIds = fixture.readIds();

        committer.sendRequest(request);

        assertThat(committer.loadWatermark(job).epoch()).isEqualTo(1);
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(savedIds);
    }

    @Test
    void specOfADelayedRequestWithFilesIsNotRemoved() {
        PreparedEpoch epoch = prepareEpochInNewSpec();
        PartitionSpec stagedSpec = fixture.loadTable().spec();
        committer.sendRequest(committer.buildRequest(job.toBatch(epoch)));
        CommitRequest request = committer.buildRequest(job.toBatch(epoch));
        fixture.loadTable()
                .updateSpec()
                .removeField("staged")
                .addField("parity")
                .commit();
        fixture.loadTable()
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .commit();
        fixture.loadTable().updateSpec().removeField("parity").commit();

        assertThat(committer.sendRequest(request)).isEqualTo(new CallOutcome.Acknowledged());

        assertThat(fixture.loadTable().specs()).containsEntry(STAGED_SPEC_ID, stagedSpec);
        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    @Test
    void specFenceOutlastsASnapshotWithoutFiles() {
        PreparedEpoch epoch = prepareEpochInNewSpec();
        committer.sendRequest(committer.buildRequest(job.toBatch(epoch)));
        committer.sendRequest(committer.buildRequest(new CommitIntent.Fence(Map.of())));

        committer.sendRequest(committer.buildRequest(job.toBatch(epoch)));

        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    @Test
    void replayedBatchIsRefusedOnceItsSpecIdIsReused() {
        TableRequest request = createReplayRequest(prepareEpochInNewSpec());
        applyRequest(request);

        removeSpec(/* reusesId= */ true);

        assertThatThrownBy(() -> applyRequest(request)).hasMessageContaining("was replaced during this replay");
    }

    @Test
    void delayedReplayInAReplacedSpecLeavesTheTableReadable() {
        TableRequest replay = createReplayRequest(prepareEpochInNewSpec());
        restoreFirstSpec();
        List<Long> savedIds = fixture.readIds();
        CommitRequest request = committer.buildRequest(new CommitIntent.Request(replay, ""));
        fixture.loadTable().expireSnapshots().cleanExpiredMetadata(true).commit();
        assertThat(fixture.loadTable().specs()).doesNotContainKey(STAGED_SPEC_ID);

        committer.sendRequest(request);
        committer.sendRequest(committer.buildRequest(new CommitIntent.Fence(Map.of())));

        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(savedIds);
        assertThat(getMetadata(fixture.loadTable()).properties().get(RequestLog.PROPERTY))
                .contains("was replaced during this replay");
    }

    @Test
    void replayInAReplacedSpecIsAppliedIfTheHeadUsesThatSpec() {
        TableRequest replay = createReplayRequest(prepareEpochInNewSpec());
        committer.sendRequest(committer.buildRequest(new CommitIntent.Request(replay, "")));
        restoreFirstSpec();

        committer.sendRequest(committer.buildRequest(new CommitIntent.Request(replay, "")));

        assertThat(fixture.readIds()).containsExactlyInAnyOrderElementsOf(job.ids);
    }

    private TableRequest createReplayRequest(PreparedEpoch epoch) {
        Checkpoint checkpoint = epoch.getCheckpoint();
        LedgerEntry staged = Ledger.openAt(fixture.storage, Ledger.getEntryLocation(checkpoint))
                .readEntry(Ledger.createReference(checkpoint.getEpoch(), checkpoint.getDigest()));
        return TableRequest.newBuilder()
                .setId("replay")
                .setReplay(new ReplayLedger(fixture.storage)
                        .writeEntry(
                                TableLocations.readFrom(getMetadata(fixture.loadTable())),
                                job.getName(),
                                ReplayEntry.newBuilder()
                                        .setJobUuid(job.getState().getUuid())
                                        .setBatch(1)
                                        .setData(staged.getData())))
                .build();
    }

    private void applyRequest(TableRequest request) {
        try (CatalogClient catalog = new CatalogClient(fixture.properties)) {
            TableClient client = new TableClient(catalog, fixture.storage, TableFixture.TABLE);
            var unused = new RequestAppender(
                            client,
                            new ReplayAppender(fixture.storage, new ReplayLedger(fixture.storage), Runnable::run),
                            (LoadedTable) client.loadTable(),
                            true)
                    .applyChange(request);
        }
    }

    /** The node is stopped. The new spec has one field of the old one's type, so the job's files fit it. */
    private PreparedEpoch prepareEpochInNewSpec() {
        saveEpochs(1);
        node.close();
        fixture.loadTable()
                .updateSpec()
                .removeField("parity")
                .addField("staged", Expressions.truncate("parity", 1))
                .commit();
        job.updateLayout(committer.loadTable());
        return job.prepareEpoch();
    }

    private void restoreFirstSpec() {
        fixture.loadTable()
                .updateSpec()
                .removeField("staged")
                .addField("parity")
                .commit();
    }

    private void removeSpec(boolean reusesId) {
        restoreFirstSpec();
        fixture.loadTable().expireSnapshots().cleanExpiredMetadata(true).commit();
        assertThat(fixture.loadTable().specs()).doesNotContainKey(STAGED_SPEC_ID);
        if (reusesId) {
            fixture.loadTable()
                    .updateSpec()
                    .addField(Expressions.bucket("id", 4))
                    .commit();
            assertThat(fixture.loadTable().spec().specId()).isEqualTo(STAGED_SPEC_ID);
        }
    }

    private JobState getJobState() {
        return node.getState().getJobsOrThrow(job.getName());
    }
}
