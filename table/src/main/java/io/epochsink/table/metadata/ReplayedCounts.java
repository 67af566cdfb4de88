package io.epochsink.table.metadata;

import io.epochsink.table.api.InvalidJobException;
import java.util.List;
import java.util.OptionalLong;

/** Counts a job's replayed dead letters from the table's properties, without reading its replay ledger. */
public final class ReplayedCounts {
    private ReplayedCounts() {}

    /** Returns nothing if a rollback may have removed a batch, since {@link ReplayWatermark#rowCount} includes those. */
    public static OptionalLong findReplayedCount(MainHistory main, String job, String jobUuid) {
        String property = ReplayWatermark.readProperty(main.table(), job);
        try {
            ReplayWatermark last = ReplayWatermark.parseProperty(job, jobUuid, property);
            return !ReplayWatermark.isOffsetListLocation(property) && (last.batch() == 0 || hasAllBatches(main, last))
                    ? OptionalLong.of(last.rowCount())
                    : OptionalLong.empty();
        } catch (InvalidJobException unreadableProperty) {
            return OptionalLong.empty();
        }
    }

    /** Returns everything on which the presence of the job's batches depends, and that an ordinary commit keeps. */
    public static String describeState(MainHistory main, String job) {
        boolean isRecorded = !main.lineage().equals(Lineage.EMPTY)
                && main.position().isLocated()
                && main.position().sequenceNumber() == main.lineage().head().sequenceNumber();
        return List.of(
                        ReplayWatermark.readProperty(main.table(), job),
                        main.table().property(Rollbacks.PROPERTY, ""),
                        main.acceptances().replaysConfirmedAt(),
                        main.lineage().forks(),
                        main.cherryPicks(),
                        isRecorded ? "" : main.position())
                .toString();
    }

    private static boolean hasAllBatches(MainHistory main, ReplayWatermark last) {
        long sequenceNumber = last.sequenceNumber();
        Rollbacks rollbacks = Rollbacks.readFrom(main.table());
        boolean mayFollowRollback = rollbacks.undecidedBelow() != null
                || rollbacks.forks().stream().anyMatch(fork -> fork.sequenceNumber() <= sequenceNumber);
        return !main.isUndecided(sequenceNumber)
                && !main.isRolledBack(sequenceNumber)
                && (last.batch() == 1 || !mayFollowRollback);
    }
}
