package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.reflect.Reflection;
import io.epochsink.knownissues.KnownIssue;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/** Another client's commit loses to ours. */
class ExternalCommitTest extends MaintainedTableTest {
    @Test
    void pausesFromTheThirdAttemptUntilTheCommitHasLanded() {
        TestJob job = startJob();
        List<Boolean> earlyPauses = new ArrayList<>();

        appendExternalRow(-1, attemptNumber -> {
            if (attemptNumber < 3) {
                committer.commitEpoch(job);
                earlyPauses.add(getPlanners().isExternalCommitWaiting());
            } else {
                waitForPause(true);
            }
        });
        committer.loadTable();

        assertThat(earlyPauses).containsExactly(false, false);
        assertThat(getPlanners().isExternalCommitWaiting()).isFalse();
        committer.commitEpoch(job);
        assertTableHolds(job, -1L);
    }

    @Test
    void pauseForAClientThatHasDiedEndsAndIsNotRepeated() {
        TestJob job = startJob("epochsink.external-commits.max-pause-ms", "50");
        for (int attemptNumber = 1; attemptNumber <= 3; attemptNumber++) {
            fixture.storage.putObject(
                    "%s/metadata/snap-42-%d-uuid.avro"
                            .formatted(fixture.loadTable().location(), attemptNumber),
                    new byte[1]);
        }

        TableFixture.repeatUntil(
                "a pause has started", committer::loadTable, () -> getPlanners().getPauseCount() > 0);
        waitForPause(false);

        for (int epoch = 0; epoch < 20; epoch++) {
            committer.commitEpoch(job);
            assertThat(getPlanners().isExternalCommitWaiting()).isFalse();
        }
        assertThat(getPlanners().getPauseCount()).isEqualTo(1);
    }

    /** The statement of an engine with serializable isolation, for a key that is within the bounds of the epoch's file, and not in it. */
    @Test
    void correctionByKeyLandsAfterAnEpoch() {
        TestJob job = startJob();
        committer.commitEpoch(job);
        Table table = fixture.loadTable();
        long startSnapshotId = table.currentSnapshot().snapshotId();
        committer.commitEpoch(job);
        long lastEvenId = fixture.readIds().stream()
                .filter(id -> id % 2 == 0)
                .max(Long::compare)
                .orElseThrow();
        OverwriteFiles correction = table.newOverwrite()
                .addFile(fixture.writeExternalFile(table, -1))
                .validateFromSnapshot(startSnapshotId)
                .conflictDetectionFilter(
                        Expressions.and(Expressions.equal("parity", 0), Expressions.equal("id", lastEvenId - 1)))
                .validateNoConflictingData();

        KnownIssue.expectFailure(
                "Spark's `DELETE` or `MERGE`",
                () -> assertThatCode(correction::commit).doesNotThrowAnyException());
    }

    private void waitForPause(boolean expected) {
        TableFixture.repeatUntil(
                "isExternalCommitWaiting is " + expected,
                committer::loadTable,
                () -> getPlanners().isExternalCommitWaiting() == expected);
    }

    /** Appends with Iceberg's own retries, and calls {@code beforeCall} with the number of each attempt. */
    private void appendExternalRow(long id, IntConsumer beforeCall) {
        Table table = fixture.loadTable();
        TableOperations operations = ((HasTableOperations) table).operations();
        AtomicInteger attemptCount = new AtomicInteger();
        TableOperations observed = Reflection.newProxy(TableOperations.class, (proxy, method, arguments) -> {
            if (method.getName().equals("commit")) {
                beforeCall.accept(attemptCount.incrementAndGet());
            }
            try {
                return method.invoke(operations, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        new BaseTable(observed, table.name())
                .newFastAppend()
                .appendFile(fixture.writeExternalFile(table, id))
                .commit();
    }
}
