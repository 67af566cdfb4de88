package io.epochsink.table.audit;

import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.ledger.ReplayIndex;
import io.epochsink.table.ledger.ReplayLedger;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.table.metadata.JobWatermark;
import java.util.List;

/** Checks one job's replay ledger against its watermarks. */
final class ReplayAuditor {
    /** The job's dead letters at {@code offsets} are rows of the table. Rollbacks have removed {@code rolledBackRowCount} rows, and {@code missingCount} of their dead letters were not replayed again. */
    record Result(ReplayedOffsets offsets, long rolledBackRowCount, long missingCount, long uncertainCount) {}

    private ReplayAuditor() {}

    static Result auditReplays(ObjectStorage storage, LoadedTable table, String job, JobWatermark watermark) {
        ReplayLedger ledger = new ReplayLedger(storage);
        ReplayLedger.History history = ledger.readHistory(table.getHistory(), job, watermark.jobUuid());
        long totalRowCount = 0;
        long liveRowCount = 0;
        for (ReplayLedger.Batch batch : Lists.reverse(history.batches())) {
            long rowCount = batch.header().rowCount();
            long offsetCount = batch.header().offsetCount();
            totalRowCount += rowCount;
            liveRowCount += batch.isRolledBack() ? 0 : rowCount;
            if (rowCount != offsetCount || totalRowCount != batch.watermark().rowCount()) {
                throw new DiscrepancyException(
                        "job %s, replay batch %d: it has %d rows for %d offsets, and a total of %d rows, expected %d"
                                .formatted(
                                        job,
                                        batch.watermark().batch(),
                                        rowCount,
                                        offsetCount,
                                        batch.watermark().rowCount(),
                                        totalRowCount));
            }
        }
        ReplayIndex index = new ReplayIndex(ledger, history, OffsetPartition.ALL);
        long replayedCount = index.getOffsets().countOffsets();
        if (liveRowCount > replayedCount) {
            throw new DiscrepancyException(
                    "job %s: %d dead letters were replayed twice".formatted(job, liveRowCount - replayedCount));
        }
        if (replayedCount > watermark.deadLetterCount()) {
            throw new DiscrepancyException(
                    "job %s: %d dead letters were replayed, but its epochs have only %d; the others are of an earlier job or table, and may be in this one twice"
                            .formatted(job, replayedCount, watermark.deadLetterCount()));
        }
        ReplayedOffsets rolledBackOffsets = new ReplayedOffsets();
        history.batches().stream()
                .filter(ReplayLedger.Batch::isRolledBack)
                .flatMap(batch -> ledger.readSlices(batch).stream())
                .forEach(slice -> rolledBackOffsets.addSlice(slice, OffsetPartition.ALL));
        return new Result(
                index.getOffsets(),
                totalRowCount - liveRowCount,
                index.getOffsets().countMissingOffsets(rolledBackOffsets),
                index.getUncertainOffsets().countOffsets());
    }

    /**
     * Release 0.2.0 reported a replay as saved if the catalog acknowledged its commit without applying it. Its list of offsets
     * remains, and names no job. {@code replayedOffsets} has an element for each job.
     */
    static void auditUncommittedReplays(
            ObjectStorage storage, LoadedTable table, List<ReplayedOffsets> replayedOffsets) {
        ReplayLedger ledger = new ReplayLedger(storage);
        for (String location : ledger.listOffsetLists(table.getLocations())) {
            ReplayedOffsets offsets = ledger.readOffsetList(location);
            if (replayedOffsets.stream().noneMatch(replayed -> replayed.containsAll(offsets))) {
                throw new DiscrepancyException(
                        "a replay by release 0.2.0 was never committed, although it may have reported its rows as saved. Run job replay-dead-letters again; if those dead letters no longer exist, delete "
                                + location);
            }
        }
    }
}
