package io.epochsink.compaction.rewrite.columns;

import io.epochsink.storage.ByteSink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * The memory in which the sorts of a process keep their runs. A sort never waits for it, and uses a temporary file instead.
 * Slabs are reused, because a garbage collector would copy each run several times. Thread-safe.
 */
public final class SlabPool {
    static final int SLAB_BYTES = 256 << 10;

    private final Deque<ByteSink> freeSlabs = new ArrayDeque<>();
    private long availableCount;

    public SlabPool(long capacityBytes) {
        availableCount = capacityBytes / SLAB_BYTES;
    }

    /** Returns an empty buffer, to which the caller may write up to {@link #SLAB_BYTES}. */
    Optional<ByteSink> takeSlab() {
        ByteSink slab;
        synchronized (this) {
            if (availableCount == 0) {
                return Optional.empty();
            }
            availableCount--;
            slab = freeSlabs.poll();
        }
        return Optional.of(slab == null ? new ByteSink(SLAB_BYTES) : slab);
    }

    /** No thread may use {@code slab} afterwards. */
    synchronized void returnSlab(ByteSink slab) {
        slab.truncate(0);
        freeSlabs.push(slab);
        availableCount++;
    }

    /** Replaces slabs that a cancelled thread may still use. */
    synchronized void abandonSlabs(long slabCount) {
        availableCount += slabCount;
    }

    synchronized long getAvailableBytes() {
        return availableCount * SLAB_BYTES;
    }
}
