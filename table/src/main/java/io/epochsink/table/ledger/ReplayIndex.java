package io.epochsink.table.ledger;

import com.google.common.collect.Iterables;
import io.epochsink.table.v1.ReplayedSlice;
import java.util.List;

/** The replayed offsets of one job that are in one partition. Methods that take a history block, and fail as those of {@link ReplayLedger}. */
public final class ReplayIndex {
    private static final ReplayLedger.History NO_REPLAYS = new ReplayLedger.History(List.of(), "", false);

    private final ReplayLedger ledger;
    private final OffsetPartition partition;
    private ReplayLedger.History history = NO_REPLAYS;
    private ReplayedOffsets offsets = new ReplayedOffsets();
    private ReplayedOffsets uncertainOffsets = new ReplayedOffsets();

    public ReplayIndex(ReplayLedger ledger, ReplayLedger.History history, OffsetPartition partition) {
        this.ledger = ledger;
        this.partition = partition;
        updateHistory(history);
    }

    /** Reads only the new batches of {@code next}, unless an earlier one has changed, for example by a rollback. */
    public void updateHistory(ReplayLedger.History next) {
        int addedCount = next.batches().size() - history.batches().size();
        if (addedCount < 0
                || !history.equals(new ReplayLedger.History(
                        next.batches().subList(addedCount, next.batches().size()),
                        next.offsetListLocation(),
                        next.isConfirmed()))) {
            offsets = new ReplayedOffsets();
            uncertainOffsets = new ReplayedOffsets();
            addedCount = next.batches().size();
            if (!next.offsetListLocation().isEmpty()) {
                // Release 0.2.0 did not record the snapshot of a replay.
                addSlices(ledger.readOffsetList(next.offsetListLocation()).toSlices(), !next.isConfirmed());
            }
        }
        for (ReplayLedger.Batch batch : Iterables.limit(next.batches(), addedCount)) {
            if (!batch.isRolledBack()) {
                addSlices(ledger.readSlices(batch), batch.isUncertain());
            }
        }
        history = next;
    }

    /** Returns the offsets that release 0.2.0 replayed, and those of the batches that are not rolled back. */
    public ReplayedOffsets getOffsets() {
        return offsets;
    }

    /** Returns those of {@link #getOffsets} whose rows {@code main} is neither proven nor confirmed to have. */
    public ReplayedOffsets getUncertainOffsets() {
        return uncertainOffsets;
    }

    private void addSlices(List<ReplayedSlice> slices, boolean isUncertain) {
        slices.forEach(slice -> offsets.addSlice(slice, partition));
        if (isUncertain) {
            slices.forEach(slice -> uncertainOffsets.addSlice(slice, partition));
        }
    }
}
