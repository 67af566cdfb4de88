package io.epochsink.table.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the snapshots of a dead-letter table whose {@link Summaries#PUBLISHED_EPOCHS} refers to the same ledger chain as
 * a job's watermark. The summary has only names and epoch numbers, which repeat after a restore or a job's replacement.
 *
 * @param sequenceNumbers those snapshots are the ones with these sequence numbers, and their descendants
 * @param restoredEpoch the last epoch that the chain shares with other snapshots; null unless the main table was restored
 * @param supersededChains the entries of {@code sequenceNumbers} from before each restore; null unless the main table was restored
 */
public record Republications(
        List<Long> sequenceNumbers,
        @Nullable Long restoredEpoch,
        @Nullable List<SupersededChain> supersededChains) {
    /** Every commit pays for the size of the table's properties. */
    private static final int MAX_ENTRY_COUNT = 100;

    /** The snapshot with {@code sequenceNumber} and its descendants share the watermark's chain up to {@code lastSharedEpoch}. */
    public record SupersededChain(long sequenceNumber, long lastSharedEpoch) {}

    public Republications {
        sequenceNumbers = List.copyOf(sequenceNumbers);
    }

    public Republications addSnapshot(long sequenceNumber) {
        List<Long> extended = new ArrayList<>(sequenceNumbers);
        extended.add(sequenceNumber);
        if (extended.size() > MAX_ENTRY_COUNT) {
            // The first entry is usually an ancestor of the others.
            extended.remove(1);
        }
        return new Republications(extended, restoredEpoch, supersededChains);
    }

    /** Returns the value for the snapshot with {@code sequenceNumber}, whose chain diverges from this one after {@code commonEpoch}. */
    public Republications addRestore(long sequenceNumber, long commonEpoch) {
        List<SupersededChain> chains = new ArrayList<>();
        if (supersededChains != null) {
            supersededChains.forEach(chain -> chains.add(
                    new SupersededChain(chain.sequenceNumber(), Math.min(chain.lastSharedEpoch(), commonEpoch))));
        }
        sequenceNumbers.forEach(superseded -> chains.add(new SupersededChain(superseded, commonEpoch)));
        while (chains.size() > MAX_ENTRY_COUNT) {
            chains.remove(1);
        }
        return new Republications(List.of(sequenceNumber), commonEpoch, List.copyOf(chains));
    }

    /** Returns nothing if {@code isRolledBack} holds for the sequence number of every superseded chain. */
    public OptionalLong findLastSharedEpoch(LongPredicate isRolledBack) {
        return supersededChains == null
                ? OptionalLong.empty()
                : supersededChains.stream()
                        .filter(chain -> !isRolledBack.test(chain.sequenceNumber()))
                        .mapToLong(SupersededChain::lastSharedEpoch)
                        .max();
    }
}
