package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.Warehouse;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.SlowKeys;
import io.epochsink.tablesim.api.Target;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault in the objects of the job {@code other} must not stop the job {@code parcels}. */
class OtherJobFaultTest extends SequencedTableTest {
    private static final String OTHER_RECORDS = "/other/1-";

    /** A hung read fails after 40 s. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(25);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hungBuildOfARetirementDelaysNoEpochOrSchemaChange(boolean isSchemaChange) throws Exception {
        ClusterState state = createStateWithRetirement();

        try (var hold = fixture.simulator.addFault(Fault.hold(Target.GET).forSubstring(OTHER_RECORDS))) {
            node = new TestNode(fixture, state);
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            if (isSchemaChange) {
                Schema added = new Schema(Types.NestedField.optional(1_000, "depot", Types.StringType.get()));
                node.requestSchema(
                        job,
                        SchemaParser.toJson(TypeUtil.join(fixture.loadTable().schema(), added)));
                await().atMost(STALL_TIMEOUT)
                        .until(() -> fixture.loadTable().schema().findField("depot") != null);
            } else {
                node.addPreparedEpochs(job, job.prepareEpoch());
                await().atMost(STALL_TIMEOUT).until(() -> getPreparedCount() == 0);
            }
        }

        TableFixture.waitUntil("the job is retired", () -> committer.loadTable().isRetired("other"));
    }

    @Test
    void retirementWithASlowBuildIsAppliedToABusyTable() {
        ClusterState state = createStateWithRetirement();
        fixture.simulator.addFault(
                Fault.delayKeys(Target.GET, new SlowKeys(1, false, 0, 3_500)).forSubstring(OTHER_RECORDS));
        node = new TestNode(fixture, state);

        TableFixture.repeatUntil(
                "the job is retired",
                () -> {
                    if (getPreparedCount() < 4) {
                        node.addPreparedEpochs(job, job.prepareEmptyEpoch());
                    }
                },
                () -> committer.loadTable().isRetired("other"));
    }

    @Test
    void twoSlowRetirementsDoNotStarveEachOther() {
        fixture.startJob(committer, TestJob.createSpec("third"));
        ClusterState.Builder state = createStateWithRetirement().toBuilder();
        TableRequest.Builder second = state.getPendingRequests(0).toBuilder().setId("second");
        second.getSourceTimeBuilder().setJob("third");
        for (String records : List.of(OTHER_RECORDS, OTHER_RECORDS.replace("other", "third"))) {
            fixture.simulator.addFault(Fault.delayKeys(Target.GET, new SlowKeys(1, false, 0, 3_500))
                    .forSubstring(records));
        }
        node = new TestNode(fixture, state.addPendingRequests(second).build());

        TableFixture.repeatUntil(
                "both jobs are retired",
                () -> {
                    if (getPreparedCount() < 4) {
                        node.addPreparedEpochs(job, job.prepareEmptyEpoch());
                    }
                },
                () -> committer.loadTable().isRetired("other")
                        && committer.loadTable().isRetired("third"));
    }

    @Test
    void corruptStagedFileDelaysOnlyTheDeadLettersOfItsJob() {
        node.close();
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        committer.commitBatch(other.toBatch(other.prepareEpochWithDeadLetters()));
        String location = fixture.listObjects(other.getState().getLayout().getDeadLetterDataLocation()).stream()
                .filter(name -> name.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        byte[] intact = fixture.storage.getObject(location);
        byte[] corrupt = intact.clone();
        corrupt[corrupt.length - 1] ^= 1;
        fixture.storage.putObject(location, corrupt);
        node = new TestNode(fixture, node.getState());

        node.saveEpochs(job, job.prepareEpochWithDeadLetters());

        waitForDeadLetters(TestJob.WRITER_COUNT);
        TableFixture.waitUntil(
                "the status names the file",
                () -> node.getTableStatus().getDeadLetterTable().getBlockedBy().contains(location));
        assertThat(node.getTableStatus().getUnpublishedDeadLetterCount()).isEqualTo(TestJob.WRITER_COUNT);
        fixture.storage.putObject(location, intact);
        waitForDeadLetters(2 * TestJob.WRITER_COUNT);
        assertThat(readDeadLetterEpochs()).isEqualTo(Collections.nCopies(2 * TestJob.WRITER_COUNT, 1L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "null"})
    void damagedEarlierJobInTheDeadLetterTableStopsNoEpoch(String earlierJob) {
        node.saveEpochs(job, job.prepareEpochWithDeadLetters());
        waitForDeadLetters(TestJob.WRITER_COUNT);
        String property = "epochsink.superseded-epochs." + job.getName();

        restartNode(() -> fixture.loadDeadLetterTable()
                .updateProperties()
                .set(
                        property,
                        "{\"version\":1,\"first_epoch\":1,\"last_epoch\":1,\"earlier_jobs\":[" + earlierJob + "]}")
                .commit());

        TableFixture.waitUntil("the status names the property", () -> {
            assertThat(node.getTableStatus().getBlockedBy()).doesNotContain("internal error");
            return node.getTableStatus().getDeadLetterTable().getBlockedBy().contains(property);
        });
        saveEpochs(1);
    }

    @Test
    void orderOfTheLastEpochsIsKnownUntilARollback() {
        node.close();
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        committer.commitEpoch(other);
        assertThat(committer.loadTable().hasEpochSince("parcels", "other")).isFalse();

        committer.commitEpoch(job);
        long snapshotId = committer.loadTable().getHeadSnapshotId();
        assertThat(committer.loadTable().hasEpochSince("parcels", "other")).isTrue();
        assertThat(committer.loadTable().hasEpochSince("other", "parcels")).isFalse();

        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();
        assertThat(committer.acceptRollback(snapshotId)).isEmpty();
        assertThat(committer.loadTable().hasEpochSince("parcels", "other")).isFalse();
    }

    /** The exception models a defect that only the state of {@code other} reaches, in every term. */
    @Test
    void repeatingExceptionOfAnotherJobStopsNoEpoch() {
        node.close();
        TestJob other = fixture.startJob(committer, TestJob.createSpec("other"));
        PreparedEpoch failingEpoch = other.prepareEmptyEpoch();
        JobState otherState = TestNode.createState(other).getJobsOrThrow("other").toBuilder()
                .clearCommitted()
                .addPrepared(failingEpoch)
                .build();
        node = new TestNode(
                createWarehouseThatThrowsFor(failingEpoch),
                node.getState().toBuilder().putJobs("other", otherState).build());
        long firstFailedTerm = waitForInternalError();

        node.addPreparedEpochs(job, job.prepareEpoch());
        TableFixture.waitUntil(
                "the epoch is saved, or three more terms have ended",
                () -> getPreparedCount() == 0 || node.getTableStatus().getTerm() > firstFailedTerm + 3);

        KnownIssue.expectFailure(
                "A defect makes the committer throw",
                () -> assertThat(getPreparedCount()).isZero());
    }

    /** Returns the committer's term. */
    private long waitForInternalError() {
        TableFixture.waitUntil(
                "the status names the exception",
                () -> node.getTableStatus().getBlockedBy().contains("injected exception"));
        return node.getTableStatus().getTerm();
    }

    private Warehouse createWarehouseThatThrowsFor(PreparedEpoch epoch) {
        return Reflection.newProxy(Warehouse.class, (warehouse, warehouseMethod, warehouseArguments) -> {
            Object result = warehouseMethod.invoke(fixture.warehouse, warehouseArguments);
            return result instanceof TableStore store
                    ? Reflection.newProxy(TableStore.class, (proxy, method, arguments) -> {
                        if (arguments != null && Arrays.asList(arguments).contains(epoch)) {
                            throw new IllegalStateException("injected exception");
                        }
                        return method.invoke(store, arguments);
                    })
                    : result;
        });
    }

    private int getPreparedCount() {
        return node.getState().getJobsOrThrow(job.getName()).getPreparedCount();
    }

    /** Stops the node once the migration is complete, so that only the retirement reads the records of {@code other}. */
    private ClusterState createStateWithRetirement() {
        saveEpochs(1);
        node.close();
        fixture.startJob(committer, TestJob.createSpec("other"));
        var view = committer.loadTable();
        var unused = committer.store().readJobRecords(view, true).join();
        return node.getState().toBuilder()
                .addPendingRequests(TableRequest.newBuilder()
                        .setId("retirement")
                        .setTable(TableFixture.TABLE)
                        .setTableUuid(view.getVersion().uuid())
                        .setBaseSequenceNumber(
                                view.getVersion().lastSequenceNumber().value())
                        .setSourceTime(SourceTimeEdit.newBuilder()
                                .setJob("other")
                                .setRetire(SourceTimeEdit.Retire.getDefaultInstance())))
                .build();
    }
}
