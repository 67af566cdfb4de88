package io.epochsink.replay;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.deadletter.DeadLetterLedger;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.OffsetPartition;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.v1.EntryReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Tells the dead letters of a job's committed epochs from other rows with the job's name. Those are of an earlier job or
 * table, or of epochs that a restore removed. The job has read their records again, so a replay would save them twice.
 */
final class DeadLetterClassifier {
    enum Origin {
        COMMITTED,
        SUPERSEDED,
        /** The epoch may have rows of both kinds, and its files or its ledger entry are gone, or the row may have been updated. */
        UNKNOWN
    }

    private final DeadLetterReader reader;
    private final Watermark committed;
    private final DeadLetterLedger ledger;
    private final Supplier<Multiset<Long>> rowCounts = Suppliers.memoize(this::countRowsByEpoch)::get;

    /** No later committed epoch is in the dead-letter table. */
    private final long lastPublishedEpoch;

    /** Whether the table has every committed dead letter, so that an epoch with no surplus row has no other. */
    private final boolean isComplete;

    private final SupersededEpochs supersededEpochs;
    private final Supplier<Map<Long, EntryReference>> committedEpochs =
            Suppliers.memoize(this::readCommittedEpochs)::get;
    private final Supplier<Long> ledgerFloor;
    private final Supplier<Boolean> mayHaveTrimmedRowsInRange =
            Suppliers.memoize(this::lacksTrimmedRowsOutsideRange)::get;
    private final Map<Long, Optional<StagedDeadLetters>> stagedByEpoch = new HashMap<>();
    private OffsetPartition partition = OffsetPartition.ALL;
    private boolean hasRecordedRows;

    /** {@code committed} is from a load that followed that of the dead-letter table. */
    DeadLetterClassifier(DeadLetterReader reader, Watermark committed) {
        this.reader = reader;
        this.committed = committed;
        LoadedTable table = reader.table();
        ledger = new DeadLetterLedger(reader.storage());
        ledgerFloor = Suppliers.memoize(() ->
                Ledger.openAt(reader.storage(), committed.ledgerLocation()).readFloor())::get;
        lastPublishedEpoch = committed.deadLetterCount() == 0
                ? 0
                : ledger.readBacklog(DeadLetterBacklog.compareTables(reader.job(), committed, table)
                                .orElseThrow(() -> new InvalidJobException("table " + table.getName()
                                        + " may have been rolled back; first run the command that table status names")))
                        .commonEpoch();
        JobWatermark published = table.getWatermarks().get(reader.job());
        isComplete = published != null
                && published.rowCount() == published.deadLetterCount()
                && !reader.isChangedByOtherClients();
        SupersededEpochs recorded = SupersededEpochs.readFrom(table.getMetadata(), reader.job());
        // Release 0.2.0 replaced a watermark without recording its epochs.
        supersededEpochs = published == null || countUnrecordedRows(recorded) > published.rowCount()
                ? new SupersededEpochs(0, Long.MAX_VALUE)
                : recorded;
    }

    /** {@link #findOrigin} then takes only dead letters of {@code next}. */
    void selectPartition(OffsetPartition next) {
        partition = next;
        stagedByEpoch.clear();
        hasRecordedRows = false;
    }

    Origin findOrigin(DeadLetter letter) {
        if (letter.epoch() > lastPublishedEpoch) {
            return Origin.SUPERSEDED;
        }
        if (!supersededEpochs.containsEpoch(letter.epoch())) {
            return Origin.COMMITTED;
        }
        EntryReference reference = committedEpochs.get().get(letter.epoch());
        if (reference == null) {
            return letter.epoch() < ledgerFloor.get() && mayHaveTrimmedRowsInRange.get()
                    ? Origin.UNKNOWN
                    : Origin.SUPERSEDED;
        }
        return findStaged(reference)
                .map(staged -> compareWithStaged(letter, staged))
                .orElseGet(() -> isComplete
                                && rowCounts.get().count(letter.epoch())
                                        == ledger.readEpoch(committed, reference)
                                                .countDeadLetters()
                        ? Origin.COMMITTED
                        : Origin.UNKNOWN);
    }

    /** Returns the job's rows, less as many as can be those that {@code recorded} counts. */
    private long countUnrecordedRows(SupersededEpochs recorded) {
        LongSummaryStatistics inRange = new LongSummaryStatistics();
        reader.forEachEpoch(epoch -> inRange.accept(recorded.containsEpoch(epoch) ? 1 : 0));
        // The count is an upper bound, so after a deletion it could hide rows that no property records.
        return reader.table().getLineage().rowCounts().countSurplusRows() > 0
                ? inRange.getCount()
                : inRange.getCount() - Math.min(recorded.countRows(), inRange.getSum());
    }

    /** Returns false if the rows outside {@link #supersededEpochs} are as many as the dead letters of the job's trimmed epochs. */
    private boolean lacksTrimmedRowsOutsideRange() {
        Optional<DeadLetterLedger.Epoch> oldest = committedEpochs.get().values().stream()
                .min(Comparator.comparingLong(EntryReference::getEpoch))
                .map(reference -> ledger.readEpoch(committed, reference));
        long lastTrimmedEpoch = Math.min(
                lastPublishedEpoch,
                oldest.map(epoch -> epoch.reference().getEpoch() - 1).orElse(Long.MAX_VALUE));
        LongAdder rowCount = new LongAdder();
        reader.forEachEpoch(
                epoch -> rowCount.add(epoch <= lastTrimmedEpoch && !supersededEpochs.containsEpoch(epoch) ? 1 : 0));
        return rowCount.sum()
                != oldest.map(epoch -> epoch.totalCount() - epoch.countDeadLetters())
                        .orElse(committed.deadLetterCount());
    }

    /** Returns each epoch that the ledger has as often as it has rows. */
    private Multiset<Long> countRowsByEpoch() {
        Multiset<Long> epochs = HashMultiset.create();
        reader.forEachEpoch(epoch -> {
            if (committedEpochs.get().containsKey(epoch)) {
                epochs.add(epoch);
            }
        });
        return epochs;
    }

    private Origin compareWithStaged(DeadLetter letter, StagedDeadLetters staged) {
        if (staged.containsContent(letter)) {
            return Origin.COMMITTED;
        }
        if (!staged.containsPosition(letter)) {
            return Origin.SUPERSEDED;
        }
        // Unless the table has the job's own row too, this may be that row after another client's update.
        recordRowsOnce();
        return staged.isFoundAtPosition(letter) ? Origin.SUPERSEDED : Origin.UNKNOWN;
    }

    private void recordRowsOnce() {
        if (hasRecordedRows) {
            return;
        }
        try (CloseableIterable<DeadLetter> rows = reader.readDeadLetters(supersededEpochs.firstEpoch())) {
            for (DeadLetter row : rows) {
                EntryReference reference = committedEpochs.get().get(row.epoch());
                if (reference != null && supersededEpochs.containsEpoch(row.epoch())) {
                    findStaged(reference).ifPresent(staged -> staged.recordRow(row));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read table " + reader.table().getName(), e);
        }
        hasRecordedRows = true;
    }

    private Optional<StagedDeadLetters> findStaged(EntryReference reference) {
        return stagedByEpoch.computeIfAbsent(
                reference.getEpoch(),
                epoch -> StagedDeadLetters.readEpoch(
                        reader.storage(), ledger.readEpoch(committed, reference), partition));
    }

    private Map<Long, EntryReference> readCommittedEpochs() {
        return Maps.uniqueIndex(
                ledger.readBacklog(new CommitIntent.JobDeadLetters(
                                reader.job(), EntryReference.getDefaultInstance(), 0, committed))
                        .epochs(),
                EntryReference::getEpoch);
    }
}
