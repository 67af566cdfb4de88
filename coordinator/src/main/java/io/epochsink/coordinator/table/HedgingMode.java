package io.epochsink.coordinator.table;

/** Whether a slow commit call is raced by another on the same base. The figures are in journal/commit-scheduling.md. */
public enum HedgingMode {
    /** Hedges while hedges overtake the calls that they race, which they cannot if the catalog serializes calls. */
    ADAPTIVE,
    /**
     * Sends about 40% fewer commit calls, at twice the p99 freshness where calls overlap. Choose it for a catalog that
     * charges per call or has a strict quota.
     */
    OFF,
    /**
     * Skips the few seconds that {@link #ADAPTIVE} takes to learn. It is not the default because it more than doubles
     * latency where calls are serialized. Choose it only for a catalog that is known to overlap calls.
     */
    ALWAYS
}
