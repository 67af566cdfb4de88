package io.epochsink.table.deadletter;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.Watermark;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.v1.EntryReference;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.LedgerEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds a job's committed dead letters by following the ledger's links between the epochs that have any. */
final class DeadLetterBacklog {
    /** Keeps a long backlog from being read again for each request. */
    private static final int CACHE_SIZE = 100_000;

    private final ObjectStorage storage;
    private final Cache<EntryReference, Epoch> epochs = CacheBuilder.newBuilder()
            .maximumSize(CACHE_SIZE)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    /** An epoch with dead letters. {@code totalCount} includes those of all earlier epochs. */
    record Epoch(
            EntryReference reference,
            EpochManifest manifest,
            long closedAtUnixMillis,
            long totalCount,
            EntryReference previous) {}

    DeadLetterBacklog(ObjectStorage storage) {
        this.storage = storage;
    }

    /** Returns, oldest first, the epochs after {@code publishedEpoch} and up to {@code committed} that have any. */
    List<Epoch> readEpochs(Watermark committed, long publishedEpoch) {
        Ledger ledger = Ledger.openAt(storage, committed.ledgerLocation());
        LedgerEntry head = ledger.readEntry(Ledger.createReference(committed.epoch(), committed.digest()));
        EntryReference next = Ledger.computeState(head, committed.digest()).getLastDeadLetters();
        long lastExcludedEpoch = publishedEpoch > 0 ? publishedEpoch : ledger.readFloor() - 1;
        List<Epoch> newestFirst = new ArrayList<>();
        while (next.getEpoch() > lastExcludedEpoch) {
            Epoch epoch = epochs.getIfPresent(next);
            if (epoch == null) {
                LedgerEntry entry = next.getEpoch() == head.getEpoch() ? head : ledger.readEntry(next);
                epoch = new Epoch(
                        next,
                        entry.getDeadLetters(),
                        entry.getClosedAtUnixMs(),
                        entry.getTotalDeadLetterCount(),
                        entry.getPreviousState().getLastDeadLetters());
                epochs.put(next, epoch);
            }

            newestFirst.add(epoch);
            next = epoch.previous();
        }
        return Lists.reverse(newestFirst);
    }
}
