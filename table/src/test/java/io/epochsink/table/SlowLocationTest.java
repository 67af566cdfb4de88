package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.parquet.ColumnBatch;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.parquet.RowBlockCodec;
import io.epochsink.protocol.v1.PartitionValue;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first request for some objects of an epoch hangs until the epoch is committed and audited. */
class SlowLocationTest extends SimulatedTableTest {
    private static final long INLINE_ID = 2;

    @ParameterizedTest
    @CsvSource({".parquet, 1", ".avro, 2", ".pb.gz, 1", "/lists-, 1"})
    void tableReferencesOnlyTheCopiesThatWereStored(String substring, int heldCount) {
        TestJob job = startJob();
        committer.commitEpoch(job);
        CompletedEpoch epoch = addInlineRow(job.stageEpoch(3, true));
        TableSimClient.FaultHandle hold = fixture.simulator.addFault(
                Fault.hold(Target.PUT).forSubstring(substring).withMaxCount(heldCount));

        PreparedEpoch prepared = job.prepareEpoch(epoch);
        CommitIntent.JobEpochs epochs = job.toJobEpochs(prepared);
        assertThat(committer.findMissingFile(epochs)).isEmpty();
        committer.commitBatch(job.toBatch(prepared));
        publishDeadLetters(job);

        assertThat(hold.getTriggerCount()).isEqualTo(heldCount);
        assertThat(fixture.auditTable()).isEmpty();
        String root = fixture.loadTable().location().replaceFirst("(s3://[^/]+/).*", "$1");
        List<String> earlierObjects = fixture.listObjects(root);
        hold.close();
        List<String> orphans = new ArrayList<>();
        TableFixture.waitUntil("the held requests have stored new objects", () -> {
            orphans.clear();
            orphans.addAll(fixture.listObjects(root));
            orphans.removeAll(earlierObjects);
            return orphans.size() >= heldCount;
        });
        Ledger ledger = Ledger.openAt(fixture.storage, Ledger.getEntryLocation(prepared.getCheckpoint()));
        // Orphan removal and ledger trimming go by the name.
        assertThat(orphans)
                .allMatch(location -> ledger.parseEpoch(location).isPresent()
                        || TableLocations.parseFileName(location).isPresent());
        assertThat(fixture.auditTable()).isEmpty();

        fixture.storage.deleteObjects(orphans);
        assertThat(committer.findMissingFile(epochs)).isEmpty();
        committer.commitEpoch(job);
        assertTableHolds(job, INLINE_ID);
    }

    @Test
    void epochIsPreparedWhileItsLedgerDirectoryIsSlow() throws Exception {
        TestJob job = startJob();
        committer.commitEpoch(job);
        String directory = Ledger.openAt(fixture.storage, Ledger.getEntryLocation(job.getCheckpoint()))
                .getDirectory();
        CompletedEpoch epoch = job.stageEpoch(3, false);
        CompletableFuture<PreparedEpoch> prepared;

        try (var hold = fixture.simulator.addFault(
                Fault.hold(Target.PUT).forSubstring(directory.replaceFirst("s3://[^/]+/", "")))) {
            prepared = fixture.warehouse.writeEpoch(epoch);
            hold.waitUntilTriggered(2, TableFixture.TIMEOUT);

            KnownIssue.expectFailure(
                    "The storage partition of a job's ledger directory is slow",
                    () -> assertThat(prepared).succeedsWithin(Duration.ofSeconds(1)));
        }

        assertThat(prepared).succeedsWithin(TableFixture.TIMEOUT);
    }

    private void publishDeadLetters(TestJob job) {
        TestCommitter publisher =
                new TestCommitter(fixture.warehouse.openTable(DeadLetterTable.getTableName(TableFixture.TABLE)));
        publisher.commitBatch(new CommitIntent.DeadLetters(List.of(
                DeadLetterBacklog.compareTables(job.getName(), committer.loadWatermark(job), publisher.loadTable())
                        .orElseThrow())));
        publisher.store().close();
    }

    /** Adds a row to the first report, which has the even ids. */
    private CompletedEpoch addInlineRow(CompletedEpoch epoch) {
        ColumnBatch row = new ColumnBatch(new ParquetLayout(fixture.loadTable().schema(), Map.of()));
        row.getColumn(0).writeLong(0, INLINE_ID);
        row.getColumn(1).writeInt(0, 0);
        row.commitRow(0);
        Report.Builder report = epoch.reports().get(0).toBuilder()
                .addInlineRows(RowBlockCodec.encodeBlocks(row.drainBlocks())
                        .addPartition(PartitionValue.newBuilder()
                                .setValue(ByteString.copyFrom(Conversions.toByteBuffer(Types.IntegerType.get(), 0)))));
        report.getRangesBuilder(0)
                .setEndOffset(report.getRanges(0).getEndOffset() + 1)
                .setRecordCount(report.getRanges(0).getRecordCount() + 1);
        return new CompletedEpoch(
                epoch.job(),
                epoch.previous(),
                epoch.checkpoint().toBuilder()
                        .setTotalRowCount(epoch.checkpoint().getTotalRowCount() + 1)
                        .setEndOffsets(0, report.getRanges(0).getEndOffset())
                        .build(),
                epoch.closedAtUnixMillis(),
                List.of(report.build(), epoch.reports().get(1)));
    }
}
