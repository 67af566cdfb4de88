package io.epochsink.table;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Table;

/** One job's table and dead-letter table. It is in this package because the fixtures of the table module are package-private. */
public final class DeadLetterFixture implements AutoCloseable {
    public static final String JOB = "parcels";

    private final TableFixture fixture;
    private final TestCommitter committer;
    private final TestCommitter publisher;
    private TestJob job;

    public DeadLetterFixture(Path directory) throws IOException {
        fixture = new TableFixture(directory);
        committer = fixture.openCommitter();
        job = fixture.startJob(committer, TestJob.createSpec(JOB));
        publisher = new TestCommitter(fixture.warehouse.openTable(DeadLetterTable.getTableName(TableFixture.TABLE)));
    }

    /** Saves and publishes an epoch in which each of two writers has one dead letter of a random value. */
    public void saveDeadLetters() {
        committer.commitBatch(job.toBatch(job.prepareEpoch(job.stageEpoch(0, 1))));
        Optional<CommitIntent.JobDeadLetters> unpublished =
                DeadLetterBacklog.compareTables(JOB, loadWatermark(), publisher.loadTable());
        publisher.commitBatch(new CommitIntent.DeadLetters(List.of(unpublished.orElseThrow())));
    }

    public void saveEmptyEpoch() {
        committer.commitBatch(job.toBatch(job.prepareEmptyEpoch()));
    }

    /** Removes the job's watermark, and starts another job with its name. */
    public void restartJob() {
        fixture.loadTable()
                .updateProperties()
                .remove(JobWatermark.PROPERTY_PREFIX + JOB)
                .commit();
        job = fixture.startJob(committer, TestJob.createSpec(JOB));
    }

    /** Deletes every ledger entry before that of the job's watermark. */
    public void trimLedger() {
        Watermark watermark = loadWatermark();
        Ledger ledger = Ledger.openAt(fixture.storage, watermark.ledgerLocation());
        ledger.writeFloor(watermark.epoch());
        fixture.storage.deleteObjects(fixture.listObjects(ledger.getDirectory()).stream()
                .filter(location -> ledger.parseEpoch(location).orElse(Long.MAX_VALUE) < watermark.epoch())
                .toList());
    }

    public ObjectStorage getStorage() {
        return fixture.storage;
    }

    public Watermark loadWatermark() {
        return committer.loadWatermark(job);
    }

    public LoadedTable loadDeadLetterView() {
        return (LoadedTable) publisher.loadTable();
    }

    /** Returns the dead-letter table as another client sees it. */
    public Table loadDeadLetterTable() {
        return fixture.loadDeadLetterTable();
    }

    @Override
    public void close() throws IOException {
        publisher.store().close();
        fixture.close();
    }
}
