package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.SourceTimeEdit;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitRequest;
import java.time.Instant;
import org.apache.iceberg.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table-wide times. Epoch N of a {@link TestJob} has the source time N seconds, and is saved through N minutes. */
class TableSourceTimeTest extends SimulatedTableTest {
    private static final String KEY = "epochsink.table-source-time";

    private TestJob runningJob;
    private TestJob stoppedJob;

    @BeforeEach
    void startJobs() {
        runningJob = startJob();
        stoppedJob = fixture.startJob(committer, TestJob.createSpec("stopped"));
        committer.commitEpochs(stoppedJob, 2);
        committer.commitEpochs(runningJob, 4);
    }

    @Test
    void stoppedJobCountsAfterItsSnapshotsHaveExpired() {
        fixture.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        committer.commitEpoch(runningJob);
        assertSourceTime(2);

        committer.commitFence();
        assertSourceTime(2);
    }

    @Test
    void newJobRemovesTheValueAndThenLowersIt() {
        TestJob backfill = fixture.startJob(committer, TestJob.createSpec("backfill"));
        assertNoSourceTime();
        committer.commitEpoch(runningJob);
        assertNoSourceTime();

        committer.commitEpoch(backfill);
        assertSourceTime(1);
    }

    @Test
    void savedThroughTimeIsTheMinimumOverTheJobsThatAreNotRetired() {
        assertSavedThrough("1970-01-01T00:02:00Z");
        assertThat(fixture.loadTable().properties().get("epochsink.watermark." + runningJob.getName()))
                .contains("\"saved_through\":\"1970-01-01T00:04:00Z\"");
        retireStoppedJob();
        resetRunningJob(SourceTimeEdit.Reset.newBuilder());
        assertSavedThrough("1970-01-01T00:04:00Z");
        fixture.startJob(committer, TestJob.createSpec("backfill"));
        assertSavedThrough(null);
    }

    @Test
    void eachSnapshotOfAChainHasItsOwnValue() {
        committer.commitBatch(stoppedJob.toBatch(stoppedJob.prepareEpoch(), stoppedJob.prepareEpoch()));

        assertSourceTime(4);
        Table table = fixture.loadTable();
        assertThat(table.snapshot(table.currentSnapshot().parentId()).summary())
                .containsEntry(KEY, "1970-01-01T00:00:03Z");
    }

    @Test
    void retiredJobIsIgnoredUntilItIsSubmittedAgain() {
        retireStoppedJob();
        assertSourceTime(4);
        committer.commitEpoch(runningJob);
        assertSourceTime(5);

        fixture.startJob(committer, TestJob.createSpec("stopped"));
        assertSourceTime(2);
        committer.commitEpoch(runningJob);
        assertSourceTime(2);
        assertThat(fixture.auditTable()).isEmpty();
    }

    @Test
    void rolledBackJobHasNoSourceTime() {
        Table table = fixture.loadTable();
        table.manageSnapshots().rollbackTo(table.currentSnapshot().parentId()).commit();

        committer.commitEpoch(stoppedJob);

        assertNoSourceTime();
    }

    @Test
    void resetLowersOrRemovesTheTimeAndInvalidatesRequestsInFlight() {
        CommitRequest inFlight = committer.buildRequest(runningJob.toBatch(runningJob.prepareEpoch()));

        resetRunningJob(SourceTimeEdit.Reset.newBuilder().setSourceTimeMicros(1_000_000));

        assertThat(committer.sendRequest(inFlight)).isInstanceOf(CallOutcome.Conflict.class);
        assertSourceTime(1);

        resetRunningJob(SourceTimeEdit.Reset.newBuilder());

        assertNoSourceTime();
        assertThat(committer
                        .loadTable()
                        .getLayout(runningJob.getState().getSpec())
                        .getSourceTimeGeneration())
                .isEqualTo(2);
        assertThat(fixture.auditTable()).isEmpty();
    }

    private void retireStoppedJob() {
        applyEdit(stoppedJob, SourceTimeEdit.newBuilder().setRetire(SourceTimeEdit.Retire.getDefaultInstance()));
    }

    private void resetRunningJob(SourceTimeEdit.Reset.Builder reset) {
        applyEdit(runningJob, SourceTimeEdit.newBuilder().setReset(reset));
    }

    private void applyEdit(TestJob job, SourceTimeEdit.Builder edit) {
        committer.commitRequest(TableRequest.newBuilder()
                .setSourceTime(edit.setJob(job.getName()))
                .build());
    }

    private void assertSourceTime(long seconds) {
        Table table = fixture.loadTable();
        String expected = Instant.ofEpochSecond(seconds).toString();
        assertThat(table.properties()).containsEntry(KEY, expected);
        assertThat(table.currentSnapshot().summary()).containsEntry(KEY, expected);
    }

    private void assertNoSourceTime() {
        Table table = fixture.loadTable();
        assertThat(table.properties()).doesNotContainKey(KEY);
        assertThat(table.currentSnapshot().summary()).doesNotContainKey(KEY);
    }

    private void assertSavedThrough(@Nullable String expected) {
        Table table = fixture.loadTable();
        assertThat(table.properties().get("epochsink.table-saved-through")).isEqualTo(expected);
        assertThat(table.currentSnapshot().summary().get("epochsink.table-saved-through"))
                .isEqualTo(expected);
    }
}
