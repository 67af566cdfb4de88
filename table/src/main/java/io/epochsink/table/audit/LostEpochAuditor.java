package io.epochsink.table.audit;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.TableClient;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.v1.LedgerEntry;
import java.time.Duration;
import java.util.List;

/** Finds the saved records that a restore of the catalog has removed. Their ledger entries stay in storage. */
final class LostEpochAuditor {
    /** Exceeds the uncommitted epochs that a job can have: twice the highest {@code max_snapshots_per_request}. */
    static final int MAX_UNCOMMITTED_EPOCH_COUNT = 160;

    private LostEpochAuditor() {}

    /** A load of the table may lack the commits of the last {@code maxLag}. */
    static void auditLaterEntries(
            ObjectStorage storage, TableClient client, String job, JobWatermark watermark, Duration maxLag) {
        if (watermark.epoch() == 0) {
            return;
        }
        Ledger ledger = Ledger.openAt(storage, watermark.ledger());
        List<LedgerEntry> last = ledger.readLastAttempts(watermark.epoch() + MAX_UNCOMMITTED_EPOCH_COUNT);
        if (last.isEmpty()) {
            return;
        }
        long savedEpoch = last.get(0).getEpoch() - MAX_UNCOMMITTED_EPOCH_COUNT;
        // A job that has continued after a restore leaves the lost entries beside its chain.
        long minMillis = ledger.readEntry(Ledger.createReference(watermark.epoch(), watermark.decodeDigest()))
                .getClosedAtUnixMs();
        long maxMillis = System.currentTimeMillis() - maxLag.toMillis();
        long lostCount = ledger.readAttempts(savedEpoch).stream()
                .mapToLong(entry -> entry.getTotalRowCount()
                        + entry.getTotalDeadLetterCount()
                        - watermark.rowCount()
                        - watermark.deadLetterCount())
                .min()
                .orElse(0);
        if (lostCount > 0
                && last.stream()
                        .allMatch(entry ->
                                entry.getClosedAtUnixMs() >= minMillis && entry.getClosedAtUnixMs() <= maxMillis)
                && client.loadTable() instanceof LoadedTable current
                && watermark.equals(current.getWatermarks().get(job))) {
            throw new DiscrepancyException(
                    "job %s: the table ends at epoch %d, and the job has saved at least %d more records up to epoch %d, as before a restore of the catalog; submit the job again"
                            .formatted(job, watermark.epoch(), lostCount, savedEpoch));
        }
    }
}
