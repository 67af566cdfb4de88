package io.epochsink.sources.jsonl;

import io.epochsink.writer.SliceWriter;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a writer keeps the unsaved lines of an uncompressed file that it logged in an earlier round. An epoch
 * would save them before {@link ContentVerifier} has found a repair. It is thread-safe.
 */
final class LoggedLinesCheck {
    /** A shorter interval between two polls is an ordinary change of round, in which a write is taken for an append. */
    private static final Duration MIN_INTERRUPTION = Duration.ofSeconds(1);

    private static final int MAX_DOUBLING_COUNT = 20;

    private @Nullable FileVersion polledVersion;
    private long pollNanos;
    private long savedOffsetOfDiscard = -1;
    private int discardCount;
    private boolean isDiscardPending;

    /** Call it at the start of a round, until it returns false. */
    synchronized boolean needsDiscard(SliceWriter slice, FileVersion version) {
        long savedOffset = slice.getSavedOffset();
        if (slice.getNextOffset() <= savedOffset || slice.getNextOffset() < FilePosition.MIN_SUMMED_OFFSET) {
            isDiscardPending = false;
        } else if (mayBeRepaired(version, savedOffset)) {
            if (!isDiscardPending) {
                discardCount = savedOffset == savedOffsetOfDiscard ? discardCount + 1 : 1;
            }
            isDiscardPending = true;
            savedOffsetOfDiscard = savedOffset;
        }
        return isDiscardPending;
    }

    synchronized void recordPoll(FileVersion version) {
        // The follower holds the earlier instance too.
        if (!version.equals(polledVersion)) {
            polledVersion = version;
        }
        pollNanos = System.nanoTime();
    }

    private boolean mayBeRepaired(FileVersion version, long savedOffset) {
        if (polledVersion == null || !Objects.equals(polledVersion.key(), version.key())) {
            return true;
        }
        // A discard ends the round, which interrupts the other writers. So for a file that has grown, the minimum
        // doubles
        // with each discard at one saved offset, which prevents a livelock.
        int doublingCount =
                savedOffset == savedOffsetOfDiscard && version.size() > polledVersion.size() ? discardCount : 0;
        return !version.equals(polledVersion)
                && System.nanoTime() - pollNanos
                        >= MIN_INTERRUPTION.toNanos() << Math.min(doublingCount, MAX_DOUBLING_COUNT);
    }
}
