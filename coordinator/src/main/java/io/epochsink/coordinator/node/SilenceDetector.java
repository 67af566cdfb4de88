package io.epochsink.coordinator.node;

/**
 * Decides when a writer process has been silent for too long. Silence is counted in heartbeat intervals of this node, not
 * in time, so that a node that was itself paused or overloaded does not take that for the silence of its writers.
 *
 * <p>A process that has just been late but alive is probably short of CPU. Timing it out would discard its work and add to
 * the load, so it alone gets a longer timeout for a while (journal/saturated-recovery.md).
 */
final class SilenceDetector {
    /** A process that is starting may open its stream well before it can send on it. */
    private static final int HANDSHAKE_TIMEOUT_FACTOR = 4;

    private static final int EXTENDED_TIMEOUT_FACTOR = 3;
    private static final int LATE_TICK_COUNT = 3;
    private static final int EXTENSION_TICK_COUNT = 10 * NodeSettings.HEARTBEATS_PER_TIMEOUT;

    private int silentTickCount;
    private int remainingExtensionTickCount;

    void recordBatch() {
        if (silentTickCount >= LATE_TICK_COUNT) {
            extendTimeout();
        }
        silentTickCount = 0;
    }

    void extendTimeout() {
        remainingExtensionTickCount = EXTENSION_TICK_COUNT;
    }

    void recordTick() {
        // The extension does not end in the middle of a silence.
        if (silentTickCount++ == 0 && remainingExtensionTickCount > 0) {
            remainingExtensionTickCount--;
        }
    }

    boolean hasTimedOut(boolean isHandshakeComplete) {
        int factor = remainingExtensionTickCount > 0 ? EXTENDED_TIMEOUT_FACTOR : 1;
        return silentTickCount
                > NodeSettings.HEARTBEATS_PER_TIMEOUT * (isHandshakeComplete ? factor : HANDSHAKE_TIMEOUT_FACTOR);
    }

    /** Returns whether an ordinary timeout ends before the next tick. */
    boolean isInLastInterval() {
        return remainingExtensionTickCount == 0 && silentTickCount == NodeSettings.HEARTBEATS_PER_TIMEOUT;
    }
}
