package io.epochsink.tablesim.api;

/** How concurrent commit calls to one table interact. */
public enum StoreMode {
    /** Calls overlap, and each has its own latency. */
    INDEPENDENT,
    /** A table serves one call at a time, in order of arrival. */
    SERIALIZED
}
