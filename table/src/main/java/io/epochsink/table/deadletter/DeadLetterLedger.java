package io.epochsink.table.deadletter;

import com.google.common.cache.Cache;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.DeadLetterEpochs;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.LedgerEntry;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Follows the ledger's links between the epochs that have dead letters. Methods are thread-safe and block. */
public final class DeadLetterLedger {
    /** A start of a backlog spans more epochs than this, so that it fills a request. */
    private static final int MIN_START_EPOCH_COUNT = 100;

    /** Each ledger has entries of its own, so a new term notices that an entry was trimmed. */
    record CacheKey(DeadLetterLedger ledger, EntryReference reference) {}

    private final ObjectStorage storage;
    private final Cache<CacheKey, Epoch> epochs;

    /** An epoch's dead letters. {@code totalCount} includes those of all earlier epochs, of which {@code previous} is the last with any. */
    public record Epoch(
            EntryReference reference,
            EpochManifest manifest,
            long closedAtUnixMillis,
            long totalCount,
            EntryReference previous,
            List<EntryReference> skipReferences) {
        long getNumber() {
            return reference.getEpoch();
        }

        /** Returns the last epoch with dead letters, up to this one. */
        EntryReference getLastDeadLetters() {
            return countDeadLetters() > 0 ? reference : previous;
        }

        public long countDeadLetters() {
            return manifest.getManifest().getAddedRowCount();
        }
    }

    public DeadLetterLedger(ObjectStorage storage) {
        this(storage, new DeadLetterBudget(Runtime.getRuntime().maxMemory()));
    }

    DeadLetterLedger(ObjectStorage storage, DeadLetterBudget budget) {
        this.storage = storage;
        epochs = budget.getEpochCache();
    }

    public DeadLetterBacklog readBacklog(CommitIntent.JobDeadLetters job) {
        return readBacklog(
                job, job.isEarlierJob() ? job.published() : readHead(job).getLastDeadLetters());
    }

    /** As {@link #readBacklog}, but of a long backlog it reads only the start, so its work does not grow with an outage. */
    DeadLetterBacklog readBacklogStart(CommitIntent.JobDeadLetters job) {
        if (job.isEarlierJob()) {
            return readBacklog(job);
        }
        Epoch head;
        try {
            head = readHead(job);
        } catch (InvalidJobException missing) {
            if (!job.isRemovedJob()) {
                throw missing;
            }
            if (Math.min(job.published().getEpoch(), job.retainedEpoch())
                    < job.committed().epoch()) {
                checkLedgerDeletion(job, job.committed().epoch(), missing);
            }
            return new DeadLetterBacklog(List.of(), 0, false);
        }
        EntryReference last = skipBack(
                        job.committed(),
                        head,
                        Math.max(job.published().getEpoch(), job.retainedEpoch()) + MIN_START_EPOCH_COUNT)
                .getLastDeadLetters();
        DeadLetterBacklog backlog = readBacklog(job, last);
        return last.equals(head.getLastDeadLetters()) ? backlog : backlog.withLaterEpochs();
    }

    private DeadLetterBacklog readBacklog(CommitIntent.JobDeadLetters job, EntryReference lastCommitted) {
        Watermark committed = job.committed();
        return DeadLetterBacklog.findBacklog(job, lastCommitted, reference -> {
            try {
                return Optional.of(readEpoch(committed, reference).previous());
            } catch (InvalidJobException missing) {
                // The ledger of an earlier job is deleted together with its floor.
                if (job.isEarlierJob()
                        || reference.getEpoch()
                                < Ledger.openAt(storage, committed.ledgerLocation())
                                        .readFloor()) {
                    return Optional.empty();
                }
                if (!job.isRemovedJob()) {
                    throw missing;
                }
                checkLedgerDeletion(job, reference.getEpoch(), missing);
                return Optional.empty();
            }
        });
    }

    /** Reads an epoch of the ledger that holds {@code committed}. */
    public Epoch readEpoch(Watermark committed, EntryReference reference) {
        CacheKey key = new CacheKey(this, reference);
        Epoch epoch = epochs.getIfPresent(key);
        if (epoch == null) {
            LedgerEntry entry =
                    Ledger.openAt(storage, committed.ledgerLocation()).readEntry(reference);
            epoch = new Epoch(
                    reference,
                    entry.getDeadLetters(),
                    entry.getClosedAtUnixMs(),
                    entry.getTotalDeadLetterCount(),
                    entry.getPreviousState().getLastDeadLetters(),
                    entry.getPreviousState().getSkipReferencesList());
            epochs.put(key, epoch);
        }
        return epoch;
    }

    /** Orphan removal deletes the ledger of a removed job by age, without a floor. So an older entry proves that {@code epoch} is lost. */
    private void checkLedgerDeletion(CommitIntent.JobDeadLetters job, long epoch, InvalidJobException missing) {
        Ledger ledger = Ledger.openAt(storage, job.committed().ledgerLocation());
        Iterator<StoredObject> objects = storage.listObjects(ledger.getDirectory());
        if (objects.hasNext() && ledger.parseEpoch(objects.next().location()).orElse(epoch) < epoch) {
            throw new InvalidJobException(
                    "%s. Restore that object, or to discard the unpublished dead letters of the removed job, remove the main table's property %s"
                            .formatted(missing.getMessage(), DeadLetterEpochs.PROPERTY_PREFIX + job.job()));
        }
    }

    private Epoch readHead(CommitIntent.JobDeadLetters job) {
        Watermark committed = job.committed();
        return readEpoch(committed, Ledger.createReference(committed.epoch(), committed.digest()));
    }

    /** Returns the oldest epoch, among {@code head} and its skip references, that has or follows dead letters after {@code afterEpoch}. */
    private Epoch skipBack(Watermark committed, Epoch head, long afterEpoch) {
        Epoch current = head;
        long excludedEpoch = afterEpoch;
        while (current.getLastDeadLetters().getEpoch() > afterEpoch) {
            long minEpoch = excludedEpoch + 1;
            Optional<EntryReference> skip = current.skipReferences().stream()
                    .filter(reference -> reference.getEpoch() >= minEpoch)
                    .min(Comparator.comparingLong(EntryReference::getEpoch));
            if (skip.isEmpty()) {
                break;
            }
            Optional<Epoch> next = findEpoch(committed, skip.get())
                    .filter(epoch -> epoch.getLastDeadLetters().getEpoch() > afterEpoch
                            && findEpoch(committed, epoch.getLastDeadLetters()).isPresent());
            if (next.isPresent()) {
                current = next.get();
            } else {
                excludedEpoch = skip.get().getEpoch();
            }
        }
        return current;
    }

    /** Returns nothing for a trimmed or damaged entry. The walk of the backlog reports it, if it needs that entry. */
    private Optional<Epoch> findEpoch(Watermark committed, EntryReference reference) {
        try {
            return Optional.of(readEpoch(committed, reference));
        } catch (InvalidJobException | DamagedFileException unreadable) {
            return Optional.empty();
        }
    }
}
