package io.epochsink.table.commit;

import static java.util.Objects.requireNonNull;

import io.epochsink.storage.DeadLetterTable;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.Prefetcher;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.MissingEpochs;
import io.epochsink.table.v1.LedgerEntry;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** Records in a request that an operator accepts {@code main} as it is. Methods block. */
record RollbackAcceptance(ObjectStorage storage) {
    private static final Prefetcher.Window JOB_WINDOW = new Prefetcher.Window(128, Long.MAX_VALUE);

    /** Throws {@link InvalidJobException} unless {@code base} may lack epochs, and {@code snapshotId} names its last rollback. */
    static void checkTarget(LoadedTable base, long snapshotId) {
        if (base.listMissingEpochs().isEmpty()) {
            throw new InvalidJobException("Table %s has no rollback to accept".formatted(base.getName()));
        }
        TableMetadata table = base.getMetadata();
        long targetId = base.getHistory().getRollbackTargetId();
        // Other clients may have committed since the job's failure named the target.
        boolean isTarget = snapshotId == targetId
                || snapshotId == base.getHeadSnapshotId()
                || (table.snapshot(targetId) != null
                        && SnapshotUtil.isAncestorOf(targetId, snapshotId, table::snapshot));
        if (!isTarget) {
            throw new InvalidJobException(
                    "The main branch of table %s was last moved to snapshot %d, not %d; check its rows, and repeat the command with that id"
                            .formatted(base.getName(), targetId, snapshotId));
        }
    }

    /** The first snapshot that {@code request} adds becomes the acceptance. */
    void addToRequest(RequestBuilder request) {
        LoadedTable base = request.getBase();
        if (base.isDeadLetterTable()) {
            request.setPublishedEpochs(base.getPublishedEpochs().computeSummary(JobWatermark::epoch));
        }
        // A rollback of a dead-letter table loses no epoch of a job.
        List<MissingEpochs> lostEpochs =
                DeadLetterTable.hasAllColumns(base.getMetadata().schema()) ? List.of() : countRowsOfAllJobs(base);
        request.acceptRollback(lostEpochs);
    }

    private List<MissingEpochs> countRowsOfAllJobs(LoadedTable base) {
        ExecutorService threads = ThreadPools.createElasticPool("count-lost-rows", JOB_WINDOW.maxCount());
        try {
            return new Prefetcher<>(
                            List.copyOf(base.listMissingEpochs()),
                            range -> 0,
                            range -> countRows(base, range),
                            JOB_WINDOW,
                            threads)
                    .takeAll();
        } finally {
            threads.shutdownNow();
        }
    }

    private MissingEpochs countRows(LoadedTable base, MissingEpochs range) {
        if (range.evidence() != MissingEpochs.Evidence.EXACT) {
            return range;
        }
        JobWatermark watermark = requireNonNull(base.getWatermarks().get(range.job()));
        if (range.firstEpoch() == 1) {
            return range.withRowCount(watermark.rowCount());
        }
        try {
            return range.withRowCount(watermark.rowCount()
                    - readCommittedEntry(watermark, range.firstEpoch() - 1).getTotalRowCount());
        } catch (InvalidJobException trimmedEntry) {
            return range;
        }
    }

    /** The committed entry of an epoch that is not trimmed exists, so only several attempts need the walk along the chain. */
    private LedgerEntry readCommittedEntry(JobWatermark watermark, long epoch) {
        Ledger ledger = Ledger.openAt(storage, watermark.ledger());
        List<LedgerEntry> attempts = ledger.readAttempts(epoch);
        // The floor is raised before entries are deleted, so it is read after them.
        return attempts.size() == 1 && epoch >= ledger.readFloor()
                ? attempts.get(0)
                : ledger.readEntry(ledger.findAncestor(
                        Ledger.createReference(watermark.epoch(), watermark.decodeDigest()), epoch));
    }
}
