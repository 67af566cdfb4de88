package io.epochsink.replay;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.deadletter.DeadLetterLedger;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.ledger.ReplayedOffsets;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.SupersededEpochs;
import io.epochsink.table.rows.ScanFileIO;
import io.epochsink.table.v1.EntryReference;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Tells the dead letters of a job's committed epochs from other rows with the job's name. Those are of an earlier job or
 * table, or of epochs that a restore removed. The job has read their records again, so a replay would save them twice.
 */
final class DeadLetterClassifier {
    enum Origin {
        COMMITTED,
        SUPERSEDED,
        /** The epoch may have rows of both kinds, and its files or its ledger entry are gone. */
        UNKNOWN
    }

    private final DeadLetterReader reader;
    private final Watermark committed;
    private final DeadLetterLedger ledger;
    private final Multiset<Long> rowCounts;

    /** No later committed epoch is in the dead-letter table. */
    private final long lastPublishedEpoch;

    /** Whether the table has every committed dead letter, so that an epoch with no surplus row has no other. */
    private final boolean isComplete;

    private final SupersededEpochs supersededEpochs;
    private final Supplier<Map<Long, EntryReference>> committedEpochs =
            Suppliers.memoize(this::readCommittedEpochs)::get;
    private final Supplier<Long> ledgerFloor;
    private final Map<Long, Optional<ReplayedOffsets>> offsetsByEpoch = new HashMap<>();

    /** {@code committed} is from a load that followed that of the dead-letter table. */
    DeadLetterClassifier(DeadLetterReader reader, Watermark committed) throws IOException {
        this.reader = reader;
        this.committed = committed;
        LoadedTable table = reader.table();
        ledger = new DeadLetterLedger(reader.storage());
        ledgerFloor = Suppliers.memoize(() ->
                Ledger.openAt(reader.storage(), committed.ledgerLocation()).readFloor())::get;
        rowCounts = reader.countRowsByEpoch();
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
        // Release 0.2.0 replaced a watermark without recording its epochs.
        supersededEpochs = published == null || rowCounts.size() > published.rowCount()
                ? new SupersededEpochs(0, Long.MAX_VALUE)
                : SupersededEpochs.readFrom(table.getMetadata(), reader.job());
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
            return letter.epoch() < ledgerFloor.get() ? Origin.UNKNOWN : Origin.SUPERSEDED;
        }
        DeadLetterLedger.Epoch epoch = ledger.readEpoch(committed, reference);
        return offsetsByEpoch
                .computeIfAbsent(letter.epoch(), number -> readOffsets(epoch))
                .map(offsets ->
                        offsets.containsOffset(letter.slice(), letter.offset()) ? Origin.COMMITTED : Origin.SUPERSEDED)
                .orElse(
                        isComplete && rowCounts.count(letter.epoch()) == epoch.countDeadLetters()
                                ? Origin.COMMITTED
                                : Origin.UNKNOWN);
    }

    private Map<Long, EntryReference> readCommittedEpochs() {
        return Maps.uniqueIndex(
                ledger.readBacklog(new CommitIntent.JobDeadLetters(
                                reader.job(), EntryReference.getDefaultInstance(), 0, committed))
                        .epochs(),
                EntryReference::getEpoch);
    }

    /** Returns nothing if the epoch's files were deleted after their compaction. */
    private Optional<ReplayedOffsets> readOffsets(DeadLetterLedger.Epoch epoch) {
        ReplayedOffsets offsets = new ReplayedOffsets();
        try {
            Manifests.forEachDataFile(
                    epoch.manifest().getManifest(),
                    new ObjectStorageFileIO(reader.storage()),
                    // Dead letters are staged under spec 0, which the table may no longer have.
                    Map.of(0, PartitionSpec.unpartitioned()),
                    file -> DeadLetter.readFile(
                            new ScanFileIO(reader.storage()).newInputFile(file.location()),
                            letter -> offsets.addRange(letter.slice(), letter.offset(), letter.offset() + 1)));
            return Optional.of(offsets);
        } catch (NotFoundException e) {
            return Optional.empty();
        }
    }
}
