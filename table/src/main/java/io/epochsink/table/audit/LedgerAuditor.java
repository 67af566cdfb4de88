package io.epochsink.table.audit;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.StoreState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Walks one job's chain of ledger entries, from its watermark back to the ledger's floor, and checks every entry. */
final class LedgerAuditor {
    /** The distance between skip references. The segments between them are read in parallel. */
    private static final int SEGMENT_LENGTH = 64;

    private final String job;
    private final JobWatermark watermark;
    private final Ledger ledger;
    private final Set<Long> epochsOfInterest;
    private final long floor;
    private final ConcurrentSkipListMap<Long, String> violations = new ConcurrentSkipListMap<>();
    private final Map<Long, EpochManifest> manifests = new ConcurrentHashMap<>();

    /** {@code manifests} holds the data manifest of each epoch of interest that the ledger still has. */
    record Result(long firstEpoch, Map<Long, EpochManifest> manifests) {}

    /** The watermark's epoch is after 0. */
    LedgerAuditor(ObjectStorage storage, String job, JobWatermark watermark, Set<Long> epochsOfInterest) {
        this.job = job;
        this.watermark = watermark;
        this.epochsOfInterest = epochsOfInterest;
        ledger = Ledger.openAt(storage, watermark.ledger());
        floor = Math.min(ledger.readFloor(), watermark.epoch());
    }

    /** Throws {@link DiscrepancyException} for the earliest epoch that has one. */
    Result auditLedger(Executor executor, AuditProgress progress) {
        long firstEpoch = Math.max(1, floor);
        progress.addExpectedEntries(watermark.epoch() - firstEpoch + 1);
        List<CompletableFuture<Void>> segments = new ArrayList<>();
        EntryReference next = Ledger.createReference(watermark.epoch(), watermark.decodeDigest());
        while (next.getEpoch() >= floor) {
            EntryReference first = next;
            LedgerEntry entry = readEntry(first);
            if (entry == null) {
                break;
            }
            if (first.getEpoch() == watermark.epoch()) {
                checkWatermark(entry);
            }
            StoreState state = entry.getPreviousState();
            EntryReference end = state.getSkipReferencesCount() == 0
                    ? EntryReference.getDefaultInstance()
                    : state.getSkipReferences(0);
            if (end.getEpoch() != (first.getEpoch() - 1) / SEGMENT_LENGTH * SEGMENT_LENGTH) {
                violations.put(first.getEpoch(), "its skip reference names epoch " + end.getEpoch());
                break;
            }
            segments.add(CompletableFuture.runAsync(
                    () -> {
                        auditSegment(first, end);
                        progress.addCheckedEntries(first.getEpoch() - Math.max(end.getEpoch(), firstEpoch - 1));
                    },
                    executor));
            next = end;
        }
        segments.forEach(CompletableFuture::join);
        if (!violations.isEmpty()) {
            throw new DiscrepancyException("job %s, epoch %d: %s"
                    .formatted(
                            job, violations.firstKey(), violations.firstEntry().getValue()));
        }
        return new Result(floor, manifests);
    }

    /** Checks the epochs from {@code first} down to the one after {@code end}. */
    private void auditSegment(EntryReference first, EntryReference end) {
        LedgerEntry entry = readEntry(first);
        while (entry != null && entry.getEpoch() > end.getEpoch()) {
            long epoch = entry.getEpoch();
            EntryReference reference = Ledger.createReference(epoch - 1, entry.getPreviousDigest());
            if (reference.getEpoch() == end.getEpoch() && !reference.equals(end)) {
                violations.put(epoch, "later entries name another predecessor than it does");
            }
            LedgerEntry previous =
                    epoch == 1 ? LedgerEntry.getDefaultInstance() : epoch > floor ? readEntry(reference) : null;
            EntryChecker.findViolation(previous, entry)
                    .ifPresent(violation -> violations.putIfAbsent(epoch, violation));
            if (epochsOfInterest.contains(epoch)) {
                manifests.put(epoch, entry.getData());
            }
            entry = previous;
        }
    }

    private void checkWatermark(LedgerEntry entry) {
        if (entry.getTotalRowCount() != watermark.rowCount()
                || entry.getTotalDeadLetterCount() != watermark.deadLetterCount()) {
            violations.put(
                    entry.getEpoch(),
                    "the ledger has %d rows and %d dead letters, and the watermark has %d and %d"
                            .formatted(
                                    entry.getTotalRowCount(),
                                    entry.getTotalDeadLetterCount(),
                                    watermark.rowCount(),
                                    watermark.deadLetterCount()));
        }
    }

    /** Returns null if the chain ends here. */
    private @Nullable LedgerEntry readEntry(EntryReference reference) {
        try {
            LedgerEntry entry = ledger.readEntry(reference);
            if (entry.getEpoch() == reference.getEpoch() && entry.getJobUuid().equals(watermark.jobUuid())) {
                return entry;
            }
            violations.put(
                    reference.getEpoch(),
                    "its entry is for epoch %d of job UUID %s".formatted(entry.getEpoch(), entry.getJobUuid()));
        } catch (InvalidJobException e) {
            // A running committer may have trimmed the ledger since the audit began.
            if (reference.getEpoch() >= ledger.readFloor()) {
                violations.put(reference.getEpoch(), String.valueOf(e.getMessage()));
            }
        }
        return null;
    }
}
