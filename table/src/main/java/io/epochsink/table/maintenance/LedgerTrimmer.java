package io.epochsink.table.maintenance;

import com.google.common.collect.Iterators;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.ledger.Ledger;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;

/** Deletes the ledger entries that have passed their retention. */
final class LedgerTrimmer {
    private static final int DELETE_BATCH_SIZE = 1_000;

    private LedgerTrimmer() {}

    /** Keeps the entries from {@code firstNeededEpoch} on, whatever their age. */
    static void trimLedger(ObjectStorage storage, Ledger ledger, long firstNeededEpoch, Instant cutoff) {
        Iterator<List<StoredObject>> pages =
                Iterators.partition(storage.listObjects(ledger.getDirectory()), DELETE_BATCH_SIZE);
        long floor = ledger.readFloor();
        while (pages.hasNext()) {
            List<StoredObject> page = pages.next();
            List<String> expired = page.stream()
                    .takeWhile(entry -> entry.modifiedAt().isBefore(cutoff)
                            && ledger.parseEpoch(entry.location()).orElse(Long.MAX_VALUE) < firstNeededEpoch)
                    .map(StoredObject::location)
                    .toList();
            if (!expired.isEmpty()) {
                floor = Math.max(
                        floor,
                        ledger.parseEpoch(expired.get(expired.size() - 1)).orElseThrow() + 1);
                // First, so that a reader can tell a trimmed entry from a lost one.
                ledger.writeFloor(floor);
                storage.deleteObjects(expired);
            }
            if (expired.size() < page.size()) {
                return;
            }
        }
    }
}
