package io.epochsink.table.ledger;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Completeness;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.LedgerCompleteness;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.LedgerOwner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Recovers a job's position from its watermark and the ledger. */
public final class PositionReader {
    private PositionReader() {}

    /** See {@link TableStore#readPosition}. An ancestor that has passed the ledger's retention is accepted. */
    public static JobPosition readPosition(ObjectStorage storage, Watermark watermark, Checkpoint ancestor) {
        if (ancestor.getEpoch() > watermark.epoch()) {
            throw new InvalidJobException("The table's watermark is at epoch %d, before the saved epoch %d"
                    .formatted(watermark.epoch(), ancestor.getEpoch()));
        }
        if (watermark.epoch() == 0) {
            return new JobPosition(Checkpoint.getDefaultInstance(), List.of());
        }
        Ledger ledger = Ledger.openAt(storage, watermark.ledgerLocation());
        EntryReference head = Ledger.createReference(watermark.epoch(), watermark.digest());
        if (ancestor.getEpoch() > 0
                && ancestor.getEpoch() >= ledger.readFloor()
                && !ledger.findAncestor(head, ancestor.getEpoch()).getDigest().equals(ancestor.getDigest())) {
            throw new InvalidJobException(
                    "The table's epoch %d does not descend from the saved epoch %d: their digests differ"
                            .formatted(watermark.epoch(), ancestor.getEpoch()));
        }
        return toPosition(ledger.readEntry(head), watermark.digest());
    }

    /**
     * See {@link TableStore#readIntactPosition}. A job's start offsets can move while it has no epoch on {@code main}. If that
     * rollback was undone, the result has those of the epochs that have returned, unless their entry is trimmed or lost.
     */
    public static JobPosition readIntactPosition(ObjectStorage storage, Watermark watermark) {
        JobPosition position =
                readIntact(storage, () -> readPosition(storage, watermark, Checkpoint.getDefaultInstance()));
        if (watermark.lastEpochBeforeLoss() == 0 || position.slices().isEmpty()) {
            return position;
        }
        try {
            return readIntact(storage, () -> restoreStartOffsets(storage, watermark, position));
        } catch (InvalidJobException lostEntry) {
            return position;
        }
    }

    private static JobPosition restoreStartOffsets(ObjectStorage storage, Watermark watermark, JobPosition position) {
        Ledger ledger = Ledger.openAt(storage, watermark.ledgerLocation());
        if (watermark.lastEpochBeforeLoss() < ledger.readFloor()) {
            return position;
        }
        EntryReference earlier = ledger.findAncestor(
                Ledger.createReference(watermark.epoch(), watermark.digest()), watermark.lastEpochBeforeLoss());
        return position.withStartOffsetsOf(
                toPosition(ledger.readEntry(earlier), earlier.getDigest()).slices());
    }

    private static JobPosition readIntact(ObjectStorage storage, Supplier<JobPosition> reader) {
        try {
            return reader.get();
        } catch (DamagedFileException e) {
            if (e.isStoredObjectDamaged(storage)) {
                throw new InvalidJobException(String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    /** Returns the position after {@code entry}, whose digest is {@code digest}. */
    public static JobPosition toPosition(LedgerEntry entry, ByteString digest) {
        List<Slice> slices = entry.getSlicesList().stream()
                .map(slice -> Slice.newBuilder()
                        .setName(slice.getName())
                        .setIdentity(slice.getIdentity())
                        .setStartOffset(slice.getStartOffset())
                        .setStartFingerprint(slice.getStartFingerprint())
                        .build())
                .toList();
        Map<Integer, Long> firstLinesHashes = new TreeMap<>();
        for (int index = 0; index < slices.size(); index++) {
            long hash = entry.getSlices(index).getFirstLinesHash();
            if (hash != 0) {
                firstLinesHashes.put(index, hash);
            }
        }
        return new JobPosition(
                toCheckpoint(entry, digest),
                slices,
                entry.getRepeatsInputOfList(),
                firstLinesHashes,
                entry.getSourceType());
    }

    private static Checkpoint toCheckpoint(LedgerEntry entry, ByteString digest) {
        Map<Integer, Long> endOffsets = new TreeMap<>();
        Map<Integer, Long> endFingerprints = new TreeMap<>();
        for (LedgerOwner owner : entry.getOwnersList()) {
            for (int index = 0; index < owner.getSlicesCount(); index++) {
                endOffsets.put(owner.getSlices(index), owner.getStartOffsets(index) + owner.getRangeLengths(index));
                if (index < owner.getEndFingerprintsCount()) {
                    endFingerprints.put(owner.getSlices(index), owner.getEndFingerprints(index));
                }
            }
        }
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .setEpoch(entry.getEpoch())
                .setDigest(digest)
                .addAllEndOffsets(endOffsets.values())
                .addAllEndFingerprints(endFingerprints.values())
                .setTotalRowCount(entry.getTotalRowCount())
                .setTotalDeadLetterCount(entry.getTotalDeadLetterCount())
                .setStoreState(Ledger.computeState(entry, digest).toByteString());
        if (entry.hasSourceTimeMicros()) {
            checkpoint.setSourceTimeMicros(entry.getSourceTimeMicros());
        }
        if (entry.getTotalLateRowCount() > 0) {
            checkpoint
                    .getLateRowsBuilder()
                    .setRowCount(entry.getTotalLateRowCount())
                    .setVeryLateRowCount(entry.getTotalVeryLateRowCount());
        }
        if (entry.hasCompleteness()) {
            checkpoint.setCompleteness(toCompleteness(entry.getCompleteness()));
        }
        return checkpoint.build();
    }

    private static Completeness.Builder toCompleteness(LedgerCompleteness stored) {
        Completeness.Builder completeness = Completeness.newBuilder()
                .setInputDigest(stored.getInputDigest())
                .setFirstCloseUnixMs(stored.getFirstCloseUnixMs());
        return stored.hasSavedThroughUnixMs()
                ? completeness.setSavedThroughUnixMs(stored.getSavedThroughUnixMs())
                : completeness;
    }
}
