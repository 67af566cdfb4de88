package io.epochsink.simulation.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.LedgerRecord;
import io.epochsink.simulation.store.Manifest;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.SnapshotInfo.Origin;
import io.epochsink.table.api.Watermark;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that the dead-letter table receives the dead letters of committed epochs, each once, and no others. One that another client has deleted must not return. */
final class DeadLetterChecker implements TableListener {
    private final Scheduler scheduler;
    private final TablePair tables;

    /** Each was committed when it was published. A restore of the main table alone can have lost its epoch since. */
    private final Set<Long> checkedRowIds = new HashSet<>();

    /** By the id of another client's snapshot, the rows that it deleted. */
    private final SetMultimap<Long, Long> deletedRowIds = HashMultimap.create();

    DeadLetterChecker(Scheduler scheduler, TablePair tables) {
        this.scheduler = scheduler;
        this.tables = tables;
    }

    @Override
    public void onVersion(TableState previous, TableState current) {
        Set<Long> committedRowIds = readCommittedRowIds(entry -> true);
        Set<Long> publishedRowIds = new HashSet<>();
        for (long rowId : scanPublishedRowIds()) {
            if (!publishedRowIds.add(rowId) || (checkedRowIds.add(rowId) && !committedRowIds.contains(rowId))) {
                scheduler.reportViolation("Dead letter " + rowId + " of table "
                        + tables.main().getName() + " is published twice, or was never committed");
            }
        }
        recordDeletion(current, publishedRowIds);
        Sets.intersection(findDeletedRowIds(), publishedRowIds)
                .forEach(rowId ->
                        scheduler.reportViolation("Dead letter %d of table %s is published again after its deletion"
                                .formatted(rowId, tables.main().getName())));
        scheduler.countBranch("dead-letter table changed");
    }

    long countUnpublished() {
        Set<Long> rowIds = readCommittedRowIds(entry -> true);
        // A rollback of published rows whose ledger entry or staged files have passed their retention is a deletion.
        rowIds.removeAll(Sets.intersection(
                checkedRowIds,
                readCommittedRowIds(entry -> !Stream.concat(
                                Stream.of(entry.location()),
                                entry.deadLetters().stream().flatMap(Manifest::streamLocations))
                        .allMatch(tables.objects()::hasObject))));
        Arrays.stream(scanPublishedRowIds()).forEach(rowIds::remove);
        rowIds.removeAll(findDeletedRowIds());
        return rowIds.size();
    }

    private void recordDeletion(TableState current, Set<Long> publishedRowIds) {
        Snapshot head = current.findSnapshot(TableState.MAIN).orElse(null);
        if (head == null || head.origin() != Origin.EXTERNAL || head.parent() == null) {
            return;
        }
        for (long rowId : head.parent().scanRowIds()) {
            if (!publishedRowIds.contains(rowId) && deletedRowIds.put(head.id(), rowId)) {
                scheduler.countBranch("dead letter deleted");
            }
        }
    }

    /** A rollback or a restore past a deletion undoes it. */
    private Set<Long> findDeletedRowIds() {
        return tables.deadLetters().getState().findSnapshot(TableState.MAIN).stream()
                .flatMap(Snapshot::streamAncestors)
                .flatMap(ancestor -> deletedRowIds.get(ancestor.id()).stream())
                .collect(Collectors.toSet());
    }

    private long[] scanPublishedRowIds() {
        return tables.deadLetters()
                .getState()
                .findSnapshot(TableState.MAIN)
                .map(Snapshot::scanRowIds)
                .orElse(new long[0]);
    }

    private Set<Long> readCommittedRowIds(Predicate<LedgerRecord> isSelected) {
        Set<Long> rowIds = new HashSet<>();
        for (Watermark watermark : tables.getWatermarks().values()) {
            for (LedgerRecord entry : tables.objects().listLedgerChain(watermark.digest(), 0)) {
                entry.deadLetters()
                        .filter(manifest -> isSelected.test(entry))
                        .ifPresent(manifest -> manifest.files().forEach(file -> rowIds.addAll(file.rowIds())));
            }
        }
        return rowIds;
    }
}
