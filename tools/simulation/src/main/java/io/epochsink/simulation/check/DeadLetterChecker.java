package io.epochsink.simulation.check;

import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.LedgerRecord;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.Watermark;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Checks that the dead-letter table receives the dead letters of committed epochs, each once, and no others. */
final class DeadLetterChecker implements TableListener {
    private final Scheduler scheduler;
    private final TablePair tables;

    /** Each was committed when it was published. A restore of the main table alone can have lost its epoch since. */
    private final Set<Long> checkedRowIds = new HashSet<>();

    DeadLetterChecker(Scheduler scheduler, TablePair tables) {
        this.scheduler = scheduler;
        this.tables = tables;
    }

    @Override
    public void onVersion(TableState previous, TableState current) {
        Set<Long> committedRowIds = readCommittedRowIds();
        Set<Long> publishedRowIds = new HashSet<>();
        for (long rowId : scanPublishedRowIds()) {
            if (!publishedRowIds.add(rowId) || (checkedRowIds.add(rowId) && !committedRowIds.contains(rowId))) {
                scheduler.reportViolation("Dead letter " + rowId + " of table "
                        + tables.main().getName() + " is published twice, or was never committed");
            }
        }
        scheduler.countBranch("dead-letter table changed");
    }

    long countUnpublished() {
        Set<Long> rowIds = readCommittedRowIds();
        Arrays.stream(scanPublishedRowIds()).forEach(rowIds::remove);
        return rowIds.size();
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
