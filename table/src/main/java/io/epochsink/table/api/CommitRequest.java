package io.epochsink.table.api;

/** A request that is pinned to a base: it is applied at most once, and only while {@code main} has not moved. */
public interface CommitRequest {}
