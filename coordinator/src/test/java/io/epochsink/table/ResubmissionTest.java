package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Commands;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.ReplaceSpec;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.TimestampUnit;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import io.epochsink.sources.events.EventModel;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a job that is submitted again continues from its watermark. Each epoch has 3 offsets of each of two slices. */
class ResubmissionTest extends SimulatedTableTest {
    private static final String TOPIC_ID = "0123456789abcdefghijkl";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobThatIgnoresUnknownFieldsNeedsItsColumnsAfterARestore(boolean restoresState) {
        TestJob job = startIgnoringJob();
        String backup = backUpTable();
        ClusterState state = TestNode.createState(job);
        changeSchema(
                job,
                schema -> schema.addColumn("note", Types.StringType.get())
                        .addColumn("address", "zip", Types.StringType.get()));
        restoreTable(backup);
        JobState restored = state.getJobsOrThrow(job.getName()).toBuilder()
                .clearVerifiedTerm()
                .build();
        JobState continued = restoresState ? restored : createSubmission(job);

        assertThat(runJob(job, continued).getFailure()).contains("lacks the columns address.zip, note,");

        // In this order, the columns get other ids.
        fixture.loadTable()
                .updateSchema()
                .addColumn("address", "zip", Types.StringType.get())
                .addColumn("note", Types.StringType.get())
                .commit();
        assertThat(runJob(job, continued).getFailure()).isEmpty();
    }

    @Test
    void columnsThatWereDroppedOrRenamedAreNotRequired() {
        TestJob job = startIgnoringJob();
        changeSchema(
                job,
                schema -> schema.addColumn("note", Types.StringType.get())
                        .addColumn("address", "zip", Types.StringType.get()));
        changeSchema(job, schema -> schema.deleteColumn("note").renameColumn("address", "origin"));
        changeSchema(job, schema -> schema.deleteColumn("origin"));

        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fieldsOfAReplacedStructAreNotRequiredOfItsSuccessor(boolean isRenamed) {
        TestJob job = startIgnoringJob();
        changeSchema(job, schema -> schema.addColumn("address", "zip", Types.StringType.get()));
        changeSchema(
                job,
                isRenamed
                        ? schema -> schema.renameColumn("address", "origin")
                        : schema -> schema.deleteColumn("address"));
        changeSchema(job, schema -> schema.addColumn("address", Types.StringType.get()));

        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @Test
    void columnThatWasAddedAgainSinceTheBackupIsRequired() {
        TestJob job = startIgnoringJob();
        changeSchema(job, schema -> schema.addColumn("note", Types.StringType.get()));
        changeSchema(job, schema -> schema.deleteColumn("note"));
        String backup = backUpTable();
        changeSchema(job, schema -> schema.addColumn("note", Types.StringType.get()));

        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).contains("lacks the columns note,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void typeThatAColumnGotSinceTheBackupIsRequired(boolean isReplaced) {
        TestJob job = startIgnoringJob();
        changeSchema(job, schema -> schema.addColumn("rate", Types.FloatType.get()));
        String backup = backUpTable();
        if (isReplaced) {
            changeSchema(job, schema -> schema.deleteColumn("rate").addColumn("rate", Types.DoubleType.get()));
        } else {
            changeSchema(job, schema -> schema.updateColumn("rate", Types.DoubleType.get()));
        }
        assertThat(submitJob(job).getFailure()).isEmpty();

        restoreTable(backup);
        assertThat(submitJob(job).getFailure()).contains("lacks the columns rate (double),");

        fixture.loadTable()
                .updateSchema()
                .updateColumn("rate", Types.DoubleType.get())
                .commit();
        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @Test
    void typeThatAColumnGotSinceTheBackupIsRequiredUnderTheDefaultPolicy() {
        TestJob job = fixture.startJob(committer, TestJob.createSpec("parcels"));
        changeSchema(job, schema -> schema.addColumn("rate", Types.FloatType.get()));
        String backup = backUpTable();
        changeSchema(job, schema -> schema.updateColumn("rate", Types.DoubleType.get()));
        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).contains("lacks the columns rate (double),");
    }

    @Test
    void lostColumnIsNotRequiredUnderTheDefaultPolicy() {
        TestJob job = fixture.startJob(committer, TestJob.createSpec("parcels"));
        String backup = backUpTable();
        changeSchema(job, schema -> schema.addColumn("rate", Types.FloatType.get()));
        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @Test
    void jobUnderAnotherNameNeedsTheLostColumns() {
        TestJob job = startIgnoringJob();
        String backup = backUpTable();
        changeSchema(job, schema -> schema.addColumn("note", Types.StringType.get()));
        restoreTable(backup);

        assertThat(submitUnderName(job, "renamed").getFailure()).contains("lacks the columns note,");
    }

    @ParameterizedTest
    @CsvSource({"false, '', false", "true, '', true", "true, 6, true", "true, 3, false"})
    void jobUnderAnotherNameStopsBelowALostTruncation(boolean restores, String entry, boolean fails) {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "6");
        committer.commitEpoch(job);
        if (restores) {
            restoreTable(backup);
        }

        setAcceptedTruncation(job, entry);

        assertThat(submitUnderName(job, "renamed").getFailure())
                .matches(fails ? ".*set accept_truncation: \\{t-0: 3} .*" : "");
    }

    @Test
    void topicThatReturnsByAnUpdateStopsBelowALostTruncation() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "6");
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "");
        restoreTable(backup);
        JobState.Builder submission = createSubmission(job).toBuilder();
        submission.getSpecBuilder().getSourceBuilder().setOptionsJson("{\"topic\": \"u\"}");

        try (TestNode node = startNode(job, submission.build())) {
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
            node.updateJob(job.getState().getSpec());

            assertThat(waitForDecision(node, job.getName()).getFailure()).contains("set accept_truncation: {t-0: 3}");
        }
    }

    @Test
    void onlyTheLastTypeOfAColumnIsRequired() {
        TestJob job = startIgnoringJob();
        String backup = backUpTable();
        changeSchema(job, schema -> schema.addColumn("other", Types.LongType.get()));
        changeSchema(job, schema -> schema.addColumn("rate", Types.StringType.get()));
        changeSchema(job, schema -> schema.deleteColumn("rate").addColumn("rate", Types.DoubleType.get()));
        restoreTable(backup);

        fixture.loadTable()
                .updateSchema()
                .addColumn("rate", Types.DoubleType.get())
                .addColumn("other", Types.LongType.get())
                .commit();

        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, '', false", "true, '', true", "true, 6, true", "true, 2, true", "true, 3, false"})
    void jobStopsBelowAnAcceptedTruncationUnlessItsEntryHasTheRestoredOffset(
            boolean restores, String entry, boolean fails) {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "6");
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "");
        committer.commitEpoch(job);
        if (restores) {
            restoreTable(backup);
        }

        setAcceptedTruncation(job, entry);

        assertThat(submitJob(job).getFailure()).matches(fails ? ".*set accept_truncation: \\{t-0: 3} .*" : "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationOfAJobWithoutAWatermarkCountsUnlessThatWasRemoved(boolean restores) {
        startKafkaJob("other");
        String backup = backUpTable();
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "3");
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "");

        if (restores) {
            restoreTable(backup);
        } else {
            fixture.loadTable()
                    .updateProperties()
                    .remove("epochsink.watermark.parcels")
                    .commit();
        }

        assertThat(submitJob(job).getFailure()).matches(restores ? ".*set accept_truncation: \\{t-0: 0} .*" : "");
    }

    @ParameterizedTest
    @CsvSource({"timestamp_unit, true", "timestamp_unit, false", "source.mapping.amount, true"})
    void jobStopsBelowAChangeOfItsDecodingUntilThatIsDeleted(String key, boolean changesByUpdate) {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backupBeforeRecords = backUpTable();
        committer.commitEpoch(job);
        String backupBeforeChange = backUpTable();
        try (TestNode node = startNode(job, createSubmission(job))) {
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
            job.changeState(state -> {
                if (key.equals("timestamp_unit")) {
                    state.getSpecBuilder().setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS);
                } else {
                    state.getSpecBuilder()
                            .getSourceBuilder()
                            .setOptionsJson("{\"topic\": \"t\", \"mapping\": {\"amount\": \"value.price\"}}");
                }
            });
            if (changesByUpdate) {
                node.updateJob(job.getState().getSpec());
                assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
            }
        }
        if (!changesByUpdate) {
            assertThat(submitJob(job).getFailure()).isEmpty();
        }
        committer.commitEpoch(job);

        restoreTable(backupBeforeChange);
        assertThat(submitJob(job).getFailure()).isEmpty();
        restoreTable(backupBeforeRecords);
        String failure = submitJob(job).getFailure();
        assertThat(failure).contains("has 6 records", key + " changed after 12 records");

        fixture.storage.deleteObjects(List.of(failure.substring(failure.indexOf('(') + 1, failure.indexOf(')'))));
        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @Test
    void restoredStateStopsAJobUntilItsUpdateIsRepeated() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        JobState.Builder restored = submitJob(job).toBuilder().clearVerifiedTerm();
        job.changeState(state -> state.getSpecBuilder().setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS));
        assertThat(submitJob(job).getFailure()).isEmpty();
        committer.commitEpoch(job);

        assertThat(runJob(job, restored.build()).getFailure()).contains("other values of timestamp_unit");
        assertThat(runJob(job, restored.setSpec(job.getState().getSpec()).build())
                        .getFailure())
                .isEmpty();
    }

    @Test
    void restoreOfTableAndStateToJustBeforeAnUpdateStopsTheJob() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        JobState restored = submitJob(job).toBuilder().clearVerifiedTerm().build();
        String backup = backUpTable();
        try (TestNode node = startNode(job, restored)) {
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
            // Each update starts a term, and the restored cluster has fewer when it repeats the last one.
            assertThat(updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_MICROSECONDS)
                            .getFailure())
                    .isEmpty();
            assertThat(updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_MILLISECONDS)
                            .getFailure())
                    .isEmpty();
            assertThat(updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_SECONDS)
                            .getFailure())
                    .isEmpty();
        }
        committer.commitEpoch(job);
        restoreTable(backup);

        try (TestNode node = startNode(job, restored)) {
            assertThat(waitForDecision(node, job.getName()).getFailure()).contains("other values of timestamp_unit");

            updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_SECONDS);
            node.alterJob(job, AlterJob.newBuilder().setPaused(false));
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
            assertThat(updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_MILLISECONDS)
                            .getFailure())
                    .isEmpty();
        }
    }

    @Test
    void restoreOfTableAndStateToBeforeAResubmissionWithAnotherUnitStopsTheJob() {
        TestJob job = startKafkaJob("parcels");
        JobState restored = submitJob(job).toBuilder().clearVerifiedTerm().build();
        String backup = backUpTable();
        job.changeState(state -> state.getSpecBuilder().setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS));
        JobState.Builder submission = createSubmission(job).toBuilder();
        submission.getOwnerBuilder().setTerm(restored.getOwner().getTerm() + 2);
        assertThat(runJob(job, submission.build()).getFailure()).isEmpty();

        restoreTable(backup);

        assertThat(runJob(job, restored).getFailure()).contains("other values of timestamp_unit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstUpdateAfterAnUpgradeIsRecordedAsAChange(boolean isFailed) {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        JobState.Builder upgraded = createUpgradedJob(job).toBuilder();

        try (TestNode node = startNode(
                job, upgraded.setFailure(isFailed ? "A record is bad" : "").build())) {
            updateUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_SECONDS);
            node.alterJob(job, AlterJob.newBuilder().setPaused(false));
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
        }
        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).contains("timestamp_unit changed after 12 records");
    }

    @Test
    void restoreBeforeAnUpdateWithoutABaselineStopsTheJob() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        job.changeState(state -> state.getSpecBuilder().setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS));
        assertThat(resumeJob(job).getFailure()).isEmpty();
        restoreTable(backup);

        String failure = submitJob(job).getFailure();

        KnownIssue.expectFailure(
                "The catalog is restored to before an update of a job's time units",
                () -> assertThat(failure).contains("timestamp_unit changed"));
    }

    @Test
    void firstUpdateAfterAnUpgradeWaitsForTheBaselineAndEpochsDoNot() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();

        try (var denial =
                        fixture.simulator.addFault(Fault.error(Target.PUT, 403).forSubstring("/decodings/parcels/0-"));
                TestNode node = startNode(job, createUpgradedJob(job))) {
            node.saveEpochs(job, job.prepareEpoch());
            replaceUnit(node, job, TimestampUnit.TIMESTAMP_UNIT_SECONDS);
            TableFixture.waitUntil(
                    "the status names the upload",
                    () -> node.getTableStatus().getBlockedBy().contains("store the decoding of job parcels"));
            denial.close();
            assertThat(waitForDecision(node, job.getName()).getFailure()).isEmpty();
        }
        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).contains("timestamp_unit changed after 12 records");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateThatPrecedesTheRecordOfACheckIsCheckedToo(boolean isAdopted) {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        String backup = backUpTable();
        committer.commitEpoch(job);
        JobState initial =
                isAdopted ? submitJob(job).toBuilder().clearVerifiedTerm().build() : createSubmission(job);
        job.changeState(state -> state.getSpecBuilder().setTimestampUnit(TimestampUnit.TIMESTAMP_UNIT_SECONDS));
        LogRecord update = ClusterTransitions.newRecord()
                .setCommand(Commands.beginCommand(TestNode.createState(job), "update").toBuilder()
                        .setSubject(Commands.formatJobSubject(job.getName())))
                .setAlterJob(AlterJob.newBuilder()
                        .setJob(job.getName())
                        .setReplaceSpec(ReplaceSpec.newBuilder()
                                .setExpected(initial.getSpec())
                                .setSpec(job.getState().getSpec())))
                .build();

        try (TestNode node = startNodeWithHeldLoad(
                job,
                initial,
                held -> held.insertRecordBefore(
                        record -> record.getCommitterRecord().getUpdatesList().stream()
                                .anyMatch(change -> isAdopted ? change.hasVerifyTerm() : change.hasAdoptWatermark()),
                        update))) {
            JobState checked = waitForDecision(node, job.getName());
            assertThat(checked.getFailure()).isEmpty();
            assertThat(checked.getSpec()).isEqualTo(job.getState().getSpec());
        }
        // Without the record of the update, the next check would store the change with its own record count.
        restoreTable(backup);

        assertThat(submitJob(job).getFailure()).contains("timestamp_unit changed after 12 records");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"topic\": \"u\"}", "{}"})
    void deniedTruncationStopsNoJobWithoutItsTopic(String optionsJson) {
        TestJob job = startJobWithTruncation();
        job.changeState(state -> state.getSpecBuilder().getSourceBuilder().setOptionsJson(optionsJson));
        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/requirements/parcels/"));

        assertThat(submitUnderName(job, "other").getFailure()).isEmpty();
    }

    @Test
    void deniedPositionOfAThirdJobIsNotNeededToPassATruncation() {
        TestJob third = fixture.startJob(committer, TestJob.createSpec("third"));
        committer.commitEpoch(third);
        TestJob job = startJobWithTruncation();
        fixture.simulator.addFault(
                Fault.error(Target.GET, 403).forSubstring(third.getState().getUuid()));
        replaceCommitter();
        JobSpec successor =
                job.getState().getSpec().toBuilder().setName("successor").build();

        assertThat(committer.store().readRequirements(committer.loadTable(), successor))
                .succeedsWithin(TableFixture.TIMEOUT);
    }

    @Test
    void deniedRequirementOfASchemaInTheMetadataStopsNoJob() {
        TestJob job = startIgnoringJob();
        changeSchema(job, schema -> schema.addColumn("note", Types.StringType.get()));
        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/requirements/"));

        assertThat(submitJob(job).getFailure()).isEmpty();
    }

    @Test
    void deniedRequirementOfALostSchemaMakesTheJobWait() {
        TestJob job = startIgnoringJob();
        String backup = backUpTable();
        changeSchema(job, schema -> schema.addColumn("note", Types.StringType.get()));
        restoreTable(backup);

        try (var denial =
                        fixture.simulator.addFault(Fault.error(Target.GET, 403).forSubstring("/requirements/"));
                TestNode node = startNode(job, createSubmission(job))) {
            TableFixture.waitUntil(
                    "the status names the read",
                    () -> node.getTableStatus().getBlockedBy().contains("read the requirements of job parcels"));
            denial.close();
            assertThat(waitForDecision(node, job.getName()).getFailure()).contains("lacks the columns note,");
        }
    }

    @Test
    void acceptedEpochsAreNoSavedInput() {
        TestJob second = replaceRolledBackJob(startKafkaJob("first"));

        assertThat(fixture.warehouse.readPositions(TableFixture.TABLE, Set.of()).join())
                .containsOnlyKeys("second");
        assertTableHolds(second);
    }

    @Test
    void rolledBackJobStopsIfItsSuccessorHasPassedIt() {
        TestJob first = startKafkaJob("first");
        committer.commitEpoch(replaceRolledBackJob(first));

        assertThat(submitJob(first).getFailure()).contains("job second has taken over");
    }

    @Test
    void rolledBackJobThatContinuesStopsItsSuccessor() {
        TestJob first = startKafkaJob("first");
        TestJob second = replaceRolledBackJob(first);

        JobState adopted = submitJob(first);
        assertThat(adopted.getFailure()).isEmpty();
        first.changeState(state -> state.clearSlices().addAllSlices(adopted.getSlicesList()));
        committer.commitEpoch(first);

        assertThat(submitJob(second).getFailure()).contains("job first has taken over at offset 3");
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void jobThatIsResumedAfterAnUndoneRollbackStopsItsPredecessor() {
        TestJob first = startKafkaJob("first");
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(first);
        long headId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        TestJob second = startKafkaJob("second");
        committer.commitEpoch(second);
        fixture.loadTable().manageSnapshots().setCurrentSnapshot(headId).commit();
        assertThat(committer.acceptRollback(headId)).isEmpty();
        second.changeState(state -> state.addSlices(
                Slice.newBuilder().setName("t-2").setIdentity(TOPIC_ID).setStartOffset(7)));

        JobState resumed = resumeJob(second);
        second.changeState(state ->
                state.clearSlices().addAllSlices(resumed.getSlicesList().subList(0, 2)));
        committer.commitEpoch(second);

        assertThat(submitJob(first).getFailure()).contains("job second has taken over at offset 3");
        assertThat(resumed.getSlicesList()).extracting(Slice::getStartOffset).containsExactly(3L, 3L, 7L);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void epochsThatReturnAfterTheStartOffsetsHaveMovedAreSavedInput() {
        TestJob first = startKafkaJob("first");
        undoRollbackOfSuccessor(first);

        assertThat(submitJob(first).getFailure()).contains("job second has taken over at offset 0");
        assertThat(readSavedSlices("second")).extracting(Slice::getStartOffset).containsExactly(0L, 0L);
    }

    @Test
    void returnedEpochsWithoutTheirLedgerEntryAreSavedInput() {
        TestJob first = startKafkaJob("first");
        fixture.storage.deleteObjects(List.of(undoRollbackOfSuccessor(first)));

        String failure = submitJob(first).getFailure();

        KnownIssue.expectFailure(
                "A rollback of all epochs of a job is undone",
                () -> assertThat(failure).contains("job second has taken over"));
    }

    /** Returns the location of the ledger entry of the last epoch that has returned. */
    private String undoRollbackOfSuccessor(TestJob first) {
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(first);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        TestJob second = startKafkaJob("second");
        committer.commitEpochs(second, 2);
        String entryLocation = Ledger.getEntryLocation(
                TestNode.createState(second).getJobsOrThrow("second").getCommitted());
        long headId = committer.loadTable().getHeadSnapshotId();
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        assertThat(committer.acceptRollback(targetId)).isEmpty();
        JobState adopted = submitJob(second);
        second.changeState(state -> state.clearSlices().addAllSlices(adopted.getSlicesList()));
        committer.commitBatch(second.toBatch(second.prepareEmptyEpoch()));
        assertThat(readSavedSlices("second")).extracting(Slice::getStartOffset).containsExactly(6L, 6L);

        fixture.loadTable().manageSnapshots().setCurrentSnapshot(headId).commit();
        assertThat(committer.acceptRollback(headId)).isEmpty();
        return entryLocation;
    }

    @Test
    void resumedJobKeepsItsStartOffsetsUnlessAnotherJobHasItsLostRecords() {
        TestJob job = startKafkaJob("first");
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(job);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        assertThat(committer.acceptRollback(targetId)).isEmpty();

        assertThat(resumeJob(job).getSlicesList())
                .extracting(Slice::getStartOffset)
                .containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"true, '', true", "true, application, false", "false, '', false"})
    void applicationNeedsAConfirmationIfItsLedgerMayBeOfAGenerator(
            boolean hasGeneratorColumns, String confirmedType, boolean fails) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        UpdateSchema schema = fixture.loadTable().updateSchema();
        EventModel.COLUMNS.stream()
                .skip(hasGeneratorColumns ? 0 : 1)
                .forEach(column -> schema.addColumn(column.getName(), Types.fromPrimitiveString(column.getType())));
        schema.commit();
        fixture.loadTable()
                .updateProperties()
                .set("epochsink.source-type.parcels", confirmedType)
                .commit();

        job.changeState(state -> state.getSpecBuilder().getSourceBuilder().setType("application"));

        assertThat(submitJob(job).getFailure())
                .matches(fails ? ".*epochsink.source-type.parcels to application.*" : "");
    }

    /** Rolls back an epoch of {@code first}, saves the same offsets by a second job, and accepts the rollback. */
    private TestJob replaceRolledBackJob(TestJob first) {
        long targetId = committer.loadTable().getHeadSnapshotId();
        committer.commitEpoch(first);
        fixture.loadTable().manageSnapshots().rollbackTo(targetId).commit();
        TestJob second = startKafkaJob("second");
        committer.commitEpoch(second);
        assertThat(committer.acceptRollback(targetId)).isEmpty();
        return second;
    }

    private TestJob startIgnoringJob() {
        TestJob job = fixture.startJob(
                committer,
                TestJob.createSpec("parcels").toBuilder()
                        .setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_IGNORE)
                        .setMaxSnapshotsPerRequest(1)
                        .build());
        changeSchema(
                job,
                schema -> schema.addColumn(
                        "address", Types.StructType.of(Types.NestedField.optional(1, "city", Types.StringType.get()))));
        return job;
    }

    /** Also commits an epoch under the new schema. */
    private void changeSchema(TestJob job, Consumer<UpdateSchema> change) {
        UpdateSchema update = fixture.loadTable().updateSchema();
        change.accept(update);
        update.commit();
        job.updateLayout(committer.loadTable());
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));
    }

    private TestJob startKafkaJob(String name) {
        TestJob job = fixture.startJob(
                committer,
                TestJob.createSpec(name).toBuilder()
                        .clearFixedSliceCount()
                        .setWriterCount(1)
                        .setMinWriterCount(1)
                        .setEpochIntervalMs(1_000)
                        .setMaxSnapshotsPerRequest(1)
                        .build());
        setAcceptedTruncation(job, "");
        for (String slice : List.of("t-0", "t-1")) {
            job.changeState(
                    state -> state.addSlices(Slice.newBuilder().setName(slice).setIdentity(TOPIC_ID)));
        }
        return job;
    }

    private TestJob startJobWithTruncation() {
        TestJob job = startKafkaJob("parcels");
        committer.commitEpoch(job);
        setAcceptedTruncation(job, "3");
        committer.commitEpoch(job);
        return job;
    }

    private static void replaceUnit(TestNode node, TestJob job, TimestampUnit unit) {
        job.changeState(state -> state.getSpecBuilder().setTimestampUnit(unit));
        ReplaceSpec.Builder change = ReplaceSpec.newBuilder()
                .setExpected(node.getState().getJobsOrThrow(job.getName()).getSpec())
                .setSpec(job.getState().getSpec());
        node.alterJob(job, AlterJob.newBuilder().setReplaceSpec(change));
    }

    private static JobState updateUnit(TestNode node, TestJob job, TimestampUnit unit) {
        replaceUnit(node, job, unit);
        JobState decided = waitForDecision(node, job.getName());
        assertThat(decided.getSpec().getTimestampUnit()).isEqualTo(unit);
        return decided;
    }

    private static void setAcceptedTruncation(TestJob job, String offset) {
        String entry = offset.isEmpty() ? "" : ", \"accept_truncation\": {\"t-0\": " + offset + "}";
        job.changeState(state -> state.getSpecBuilder()
                .setSource(SourceSpec.newBuilder().setType("kafka").setOptionsJson("{\"topic\": \"t\"" + entry + "}")));
    }

    private JobState submitJob(TestJob job) {
        return runJob(job, createSubmission(job));
    }

    /** Returns the slices with which a new job's are compared. */
    private List<Slice> readSavedSlices(String job) {
        return fixture.warehouse
                .readPositions(TableFixture.TABLE, Set.of())
                .join()
                .get(job)
                .slices();
    }

    private JobState resumeJob(TestJob job) {
        JobState state = TestNode.createState(job).getJobsOrThrow(job.getName());
        JobState resumed = runJob(job, state.toBuilder().clearVerifiedTerm().build());
        assertThat(resumed.getFailure()).isEmpty();
        return resumed;
    }

    private static JobState createSubmission(TestJob job) {
        return JobState.newBuilder()
                .setSpec(job.getState().getSpec())
                .setUuid(UUID.randomUUID().toString())
                .setOwner(
                        TestNode.createState(job).getJobsOrThrow(job.getName()).getOwner())
                .build();
    }

    private static JobState createUpgradedJob(TestJob job) {
        return TestNode.createState(job).getJobsOrThrow(job.getName()).toBuilder()
                .clearSpecTerm()
                .build();
    }

    private JobState submitUnderName(TestJob job, String name) {
        JobState.Builder submission = createSubmission(job).toBuilder();
        submission.getSpecBuilder().setName(name);
        return runJob(job, submission.build());
    }

    private JobState runJob(TestJob job, JobState initial) {
        try (TestNode node = startNode(job, initial)) {
            return waitForDecision(node, initial.getSpec().getName());
        }
    }

    /** Starts a committer whose only job is {@code initial}. */
    private TestNode startNode(TestJob job, JobState initial) {
        return new TestNode(
                fixture,
                TestNode.createState(job).toBuilder()
                        .setLastTerm(Math.max(2, initial.getOwner().getTerm()))
                        .clearJobs()
                        .putJobs(initial.getSpec().getName(), initial)
                        .build());
    }

    /** The committer loads the table only after {@code setUp} has returned. */
    private TestNode startNodeWithHeldLoad(TestJob job, JobState initial, Consumer<TestNode> setUp) {
        try (var unused = fixture.simulator.addFault(Fault.hold(Target.TABLE_LOAD))) {
            TestNode node = startNode(job, initial);
            setUp.accept(node);
            return node;
        }
    }

    /** Waits until the job has failed or may start a round, and returns its state. */
    private static JobState waitForDecision(TestNode node, String job) {
        TableFixture.waitUntil("the job is failed or verified", () -> {
            JobState current = node.getState().getJobsOrThrow(job);
            return !current.getFailure().isEmpty()
                    || (current.getAdopted()
                            && current.getVerifiedTerm() == current.getOwner().getTerm());
        });
        return node.getState().getJobsOrThrow(job);
    }

    private String backUpTable() {
        return SequencedTableTest.getMetadata(fixture.loadTable()).metadataFileLocation();
    }

    private void restoreTable(String metadataLocation) {
        TableIdentifier identifier = TableIdentifier.parse(TableFixture.TABLE);
        fixture.externalCatalog.dropTable(identifier, false);
        fixture.externalCatalog.registerTable(identifier, metadataLocation);
    }
}
