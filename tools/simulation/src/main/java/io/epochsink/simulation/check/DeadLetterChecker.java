package io.epochsink.simulation.check;

import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.LedgerRecord;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.Watermark;
import java.util.HashSet;
import java.util.Set;

/** Checks that the dead-letter table receives the dead letters of committed epochs, each once, and no others. */
record DeadLetterChecker(Scheduler scheduler, TablePair tables) implements TableListener {
    @Override
    public void onVersion(TableState previous, TableState current) {
        Set<Long> committedRowIds = readCommittedRowIds();
        for (long rowId : scanPublishedRowIds()) {
            if (!committedRowIds.remove(rowId)) {
                scheduler.reportViolation("Dead letter " + rowId + " of table "
                        + tables.main().getName() + " is published twice, or was never committed");
            }
        }
        scheduler.countBranch("dead-letter table changed");
    }

    long countUnpublished() {
        return (long) readCommittedRowIds().size() - scanPublishedRowIds().length;
    }

    private long[] scanPublishedRowIds() {
        return tables.deadLetters()
                .getState()
                .findSnapshot(TableState.MAIN)
                .map(Snapshot::scanRowIds)
                .orElse(new long[0]);
    }

    private Set<Long> readCommittedRowIds() {
        Set<Long> rowIds = new HashSet<>();
        for (Watermark watermark : tables.getWatermarks().values()) {
            for (LedgerRecord entry : tables.objects().listLedgerChain(watermark.digest(), 0)) {
                entry.deadLetters()
                        .ifPresent(manifest -> manifest.files().forEach(file -> rowIds.addAll(file.rowIds())));
            }
        }
        return rowIds;
    }
}
